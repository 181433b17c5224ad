// Package scheduler decides when the requests of clients run. A few workers execute them, so overload
// waits in one queue, which is fair between slots and then between hash tags, and not among the
// goroutines of replication and migration. See journal/scheduler.md.
package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// deviceDepth workers may wait for the disk while the others keep the processors busy. A longer
	// queue at the device would only delay the log's fdatasync.
	deviceDepth = 32
	// pollInterval bounds how long a request stays unread while all workers are busy.
	pollInterval = 200 * time.Microsecond
	// yieldInterval is how long a worker runs before other goroutines do. Go would give it 10 ms.
	yieldInterval = 250 * time.Microsecond
	// turnDuration is how long a pipeline may run while other requests wait.
	turnDuration = 2 * time.Millisecond
	// checkInterval separates the checks of a queue from which no worker could take a request.
	checkInterval = 5 * time.Millisecond
)

// Task is the work of one connection.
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
	// CountCommands returns the number of commands that have been answered.
	CountCommands func() int64
	// IsPaused reports whether the requests of slots must wait for earlier ones to release a resource.
	IsPaused func() bool
}

// Scheduler runs tasks. It is safe for concurrent use.
type Scheduler struct {
	config         Config
	maxWorkerCount int
	epoch          time.Time
	polledAt       atomic.Int64
	// pacer belongs to the caller of PollAndPace, and pollDelay is its last result.
	pacer       pacer
	pollDelay   atomic.Int64
	queuedCount atomic.Int32
	// peakQueuedCount is the maximum of queuedCount since TakePeakQueuedCount.
	peakQueuedCount atomic.Int32
	// runningCount counts the polls, and the turns that are not suspended.
	runningCount atomic.Int32
	goroutines   sync.WaitGroup
	flushes      flushList

	mutex sync.Mutex
	queue *queue
	// workerCount omits the workers that are idle or whose turn is suspended.
	workerCount int
	// stalledWorkerCount raises maxWorkerCount; see SetStalled.
	stalledWorkerCount int
	// lastTurn belongs to the worker that last took a ticket or was woken.
	lastTurn *Turn
	// isWaking is set until a woken worker has run. It wakes the next, if that can have work too.
	isWaking bool
	// idle holds the channels on which workers wait. Reusing a worker saves the growth of its stack.
	idle                       []chan struct{}
	checkTimer                 *time.Timer
	isCheckScheduled, isClosed bool
}

// New returns a scheduler that starts its workers on demand.
func New(config Config) *Scheduler {
	s := &Scheduler{config: config, maxWorkerCount: runtime.GOMAXPROCS(0) + deviceDepth, epoch: time.Now(), queue: newQueue(config.MaxStartedCount)}
	s.checkTimer = time.AfterFunc(time.Hour, s.checkQueue)
	s.checkTimer.Stop()
	s.flushes.timer = time.AfterFunc(time.Hour, s.flushes.flushAll)
	s.flushes.timer.Stop()
	return s
}

// PollAndPace polls for the one goroutine that waits for the sockets. It returns the time until its next call, or 0 if
// that follows the next arrival.
func (s *Scheduler) PollAndPace() time.Duration {
	s.pollSockets()
	delay := s.pacer.getPollDelay(time.Since(s.epoch), s.config.CountCommands())
	s.pollDelay.Store(int64(delay))
	return delay
}

// pollSockets calls Config.Poll. The requests that it finds share one flush.
func (s *Scheduler) pollSockets() {
	s.runningCount.Add(1)
	s.polledAt.Store(int64(time.Since(s.epoch)))
	s.config.Poll()
	s.finishRunning()
}

// Close waits for the workers. No ticket may be queued or added.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.isClosed = true
	for _, wake := range s.idle {
		close(wake)
	}
	s.idle = nil
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// Add queues ticket. It does not block.
func (s *Scheduler) Add(ticket *Ticket, class Class) { s.addTicket(ticket, class, (*queue).add) }

// AddRest is Add for the input that the previous turn of ticket has left. After a long wait for that turn, it goes first.
func (s *Scheduler) AddRest(ticket *Ticket, class Class) {
	s.addTicket(ticket, class, (*queue).addRest)
}

// AddContinued is AddRest for a new ticket whose pipeline has waited for MinContinuedWait.
func (s *Scheduler) AddContinued(ticket *Ticket, class Class) {
	s.addTicket(ticket, class, (*queue).addContinued)
}

func (s *Scheduler) addTicket(ticket *Ticket, class Class, add func(*queue, *Ticket, Class, time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	add(s.queue, ticket, class, time.Since(s.epoch))
	if count := s.queuedCount.Add(1); count > s.peakQueuedCount.Load() {
		s.peakQueuedCount.Store(count)
	}
	s.wakeIfNeeded()
	if s.queue.slotQueuedCount > maxUnrefusedCount {
		s.scheduleCheck()
	}
}

// Resume follows a change that may have ended a pause. Without it a pause ends up to checkInterval late.
func (s *Scheduler) Resume() {
	if s.queuedCount.Load() > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.wakeIfNeeded()
	}
}

// SetStalled doubles the limit of the workers while isStalled, because all present ones may wait for a stalled disk.
func (s *Scheduler) SetStalled(isStalled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stalledWorkerCount = 0; isStalled {
		s.stalledWorkerCount = s.maxWorkerCount
		s.wakeIfNeeded()
	}
}

// GetQueuedCount returns the number of tickets that wait.
func (s *Scheduler) GetQueuedCount() int { return int(s.queuedCount.Load()) }

// TakePeakQueuedCount returns the most tickets that have waited at once since its previous call.
func (s *Scheduler) TakePeakQueuedCount() int {
	return int(s.peakQueuedCount.Swap(s.queuedCount.Load()))
}

// HasSpareProcessors reports whether the running and queued tasks leave processors idle while they wait for the disk.
func (s *Scheduler) HasSpareProcessors() bool {
	return int(s.runningCount.Load()+s.queuedCount.Load()) <= s.maxWorkerCount-deviceDepth
}

func (s *Scheduler) wakeIfNeeded() {
	if !s.isWaking && s.workerCount < s.maxWorkerCount+s.stalledWorkerCount && s.queue.mayHaveStartable() {
		s.wakeWorker()
	}
}

func (s *Scheduler) wakeWorker() {
	if s.isClosed {
		return
	}
	s.isWaking = true
	s.workerCount++
	if last := len(s.idle) - 1; last >= 0 {
		s.idle[last] <- struct{}{}
		s.idle = s.idle[:last]
	} else {
		s.goroutines.Go(s.runWorker)
	}
}

func (s *Scheduler) scheduleCheck() {
	if !s.isCheckScheduled {
		s.isCheckScheduled = true
		s.checkTimer.Reset(checkInterval)
	}
}

// checkQueue wakes a worker even beyond the limit, so requests are refused while the disk stalls all others.
func (s *Scheduler) checkQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCheckScheduled = false; s.queue.getQueuedCount() > 0 {
		s.scheduleCheck()
		if !s.isWaking {
			s.wakeWorker()
		}
	}
}

func (s *Scheduler) runWorker() {
	turn, wake := &Turn{scheduler: s}, make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wake {
		s.mutex.Lock()
		s.isWaking, s.lastTurn = false, turn
		s.runTurns(turn)
		s.workerCount--
		if s.queue.getQueuedCount() > 0 {
			s.scheduleCheck()
		}
		if s.isClosed || len(s.idle) == s.maxWorkerCount {
			s.mutex.Unlock()
			return
		}
		s.idle = append(s.idle, wake)
		s.mutex.Unlock()
	}
}

// runTurns returns when the worker may take no ticket. The caller holds s.mutex, which turns run without.
func (s *Scheduler) runTurns(turn *Turn) {
	now := time.Since(s.epoch)
	for yieldedAt := now; ; {
		// No request starts while there are too many workers, so only one of them may stay to refuse.
		isSurplus := s.workerCount > s.maxWorkerCount+s.stalledWorkerCount
		if isSurplus && s.lastTurn != turn {
			return
		}
		var ticket *Ticket
		if ticket, turn.isExpired = s.queue.takeTicket(now, s.config.IsPaused(), isSurplus); ticket == nil {
			return
		}
		s.lastTurn = turn
		s.runningCount.Add(1)
		s.queuedCount.Add(-1)
		turn.tag, turn.class, turn.wait, turn.isSuspended, turn.hasEnded = ticket.tag, ticket.class, max(now-ticket.queuedAt, 0), false, false
		s.wakeIfNeeded()
		s.mutex.Unlock()

		if ticket.Task.RunTurn(turn); !turn.isSuspended {
			s.finishRunning()
		}
		if now = time.Since(s.epoch); now-time.Duration(s.polledAt.Load()) >= max(pollInterval, time.Duration(s.pollDelay.Load())) {
			// The runtime polls the network only when a processor is idle.
			s.pollSockets()
			now = time.Since(s.epoch)
		}
		if now-yieldedAt >= yieldInterval && s.queuedCount.Load() > 0 {
			turn.finish(false)
			runtime.Gosched()
			now = time.Since(s.epoch)
			yieldedAt = now
		}

		s.mutex.Lock()
		if turn.tag != nil {
			s.queue.finish(turn.tag)
		}
		if turn.isSuspended {
			s.workerCount++
		}
	}
}

// Turn is one run of a Task. A nil Turn is one that has ended.
type Turn struct {
	scheduler *Scheduler
	// tag is nil unless the request counts as started.
	tag                              *flow
	class                            Class
	wait                             time.Duration
	isExpired, isSuspended, hasEnded bool
}

// GetWait returns the time that the ticket was queued.
func (t *Turn) GetWait() time.Duration { return t.wait }

// GetClass returns the class with which the ticket was queued.
func (t *Turn) GetClass() Class { return t.class }

// ShouldRefuse reports whether a command on slot id must be refused. A ticket that has waited too
// long is refused with those of its later commands that would have to queue again.
func (t *Turn) ShouldRefuse(id slot.ID) bool {
	if t == nil || !t.isExpired {
		return false
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return id == t.class.Slot || s.queue.hasQueued(id) || s.config.IsPaused()
}

// ShouldEnd reports whether a task that has run for duration must leave its other commands to a later turn.
func (t *Turn) ShouldEnd(duration time.Duration) bool {
	return t.hasEnded || duration >= turnDuration && (t.scheduler.queuedCount.Load() > 0 || t.scheduler.config.IsPaused())
}

// Suspend precedes a wait for another request or for a quorum, and work that is long. Another worker takes
// over, and the request counts as started until it ends.
func (t *Turn) Suspend() {
	if t == nil || t.isSuspended {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.tag == nil {
		t.tag = s.queue.getTagFlow(t.class)
		s.queue.countStarted(t.tag)
	}
	t.markSuspended()
	s.wakeIfNeeded()
}

// SuspendOutsideClass is Suspend for a wait that the other requests of the turn's class do not share. The request
// then leaves the limit of that class, unless MaxStartedCount others have left theirs.
func (t *Turn) SuspendOutsideClass() {
	if t.Suspend(); t == nil || t.tag == nil || t.hasEnded {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if others := s.queue.getTagFlow(detached); others.startedCount < s.queue.maxStartedCount && others != t.tag {
		s.queue.finish(t.tag)
		t.tag = others
		s.queue.countStarted(others)
		s.wakeIfNeeded()
	}
}

// End precedes a wait for the client, which must delay nobody else.
func (t *Turn) End() {
	if t != nil {
		t.hasEnded = true
		t.finish(true)
	}
}

func (t *Turn) finish(shouldSuspend bool) {
	if t.tag == nil && (t.isSuspended || !shouldSuspend) {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.tag != nil {
		s.queue.finish(t.tag)
		t.tag = nil
	}
	if shouldSuspend && !t.isSuspended {
		t.markSuspended()
	}
	s.wakeIfNeeded()
}

// markSuspended leaves a flush that has waited for the turn to its timer. The caller holds the scheduler's mutex.
func (t *Turn) markSuspended() {
	t.isSuspended = true
	t.scheduler.workerCount--
	t.scheduler.runningCount.Add(-1)
}
