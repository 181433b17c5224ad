package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// A member probes its peers after probeAfterTicks without a leader: it may have been replaced.
	probeAfterTicks  = 3
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	joinTimeout      = 2 * time.Second
)

type recoveryState struct {
	// voteFloor is set while the disk is not proven current. The replica then votes only for a log
	// that reaches it, its own included, because it may have forgotten entries up to there.
	voteFloor raftlog.Position
	// isStale means that acknowledged state is lost, so the member ID must never be used again.
	isStale bool
	// isDiverged means that the log contradicts the leader's committed entries.
	isDiverged bool
	// hasHistory keeps a replica that has lost only its log from creating a new group.
	hasHistory  bool
	isRestoring bool
	detail      string
	// bootstrappedIDs are the members that have probed this replica while the group was forming.
	bootstrappedIDs []uint64
}

func generateMemberID() uint64 { return rand.Uint64()>>12 | 1<<16 }

func (r *Replica) isProven() bool {
	return r.node != nil && !r.recovery.isStale && r.recovery.voteFloor == raftlog.Position{}
}

// isAtGenesis reports whether the replica has bootstrapped and has seen no election.
func (r *Replica) isAtGenesis() bool { return r.last == genesis && r.state.Term == genesis.Term }

// checkLogAgainstLeader catches a loss that no durability marker showed, before Raft panics or loops on it.
func (r *Replica) checkLogAgainstLeader(message *raftpb.Message) (isConsistent bool) {
	if message.GetTerm() < r.state.Term {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		r.recovery.isStale = message.GetCommit() > r.last.Index
	case raftpb.MsgApp:
		if message.GetIndex() <= r.appliedIndex {
			term, err := r.log.Term(message.GetIndex())
			r.recovery.isDiverged = err == nil && term != message.GetLogTerm()
			r.recovery.isStale = r.recovery.isDiverged
		}
	}
	if r.recovery.isStale {
		r.logger.Error("the Raft log contradicts the leader; the replica will rejoin as a new member")
		r.recoverySignal.notify()
	}
	return !r.recovery.isStale
}

// finishProof starts the durability marker once the durable log has reached the vote floor.
func (r *Replica) finishProof() {
	r.mutex.Lock()
	_, durable := r.log.GetBounds()
	node := r.node
	isReached := node != nil && !r.recovery.isStale && !durable.IsBefore(r.recovery.voteFloor)
	r.mutex.Unlock()
	if !isReached {
		return
	}
	if err := r.log.StartDurabilityMarker(); err != nil {
		r.stopFatally(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recovery.voteFloor = raftlog.Position{}
}

// recoverer probes the peers while the replica has no leader, and carries out planRecovery.
type recoverer struct {
	*Replica
	// learnedAddresses come from the peers' memberships, which may be newer than the own.
	learnedAddresses []string
	// joinID is kept across attempts, because one that timed out may have been committed.
	joinID uint64
}

func (r *Replica) runRecovery() {
	c := &recoverer{Replica: r}
	for interval := minProbeInterval; ; interval = min(2*interval, maxProbeInterval) {
		r.mutex.Lock()
		isNeeded := r.node == nil || r.recovery.isStale || r.softState.Lead == raft.None && (r.isAtGenesis() || r.election.leaderlessTicks >= probeAfterTicks)
		r.mutex.Unlock()
		var retry <-chan time.Time
		if !isNeeded {
			interval = minProbeInterval
		} else if hasProgressed, err := c.attemptRecovery(); err != nil {
			r.stopFatally(err)
		} else if hasProgressed {
			interval = minProbeInterval / 2
			retry = time.After(0)
		} else {
			retry = time.After(interval)
		}
		select {
		case <-retry:
		case <-r.recoverySignal:
		case <-r.lifetime.Done():
			return
		}
	}
}

// attemptRecovery returns only errors that stop the replica.
func (c *recoverer) attemptRecovery() (hasProgressed bool, err error) {
	c.mutex.Lock()
	isRunning := c.node != nil && !c.recovery.isStale
	input := recoveryInput{
		mayBootstrap: c.config.MayBootstrap,
		isProven:     c.isProven(),
		holdsEntry:   c.holdsEntry,
	}
	c.mutex.Unlock()
	if input.own, err = c.makeReport(0); err != nil {
		return false, ignoreCompacted(err)
	}
	input.peers = c.probePeers(c.lifetime, input.own, c.learnedAddresses, !isRunning)
	c.learnedAddresses = nil
	for _, peer := range input.peers {
		c.learnedAddresses = append(c.learnedAddresses, peer.listAddresses()...)
	}

	plan := planRecovery(input)
	switch plan.action {
	case actionRefuse:
		return false, errors.New(plan.detail)
	case actionBootstrap:
		return true, c.runTransition(input.own, c.bootstrapGroup)
	case actionResume:
		if isRunning {
			c.replaceVoteFloor(plan.voteFloor)
			return false, nil
		}
		return true, c.runTransition(input.own, func() error { return c.resumeMember(plan) })
	case actionJoin:
		admitted, err := c.requestAdmission(plan.leaderAddress)
		if err == nil {
			return true, c.runTransition(input.own, func() error { return c.adoptMembership(admitted, plan.discardsLog) })
		}
		plan.detail = fmt.Sprintf("cannot join through %s: %v", plan.leaderAddress, err)
	}
	c.recordWait(plan.detail, input)
	return false, nil
}

func ignoreCompacted(err error) error {
	if errors.Is(err, raft.ErrCompacted) {
		return nil
	}
	return err
}

func (r *Replica) holdsEntry(position raftlog.Position) bool {
	base, _ := r.log.GetBounds()
	return position.Index == 0 || position.Index < base.Index || r.log.Contains(position)
}

// runTransition runs transition with the node stopped, unless ForceRecovery or fencing has intervened.
func (c *recoverer) runTransition(planned report, transition func() error) error {
	return c.runOnApplier(c.lifetime, func() error {
		if c.metadata.MemberID != planned.MemberID || c.metadata.SupersededBy != planned.SupersededBy {
			return nil
		}
		c.stopNode()
		return transition()
	})
}

// recordWait also starts the first election, as soon as every peer can vote in it.
func (c *recoverer) recordWait(detail string, input recoveryInput) {
	c.mutex.Lock()
	defer c.processAndUnlock()
	if c.lifetime.Err() != nil {
		return
	}
	if c.node == nil && detail != c.recovery.detail {
		c.logger.Info("the replica is recovering", "detail", detail)
	}
	c.recovery.detail = detail
	if c.node != nil && c.isAtGenesis() && c.isFirstPeer() &&
		!slices.ContainsFunc(c.config.Peers[1:], func(address string) bool { return input.peers[address].MemberID == 0 }) {
		c.beginCampaign()
	}
}

func (r *Replica) bootstrapGroup() error {
	first := makeFirstMembership(r.config.Peers)
	memberID := first.findAddress(r.config.Endpoint.GetAddress()).ID
	if err := r.resetLog(genesis, raftlog.State{Term: genesis.Term, Commit: genesis.Index}, r.makeMetadata(memberID, first)); err != nil {
		return err
	}
	r.logger.Info("bootstrapped the group", "peers", r.config.Peers)
	return r.startProvenNode()
}

func (r *Replica) resumeMember(plan recoveryPlan) error {
	state := r.log.GetState()
	if state.Term < plan.term || state.Vote == raft.None {
		// A vote for itself keeps the member from voting a second time in this term.
		state.Term, state.Vote = plan.term, r.metadata.MemberID
		if err := r.log.Append(state, nil); err != nil {
			return err
		}
	}
	r.logger.Info("resuming with the positions of all other voters", "term", plan.term, "vote_floor", plan.voteFloor)
	if _, last := r.log.GetBounds(); !last.IsBefore(plan.voteFloor) {
		return r.startProvenNode()
	}
	return r.startNode(plan.voteFloor)
}

// replaceVoteFloor keeps the floor reachable when the only holder of an uncommitted entry loses it.
func (r *Replica) replaceVoteFloor(voteFloor raftlog.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recovery.voteFloor != (raftlog.Position{}) {
		r.recovery.voteFloor = voteFloor
	}
}

func (c *recoverer) requestAdmission(leaderAddress string) (membership, error) {
	if c.joinID == 0 {
		c.joinID = generateMemberID()
	}
	ctx, cancel := context.WithTimeout(c.lifetime, joinTimeout)
	defer cancel()
	request := joinRequest{MemberID: c.joinID, Address: c.config.Endpoint.GetAddress()}
	admitted, err := getJoinMethod(c.config.Group).Call(ctx, c.config.Endpoint, leaderAddress, request)
	if err == nil {
		err = admitted.validate()
	}
	return admitted, err
}

// adoptMembership starts as a learner under the new ID. An old log of the same group is a valid
// prefix, and often saves a snapshot.
func (c *recoverer) adoptMembership(admitted membership, discardsLog bool) (err error) {
	updated := c.makeMetadata(c.joinID, admitted)
	c.joinID = 0
	c.mutex.Lock()
	discardsLog = discardsLog || c.recovery.isDiverged || admitted.Generation != c.metadata.Membership.Generation
	c.mutex.Unlock()
	if discardsLog {
		err = c.resetLog(raftlog.Position{}, raftlog.State{}, updated)
	} else {
		err = c.saveMetadata(updated)
	}
	if err != nil {
		return err
	}
	c.logger.Info("joined the group as a learner", "member_id", updated.MemberID, "keeps_log", !discardsLog)
	return c.startProvenNode()
}
