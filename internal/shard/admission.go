package shard

import (
	"sync/atomic"
	"time"
)

const (
	// congestionBytes of uncommitted effects keep replication busy; more only occupy memory.
	congestionBytes = 4 << 20
	// maxCongestion is the time after which commits count as stalled, and admission stops waiting.
	maxCongestion = 200 * time.Millisecond
)

// admission queues clients while a leader term's backlog is large, before they read their requests. So
// overload waits in the sockets, in order, and not in the heap; see journal/overload.md.
type admission struct {
	// congestedSince is nil while the backlog is below congestionBytes.
	congestedSince atomic.Pointer[time.Time]
	queuedCount    atomic.Int32
	// turn has an element while the first of the queue waits for decongested.
	turn        chan struct{}
	decongested signal
}

// observeBacklog follows each change of the backlog. Its calls are serialized.
func (a *admission) observeBacklog(byteCount int64) {
	switch isCongested := a.congestedSince.Load() != nil; {
	case byteCount >= congestionBytes && !isCongested:
		a.congestedSince.Store(new(time.Now()))
	case byteCount < congestionBytes && isCongested:
		a.congestedSince.Store(nil)
		a.decongested.broadcast()
	}
}

func (a *admission) waitForTurn() (wait time.Duration) {
	if a.congestedSince.Load() == nil && a.queuedCount.Load() == 0 {
		return 0
	}
	start := time.Now()
	a.queuedCount.Add(1)
	a.turn <- struct{}{}
	if since := a.congestedSince.Load(); since != nil && time.Since(*since) < maxCongestion {
		a.decongested.waitUntil(since.Add(maxCongestion), func() bool { return a.congestedSince.Load() != since })
	}
	<-a.turn
	a.queuedCount.Add(-1)
	return time.Since(start)
}

// AwaitAdmission delays a client that is about to read requests while the shard is overloaded, and returns how long.
func (s *Shard) AwaitAdmission() (wait time.Duration) {
	if leader := s.leader.Load(); leader != nil {
		return leader.committer.admission.waitForTurn()
	}
	return 0
}
