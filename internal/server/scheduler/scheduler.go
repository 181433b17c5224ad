// Package scheduler runs the requests of a node's clients. An event loop polls the sockets, takes the requests from one queue, and runs
// each on a coroutine until it ends or waits. The queue is fair between slots and then between hash tags, and decides what is refused.
// See journal/run-to-completion-and-admission.md and journal/scheduler.md.
package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/asyncio"
	"github.com/slotkv/slotkv/internal/base/eventloop"
)

const (
	// deviceDepth requests may wait for the disk. A longer queue at the device would only delay the log's fdatasync.
	deviceDepth = 64
	// checkInterval separates the checks of a queue from which no worker could take a request.
	checkInterval = 5 * time.Millisecond
)

// Task is the work of one connection or call.
type Task interface {
	// RunTurn runs on a worker, and must tell turn before it blocks. turn is valid until it returns.
	RunTurn(turn *Turn)
}

// Config configures a Scheduler.
type Config struct {
	// MaxStartedCount bounds the requests that wait for a lock or a cutover, with those that run from a sorted queue.
	MaxStartedCount int
	// Poll adds the tasks that have input, without blocking. Several workers may call it at once.
	Poll func()
	// PollDescriptor is the epoll set whose events Poll takes. Poll must ignore those with a negative descriptor.
	PollDescriptor int
	// IsPaused reports whether the requests of slots must wait for earlier ones to release a resource.
	IsPaused func() bool
}

// Scheduler runs tasks. It is safe for concurrent use.
type Scheduler struct {
	config         Config
	processorCount int
	epoch          time.Time
	waiter         *eventloop.Waiter
	roundInterval  eventloop.RoundInterval
	commandRate    commandRate
	// reads is nil until the first direct read, and if the kernel refuses asynchronous I/O.
	reads       atomic.Pointer[asyncio.Queue[*Turn]]
	openingRead sync.Once
	// queuedCount includes the long commands that wait for a slice.
	queuedCount atomic.Int32
	// busyCount counts the turns that run on a worker or wait for the disk.
	busyCount  atomic.Int32
	goroutines sync.WaitGroup
	flushes    flushList

	mutex        sync.Mutex
	queue        *queue
	longCommands longCommands
	load         loadMonitor
	// resumable holds the turns whose read has ended, and unusedTurns the coroutines without a task.
	resumable, unusedTurns []*Turn
	// blockedCount counts the turns that wait for the disk, and the workers that have stalled. From maxBlockedCount on, no request of a slot starts.
	blockedCount, maxBlockedCount int
	// serialReaderCount counts the waiting turns that have exceeded maxPacedReadCount.
	serialReaderCount int
	workers           workerPool
	polledAt          time.Duration
	// meanRunTime is a moving average over the turns, without their slices as long commands.
	meanRunTime                time.Duration
	checkTimer                 *time.Timer
	isCheckScheduled, isClosed bool
}

// New returns a scheduler that polls after Start.
func New(config Config) (*Scheduler, error) {
	waiter, err := eventloop.NewWaiter(config.PollDescriptor)
	if err != nil {
		return nil, err
	}
	s := &Scheduler{
		config: config, processorCount: runtime.GOMAXPROCS(0), epoch: time.Now(), waiter: waiter,
		queue: newQueue(config.MaxStartedCount), maxBlockedCount: deviceDepth,
	}
	s.longCommands = newLongCommands(s.processorCount)
	s.checkTimer, s.workers.stallTimer = time.AfterFunc(time.Hour, s.checkQueue), time.AfterFunc(time.Hour, s.replaceStalledWorkers)
	s.checkTimer.Stop()
	s.workers.stallTimer.Stop()
	return s, nil
}

// Start begins the event loop.
func (s *Scheduler) Start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeWorker()
}

// Close waits for the workers. No ticket may be queued or added.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.isClosed = true
	for _, w := range s.workers.idle {
		close(w.woken)
	}
	s.workers.idle = nil
	s.mutex.Unlock()
	s.waiter.Close()
	s.goroutines.Wait()
	for _, turn := range s.unusedTurns {
		turn.stop()
	}
	if reads := s.reads.Swap(nil); reads != nil {
		reads.Close()
	}
}

func (s *Scheduler) getTime() time.Duration { return time.Since(s.epoch) }

// Add queues ticket. It does not block.
func (s *Scheduler) Add(ticket *Ticket, class Class) { s.addTicket(ticket, class, (*queue).add) }

// AddRest is Add for the input that the previous turn of ticket has left. After a long wait for that turn, it goes first.
func (s *Scheduler) AddRest(ticket *Ticket, class Class) {
	s.addTicket(ticket, class, (*queue).addRest)
}

func (s *Scheduler) addTicket(ticket *Ticket, class Class, add func(*queue, *Ticket, Class, time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	add(s.queue, ticket, class, s.getTime())
	s.queuedCount.Add(1)
	s.wakeUnlessServed()
}

// Resume follows a change that may have ended a pause. Without it a pause ends up to checkInterval late.
func (s *Scheduler) Resume() {
	if s.queuedCount.Load() > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.wakeUnlessServed()
	}
}

// SetStalled doubles the limit of the requests that wait for the disk while isStalled, so that further ones can be redirected.
func (s *Scheduler) SetStalled(isStalled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.maxBlockedCount = deviceDepth; isStalled {
		s.maxBlockedCount *= 2
		s.wakeUnlessServed()
	}
}

// GetQueuedCount returns the number of tickets that wait.
func (s *Scheduler) GetQueuedCount() int { return int(s.queuedCount.Load()) }

// HasSpareProcessors reports whether the running and queued tasks leave processors idle while they wait for the disk.
func (s *Scheduler) HasSpareProcessors() bool {
	return int(s.busyCount.Load()+s.queuedCount.Load()) <= s.processorCount
}

// GetQueueDelay returns the recent mean wait of a request for its turn, outside hot tags. It is 0 on an idle node.
func (s *Scheduler) GetQueueDelay() time.Duration {
	if s.queuedCount.Load() == 0 && s.getTime()-time.Duration(s.load.delayUpdatedAt.Load()) > rateWindow {
		return 0
	}
	return time.Duration(s.load.delay.Load())
}

// GetCreditPercent returns the share of their open requests that routers may keep open, which exceeds 100 while the
// queue is below its target. It is 0 unless the node is overloaded.
func (s *Scheduler) GetCreditPercent() int { return int(s.load.creditPercent.Load()) }

// HasBusyCores reports whether the cores that this process may use are busy, whichever process runs on them. It takes no lock.
func (s *Scheduler) HasBusyCores() bool {
	return s.roundInterval.GetInterval(s.getTime()) == eventloop.MaxRoundInterval
}

// LacksCPUTime reports whether the node's cores are busy, and nothing else keeps a queued request from starting.
func (s *Scheduler) LacksCPUTime() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.HasBusyCores() && !s.isPaused()
}

func (s *Scheduler) isPaused() bool {
	return s.blockedCount >= s.maxBlockedCount || s.config.IsPaused()
}

// scheduleCheck follows a round. The caller holds the mutex.
func (s *Scheduler) scheduleCheck() {
	if !s.isCheckScheduled && s.queuedCount.Load() > 0 {
		s.isCheckScheduled = true
		s.checkTimer.Reset(checkInterval)
	}
}

// checkQueue wakes a worker, which ends a pause or refuses the requests whose time has run out.
func (s *Scheduler) checkQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCheckScheduled = false; s.queuedCount.Load() > 0 && !s.workers.isServed() {
		s.wakeWorker()
	}
}
