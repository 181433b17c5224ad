package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
)

const (
	// transferTimeoutTicks keeps the write pause of a failed transfer under the 450 ms hold.
	transferTimeoutTicks = 4
	// A leader whose log write or apply takes this long hands over to a follower. A read has the limits of an apply.
	stalledWriteTicks = 5
	stalledApplyTicks = 30
	// While it is saturated, only one that takes maxSaturatedTicks counts as a fault.
	maxSaturatedTicks = 100
	// The same holds for a follower that was delayed itself within delayMemoryTicks, as on a shared disk under load.
	delayedWriteTicks = 2
	delayedApplyTicks = 10
	delayMemoryTicks  = 30
	// routerReconnectTicks exceeds the time in which all routers open a stream to a replica that has returned.
	routerReconnectTicks = 100
)

func (n *Node) tickTransfer() {
	for _, link := range n.network.links {
		if link.returnTicks = max(link.returnTicks-1, 0); !n.isMemberActive(link.Peer.ID) {
			link.returnTicks = routerReconnectTicks
		}
	}
	l := &n.leadership
	if l.transferee == 0 {
		if !n.transferIfLackingData() && !n.transferIfBacklogged() && !n.transferIfDegraded() {
			n.transferIfImpaired()
		}
		return
	}
	if l.transferTicks--; l.transferTicks <= 0 {
		n.abandonTransfer()
		return
	}
	// Naming the leader itself aborts the transfer. Naming the transferee again repeats
	// MsgTimeoutNow, which a follower ignores while it applies a membership change.
	n.raft.TransferLeader(n.metadata.MemberID)
	n.continueTransfer()
}

func (n *Node) abandonTransfer() {
	l := &n.leadership
	n.raft.TransferLeader(n.metadata.MemberID)
	n.host.Log(slog.LevelWarn, "the leadership transfer timed out", "cause", l.transferCause)
	l.transferee, l.isDraining = 0, false
	n.host.RequestTask(TaskApply)
	n.host.AnnounceChange()
}

// transferIfBacklogged reports whether it has begun a transfer to a voter that has applied the inherited log, which this
// leader is still applying len(recentCommits) ticks after its election.
func (n *Node) transferIfBacklogged() bool {
	l := &n.leadership
	return n.applier.appliedIndex < min(l.inheritedIndex, l.recentCommits[len(l.recentCommits)-1]) &&
		n.transferToBest(CauseSlowApply, func(link *Link, _ uint64) bool { return link.condition.appliedIndex >= l.inheritedIndex })
}

// transferIfImpaired hands over to a follower that does not share this leader's impairment.
func (n *Node) transferIfImpaired() {
	switch {
	case n.isStalled(n.appender.writeTicks, stalledWriteTicks):
		// A follower that is no further than this log has an equally slow disk.
		_, durable := n.log.GetBounds()
		n.transferToBest(CauseSlowDisk, func(l *Link, matchIndex uint64) bool {
			return matchIndex > durable.Index && (!l.condition.isDelayed || n.appender.writeTicks >= maxSaturatedTicks)
		})
	case n.isStalled(n.applier.applyTicks, stalledApplyTicks):
		n.transferToBest(CauseSlowApply, func(l *Link, _ uint64) bool {
			return !l.condition.isDelayed || n.applier.applyTicks >= maxSaturatedTicks
		})
	case n.isDiskFull && n.hasQuorumWithSpace():
		n.transferToBest(CauseDiskFull, func(l *Link, _ uint64) bool { return !l.condition.isDiskFull })
	case n.isStalled(n.ticker.readTicks, stalledApplyTicks):
		// A leader with a stalled read may still serve other keys, so leadership must not circulate among such members.
		n.transferToBest(CauseSlowDisk, func(l *Link, _ uint64) bool { return !l.condition.isDelayed })
	}
}

// isStalled reports whether a write or an apply of elapsedTicks shows a fault. A delay that the leader's own load
// explains does not, because a successor would get the same load.
func (n *Node) isStalled(elapsedTicks, limitTicks int) bool {
	return min(elapsedTicks, n.ticker.unsaturatedTicks) >= limitTicks || elapsedTicks >= max(limitTicks, maxSaturatedTicks)
}

// OwnLoad describes the work of the process since the previous tick.
type OwnLoad struct {
	// IsSaturated means that its own work queues for the processors, or keeps the disk busy.
	IsSaturated bool
	// HasLongRunQueue means the former.
	HasLongRunQueue bool
}

// HasLeaderWork reports whether the node leads a group that was not idle at the last tick.
func (n *Node) HasLeaderWork() bool { return n.isLeader() && !n.ticker.isLeaderIdle }

// SetOwnLoad precedes each tick while HasLeaderWork.
func (n *Node) SetOwnLoad(load OwnLoad) {
	if n.ticker.ownLoad = load; load.HasLongRunQueue {
		n.degradation.monitor.RecordLongRunQueue(n.config.ReadUptime())
	}
}

// transferToBest begins a transfer to a listed voter for which isEligible holds, and reports whether there is one.
func (n *Node) transferToBest(cause Cause, isEligible func(l *Link, matchIndex uint64) bool) bool {
	return n.beginTransfer(cause, func(l *Link, matchIndex uint64) bool {
		return slices.Contains(n.metadata.Membership.Addresses, l.Peer.Address) && isEligible(l, matchIndex)
	})
}

// beginTransfer chooses among the caught-up voters for which isEligible holds. It prefers free disk
// space, then a member that is not degraded, then one to which the routers are connected, the successor, and then the longest log.
func (n *Node) beginTransfer(cause Cause, isEligible func(l *Link, matchIndex uint64) bool) (hasBegun bool) {
	return n.beginTransferAmong(n.listCaughtUpMembers(1), cause, isEligible)
}

func (n *Node) beginTransferAmong(matchIndexes map[uint64]uint64, cause Cause, isEligible func(l *Link, matchIndex uint64) bool) (hasBegun bool) {
	var best *Link
	for _, l := range n.network.links {
		matchIndex := matchIndexes[l.Peer.ID]
		if matchIndex == 0 || !n.metadata.Membership.isVoter(l.Peer.ID) || l.condition.isLogOnly || l.condition.isStopping || !isEligible(l, matchIndex) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(best.rankImpairment(), l.rankImpairment()), cmp.Compare(best.returnTicks, l.returnTicks),
			cmp.Compare(n.rankSuccession(best), n.rankSuccession(l)), cmp.Compare(matchIndex, matchIndexes[best.Peer.ID])) > 0 {
			best = l
		}
	}
	if best == nil {
		return false
	}
	n.host.Log(slog.LevelInfo, "transferring leadership", "transferee", best.Peer.Address, "cause", cause)
	n.endLeaderTerm()
	l := &n.leadership
	l.transferee, l.transferCause, l.transferTicks = best.Peer.ID, cause, transferTimeoutTicks
	if cause == CauseSlowLink {
		l.transferTicks += int(2 * n.estimateQueueing() / TickInterval)
	}
	// The next leader removes this member, possibly before it has heard of any further commit.
	// A proposal that is still open would then never learn its outcome.
	l.isDraining = cause == CauseRemoval
	n.updatePacing()
	n.continueTransfer()
	return true
}

func (l *Link) rankImpairment() int {
	switch {
	case l.condition.isDiskFull:
		return 2
	case l.isDegraded():
		return 1
	}
	return 0
}

func (n *Node) rankSuccession(l *Link) int {
	if l.Peer.ID == n.successorID {
		return 0
	}
	return 1
}

func (n *Node) continueTransfer() {
	if l := &n.leadership; !l.isDraining || n.applier.appliedIndex >= n.last.Index {
		l.isDraining = false
		if n.raft.TransferLeader(l.transferee); l.transferCause == CauseSlowLink {
			n.sendTimeoutBehindAppends()
		}
	}
}

// SetStopping excludes this replica from transfers of leadership until its process ends. It can still win an election.
func (n *Node) SetStopping() { n.isStopping = true }

// TransferRequest asks to hand leadership to the voter at Address, or to the best one if that is empty.
type TransferRequest struct {
	Address string
	Cause   Cause

	hasBegun bool
}

// PollTransfer advances request until the new leader is known. The leader term ends only once the
// voter has caught up.
func (n *Node) PollTransfer(request *TransferRequest) (isDone bool, err error) {
	address, leaderAddress := request.Address, n.view.LeaderAddress
	switch {
	case request.hasBegun && !n.isLeader() && address != "" && leaderAddress != "" && leaderAddress != address:
		return false, fmt.Errorf("%s became the leader instead of %s", leaderAddress, address)
	case request.hasBegun && !n.isLeader():
		return leaderAddress != "", nil
	case request.hasBegun && n.leadership.transferee == 0:
		return false, errors.New("the leadership transfer timed out")
	case !n.isLeader():
		return false, ErrNotLeader
	case address == leaderAddress:
		return true, nil
	case n.leadership.transferee != 0:
		return false, nil
	}
	if !slices.ContainsFunc(n.metadata.Membership.Members, func(m Member) bool {
		return m.IsVoter && (m.Address == address || address == "" && n.isMemberActive(m.ID))
	}) {
		return false, fmt.Errorf("no voter can take over leadership: peerAddress is %q", address)
	}
	if address == "" {
		request.hasBegun = n.transferToBest(request.Cause, func(*Link, uint64) bool { return true })
	} else {
		request.hasBegun = n.beginTransfer(request.Cause, func(l *Link, _ uint64) bool { return l.Peer.Address == address })
	}
	return false, nil
}

// SetSlowRead precedes each tick. hasSlowRead means that a read of the state machine has been waiting for the disk
// since before the last call with false. Such reads can occupy all workers, so that no write reaches the log.
func (n *Node) SetSlowRead(hasSlowRead bool) { n.ticker.hasSlowRead = hasSlowRead }
