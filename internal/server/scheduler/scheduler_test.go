package scheduler

import (
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/eventloop"
	"github.com/slotkv/slotkv/internal/base/slot"
)

type taskFunc func(*Turn)

func (f taskFunc) RunTurn(turn *Turn) { f(turn) }

type flusherFunc struct{ flush func() }

func (f *flusherFunc) Flush() { f.flush() }

// startScheduler returns a scheduler without sockets, which has processorCount processors.
func startScheduler(t *testing.T, processorCount int) *Scheduler {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	poll := func() { _, _ = unix.EpollWait(set, make([]unix.EpollEvent, 1), 0) }
	s, err := New(Config{MaxStartedCount: 1 << 20, Poll: poll, PollDescriptor: set, IsPaused: func() bool { return false }})
	require.NoError(t, err)
	s.processorCount, s.longCommands = processorCount, newLongCommands(processorCount)
	s.Start()
	t.Cleanup(func() {
		waitUntil(t, "all turns have ended", func() bool { return s.GetQueuedCount() == 0 && s.busyCount.Load() == 0 })
		s.Close()
		require.NoError(t, unix.Close(set))
	})
	return s
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, 30*time.Second, time.Millisecond, description)
}

func addTask(s *Scheduler, class Class, run func(*Turn)) { s.Add(&Ticket{Task: taskFunc(run)}, class) }

func TestRoundWaitsForNoMoreThanItsCommandCount(t *testing.T) {
	rate := commandRate{commandCount: 500_000}
	require.Equal(t, 20*time.Microsecond, rate.getRoundFillTime(time.Second))
	require.Equal(t, 20*time.Microsecond, rate.getRoundFillTime(time.Second+time.Millisecond), "before the next sample")
	rate.commandCount = 10_000
	require.Equal(t, time.Millisecond, rate.getRoundFillTime(2*time.Second))
}

func TestRequestsRunAgainAfterAStallWhileRefusalsContinue(t *testing.T) {
	s := startScheduler(t, 4)
	var stalledCount, refusedCount, executedCount atomic.Int64
	var isStopped atomic.Bool
	stall := make(chan struct{})
	endStall := sync.OnceFunc(func() { close(stall) })
	defer func() {
		isStopped.Store(true)
		endStall()
	}()
	waitForCount := func(counter *atomic.Int64, minCount int, description string) {
		require.Eventually(t, func() bool { return counter.Load() >= int64(minCount) }, 30*time.Second, time.Millisecond, description)
	}

	for index := range deviceDepth {
		s.Add(&Ticket{Task: taskFunc(func(*Turn) {
			stalledCount.Add(1)
			<-stall
		})}, Class{Slot: slot.ID(2 + index)})
	}
	waitForCount(&stalledCount, deviceDepth, "all workers stall")

	// These tickets have expired whenever they are queued, so a refusal is always due.
	for range 2*maxUnrefusedCount + deviceDepth {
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

	addTask(s, Keyless, func(*Turn) { executedCount.Add(1) })
	waitForCount(&executedCount, 1, "a request without a key runs during the stall")
	endStall()
	addTask(s, Class{Slot: 1}, func(turn *Turn) {
		if !turn.ShouldRefuse(1) {
			executedCount.Add(1)
		}
	})
	waitForCount(&executedCount, 2, "a request runs between the refusals")
}

func TestRequestsRunBesideThoseThatWaitForAStalledDisk(t *testing.T) {
	for name, wait := range map[string]func(*Turn, func()){"announced": (*Turn).RunBlocking, "unannounced": func(_ *Turn, work func()) { work() }} {
		t.Run(name, func(t *testing.T) {
			s, stall := startScheduler(t, 1), make(chan struct{})
			defer close(stall)
			var startedCount atomic.Int64
			run := func(turn *Turn) {
				wait(turn, func() {
					startedCount.Add(1)
					<-stall
				})
			}
			for index := range deviceDepth + 1 {
				addTask(s, Class{Slot: slot.ID(index)}, run)
			}
			waitUntil(t, "the requests fill the device", func() bool { return startedCount.Load() == deviceDepth })
			addTask(s, Wakeup, run)
			waitUntil(t, "the push starts", func() bool { return startedCount.Load() == deviceDepth+1 })
			require.Equal(t, 1, s.GetQueuedCount())
			s.SetStalled(true)
			waitUntil(t, "the last request starts", func() bool { return startedCount.Load() == deviceDepth+2 })
		})
	}
}

func TestRequestsOfARoundShareAFlushThatNoWaitingRequestDelays(t *testing.T) {
	for name, wait := range map[string]func(*Turn, func()){
		"disk": (*Turn).RunBlocking, "stall": func(_ *Turn, work func()) { work() },
		"lock": func(turn *Turn, work func()) {
			turn.Suspend()
			work()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, flushed := startScheduler(t, 1), make(chan struct{})
			var runCount, runCountAtFlush atomic.Int64
			flusher := &flusherFunc{sync.OnceFunc(func() {
				runCountAtFlush.Store(runCount.Load())
				close(flushed)
			})}
			addTask(s, Keyless, func(*Turn) {
				for range 3 {
					addTask(s, Keyless, func(turn *Turn) {
						runCount.Add(1)
						turn.FlushLater(flusher)
						s.flushes.firstDeferredAt.Store(int64(time.Hour)) // A slow machine must not make the flush due.
					})
				}
				addTask(s, Keyless, func(turn *Turn) { wait(turn, func() { <-flushed }) })
			})
			waitUntil(t, "the flush has run", func() bool { return runCountAtFlush.Load() > 0 })
			require.EqualValues(t, 3, runCountAtFlush.Load())
		})
	}
}

func TestFlushIsDueAfterItsDelayOrCountAndLaterOnABusyMachine(t *testing.T) {
	var l flushList
	require.False(t, l.isDue(time.Hour, 0))
	l.deferredCount.Store(1)
	require.False(t, l.isDue(maxFlushDelay-1, 0))
	require.True(t, l.isDue(maxFlushDelay, 0))
	l.deferredCount.Store(maxDeferredCount)
	require.True(t, l.isDue(0, 0))
	require.False(t, l.isDue(eventloop.MaxRoundInterval, eventloop.MaxRoundInterval))
	require.True(t, l.isDue(roundsPerFlush*eventloop.MaxRoundInterval, eventloop.MaxRoundInterval))
}

func TestLongCommandsSpareAProcessorAndShortRequestsStarveNone(t *testing.T) {
	for _, processorCount := range []int{1, 4} {
		s := startScheduler(t, processorCount)
		var isStopped atomic.Bool
		var shortCount, endedCount atomic.Int64
		const longCount, sliceCount = 6, 20
		for index := range 8 {
			ticket := &Ticket{}
			ticket.Task = taskFunc(func(*Turn) {
				if shortCount.Add(1); !isStopped.Load() {
					s.Add(ticket, Class{Slot: slot.ID(100 + index)})
				}
			})
			s.Add(ticket, Keyless)
		}
		for index := range longCount {
			addTask(s, Class{Slot: slot.ID(index)}, func(turn *Turn) {
				defer endedCount.Add(1)
				countAtStart := shortCount.Load()
				for range sliceCount {
					assert.True(t, turn.YieldSlice(slot.ID(index), true))
					s.mutex.Lock()
					assert.LessOrEqual(t, s.workers.longCount, max(processorCount-1, 1))
					s.mutex.Unlock()
					time.Sleep(100 * time.Microsecond)
				}
				assert.Greater(t, shortCount.Load(), countAtStart)
			})
		}
		waitUntil(t, "the long commands have ended", func() bool { return endedCount.Load() == longCount })
		isStopped.Store(true)
	}
}

func TestRequestsOfALockedTagStayQueued(t *testing.T) {
	const requestCount = 50
	s, class := startScheduler(t, 4), Class{Slot: 1, Tag: 7}
	var lock sync.Mutex
	var startedCount, endedCount, otherCount atomic.Int64
	run := func(turn *Turn) {
		if startedCount.Add(1); !lock.TryLock() {
			turn.SuspendForLock(class.Tag)
			lock.Lock()
		}
		endedCount.Add(1)
		lock.Unlock()
	}
	lock.Lock()
	addTask(s, class, run)
	waitUntil(t, "the first request waits", func() bool { return startedCount.Load() == 1 && s.busyCount.Load() == 0 })
	for range requestCount - 1 {
		addTask(s, class, run)
	}
	addTask(s, Class{Slot: 1, Tag: 8}, func(*Turn) { otherCount.Add(1) })
	waitUntil(t, "the other tag is served", func() bool { return otherCount.Load() == 1 })
	require.EqualValues(t, 1, startedCount.Load())
	lock.Unlock()
	waitUntil(t, "all requests have ended", func() bool { return endedCount.Load() == requestCount })
}

func TestDirectReadsReturnTheirDataOrError(t *testing.T) {
	const blockBytes, blockCount = 4096, 300
	contents, path := make([]byte, blockBytes*blockCount), filepath.Join(t.TempDir(), "table")
	for index := range contents {
		contents[index] = byte(index / blockBytes)
	}
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	s := startScheduler(t, 2)
	var endedCount atomic.Int64
	for index := range blockCount {
		addTask(s, Class{Slot: slot.ID(index)}, func(turn *Turn) {
			defer endedCount.Add(1)
			buffer := make([]byte, blockBytes)
			_, err := turn.ReadDirectly(math.MaxInt32, buffer, 0)
			assert.Error(t, err)
			// The kernel may refuse any read without blocking, as it does all on tmpfs.
			if count, err := turn.ReadDirectly(file.Fd(), buffer, int64(index*blockBytes)); err == nil {
				assert.Equal(t, contents[index*blockBytes:][:blockBytes], buffer[:count])
			}
		})
	}
	waitUntil(t, "all reads have ended", func() bool { return endedCount.Load() == blockCount })
}
