package scheduler

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// With idle cores, a round flushes at its end, and before that after maxDeferredCount requests or maxFlushDelay.
	maxDeferredCount = 48
	maxFlushDelay    = time.Millisecond
	// A commit costs the three replicas as much as twenty rounds.
	roundsPerFlush = 3
)

// Flusher is work that requests share, such as a commit or the write to a stream. It must be comparable.
type Flusher interface {
	// Flush must not block, and may be called when nothing is left to do.
	Flush()
}

// flushList holds the Flushers of the requests that have run since the last flush.
type flushList struct {
	deferredCount atomic.Int32
	// firstDeferredAt is valid while deferredCount is positive.
	firstDeferredAt, flushedAt atomic.Int64

	mutex    sync.Mutex
	flushers []Flusher
}

// FlushLater calls flusher once the other requests of the round have joined it. The turn must end without a further wait.
func (t *Turn) FlushLater(flusher Flusher) {
	l := &t.scheduler.flushes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.flushers) == 0 {
		l.firstDeferredAt.Store(int64(t.scheduler.getTime()))
	}
	if len(l.flushers) == 0 || l.flushers[len(l.flushers)-1] != flusher {
		l.flushers = append(l.flushers, flusher)
	}
	l.deferredCount.Add(1)
}

func (l *flushList) hasWork() bool { return l.deferredCount.Load() > 0 }

// isDue reports whether the flushers cannot wait for further requests. On a busy machine, several rounds share a flush.
func (l *flushList) isDue(now, roundInterval time.Duration) bool {
	count := l.deferredCount.Load()
	return count > 0 && now-time.Duration(l.flushedAt.Load()) >= roundsPerFlush*roundInterval &&
		(count >= maxDeferredCount || now-time.Duration(l.firstDeferredAt.Load()) >= maxFlushDelay-roundInterval)
}

func (l *flushList) flushAll(now time.Duration) {
	var buffer [2 * maxDeferredCount]Flusher
	l.mutex.Lock()
	flushers := append(buffer[:0], l.flushers...)
	clear(l.flushers)
	l.flushers = l.flushers[:0]
	l.deferredCount.Store(0)
	l.flushedAt.Store(int64(now))
	l.mutex.Unlock()
	for _, flusher := range flushers {
		flusher.Flush()
	}
}
