package core

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// A follower campaigns after electionTimeoutTicks without a byte from the leader, and grants a
	// pre-vote after preVoteTimeoutTicks.
	electionTimeoutTicks = 6
	preVoteTimeoutTicks  = 4

	// campaignStagger separates the first campaigns of the followers, which avoids split votes.
	campaignStagger    = 10 * time.Millisecond
	minPreVoteInterval = 15 * time.Millisecond
	maxPreVoteInterval = 240 * time.Millisecond
	// yieldDuration is how long a replica that granted a pre-vote leaves the election to that peer.
	yieldDuration = 50 * time.Millisecond
	// voteTimeout covers the fdatasync of a vote. It doubles with each term that has no leader.
	voteTimeout = 200 * time.Millisecond
	// restartDelay lets an existing leader reconnect first; bootstrapDelay lets the first peer win.
	restartDelay   = 150 * time.Millisecond
	bootstrapDelay = 2 * time.Second

	// For its first preferenceAttempts a campaign defers to a better candidate: one with a lower
	// member ID, with all its data, without a fault, that no joint change removes, or without a backlog of maxApplyBacklog entries.
	preferenceAttempts = 4
	maxApplyBacklog    = 4096
)

// electionState replaces the library's randomized election timeout: only leaders tick the node.
type electionState struct {
	silentTicks     int
	leaderlessTicks int
	// cause is why the node has no leader.
	cause Cause
	// fallbackAddresses is View.FallbackAddresses.
	fallbackAddresses []string
	// isScheduled means that TimerCampaign runs. It does whenever the node has no leader.
	isScheduled  bool
	attemptCount int
	// failedTermCount counts the votes and terms since the last leader.
	failedTermCount int
	// isAwaitingVotes keeps a new campaign from aborting a running election.
	isAwaitingVotes bool
	hasYielded      bool
	// isTransferee means that the previous leader has asked for the campaign.
	isTransferee bool
	// claimantID is the sender of a vote with successorClaim.
	claimantID uint64
	// The successor has ignored refusalCount pre-votes, and hasShorterLog than the last candidate.
	refusalCount  int
	hasShorterLog bool
}

// suspectLeader makes a follower grant pre-votes, and campaign in its turn. If the leader is in
// fact alive, the other followers ignore that campaign.
func (n *Node) suspectLeader(cause Cause) {
	if n.raft == nil || n.isLeader() || !n.hasLeader() {
		return
	}
	n.host.Log(slog.LevelInfo, "suspecting the leader", "leader", n.findMemberAddress(n.softState.Lead), "cause", cause)
	n.election.cause = cause
	_ = n.raft.ForgetLeader() // It cannot fail.
	n.scheduleCampaign(time.Duration(n.getCampaignRank(n.softState.Lead)) * campaignStagger)
}

// getCampaignRank counts the voters other than excludedID that campaign before this one. The first turn is the successor's.
func (n *Node) getCampaignRank(excludedID uint64) (rank int) {
	if n.claimsLeadership() {
		return 0
	}
	for _, m := range n.metadata.Membership.Members {
		if m.IsVoter && m.ID != excludedID && (m.ID < n.metadata.MemberID || m.ID == n.successorID) {
			rank++
		}
	}
	return rank
}

func (n *Node) scheduleFirstCampaign() {
	delay := restartDelay
	if len(n.metadata.Membership.listVoters()) == 1 {
		delay = 0
	} else if n.isAtGenesis() {
		delay = bootstrapDelay
	}
	n.election = electionState{cause: CauseStart}
	n.scheduleCampaign(delay + time.Duration(n.getCampaignRank(0))*yieldDuration)
}

// updateElection follows a change of the leader, the role, the term or the vote.
func (n *Node) updateElection(hasVotedOrNewTerm bool) {
	switch e := &n.election; {
	case n.hasLeader():
		n.cancelCampaign()
		*e = electionState{}
	case hasVotedOrNewTerm:
		timeout := voteTimeout << min(e.failedTermCount, 4)
		n.scheduleCampaign(timeout + n.drawDelay(timeout) + 2*n.estimateQueueing())
		e.failedTermCount++
		e.isAwaitingVotes = true
	case !e.isScheduled:
		n.scheduleCampaign(campaignStagger)
	}
}

func (n *Node) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(n.config.Random.Int64N(int64(limit)))
}

func (n *Node) cancelCampaign() {
	n.election.isScheduled = false
	n.host.StopTimer(TimerCampaign)
}

func (n *Node) scheduleCampaign(delay time.Duration) {
	n.election.isScheduled = true
	n.host.StartTimer(TimerCampaign, delay)
}

func (n *Node) handleCampaignTimer() {
	if n.election.isScheduled = false; !n.hasLeader() {
		n.beginCampaign()
	}
}

// beginCampaign retries quickly, because a peer that has not yet noticed the loss of the leader
// ignores a pre-vote.
func (n *Node) beginCampaign() {
	e := &n.election
	interval := min(minPreVoteInterval<<min(e.attemptCount, 8), maxPreVoteInterval)
	n.scheduleCampaign(interval + n.drawDelay(interval/2))
	e.attemptCount++
	e.isAwaitingVotes, e.hasYielded = false, false
	if n.canLead() && (n.isPreferredCandidate() || e.attemptCount > preferenceAttempts) {
		_ = n.raft.Campaign() // It cannot fail.
	}
}

func (n *Node) isPreferredCandidate() bool {
	hasBacklog := n.state.Commit-n.applier.appliedIndex > maxApplyBacklog
	isOutgoing := slices.Contains(n.metadata.Membership.OutgoingIDs, n.metadata.MemberID)
	return !isOutgoing && !hasBacklog && !n.applier.lacksData() && !n.isDegraded()
}

func (n *Node) canLead() bool {
	return n.metadata.Membership.isVoter(n.metadata.MemberID) && !n.last.IsBefore(n.recovery.voteFloor) &&
		!n.recovery.isStale && !n.recovery.isRestoring && n.appender.writeTicks < stalledWriteTicks && !n.fencing.isFirstCheckPending
}

// acceptTransfer handles MsgTimeoutNow. The library never sees its context, which holds the cause.
func (n *Node) acceptTransfer(message *raftpb.Message) {
	if !n.canLead() || n.isStopping {
		return
	}
	cause := decodeTransferCause(message.GetContext())
	message.Context = nil
	_ = n.raft.Step(message) // It fails only for a response.
	if n.raft.BasicStatus().RaftState == raft.StateCandidate {
		n.election.cause, n.election.isTransferee = cause, true
		if cause == CauseSlowLink && n.hasLeader() {
			n.degradation.monitor.RecordDeposition(n.config.ReadUptime())
		}
	}
}

// PollCandidacy is done once the replica is no candidate. A pre-vote does not count, because it lasts as long as a quorum is missing.
func (n *Node) PollCandidacy() (isDone, isLeader bool) {
	return n.softState.RaftState != raft.StateCandidate, n.isLeader()
}

// admitElectionMessage reports whether the node may see a message of an election.
func (n *Node) admitElectionMessage(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgPreVoteResp {
		return !n.election.hasYielded || message.GetReject()
	}
	candidate := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if candidate.IsBefore(n.recovery.voteFloor) {
		return false
	}
	if message.GetType() == raftpb.MsgVote {
		n.election.hasShorterLog = n.last.IsBefore(candidate)
		return true
	}
	return n.admitPreVote(message.GetFrom(), candidate, detachClaim(message))
}

func (n *Node) admitPreVote(senderID uint64, candidate raftlog.Position, hasClaim bool) bool {
	e := &n.election
	switch {
	case n.softState.Lead == senderID:
		n.suspectLeader(CauseQuorumLost)
	case n.hasLeader() && e.silentTicks >= preVoteTimeoutTicks:
		n.suspectLeader(CauseLeaderSilent)
	case n.hasLeader() && !n.isDeposing() || e.isAwaitingVotes:
		return true
	}
	isCampaigning := n.softState.RaftState == raft.StatePreCandidate && !e.hasYielded
	switch {
	case candidate.IsBefore(n.last):
		if n.recovery.isRestoring && n.metadata.Membership.isVoter(n.metadata.MemberID) {
			// This node may be the only electable one, and cannot campaign while it waits for the lost leader's snapshot.
			n.host.CancelRestore()
		}
		if !isCampaigning {
			n.scheduleCampaign(0)
		}
	case candidate == n.last && n.claimsLeadership() && !hasClaim && e.refusalCount < maxSuccessorRefusals:
		e.refusalCount++
		n.scheduleCampaign(0)
		return false
	case candidate == n.last && isCampaigning && n.metadata.MemberID < senderID && e.attemptCount <= preferenceAttempts &&
		hasClaim == n.claimsLeadership():
		return false
	case !e.hasYielded && !n.isAtGenesis():
		e.hasYielded = true
		n.scheduleCampaign(yieldDuration + n.drawDelay(yieldDuration))
	}
	return true
}
