package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Timeouts are counted in ticks, and missed ticks are not made up for. So a process that was
// paused or starved reads its sockets before it suspects anyone.
//
// Wakeups are all that an idle replica costs. An idle leader ticks at half the rate, and each of
// its heartbeats postpones the tick of an idle follower.
const (
	tickInterval      = 100 * time.Millisecond
	idleLeaderTicks   = 2
	idleFollowerTicks = electionTimeoutTicks - 1
	// idleMaintenanceTicks separates the maintenance runs while no entry is applied.
	idleMaintenanceTicks = 20
)

type tickerState struct {
	timer *time.Timer
	// isPostponed means that the timer covers idleFollowerTicks since the leader's last heartbeat.
	isPostponed bool
	// maintainedIndex is the applied index at the last maintenance, unmaintainedTicks ago.
	maintainedIndex   uint64
	unmaintainedTicks int
}

func (r *Replica) runTicker() {
	defer r.ticker.timer.Stop()
	for {
		select {
		case <-r.ticker.timer.C:
		case <-r.lifetime.Done():
			return
		}
		r.mutex.Lock()
		tickCount := 1
		if r.node != nil {
			r.tickNode()
			if r.isLeader() && r.isGroupIdle() {
				tickCount = idleLeaderTicks
			}
		}
		r.ticker.isPostponed = false
		r.ticker.timer.Reset(time.Duration(tickCount) * tickInterval)
		r.scheduleMaintenance(tickCount)
		r.processAndUnlock()
	}
}

func (r *Replica) hasMaintenanceWork() bool {
	base, _ := r.log.GetBounds()
	return r.appliedIndex != r.ticker.maintainedIndex || r.discardIndex > base.Index || r.node != nil && !r.isProven()
}

func (r *Replica) scheduleMaintenance(elapsedTicks int) {
	t := &r.ticker
	if t.unmaintainedTicks += elapsedTicks; t.unmaintainedTicks >= idleMaintenanceTicks || r.hasMaintenanceWork() {
		t.maintainedIndex, t.unmaintainedTicks = r.appliedIndex, 0
		r.maintenanceSignal.notify()
	}
}

func (r *Replica) isIdle() bool {
	return r.appliedIndex == r.last.Index && !r.appender.isWriting && !r.hasMaintenanceWork()
}

// isGroupIdle reports whether every active member has long had the leader's whole log.
func (r *Replica) isGroupIdle() bool {
	l := &r.leadership
	if !r.isIdle() || l.transferee != 0 || l.recentCommits[len(l.recentCommits)-1] != r.last.Index {
		return false
	}
	for id, link := range r.network.links {
		if r.isMemberActive(id) && (link.unansweredTicks > 0 || link.condition.appliedIndex != r.last.Index) {
			return false
		}
	}
	return true
}

// adjustTick runs after the messages of one read from c, the last of which is given.
func (r *Replica) adjustTick(c *connection, last *raftpb.Message) {
	if c.memberID != r.softState.Lead {
		return
	}
	if last.GetType() != raftpb.MsgHeartbeat || len(last.GetContext()) > 0 || last.GetTerm() != r.state.Term || !r.isIdle() {
		r.resumeTicking()
		return
	}
	c.hasRead.Store(false)
	c.hasDelivered, r.election.silentTicks, r.ticker.isPostponed = false, 0, true
	r.ticker.timer.Reset(idleFollowerTicks * tickInterval)
	r.scheduleMaintenance(idleLeaderTicks)
}

func (r *Replica) tickNode() {
	if r.appender.isWriting {
		r.appender.writeTicks++
	}
	if r.applyTicks >= 0 {
		r.applyTicks++
	}
	r.tickLinks()
	r.tickFencing()
	switch e := &r.election; {
	case r.isLeader():
		r.tickLeader()
	case r.softState.Lead != raft.None:
		r.tickFollower()
	default:
		if e.leaderlessTicks++; e.leaderlessTicks == probeAfterTicks {
			r.recoverySignal.notify()
		}
	}
}

func (r *Replica) tickFollower() {
	c := r.network.accepted[r.softState.Lead]
	if c == nil || !c.hasRead.Swap(false) && c.isReading.Load() {
		if r.election.silentTicks++; r.ticker.isPostponed {
			r.election.silentTicks = idleFollowerTicks
		}
		if r.election.silentTicks >= electionTimeoutTicks {
			r.suspectLeader("it has been silent")
		}
		return
	}
	r.election.silentTicks = 0
	if !c.hasDelivered {
		// The leader's heartbeats wait behind a large entry or a slow write.
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(c.memberID), Term: new(r.state.Term)})
	}
	c.hasDelivered = false
}

// resumeTicking ends a postponement, because the replica has work or another leader.
func (r *Replica) resumeTicking() {
	if r.ticker.isPostponed {
		r.ticker.isPostponed = false
		r.ticker.timer.Reset(tickInterval)
	}
}
