package shardservice

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// earlyStartDivisor gives the part of a request's timeout within which a command of any duration can start and not be fenced.
	earlyStartDivisor = 4
	// earlyStartDuration follows each command that has run in vain.
	earlyStartDuration = 10 * time.Second
)

// startLimit keeps a queue of long commands from making each of them start so late that its router fences it while it runs.
// A command's duration is unknown in advance, so the limit is lowered only once that has happened.
type startLimit struct{ loweredUntil atomic.Pointer[time.Time] }

// isLate reports whether a command must not start after it has waited for waitDuration.
func (l *startLimit) isLate(waitDuration, timeout time.Duration) bool {
	if timeout == 0 || waitDuration < timeout/earlyStartDivisor {
		return false
	}
	until := l.loweredUntil.Load()
	return waitDuration >= timeout || until != nil && time.Now().Before(*until)
}

// observeRun follows the commands of x.
func (l *startLimit) observeRun(x *execution) {
	c := x.call
	isAbandoned := x.reply.Status == wire.StatusFenced || c.isCancelled.Load()
	if !isAbandoned || !x.hasStarted || c.request.Timeout == 0 {
		return
	}
	// A command that has ended soon after its restart has only waited.
	if time.Since(c.arrival) > c.request.Timeout+wire.RunningInterval && time.Since(x.restartedAt) > wire.RunningInterval {
		l.loweredUntil.Store(new(time.Now().Add(earlyStartDuration)))
	}
}
