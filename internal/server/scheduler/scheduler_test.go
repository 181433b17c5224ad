package scheduler

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

type taskFunc func(*Turn)

func (f taskFunc) RunTurn(turn *Turn) { f(turn) }

func TestRequestsRunAgainAfterAStallWhileRefusalsContinue(t *testing.T) {
	s := New(Config{MaxStartedCount: 1 << 20, Poll: func() {}, IsPaused: func() bool { return false }})
	var stalledCount, refusedCount, executedCount atomic.Int64
	var isStopped atomic.Bool
	stall := make(chan struct{})
	endStall := sync.OnceFunc(func() { close(stall) })
	defer func() {
		isStopped.Store(true)
		endStall()
		require.Eventually(t, func() bool { return s.GetQueuedCount() == 0 }, time.Minute, time.Millisecond)
		s.Close()
	}()
	waitForCount := func(counter *atomic.Int64, minCount int, description string) {
		require.Eventually(t, func() bool { return counter.Load() >= int64(minCount) }, 30*time.Second, time.Millisecond, description)
	}

	for index := range s.maxWorkerCount {
		s.Add(&Ticket{Task: taskFunc(func(*Turn) {
			stalledCount.Add(1)
			<-stall
		})}, Class{Slot: slot.ID(2 + index)})
	}
	waitForCount(&stalledCount, s.maxWorkerCount, "all workers stall")

	// These tickets have expired whenever they are queued, so a refusal is always due.
	for range 2*maxUnrefusedCount + s.maxWorkerCount {
		ticket := &Ticket{}
		ticket.Task = taskFunc(func(turn *Turn) {
			if turn.ShouldRefuse(0) {
				refusedCount.Add(1)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if !isStopped.Load() {
				s.queue.add(ticket, Class{}, -MaxWait)
				s.queuedCount.Add(1)
			}
		})
		s.Add(ticket, Class{})
	}
	waitForCount(&refusedCount, 10_000, "requests are refused during the stall")

	s.Add(&Ticket{Task: taskFunc(func(*Turn) { executedCount.Add(1) })}, Keyless)
	endStall()
	waitForCount(&executedCount, 1, "a request runs between the refusals")
}

func TestRequestsRunBesideStalledWorkers(t *testing.T) {
	s := New(Config{MaxStartedCount: 1 << 20, Poll: func() {}, IsPaused: func() bool { return false }})
	var startedCount atomic.Int64
	stall := make(chan struct{})
	defer s.Close()
	defer close(stall)
	addTask := func(class Class) {
		s.Add(&Ticket{Task: taskFunc(func(*Turn) {
			startedCount.Add(1)
			<-stall
		})}, class)
	}
	waitForStarts := func(expectedCount int) {
		require.Eventually(t, func() bool { return startedCount.Load() == int64(expectedCount) }, 30*time.Second, time.Millisecond)
	}
	for index := range s.maxWorkerCount {
		addTask(Class{Slot: slot.ID(index)})
	}
	waitForStarts(s.maxWorkerCount)
	addTask(Wakeup)
	addTask(Class{Slot: slot.Count - 1})
	require.Equal(t, 2, s.GetQueuedCount())
	s.SetStalled(true)
	waitForStarts(s.maxWorkerCount + 2)
}
