package core

import (
	"cmp"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader that no quorum answers admits no request after suspendTicks, when its followers start an
// election. If they were only slow, it continues without one. After stepDownTicks it steps down.
const (
	suspendTicks  = electionTimeoutTicks
	stepDownTicks = 9
	// quorumCheckTicks is the period of the library's own check, which acts after one to two periods. It
	// sees only the responses that have been read, and so ends the leadership of a node that reads nothing.
	quorumCheckTicks = 30
)

// leadershipState is reset whenever the node stops being the leader.
type leadershipState struct {
	// leaderTerm is nil until the leader has applied its whole log, during a transfer, and while isSuspended.
	leaderTerm     *LeaderTerm
	readRoundCount uint64
	isSuspended    bool
	// isCheckingGeneration defers the first leader term; see checkGenerationBeforeLeaderTerm.
	isCheckingGeneration bool
	isQuorumDiskFull     bool
	throttle             logThrottle
	// inheritedIndex is the last index at the election. It is 0 after a transfer, which chooses a member that is caught up.
	inheritedIndex uint64

	transferee    uint64
	transferCause Cause
	// transferTicks counts down to the timeout.
	transferTicks int
	// degradedWaitTicks counts down to the next transfer of a degraded leader.
	degradedWaitTicks int
	// isDraining defers the transfer until the leader has applied its whole log.
	isDraining bool
	// recentCommits holds the commit index at each of the last ticks, newest first. A member is
	// caught up if it has stored a recent one and applied the oldest.
	recentCommits [10]uint64
	learnerRounds map[uint64]learnerRound

	pendingChangeIndex uint64
	// lastChangeIndex is the last entry of the log that may be a membership change.
	lastChangeIndex uint64
	requests        membershipRequests
	// snapshotRecipientIDs are the members for which Host.SendSnapshot has not reported yet.
	snapshotRecipientIDs []uint64
}

func (n *Node) beginLeadership() {
	cause := cmp.Or(n.election.cause, CauseHigherTerm)
	n.electionCounts[cause]++
	n.degradation.monitor.RecordElection(string(cause))
	n.host.Log(slog.LevelInfo, "this replica became the leader", "term", n.state.Term, "cause", cause)
	n.leadership.recentCommits[0], n.leadership.lastChangeIndex = n.last.Index, n.last.Index
	if !n.election.isTransferee || cause == CauseSuccessor {
		n.leadership.inheritedIndex = n.last.Index
	}
	n.leadership.requests.joins, n.leadership.learnerRounds = map[string]uint64{}, map[uint64]learnerRound{}
	for _, l := range n.network.links {
		l.silentTicks, l.inheritedIndex = 0, n.retainedIndex
	}
	if n.successorID == n.metadata.MemberID {
		n.successorID = 0
	}
	n.host.BeginLeadership()
	n.checkGenerationBeforeLeaderTerm()
	n.handOverToClaimant()
}

func (n *Node) endLeadership() {
	n.endLeaderTerm()
	n.host.EndLeadership()
	n.leadership = leadershipState{}
}

func (n *Node) tickLeader() {
	if !n.hasRecentQuorum(stepDownTicks) {
		n.stepDown()
		return
	}
	n.updateSuspension()
	n.updateThrottle()
	n.updatePacing()
	n.tickTransfer()
	n.repairLogOnlyMembers()
	l := &n.leadership
	l.isQuorumDiskFull = !n.hasQuorumWithSpace()
	n.publishView()
	n.tickLearnerRounds()
	n.reconcileMembership()
	copy(l.recentCommits[1:], l.recentCommits[:])
	l.recentCommits[0] = n.state.Commit
	n.sendDeferredAppends()
	n.raft.Tick()
}

func (n *Node) isSelfOrActive(id uint64) bool {
	return id == n.metadata.MemberID || n.isMemberActive(id)
}

func (n *Node) hasRecentQuorum(tickCount int) bool {
	return n.metadata.Membership.hasQuorum(func(id uint64) bool { return id == n.metadata.MemberID || n.findLink(id).silentTicks < tickCount })
}

func (n *Node) updateSuspension() {
	l := &n.leadership
	wasSuspended := l.isSuspended
	switch l.isSuspended = !n.hasRecentQuorum(suspendTicks); {
	case l.isSuspended && !wasSuspended:
		n.host.Log(slog.LevelWarn, "no quorum answers; the leader admits no requests")
		n.endLeaderTerm()
	case !l.isSuspended && wasSuspended:
		n.host.Log(slog.LevelInfo, "a quorum answers again")
		n.host.RequestTask(TaskApply)
	}
}

// stepDown advances the library's clock until its quorum check fails, since it has no call for this.
func (n *Node) stepDown() {
	for range 2 * quorumCheckTicks {
		if n.raft.BasicStatus().RaftState == raft.StateLeader {
			n.raft.Tick()
		}
	}
	// Voters that have not closed their connections may be running, and may have elected a leader.
	// Each must have followed this term, so a chain of redirects leads to later terms and has no cycle.
	mayBeRunning := func(id uint64) bool {
		l := n.findLink(id)
		return l != nil && l.answeredTerm == n.state.Term && (l.connection != nil || l.isSilent)
	}
	if !n.metadata.Membership.hasQuorum(mayBeRunning) {
		return
	}
	for _, voter := range n.metadata.Membership.listVoters() {
		if mayBeRunning(voter.ID) {
			n.election.fallbackAddresses = append(n.election.fallbackAddresses, voter.Address)
		}
	}
	// The outcomes cannot arrive, and each open one blocks a client's connection.
	n.abandonProposals()
}

// listCaughtUpMembers returns the match indexes of the other members that have stored what was committed lagTicks ticks ago.
func (n *Node) listCaughtUpMembers(lagTicks int) map[uint64]uint64 {
	matchIndexes, commits := map[uint64]uint64{}, &n.leadership.recentCommits
	// The older elements of commits are 0 during the first ticks of a leadership.
	minMatchIndex := min(commits[0], max(commits[lagTicks-1], n.leadership.lastChangeIndex))
	var minAppliedIndex uint64
	for _, index := range commits {
		minAppliedIndex = cmp.Or(index, minAppliedIndex)
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if n.isMemberActive(id) && progress.State == tracker.StateReplicate && progress.Match >= minMatchIndex &&
			n.findLink(id).condition.appliedIndex >= minAppliedIndex {
			matchIndexes[id] = progress.Match
		}
	})
	return matchIndexes
}

// SetDiskFull reports whether the own disk is within its reserve.
func (n *Node) SetDiskFull(isFull bool) { n.isDiskFull = isFull }

func (n *Node) isMemberDiskFull(id uint64) bool {
	if l := n.findLink(id); l != nil {
		return l.condition.isDiskFull
	}
	return n.isDiskFull
}

// hasQuorumWithSpace reports whether commits can go on without using the reserve of a full disk.
func (n *Node) hasQuorumWithSpace() bool {
	isAnyFull := n.metadata.Membership.findMemberBy(func(m Member) bool { return m.IsVoter && n.isMemberDiskFull(m.ID) }) != nil
	return !isAnyFull || n.metadata.Membership.hasQuorum(func(id uint64) bool { return n.isSelfOrActive(id) && !n.isMemberDiskFull(id) })
}
