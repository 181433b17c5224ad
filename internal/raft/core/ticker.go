package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Timeouts are counted in ticks, and missed ticks are not made up for. So a process that was
// paused or starved reads its sockets before it suspects anyone.
//
// Wakeups are all that an idle replica costs. An idle leader ticks at half the rate, and each of
// its heartbeats postpones the tick of an idle follower.
const (
	TickInterval      = 100 * time.Millisecond
	idleLeaderTicks   = 2
	idleFollowerTicks = electionTimeoutTicks - 1
	// idleMaintenanceTicks separates the maintenance runs while no entry is applied.
	idleMaintenanceTicks = 20
)

type tickerState struct {
	// isLeaderIdle means that the timer covers idleLeaderTicks.
	isLeaderIdle bool
	// isPostponed means that the timer covers idleFollowerTicks since the leader's last heartbeat.
	isPostponed bool
	// maintainedIndex is the applied index at the last maintenance, unmaintainedTicks ago.
	maintainedIndex   uint64
	unmaintainedTicks int
	// discardIndex is the argument of DiscardLog.
	discardIndex uint64
	ownLoad      OwnLoad
	// unsaturatedTicks counts the ticks since the last one with OwnLoad.IsSaturated.
	unsaturatedTicks int
	// While hasSlowRead, readTicks counts the ticks since SetSlowRead reported it.
	hasSlowRead bool
	readTicks   int
	// delayedTicks counts down from the last slow write, apply, read or tick.
	delayedTicks int
}

func (n *Node) handleTick(lateness time.Duration) {
	t := &n.ticker
	if t.unsaturatedTicks++; t.ownLoad.IsSaturated {
		t.unsaturatedTicks = 0
	}
	t.ownLoad = OwnLoad{}
	if t.readTicks++; !t.hasSlowRead {
		t.readTicks = 0
	}
	if n.recovery.lacksAnswer {
		n.recovery.lackingTicks++
	}
	if n.raft != nil {
		n.tickRaft(t.getIntervalTicks())
	}
	if t.delayedTicks = max(t.delayedTicks-1, 0); lateness >= TickInterval || n.appender.writeTicks >= delayedWriteTicks ||
		max(n.applier.applyTicks, t.readTicks) >= delayedApplyTicks {
		t.delayedTicks = delayMemoryTicks
	}
	t.isPostponed, t.isLeaderIdle = false, n.isLeader() && n.isGroupIdle()
	n.host.StartTimer(TimerTick, time.Duration(t.getIntervalTicks())*TickInterval)
	n.scheduleMaintenance(t.getIntervalTicks())
}

func (t *tickerState) getIntervalTicks() int {
	if t.isLeaderIdle {
		return idleLeaderTicks
	}
	return 1
}

// HasPeriodicTick reports whether the host may run TimerTick a little early. A postponed tick is an election timeout.
func (n *Node) HasPeriodicTick() bool { return !n.ticker.isPostponed }

func (n *Node) hasMaintenanceWork() bool {
	base, _ := n.log.GetBounds()
	return n.applier.appliedIndex != n.ticker.maintainedIndex || n.ticker.discardIndex > base.Index || n.raft != nil && !n.isProven()
}

func (n *Node) scheduleMaintenance(elapsedTicks int) {
	t := &n.ticker
	if t.unmaintainedTicks += elapsedTicks; t.unmaintainedTicks >= idleMaintenanceTicks || n.hasMaintenanceWork() {
		t.maintainedIndex, t.unmaintainedTicks = n.applier.appliedIndex, 0
		n.host.RequestTask(TaskMaintenance)
	}
}

// DiscardLog requests TaskMaintenance at every tick until the log is truncated through index.
func (n *Node) DiscardLog(index uint64) { n.ticker.discardIndex = max(n.ticker.discardIndex, index) }

// GetDiscardIndex returns the highest argument of DiscardLog.
func (n *Node) GetDiscardIndex() uint64 { return n.ticker.discardIndex }

func (n *Node) isIdle() bool {
	return n.applier.appliedIndex == n.last.Index && !n.appender.isWriting && !n.hasMaintenanceWork() && n.reads.isEmpty() && !n.ticker.hasSlowRead
}

// isGroupIdle reports whether every active member has long had the leader's whole log.
func (n *Node) isGroupIdle() bool {
	l := &n.leadership
	if !n.isIdle() || l.transferee != 0 || l.isSuspended || l.recentCommits[len(l.recentCommits)-1] != n.last.Index {
		return false
	}
	for _, link := range n.network.links {
		if n.isMemberActive(link.Peer.ID) && (link.unansweredTicks > 0 || link.condition.appliedIndex != n.last.Index) {
			return false
		}
	}
	return true
}

// adjustTick runs after the messages of one read from c, the last of which is given.
func (n *Node) adjustTick(c *Connection, last *raftpb.Message) {
	if c.memberID != n.softState.Lead {
		return
	}
	if last.GetType() != raftpb.MsgHeartbeat || len(last.GetContext()) > 0 || last.GetTerm() != n.state.Term || !n.isIdle() {
		n.resumeTicking()
		return
	}
	c.stream.TakeActivity()
	c.hasDelivered, n.election.silentTicks, n.ticker.isPostponed = false, 0, true
	n.ticker.delayedTicks = max(n.ticker.delayedTicks-idleLeaderTicks, 0)
	n.host.StartTimer(TimerTick, idleFollowerTicks*TickInterval)
	n.scheduleMaintenance(idleLeaderTicks)
}

func (n *Node) tickRaft(elapsedTicks int) {
	if n.appender.isWriting {
		n.appender.writeTicks++
	}
	if n.applier.isApplying {
		n.applier.applyTicks++
	}
	n.tickLinks(elapsedTicks)
	n.ageReads(elapsedTicks)
	n.tickFencing()
	switch e := &n.election; {
	case n.isLeader():
		n.tickLeader()
	case n.hasLeader():
		n.tickFollower()
	default:
		if e.leaderlessTicks++; e.leaderlessTicks == probeAfterTicks {
			n.host.RequestTask(TaskRecovery)
		}
	}
}

func (n *Node) tickFollower() {
	c := n.findAccepted(n.softState.Lead)
	if c == nil || !c.stream.TakeActivity() {
		if n.election.silentTicks++; n.ticker.isPostponed {
			n.election.silentTicks = idleFollowerTicks
		}
		if n.election.silentTicks >= electionTimeoutTicks {
			n.suspectLeader(CauseLeaderSilent)
		}
		return
	}
	n.election.silentTicks = 0
	if !c.hasDelivered {
		// The leader's heartbeats wait behind a large entry or a slow write.
		n.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(c.memberID), Term: new(n.state.Term)})
	}
	c.hasDelivered = false
}

// resumeTicking ends a postponement, because the node has work or another leader.
func (n *Node) resumeTicking() {
	if n.ticker.isPostponed {
		n.ticker.isPostponed = false
		n.host.StartTimer(TimerTick, TickInterval)
	}
}
