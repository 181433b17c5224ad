package scheduler

import (
	"sync"
	"time"
)

const (
	// maxDeferredCount requests share the cost of a commit or a write well enough.
	maxDeferredCount = 48
	// maxFlushDelay bounds the wait for running requests, which may read the disk.
	maxFlushDelay = time.Millisecond
)

// Flusher is work that requests share, such as a commit or the write to a stream. It must be comparable.
type Flusher interface {
	// Flush must not block, and may be called when nothing is left to do.
	Flush()
}

// flushList holds the Flushers of the requests that have run since the last flush.
type flushList struct {
	mutex         sync.Mutex
	flushers      []Flusher
	deferredCount int
	timer         *time.Timer
	isTimerSet    bool
}

// FlushLater calls flusher once the requests that are queued or running have joined it, or after maxFlushDelay.
func (t *Turn) FlushLater(flusher Flusher) {
	s, l := t.scheduler, &t.scheduler.flushes
	l.mutex.Lock()
	if l.deferredCount++; len(l.flushers) == 0 || l.flushers[len(l.flushers)-1] != flusher {
		l.flushers = append(l.flushers, flusher)
	}
	isDue := l.deferredCount >= maxDeferredCount || s.queuedCount.Load() == 0 && s.runningCount.Load() <= 1
	if !isDue && !l.isTimerSet {
		l.isTimerSet = true
		l.timer.Reset(maxFlushDelay)
	}
	l.mutex.Unlock()
	if isDue {
		l.flushAll()
	}
}

func (l *flushList) flushAll() {
	var buffer [maxDeferredCount]Flusher
	l.mutex.Lock()
	flushers := append(buffer[:0], l.flushers...)
	if clear(l.flushers); l.isTimerSet {
		l.timer.Stop()
	}
	l.flushers, l.deferredCount, l.isTimerSet = l.flushers[:0], 0, false
	l.mutex.Unlock()
	for _, flusher := range flushers {
		flusher.Flush()
	}
}

// finishRunning ends a turn or a poll that runningCount includes.
func (s *Scheduler) finishRunning() {
	if s.runningCount.Add(-1) == 0 && s.queuedCount.Load() == 0 {
		s.flushes.flushAll()
	}
}
