package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// writePacer holds back the appends and heartbeats of a connection, so that the peer wakes, syncs and answers once for several.
// connection.mutex guards it.
type writePacer struct {
	interval time.Duration
	// While isHolding, timer flushes the queue at dueAt.
	isHolding bool
	dueAt     time.Time
	timer     *time.Timer
}

// SetPacing implements core.Stream.
func (c *connection) SetPacing(interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pacer.interval = interval
}

// needsFlush follows the addition of a message to the queue. Any other message takes the held ones along.
func (c *connection) needsFlush(message *raftpb.Message) bool {
	p := &c.pacer
	if c.isWriting || !p.isHolding && len(c.queue) > 1 {
		return false
	} else if p.interval == 0 && !p.isHolding {
		return true
	}
	isPaced, now := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat, time.Now()
	switch {
	case !isPaced || p.interval == 0 || !now.Before(p.dueAt):
		if p.isHolding {
			p.timer.Stop()
		}
		p.isHolding, p.dueAt = false, now.Add(p.interval)
		return true
	case p.timer == nil:
		p.timer = time.AfterFunc(p.dueAt.Sub(now), c.flushHeld)
	case !p.isHolding:
		p.timer.Reset(p.dueAt.Sub(now))
	}
	p.isHolding = true
	return false
}

func (c *connection) flushHeld() {
	c.mutex.Lock()
	c.pacer.isHolding, c.pacer.dueAt = false, time.Now().Add(c.pacer.interval)
	c.mutex.Unlock()
	c.flush()
}
