package traffic

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// limiter spaces the operations of a closed loop. Unused time does not accumulate, so no burst follows a stall.
type limiter struct {
	mutex  sync.Mutex
	nextAt time.Duration
}

// reserveTime returns the start of an operation that occupies interval.
func (l *limiter) reserveTime(now, interval time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startAt := max(l.nextAt, now)
	l.nextAt = startAt + interval
	return startAt
}

// dispatchLimited sends r as soon as Config.MaxRate allows.
func (e *Engine) dispatchLimited(r *request) {
	now := e.getTime()
	r.intendedAt = e.limiter.reserveTime(now, time.Duration(float64(1+r.Kind.ExtraCost)*float64(time.Second)/e.config.MaxRate))
	go func() {
		if clock.Sleep(e.ctx, r.intendedAt-now) != nil {
			e.releaseRequest(r)
			return
		}
		e.dispatch(r)
	}()
}
