package replica

import (
	"runtime"
	"time"
)

// Go has no priorities, and polls the network only while a processor is idle. So on a starved follower, all other work sleeps while
// an acknowledgement needs a processor, for at most maxYieldCount times yieldDuration at a time.
const (
	yieldDuration = 250 * time.Microsecond
	maxYieldCount = 40
)

// YieldToLog replaces runtime.Gosched between the steps of background work.
func (r *Replica) YieldToLog() {
	runtime.Gosched()
	for count := 0; count < maxYieldCount && r.view.Load().IsStarved && r.hasLogWork(); count++ {
		time.Sleep(yieldDuration)
	}
}

// hasLogWork reports whether an append is on its way from the socket to the disk.
func (r *Replica) hasLogWork() bool {
	r.mutex.Lock()
	stream, hasAppends, isAppending := r.node.GetLeaderStream(), r.node.HasUnwrittenAppends(), r.node.IsAppending()
	r.mutex.Unlock()
	c, isConnected := stream.(*connection)
	// During a log write, further input only waits for the disk.
	return hasAppends || isConnected && !isAppending && (!c.isReading.Load() || c.stream.HasUnreadBytes())
}

// applyEntry calls the state machine.
func (r *Replica) applyEntry(index uint64, data []byte) (result any) {
	if !r.view.Load().IsStarved {
		return r.config.StateMachine.Apply(index, data)
	}
	startedAt := time.Now()
	result = r.config.StateMachine.Apply(index, data)
	duration, pendingBytes := time.Since(startedAt), r.log.CountBytesAfter(index)
	if queryNode(r, func() bool { return r.node.RecordAppliedEntry(len(data), duration, pendingBytes) }) && r.hasLogWork() {
		r.YieldToLog()
	}
	return result
}

// IsThrottled reports whether the leader should admit no request now, because a follower that it needs cannot apply more. It takes no lock.
func (t *LeaderTerm) IsThrottled() bool {
	resumesAt := t.resumesAt.Load()
	return resumesAt != nil && time.Now().Before(*resumesAt)
}

// updateThrottle follows each proposal, under the mutex.
func (t *LeaderTerm) updateThrottle() {
	if delay := t.replica.node.GetThrottleDelay(); delay > 0 {
		t.resumesAt.Store(new(time.Now().Add(delay)))
	} else if t.resumesAt.Load() != nil {
		t.resumesAt.Store(nil)
	}
}
