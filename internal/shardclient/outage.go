package shardclient

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// outageMemory after its last call, a shard that is down gets no further dials and pings. The next call then waits for a leader again.
const outageMemory = time.Minute

// outage is the time in which the client has reached no leader of a shard, directly or by relay. The zero value is none.
type outage struct{ start, lastCallAt time.Time }

// updateOutage follows maintainReplicas, whose dials and pings are the probes that end an outage.
func (s *shardClient) updateOutage(now time.Time) {
	switch o := &s.outage; {
	case s.isAnyNode(), s.hasLeader(), s.isClosed(), s.isRemoved.Load():
		if s.hasLongOutage(now) {
			for _, r := range s.replicas {
				r.resetBackoff(now)
			}
		}
		*o = outage{}
	case s.queuedCalls.length+s.sentCalls.length > 0:
		if o.lastCallAt = now; o.start.IsZero() {
			o.start = now
		}
	case now.Sub(o.lastCallAt) >= outageMemory:
		*o = outage{}
	}
}

func (s *shardClient) hasLongOutage(now time.Time) bool {
	return !s.outage.start.IsZero() && now.Sub(s.outage.start) >= s.client.config.RequestTimeout
}

// refuseIfDown ends an unsent call at once in a long outage, because its client's later replies would wait behind it.
// Waits and listeners outlast outages. For a client that has declared a longer timeout, an outage is long only after that.
func (s *shardClient) refuseIfDown(call *Call, now time.Time) (isRefused bool) {
	if mode := call.Request.Mode; !s.hasLongOutage(now) || s.hasLeader() || mode == wire.ModeWait || mode.Listens() {
		return false
	}
	if isTimeoutDeclared := call.Request.MaxExtension > 0; isTimeoutDeclared && now.Sub(s.outage.start) < call.deadline.Sub(call.submittedAt) {
		return false
	}
	s.outage.lastCallAt = now
	sendSignal(s.client.routes.refreshRequested)
	call.Result.Err = s.describeTimeout(outcome.NoLeader)
	s.finishCall(call, now)
	return true
}
