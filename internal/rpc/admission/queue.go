// Package admission limits the rate at which a process starts costly work for its peers. It has no I/O.
package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// burstCount bounds the callers that become runnable together.
const burstCount = 8

// Errors of Queue.WaitForTurn.
var (
	ErrOverloaded = errors.New("the admission queue is overloaded")
	ErrAbandoned  = errors.New("the peer left the admission queue")
)

// Queue admits callers in the order of their arrival. Only the first one waits for a timer, so a process that
// is short of CPU time admits fewer, and one that was paused does not make up for it.
type Queue struct {
	maxWait time.Duration
	head    *semaphore.Weighted
	limiter *rate.Limiter
	length  atomic.Int64
}

// NewQueue returns a queue that admits ratePerSecond callers, and refuses one after maxWait.
func NewQueue(ratePerSecond int, maxWait time.Duration) *Queue {
	return &Queue{maxWait: maxWait, head: semaphore.NewWeighted(1), limiter: rate.NewLimiter(rate.Limit(ratePerSecond), burstCount)}
}

// WaitForTurn returns nil when the caller may start. A caller for which isAbandoned holds by then uses none of the rate.
func (q *Queue) WaitForTurn(ctx context.Context, isAbandoned func() bool) error {
	q.length.Add(1)
	defer q.length.Add(-1)
	waitContext, cancel := context.WithTimeoutCause(ctx, q.maxWait, ErrOverloaded)
	defer cancel()
	if q.head.Acquire(waitContext, 1) != nil {
		return context.Cause(waitContext)
	}
	defer q.head.Release(1)
	if isAbandoned() {
		return ErrAbandoned
	}
	return q.limiter.Wait(ctx)
}

// HasBacklog reports whether more callers wait than one burst admits.
func (q *Queue) HasBacklog() bool { return q.length.Load() > burstCount }
