package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// A member probes its peers after probeAfterTicks without a leader: it may have been replaced.
	probeAfterTicks = 3
	// While a member is being replaced, one lost disk stops a group of three. So a member whose disk may
	// be intact gives up its ID only after rejoinAfterTicks in which a leader answered and a voter did not.
	rejoinAfterTicks = 30

	acceptTornLogsCommand = "slotkv trust-disks --accept-torn-logs"
)

type recoveryState struct {
	// voteFloor is set while the disk is not proven current. The node then votes only for a log
	// that reaches it, its own included, because it may have forgotten entries up to there.
	voteFloor raftlog.Position
	// isStale means that acknowledged state is lost, so the member ID must never be used again.
	isStale bool
	// isDiverged means that the log contradicts the leader's committed entries.
	isDiverged bool
	// lacksProof means that the last attempt failed only because a voter did not answer, and no leader did.
	lacksProof bool
	// isTrusted means that an operator has declared the disk current, so that no silent voter is awaited.
	isTrusted bool
	// hasTornTail means that the log may have lost acknowledged batches, which an operator cannot know.
	hasTornTail bool
	// announcedCount, unless it is 0, is the resumption count with which the node is about to resume.
	announcedCount uint64
	// hasStartedRaft ends the announcements.
	hasStartedRaft bool
	// leaderReport is the leader's answer to the last attempt.
	leaderReport Report
	// storeIndex is the applied index of the state machine after the last transition.
	storeIndex uint64
	// hasHistory is StoredState.HasHistory.
	hasHistory  bool
	isRestoring bool
	detail      string
	// bootstrappedIDs are the members that have probed this node while the group was forming.
	bootstrappedIDs []uint64
	// learnedAddresses come from the peers' memberships, which may be newer than the own.
	learnedAddresses []string
	// joinID is kept across attempts, because one that timed out may have been committed.
	joinID uint64
	// While lacksAnswer, lackingTicks counts toward rejoinAfterTicks.
	lacksAnswer  bool
	lackingTicks int
}

func (n *Node) generateMemberID() uint64 { return n.config.Random.Uint64()>>12 | 1<<16 }

func (n *Node) isProven() bool {
	return n.raft != nil && !n.recovery.isStale && n.recovery.voteFloor == raftlog.Position{}
}

// isAtGenesis reports whether the node has bootstrapped and has seen no election.
func (n *Node) isAtGenesis() bool { return n.last == genesis && n.state.Term == genesis.Term }

// checkLogAgainstLeader catches a loss that no durability marker showed, before Raft panics or loops on it.
func (n *Node) checkLogAgainstLeader(message *raftpb.Message) (isConsistent bool) {
	if message.GetTerm() < n.state.Term {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		n.recovery.isStale = message.GetCommit() > n.last.Index
	case raftpb.MsgApp:
		if message.GetIndex() <= n.applier.appliedIndex {
			term, err := n.log.Term(message.GetIndex())
			n.recovery.isDiverged = err == nil && term != message.GetLogTerm()
			n.recovery.isStale = n.recovery.isDiverged
		}
	}
	if n.recovery.isStale {
		n.host.Log(slog.LevelError, "the Raft log contradicts the leader; the replica will rejoin as a new member")
		n.host.RequestTask(TaskRecovery)
	}
	return !n.recovery.isStale
}

// IsProofDue reports whether the durable log has reached the vote floor. The host then starts the
// durability marker and calls FinishProof.
func (n *Node) IsProofDue() bool {
	_, durable := n.log.GetBounds()
	return n.raft != nil && !n.recovery.isStale && !n.isProven() && !durable.IsBefore(n.recovery.voteFloor)
}

// FinishProof removes the vote floor.
func (n *Node) FinishProof() { n.recovery.voteFloor = raftlog.Position{} }

func (n *Node) awaitsSilentVoter() bool {
	return n.recovery.lacksProof && !n.hasLeader() && !n.isProven()
}

// LacksProof reports whether the node has no torn tail, and waits for a silent voter to prove that its disk is current.
func (n *Node) LacksProof() bool { return n.awaitsSilentVoter() && !n.recovery.hasTornTail }

// TrustDisk ends that wait on an operator's word, and reports whether there was one. The node keeps its log and its
// member ID, and still respects the positions of the voters that answer.
func (n *Node) TrustDisk() bool { return n.LacksProof() && n.TrustTornLog() }

// TrustTornLog is TrustDisk for an operator who also accepts the loss of what a torn tail may have held.
func (n *Node) TrustTornLog() bool {
	if !n.awaitsSilentVoter() {
		return false
	}
	n.recovery.isTrusted = true
	n.host.Log(slog.LevelWarn, "an operator has declared that the disk is current")
	n.host.RequestTask(TaskRecovery)
	return true
}

// NeedsRecovery reports whether the node must ask its peers how to get back into its group.
func (n *Node) NeedsRecovery() bool {
	return n.raft == nil || n.recovery.isStale || !n.hasLeader() && (n.isAtGenesis() || n.election.leaderlessTicks >= probeAfterTicks)
}

// RecoveryAttempt is one round of recovery. The host completes Own with LoadPendingVoters, and passes
// the results of MakeProbe and MakeRelayedProbe to PlanRecovery.
type RecoveryAttempt struct {
	Own Report

	isRunning, isProven bool
	learnedAddresses    []string
	discardsLog         bool
	announcedCount      uint64
}

// BeginRecovery starts an attempt. The previous one must have ended.
func (n *Node) BeginRecovery() *RecoveryAttempt {
	return &RecoveryAttempt{
		Own: n.MakeReport(0), isRunning: n.raft != nil && !n.recovery.isStale, isProven: n.isProven(),
		learnedAddresses: n.recovery.learnedAddresses, announcedCount: n.recovery.announcedCount,
	}
}

// MakeProbe returns the probe of the attempt.
func (a *RecoveryAttempt) MakeProbe() Probe {
	probe := a.Own.MakeProbe(a.learnedAddresses...)
	probe.Request.IsRestarting, probe.Request.ResumptionCount = !a.isRunning, a.announcedCount
	return probe
}

// MakeRelayedProbe returns a probe of the voters that are missing in peers, and the peer that is to send it, or "".
// A member whose disk may be current would otherwise give up its vote, or wait, because of one failed link.
func (a *RecoveryAttempt) MakeRelayedProbe(peers map[string]Report) (relayAddress string, probe Probe) {
	relay, hasRelay := (&recoveryInput{own: a.Own, peers: peers}).findRelay()
	if !hasRelay || a.isProven || a.Own.IsStale || !relay.Membership.isVoter(a.Own.MemberID) {
		return "", probe
	}
	probe.Request = a.MakeProbe().Request
	for _, voter := range relay.Membership.listVoters() {
		if _, hasAnswered := peers[voter.Address]; !hasAnswered && voter.Address != a.Own.Address {
			relayAddress, probe.Addresses = relay.Address, append(probe.Addresses, voter.Address)
		}
	}
	return relayAddress, probe
}

// findRelay returns the leader, or else the first voter that has answered and whose release relays probes.
func (in *recoveryInput) findRelay() (relay Report, hasRelay bool) {
	if leader, hasLeader := in.findLeader(); hasLeader {
		return leader, true
	}
	newest := in.findNewestMembership()
	for _, voter := range newest.listVoters() {
		peer := in.peers[voter.Address]
		if peer.MemberID == voter.ID && peer.SupportedVersion >= clusterversion.MinPeer && !isOtherGroup(newest, peer.Membership) {
			return peer, true
		}
	}
	return Report{}, false
}

// RecoveryStep is what follows a probe. If it is zero, the attempt ends without progress.
type RecoveryStep struct {
	Transition *Transition
	// LeaderAddress, if set, is to receive Join. Its answer goes to FinishJoin.
	LeaderAddress string
	Join          JoinRequest
	// RepeatsAtOnce asks for the next attempt without a delay.
	RepeatsAtOnce bool
}

// PlanRecovery decides on the reports of the peers. After an error the node must be closed.
func (n *Node) PlanRecovery(attempt *RecoveryAttempt, peers map[string]Report) (step RecoveryStep, err error) {
	n.recovery.learnedAddresses = nil
	for _, peer := range peers {
		n.recovery.learnedAddresses = append(n.recovery.learnedAddresses, peer.listAddresses()...)
	}
	if n.detectFormerCopy(attempt, peers) {
		return RecoveryStep{RepeatsAtOnce: true}, nil
	}
	n.completeAcknowledged(peers)
	stop := n.evaluateCleanStop(attempt, peers)
	if stop.allowsMarker {
		return RecoveryStep{Transition: n.makeRecoveryTransition(attempt, (*disk).startProven, nil)}, nil
	}
	plan := planRecovery(recoveryInput{
		own: attempt.Own, peers: peers, mayBootstrap: n.config.MayBootstrap, isRunning: attempt.isRunning, isProven: attempt.isProven,
		holdsEntry: n.holdsEntry, awaitsAnswers: n.recovery.lackingTicks < rejoinAfterTicks,
		isTrusted: stop.provesDisk || n.recovery.isTrusted && stop.allowsTrust,
	})
	if stop.provesDisk {
		// With a floor, the node would have neither a record nor a durability marker until a leader has caught it up.
		plan.voteFloor = attempt.Own.Last
	}
	if plan.lacksProof && !stop.allowsTrust {
		plan.detail += "; that voter has witnessed the last stop, so 'slotkv trust-disks' takes effect once the controllers have a leader"
	}
	if n.recovery.lacksProof = plan.lacksProof && !plan.lacksAnswer; n.recovery.lacksProof && attempt.Own.HasTornTail {
		plan.detail += "; the end of the log is torn or damaged, so if that voter is lost, the group needs '" + acceptTornLogsCommand + "' or 'slotkv force-recovery'"
	}
	if n.recovery.lacksAnswer = plan.lacksAnswer; !plan.lacksAnswer && plan.action != actionJoin {
		n.recovery.lackingTicks = 0
	}
	switch {
	case plan.action == actionRefuse:
		err = errors.New(plan.detail)
	case plan.action == actionBootstrap:
		step.Transition = n.makeBootstrapTransition(attempt, peers)
	case plan.action == actionAdoptMembership:
		step.Transition = n.makeAdoptionTransition(plan.membership)
	case plan.action == actionResume && !attempt.isRunning:
		if step.RepeatsAtOnce = n.chooseResumptionCount(attempt, peers); !step.RepeatsAtOnce {
			step.Transition = n.makeResumeTransition(attempt, plan)
		}
	case plan.action == actionResume:
		// This keeps the floor reachable when the only holder of an uncommitted entry loses it.
		if n.recovery.voteFloor != (raftlog.Position{}) {
			n.recovery.voteFloor = plan.voteFloor
		}
	case plan.action == actionJoin:
		if n.recovery.joinID == 0 {
			n.recovery.joinID = n.generateMemberID()
		}
		attempt.discardsLog = plan.discardsLog
		step.LeaderAddress, step.Join = plan.leaderAddress, JoinRequest{
			MemberID: n.recovery.joinID, Address: n.config.Address, SupportedVersion: clusterversion.Latest, Incarnation: n.config.Incarnation,
		}
	default:
		n.recordWait(plan.detail)
		n.beginFirstElectionIfDue(peers)
	}
	return step, err
}

// completeAcknowledged restores the term of an acknowledged entry that the leader has compacted since the last attempt.
func (n *Node) completeAcknowledged(peers map[string]Report) {
	previous := n.recovery.leaderReport
	for address, peer := range peers {
		if !peer.IsLeader {
			continue
		}
		if peer.Term == previous.Term && peer.Acknowledged == (raftlog.Position{Index: previous.Acknowledged.Index}) {
			peer.Acknowledged = previous.Acknowledged
			peers[address] = peer
		}
		if peer.Term >= n.recovery.leaderReport.Term {
			n.recovery.leaderReport = peer
		}
	}
}

func (n *Node) holdsEntry(position raftlog.Position) bool {
	base, _ := n.log.GetBounds()
	return position.Index == 0 || position.Index < base.Index || n.log.Contains(position)
}

func (n *Node) recordWait(detail string) {
	if n.isClosed {
		return
	}
	if n.raft == nil && detail != n.recovery.detail {
		n.host.Log(slog.LevelInfo, "the replica is recovering", "detail", detail)
	}
	n.recovery.detail = detail
}

// beginFirstElectionIfDue campaigns as soon as every peer can vote.
func (n *Node) beginFirstElectionIfDue(peers map[string]Report) {
	if n.raft != nil && n.isAtGenesis() && n.isFirstPeer() &&
		!slices.ContainsFunc(n.config.Peers[1:], func(address string) bool { return peers[address].MemberID == 0 }) {
		n.beginCampaign()
	}
}

// makeRecoveryTransition returns a transition that is obsolete once a forced recovery or fencing has intervened.
func (n *Node) makeRecoveryTransition(attempt *RecoveryAttempt, write func(*disk) error, finish func()) *Transition {
	return &Transition{write: write, finish: finish, isValid: func() bool {
		return n.metadata.MemberID == attempt.Own.MemberID && n.metadata.SupersededBy == attempt.Own.SupersededBy
	}}
}

func (n *Node) makeBootstrapTransition(attempt *RecoveryAttempt, peers map[string]Report) *Transition {
	first := makeFirstMembership(n.config.Peers)
	// The peers may choose differently. The first leader's choice is in the first membership change.
	if common := FindCommonVersion(peers); common >= n.config.MinVersion {
		first.Version = common
	}
	updated := n.makeMetadata(first.findAddress(n.config.Address).ID, first)
	return n.makeRecoveryTransition(attempt, func(d *disk) error {
		if err := d.resetLog(genesis, raftlog.State{Term: genesis.Term, Commit: genesis.Index}, updated); err != nil {
			return err
		}
		return d.startProven()
	}, func() { n.host.Log(slog.LevelInfo, "bootstrapped the group", "peers", n.config.Peers) })
}

func (n *Node) makeResumeTransition(attempt *RecoveryAttempt, plan recoveryPlan) *Transition {
	return n.makeRecoveryTransition(attempt, func(d *disk) error {
		if state := d.log.GetState(); state.Term < plan.term || state.Vote == raft.None {
			// A vote for itself keeps the member from voting a second time in this term.
			state.Term, state.Vote = plan.term, d.metadata.MemberID
			if err := d.log.Append(state, nil); err != nil {
				return err
			}
		}
		if attempt.Own.HasTornTail {
			d.metadata.TornTailBound = plan.voteFloor
		}
		if attempt.announcedCount > d.metadata.ResumptionCount {
			// This precedes the durability marker, with which a lower count would mean a former copy.
			d.metadata.ResumptionCount = attempt.announcedCount
			if err := d.saveMetadata(d.metadata); err != nil {
				return err
			}
		}
		if _, last := d.log.GetBounds(); !last.IsBefore(plan.voteFloor) {
			return d.startProven()
		}
		return d.startWithVoteFloor(plan.voteFloor)
	}, func() {
		n.host.Log(slog.LevelInfo, "resuming with the positions of all other voters", "term", plan.term, "vote_floor", plan.voteFloor)
	})
}

// makeAdoptionTransition restarts Raft with a committed membership whose announcement this node has missed.
// The log need not hold its entry: every quorum of committed includes a voter that does, and that voter
// refuses a candidate without it.
func (n *Node) makeAdoptionTransition(committed Membership) *Transition {
	return &Transition{
		isValid: func() bool {
			return n.raft != nil && !n.recovery.isStale && committed.isSuccessorOf(n.metadata.Membership) &&
				(!n.hasLeader() || committed.Index <= n.applier.appliedIndex)
		},
		write: func(d *disk) error {
			d.metadata.Membership = committed
			return d.startWithVoteFloor(d.voteFloor)
		},
		finish: func() {
			n.host.Log(slog.LevelInfo, "adopted a committed membership from a peer", "index", committed.Index, "members", committed.Members)
		},
	}
}

// MakeMembershipRepair returns a transition if a peer reports a membership that this node has applied and
// forgotten, as release 0.1.0 could at a restart. Otherwise it returns nil.
func (n *Node) MakeMembershipRepair(peers map[string]Report) *Transition {
	newest := (&recoveryInput{own: n.MakeReport(0), peers: peers}).findNewestMembership()
	if !newest.isSuccessorOf(n.metadata.Membership) || newest.Index > n.applier.appliedIndex {
		return nil
	}
	return n.makeAdoptionTransition(newest)
}

// FinishJoin takes the result of step.Join, and returns the transition to a learner under the new ID,
// or nil. An old log of the same group is a valid prefix, and often saves a snapshot.
func (n *Node) FinishJoin(attempt *RecoveryAttempt, step RecoveryStep, admitted Membership, err error) *Transition {
	if err == nil {
		err = admitted.validate()
	}
	if err != nil {
		n.recordWait(fmt.Sprintf("cannot join through %s: %v", step.LeaderAddress, err))
		return nil
	}
	updated, discardsLog := n.makeMetadata(step.Join.MemberID, admitted), attempt.discardsLog
	return n.makeRecoveryTransition(attempt, func(d *disk) (err error) {
		if discardsLog = discardsLog || d.isDiverged || admitted.Generation != d.metadata.Membership.Generation; discardsLog {
			err = d.resetLog(raftlog.Position{}, raftlog.State{}, updated)
		} else {
			err = d.saveMetadata(updated)
		}
		if err != nil {
			return err
		}
		return d.startProven()
	}, func() {
		n.recovery.joinID = 0
		n.host.Log(slog.LevelInfo, "joined the group as a learner", "member_id", updated.MemberID, "keeps_log", !discardsLog)
	})
}
