package scheduler

import (
	"runtime"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/eventloop"
)

const (
	// pollInterval bounds how long a request stays unread while all workers are busy.
	pollInterval = 200 * time.Microsecond
	// yieldInterval is how long a worker runs before replication and other goroutines do. Go would give it 10 ms.
	yieldInterval = 500 * time.Microsecond
	// minSharedBacklog is the queued work for which another worker is worth its wakeup, with idle cores.
	minSharedBacklog = 150 * time.Microsecond
	// The interval of batches grows to this part of the queueing delay, up to maxBatchInterval.
	queueDelayDivisor = 8
	maxBatchInterval  = 3 * time.Millisecond
	// commandsPerRound commands make the cost of a round negligible. Their rate is sampled over rateSampleInterval.
	commandsPerRound   = 10
	rateSampleInterval = 20 * time.Millisecond
	// minSleep is the shortest pause between two rounds that is worth a timer.
	minSleep = 50 * time.Microsecond
	// runTimeWeight is the inverse weight of a new sample in Scheduler.meanRunTime.
	runTimeWeight = 16
	// maxIdleCount workers and as many coroutines are kept, which saves the growth of their stacks.
	maxIdleCount = deviceDepth
	// A worker whose turn has lasted from one check until the next is replaced. The checks end after maxIdleCheckCount without a turn.
	stallCheckInterval = 10 * time.Millisecond
	maxIdleCheckCount  = 10
)

// worker is a goroutine that runs the event loop. Usually one does.
type worker struct {
	woken chan struct{}
	// turnNumber identifies the running turn, and is 0 between turns.
	turnNumber uint64
	// isLong is set during a slice of a long command.
	isLong bool
	// isDetached means that the running turn waits, and has left the loop to others. hasStalled means that it has not announced that.
	isDetached, hasStalled bool
}

// workerPool is guarded by the scheduler's mutex.
type workerPool struct {
	// active holds the workers that are in a round or have been woken for one, and are not detached.
	active, idle []*worker
	longCount    int
	// hasWaiter is set while one worker uses the eventloop.Waiter. It then waits for an event unless returnsSoon.
	hasWaiter, returnsSoon bool
	// isWaking is set until a woken worker has run.
	isWaking bool

	// turnCount numbers the turns, and checkedTurnCount is its value at the last check for stalls.
	turnCount, checkedTurnCount uint64
	// remainingCheckCount is 0 while stallTimer is stopped.
	remainingCheckCount int
	stallTimer          *time.Timer
}

func (p *workerPool) countServing() int { return len(p.active) - p.longCount }

// isServed reports whether some worker will look at the queue soon.
func (p *workerPool) isServed() bool { return p.countServing() > 0 || p.returnsSoon }

func (p *workerPool) deactivateWorker(w *worker) {
	p.endLongSlice(w)
	index := slices.Index(p.active, w)
	p.active = slices.Delete(p.active, index, index+1)
}

func (p *workerPool) endLongSlice(w *worker) {
	if w.isLong {
		w.isLong = false
		p.longCount--
	}
}

// wakeUnlessServed follows a change that may have given the loop work, or taken its worker. The caller holds the mutex, as for all methods below.
func (s *Scheduler) wakeUnlessServed() {
	p := &s.workers
	if p.isServed() || len(p.active) >= s.processorCount {
		return
	}
	if !p.hasWaiter || len(s.resumable) > 0 || s.queue.mayHaveStartable() || s.mayRunLongCommand() || s.flushes.hasWork() || s.hasUnsubmittedReads() {
		s.wakeWorker()
	}
}

func (s *Scheduler) wakeWorker() {
	p := &s.workers
	if s.isClosed {
		return
	}
	p.isWaking = true
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last].woken <- struct{}{}
		p.active, p.idle = append(p.active, p.idle[last]), p.idle[:last]
		return
	}
	w := &worker{woken: make(chan struct{}, 1)}
	p.active = append(p.active, w)
	s.goroutines.Go(func() { s.runWorker(w) })
}

// detachWorker leaves the loop to the other workers.
func (s *Scheduler) detachWorker(w *worker) {
	if !w.isDetached {
		w.isDetached = true
		s.workers.deactivateWorker(w)
	}
	s.wakeUnlessServed()
}

// replaceStalledWorkers keeps the loop running while a turn blocks without notice, as on a stalled disk.
func (s *Scheduler) replaceStalledWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := &s.workers
	for _, w := range slices.Clone(p.active) {
		if w.turnNumber != 0 && w.turnNumber <= p.checkedTurnCount {
			w.hasStalled = true
			s.blockedCount++
			s.detachWorker(w)
		}
	}
	p.checkedTurnCount = p.turnCount
	if p.remainingCheckCount--; p.remainingCheckCount > 0 {
		p.stallTimer.Reset(stallCheckInterval)
	}
}

// runWorker alternates between rounds and waits. Only the last worker that serves short requests waits for the sockets.
func (s *Scheduler) runWorker(w *worker) {
	p := &s.workers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for p.isWaking = false; !s.isClosed; {
		pause := s.runRound(w)
		p.deactivateWorker(w)
		if s.scheduleCheck(); !p.hasWaiter && p.countServing() == 0 {
			s.waitForRound(pause)
			p.active = append(p.active, w)
			continue
		}
		if s.isClosed || len(p.idle) == maxIdleCount {
			return
		}
		p.idle = append(p.idle, w)
		s.mutex.Unlock()
		<-w.woken
		s.mutex.Lock()
		p.isWaking = false
	}
}

// waitForRound waits for pause, or for an event if that is 0.
func (s *Scheduler) waitForRound(pause time.Duration) {
	s.workers.hasWaiter, s.workers.returnsSoon = true, pause > 0
	s.mutex.Unlock()
	if pause > 0 {
		s.waiter.Sleep(pause)
	} else {
		s.waiter.WaitForEvent()
	}
	s.mutex.Lock()
	s.workers.hasWaiter, s.workers.returnsSoon = false, false
}

// runRound polls, and runs turns until none can start. It returns the pause before the next round, or 0 if that follows the next event.
func (s *Scheduler) runRound(w *worker) (pause time.Duration) {
	startedAt, firstTurnNumber := s.getTime(), s.workers.turnCount
	interval, yieldedAt := s.getBatchInterval(startedAt), startedAt
	for now := s.pollSockets(startedAt); ; {
		if turn := s.takeTurn(w, now); turn != nil {
			s.shareBacklog(min(interval, eventloop.MaxRoundInterval))
			now = s.runTurn(w, turn, now, interval)
			if now-yieldedAt >= min(max(yieldInterval, interval), eventloop.MaxRoundInterval) {
				now = s.yieldProcessor()
				yieldedAt, interval = now, s.getBatchInterval(now)
			}
			if now-s.polledAt >= max(pollInterval, interval) {
				now = s.pollSockets(now)
			}
			continue
		}
		isLast := s.workers.countServing() == 1
		interval = min(interval, s.getRoundInterval(now))
		if pause = 0; interval >= minSleep && isLast && !s.workers.hasWaiter && s.workers.turnCount-firstTurnNumber > 1 && s.serialReaderCount == 0 {
			pause = max(s.polledAt+interval-now, minSleep)
		}
		needsFlush := isLast && s.flushes.hasWork() && (pause == 0 || s.flushes.isDue(now, interval))
		if !needsFlush && !s.hasUnsubmittedReads() {
			return pause
		}
		s.mutex.Unlock()
		if needsFlush {
			s.flushes.flushAll(now)
		}
		s.submitReads(1)
		s.mutex.Lock()
		now = s.getTime()
	}
}

// getBatchInterval returns the time between two polls, of which roundsPerFlush separate two flushes. Behind a long queue, larger batches hardly add latency.
func (s *Scheduler) getBatchInterval(now time.Duration) time.Duration {
	return max(s.getRoundInterval(now), min(time.Duration(s.load.delay.Load())/queueDelayDivisor, maxBatchInterval))
}

// getRoundInterval does not wait for more than commandsPerRound. That would save little, and slow down clients that wait for their replies.
func (s *Scheduler) getRoundInterval(now time.Duration) time.Duration {
	return min(s.roundInterval.GetInterval(now), s.commandRate.getRoundFillTime(now))
}

// commandRate measures the time in which commandsPerRound commands run.
type commandRate struct {
	commandCount        int
	sampledAt, fillTime time.Duration
}

func (r *commandRate) getRoundFillTime(now time.Duration) time.Duration {
	if elapsed := now - r.sampledAt; elapsed >= rateSampleInterval {
		*r = commandRate{sampledAt: now, fillTime: elapsed / time.Duration(max(r.commandCount, 1)) * commandsPerRound}
	}
	return r.fillTime
}

func (s *Scheduler) pollSockets(now time.Duration) (end time.Duration) {
	s.polledAt = now
	s.mutex.Unlock()
	s.submitReads(1)
	s.config.Poll()
	s.mutex.Lock()
	return s.getTime()
}

// yieldProcessor also lets the runtime poll the sockets of replication, which it otherwise does only on an idle processor.
func (s *Scheduler) yieldProcessor() (end time.Duration) {
	p := &s.workers
	usesWaiter := !p.hasWaiter
	p.hasWaiter = true
	s.mutex.Unlock()
	if s.submitReads(1); usesWaiter {
		s.waiter.Yield()
	} else {
		runtime.Gosched()
	}
	if s.mutex.Lock(); usesWaiter {
		p.hasWaiter = false
	}
	return s.getTime()
}

// shareBacklog starts a further loop if the queued work is worth it. On a busy machine that must be more.
func (s *Scheduler) shareBacklog(roundInterval time.Duration) {
	p := &s.workers
	backlog := time.Duration(s.queue.getQueuedCount()+len(s.resumable)) * s.meanRunTime
	if !p.isWaking && len(p.active) < s.processorCount &&
		(backlog >= minSharedBacklog+2*roundInterval && s.queue.mayHaveStartable() || s.mayRunLongCommand()) {
		s.wakeWorker()
	} else {
		s.wakeUnlessServed()
	}
}

// mayRunLongCommand leaves one processor to short requests and replication.
func (s *Scheduler) mayRunLongCommand() bool {
	return s.longCommands.hasRunnable() && s.workers.longCount < max(s.processorCount-1, 1)
}

// takeTurn returns the turn that w must run next, or nil.
func (s *Scheduler) takeTurn(w *worker, now time.Duration) *Turn {
	if s.takeCompletedReads(); len(s.resumable) > 0 {
		turn := s.resumable[0]
		s.resumable = slices.Delete(s.resumable, 0, 1)
		return turn
	}
	s.load.update(now, s.queue, &s.longCommands)
	if turn := s.longCommands.takeExpired(now, s.queue); turn != nil {
		s.queuedCount.Add(-1)
		return turn
	}
	mayRunLong := s.mayRunLongCommand()
	if !mayRunLong || !s.longCommands.isDue() {
		if ticket, isExpired := s.queue.takeTicket(now, s.queue.getQueuedCount() > 0 && s.isPaused()); ticket != nil {
			s.queuedCount.Add(-1)
			return s.beginTurn(ticket, isExpired, now)
		} else if !mayRunLong {
			return nil
		}
	}
	w.isLong = true
	s.workers.longCount++
	s.queuedCount.Add(-1)
	return s.longCommands.takeRunnable()
}

// runTurn runs turn without the mutex, until it ends or parks. It returns the time then.
func (s *Scheduler) runTurn(w *worker, turn *Turn, start, roundInterval time.Duration) (end time.Duration) {
	p := &s.workers
	p.turnCount++
	if w.turnNumber, turn.worker = p.turnCount, w; p.remainingCheckCount == 0 {
		p.stallTimer.Reset(stallCheckInterval)
	}
	p.remainingCheckCount = maxIdleCheckCount
	s.setState(turn, stateRunning)
	s.mutex.Unlock()
	reason, _ := turn.resume()
	end = s.getTime()
	s.mutex.Lock()
	if w.turnNumber = 0; w.isDetached {
		if w.hasStalled {
			s.blockedCount--
		}
		w.isDetached, w.hasStalled, p.active = false, false, append(p.active, w)
	} else {
		s.chargeRunTime(turn, end-start, w.isLong)
		p.endLongSlice(w)
	}
	s.parkTurn(turn, reason)
	if needsFlush := s.flushes.isDue(end, roundInterval); needsFlush || s.countUnsubmittedReads() >= readsPerSubmission {
		s.mutex.Unlock()
		if s.submitReads(readsPerSubmission); needsFlush {
			s.flushes.flushAll(end)
		}
		s.mutex.Lock()
		end = s.getTime()
	}
	return end
}

func (s *Scheduler) chargeRunTime(turn *Turn, duration time.Duration, isLong bool) {
	if s.longCommands.chargeRunTime(duration, isLong); turn.tag != nil {
		turn.tag.chargeRunTime(duration)
	}
	if !isLong {
		s.meanRunTime += (min(duration, turnDuration) - s.meanRunTime) / runTimeWeight
	}
}
