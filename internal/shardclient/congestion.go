package shardclient

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
)

const (
	// targetLatencyDivisor gives the part of the request timeout after which a reply is late. By default that is 600 ms, which is
	// above the time for which a node queues a request.
	targetLatencyDivisor = 3
	// maxWindowWait is the time after which a call that the window excludes is refused. It equals the limit of a node's queue.
	maxWindowWait = 400 * time.Millisecond
	// schedulerWaitCount is how often a round trip waits for a processor: the writer, the poll of the network and the reader.
	schedulerWaitCount = 3
)

// congestion is the state with which a stream limits its load. A stream is congested while both a reply and a ping are late. A node
// answers a ping when it reads it, so a lock, a slow disk or a full queue of the node is no congestion.
type congestion struct {
	window retry.Window
	// timedPingID is the call ID of the ping that was sent at timedPingAt, or 0 once that has its reply.
	timedPingID   uint64
	timedPingAt   time.Time
	pingRoundTrip time.Duration
	// minRoundTrip is the least latency of a ping or a reply, which is the distance of the node. It is 0 before the first.
	minRoundTrip time.Duration
	// hasLateReply means that an exchange has exceeded the target latency since the last tick.
	hasLateReply bool
}

func (c *congestion) recordPing(callID uint64, now time.Time) {
	if c.timedPingID == 0 {
		c.timedPingID, c.timedPingAt = callID, now
	}
}

func (st *stream) recordPingReply(now time.Time) {
	c := &st.congestion
	c.timedPingID, c.pingRoundTrip = 0, now.Sub(c.timedPingAt)
	if c.recordLatency(c.pingRoundTrip); !st.isPingLate(now) {
		c.window.RecordTimelyPing()
	}
}

func (c *congestion) recordLatency(latency time.Duration) {
	if c.minRoundTrip == 0 || latency < c.minRoundTrip {
		c.minRoundTrip = max(latency, 1)
	}
}

// isPingLate discounts what a lower limit would not shorten: the node's distance, and the waits for this process's own processors,
// which a refusal costs as much as a request.
func (st *stream) isPingLate(now time.Time) bool {
	c := &st.congestion
	return c.getRoundTrip(now) >= c.minRoundTrip+pingTimeout+schedulerWaitCount*st.shard.client.schedulerDelay.getDelay(now)
}

// getRoundTrip returns the time that a request and its reply spend outside the node's queue.
func (c *congestion) getRoundTrip(now time.Time) time.Duration {
	if c.timedPingID == 0 {
		return c.pingRoundTrip
	}
	return max(c.pingRoundTrip, now.Sub(c.timedPingAt))
}

func (c *Client) getTargetLatency() time.Duration {
	return c.config.RequestTimeout / targetLatencyDivisor
}

func (c *Call) usesWindow() bool { return c.Request.Mode.RunsClientCommands() }

// checkLateness ignores an exchange whose own work takes long.
func (x *exchange) checkLateness(now time.Time) {
	if x.isInWindow && !x.hasProgress && now.Sub(x.sentAt) >= x.stream.shard.client.getTargetLatency() {
		x.stream.congestion.hasLateReply = true
	}
}

func (x *exchange) recordReply(now time.Time) {
	x.checkLateness(now)
	x.stream.congestion.recordLatency(now.Sub(x.sentAt))
	x.stream.congestion.window.RecordReply(now.Sub(x.sentAt), x.stream.shard.client.getTargetLatency())
}

// measureRoundTrip sends a ping, unless one is open or recent. A starved node needs longer for a ping, so it gets fewer.
func (st *stream) measureRoundTrip(now time.Time) {
	st.shard.client.schedulerDelay.startProbe(now)
	if st.congestion.timedPingID == 0 && now.Sub(st.lastPingAt) >= min(max(pingDelay, 2*st.congestion.pingRoundTrip), pingInterval) {
		st.sendPing(now)
	}
}

func (st *stream) updateWindow(now time.Time) {
	c := &st.congestion
	c.window.Update(now, st.shard.client.getTargetLatency(), c.hasLateReply && st.isPingLate(now))
	if c.hasLateReply {
		c.hasLateReply = false
		st.measureRoundTrip(now)
	}
}

// excludesCall reports whether the next message of call must wait. The fence of a write whose caller is waiting never does.
func (st *stream) excludesCall(call *Call, now time.Time) bool {
	c := &st.congestion
	switch {
	case !c.window.IsLimited() || !call.usesWindow():
		return false
	case call.retry.Phase != retry.Unsent:
		return call.retry.IsAbandoned && c.window.IsFull()
	default:
		// The commit of a write needs a round trip too.
		roundTrip := c.getRoundTrip(now)
		return c.window.IsFull() || call.retry.IsWrite && call.deadline.Sub(now)-call.fenceMargin < roundTrip+min(roundTrip, startMargin)
	}
}

// delayExcludedCall queues call, or refuses it after maxWindowWait.
func (s *shardClient) delayExcludedCall(call *Call, st *stream, now time.Time) {
	st.measureRoundTrip(now)
	if call.excludedAt.IsZero() {
		call.excludedAt = now
	}
	if call.retry.Phase != retry.Unsent || now.Sub(call.excludedAt) < maxWindowWait {
		s.queueCall(call, now)
		return
	}
	call.Result.Err = outcome.NewRefusal(outcome.Overloaded)
	s.handleEvent(call, retry.ResultReceived, now)
}

// fillWindow follows replies, which may have made room for queued calls.
func (st *stream) fillWindow(now time.Time) {
	for call := range st.shard.queuedCalls.iterateCalls {
		if st.congestion.window.IsFull() {
			return
		}
		st.shard.dispatchCall(call, now)
	}
}
