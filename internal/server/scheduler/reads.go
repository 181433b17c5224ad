package scheduler

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/asyncio"
)

const (
	// readsPerSubmission reads start without waiting for the next poll or the end of the round.
	readsPerSubmission = 8
	// A request with more than maxPacedReadCount reads ends the pauses between rounds, each of which would delay one of them.
	maxPacedReadCount = 4
)

// ReadDirectly implements deviceread.Scheduler. The loop runs other requests meanwhile.
func (t *Turn) ReadDirectly(descriptor uintptr, buffer []byte, offset int64) (byteCount int, _ error) {
	if t == nil || t.isSuspended {
		return 0, errors.ErrUnsupported
	}
	s := t.scheduler
	if s.openingRead.Do(s.openReadQueue); s.reads.Load() == nil {
		return 0, errors.ErrUnsupported
	}
	t.read = asyncio.Read[*Turn]{Descriptor: descriptor, Buffer: buffer, Offset: offset, Owner: t}
	t.park(awaitsDirectRead)
	return t.read.ByteCount, t.read.Err
}

// RunBlocking implements deviceread.Scheduler. work runs on another goroutine, and the loop runs other requests meanwhile.
func (t *Turn) RunBlocking(work func()) {
	if t == nil || t.isSuspended {
		work()
		return
	}
	t.blockingWork = work
	t.park(awaitsBlockingWork)
}

// openReadQueue leaves all reads to RunBlocking if it fails.
func (s *Scheduler) openReadQueue() {
	reads, err := asyncio.NewQueue[*Turn]()
	if err != nil {
		return
	}
	if unix.EpollCtl(s.config.PollDescriptor, unix.EPOLL_CTL_ADD, reads.GetSignalDescriptor(), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1}) != nil {
		reads.Close()
		return
	}
	s.reads.Store(reads)
}

// startRead follows the parking of t, so that no other worker can resume it too early. The caller holds the mutex.
func (s *Scheduler) startRead(t *Turn, reason parkReason) {
	s.joinFlows(t)
	s.setState(t, stateAwaitingDisk)
	s.blockedCount++
	if t.readCount++; t.readCount > maxPacedReadCount {
		s.serialReaderCount++
	}
	if reason == awaitsDirectRead {
		s.reads.Load().Add(&t.read)
		return
	}
	go func() {
		t.blockingWork()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.finishRead(t)
		s.wakeUnlessServed()
	}()
}

func (s *Scheduler) finishRead(t *Turn) {
	if s.blockedCount--; t.readCount > maxPacedReadCount {
		s.serialReaderCount--
	}
	s.resumable = append(s.resumable, t)
}

func (s *Scheduler) takeCompletedReads() {
	if reads := s.reads.Load(); reads != nil {
		for read := reads.TakeCompleted(); read != nil; read = reads.TakeCompleted() {
			s.finishRead(read.Owner)
		}
	}
}

func (s *Scheduler) countUnsubmittedReads() int {
	if reads := s.reads.Load(); reads != nil {
		return reads.CountUnsubmitted()
	}
	return 0
}

func (s *Scheduler) hasUnsubmittedReads() bool { return s.countUnsubmittedReads() > 0 }

// hasWaitingReads reports whether a read needs a worker to start it or to resume its request.
func (s *Scheduler) hasWaitingReads() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takeCompletedReads()
	return len(s.resumable) > 0 || s.hasUnsubmittedReads()
}

// submitReads does nothing for fewer than minCount reads. The caller does not hold the mutex, and takes a turn afterwards.
func (s *Scheduler) submitReads(minCount int) {
	if s.countUnsubmittedReads() >= minCount {
		s.reads.Load().Submit()
	}
}
