package shard

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Work is counted in reports of progress, each about 250 µs.
const (
	// reportsPerSlice is what a transaction may do before it needs a processor of the cpuScheduler,
	// and then each time that it has one.
	reportsPerSlice = 4
	// longWorkReports is the work after which a transaction yields to those that have done less.
	longWorkReports = 40
	// maxOvertakingGrants is the number of consecutive slices that short work gets while long work waits.
	maxOvertakingGrants = 3
)

// cpuScheduler shares all processors but one among the transactions that run long. Go's scheduler
// would give each 10 ms in turn, and queue heartbeats and short commands behind all of them.
type cpuScheduler struct {
	mutex     sync.Mutex
	usedCount int
	// queues holds the waiters below longWorkReports, and then the others.
	queues      [2][]chan struct{}
	waiterCount atomic.Int32
	// overtakingCount counts towards maxOvertakingGrants.
	overtakingCount int
}

func (s *cpuScheduler) acquire(isLongWork bool) {
	s.mutex.Lock()
	if s.usedCount < max(runtime.GOMAXPROCS(0)-1, 1) {
		s.usedCount++
		s.mutex.Unlock()
		return
	}
	granted, queue := make(chan struct{}), &s.queues[0]
	if isLongWork {
		queue = &s.queues[1]
	}
	*queue = append(*queue, granted)
	s.waiterCount.Add(1)
	s.mutex.Unlock()
	<-granted
}

func (s *cpuScheduler) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue, longQueue := &s.queues[0], &s.queues[1]
	switch {
	case len(*queue)+len(*longQueue) == 0:
		s.usedCount--
		return
	case len(*longQueue) == 0:
	case len(*queue) == 0 || s.overtakingCount == maxOvertakingGrants:
		queue, s.overtakingCount = longQueue, 0
	default:
		s.overtakingCount++
	}
	close((*queue)[0])
	*queue = slices.Delete(*queue, 0, 1)
	s.waiterCount.Add(-1)
}

// cpuShare is the use of a cpuScheduler by one transaction.
type cpuShare struct {
	reportCount  int
	hasProcessor bool
	// turn is the mutex that keeps other readers of the tag out of the scheduler's queues, or nil.
	turn  *sync.Mutex
	clock runClock
}

// ReportProgress implements storage.Scheduler.
func (x *execution) ReportProgress() { x.Yield() }

// Yield implements command.Host.
func (x *execution) Yield() {
	x.request.reportProgress()
	x.shardRequest.reportProgress()
	share, scheduler := &x.cpuShare, &x.leader.shard.cpuScheduler
	if share.reportCount++; share.reportCount == reportsPerSlice {
		x.registerLongTransaction()
	}
	x.leader.shard.scriptGates.observeWork(x.request, share.reportCount)
	isSliceOver, hasWaiters := share.reportCount%reportsPerSlice == 0, scheduler.waiterCount.Load() > 0
	if share.hasProcessor {
		if !isSliceOver || !hasWaiters {
			return
		}
		scheduler.release()
	} else if share.reportCount < reportsPerSlice && !x.locks.isContended() {
		return
	}
	share.clock.endInterval()
	x.request.announceWait()
	if share.turn == nil && len(x.locks.tags) > 0 {
		share.turn = &x.locks.tags[0].turn
		share.turn.Lock()
	}
	scheduler.acquire(share.reportCount >= longWorkReports)
	share.hasProcessor = true
	share.clock.startInterval()
}

// GetRunDuration implements command.Host. The disk counts, because the tag is locked meanwhile.
func (x *execution) GetRunDuration() time.Duration {
	return x.cpuShare.clock.read() + x.txn.GetCappedDiskWait()
}

// releaseProcessor precedes every wait for a lock or a commit.
func (x *execution) releaseProcessor() {
	share := &x.cpuShare
	if share.hasProcessor {
		x.leader.shard.cpuScheduler.release()
	}
	if share.turn != nil {
		share.turn.Unlock()
	}
	share.hasProcessor, share.turn = false, nil
}
