package shard

import (
	"errors"
	"runtime"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// Work is counted in reports of progress, each about 250 µs.
const (
	// reportsPerSlice is what a transaction may do before it lets other requests run.
	reportsPerSlice = 4
	// longWorkReports is the work whose repetition costs as much as a commit.
	longWorkReports = 40
)

// Turn is the position of a request in the event loop that runs it.
type Turn interface {
	deviceread.Scheduler
	// SuspendForLock is Suspend for the wait for the lock of a hash tag.
	SuspendForLock(tag uint64)
	// YieldSlice lets other requests run. Its result can be false only if mayRefuse, and then ends the request as Overloaded.
	YieldSlice(mayRefuse bool) (mayContinue bool)
	// MayRestart follows the rollback of such a request. If it is true, the request runs again unless a further YieldSlice refuses it.
	MayRestart() bool
	// HasExpiredBehindLongCommands follows a wait for locks, and also ends the request as Overloaded.
	HasExpiredBehindLongCommands() bool
	// SwapCachedValue keeps value for a later request, and returns the value that it no longer keeps.
	SwapCachedValue(value any) (previous any)
}

// noTurn is the Turn of a request that has a goroutine of its own.
type noTurn struct{}

func (noTurn) ReadDirectly(uintptr, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (noTurn) RunBlocking(work func())                          { work() }
func (noTurn) HasExpiredBehindLongCommands() bool               { return false }
func (noTurn) SwapCachedValue(value any) any                    { return value }
func (noTurn) MayRestart() bool                                 { return false }
func (noTurn) Suspend()                                         {}
func (noTurn) SuspendForLock(uint64)                            {}

func (noTurn) YieldSlice(bool) bool {
	runtime.Gosched()
	return true
}

// timeSlices divides the work of one transaction, and keeps the work of others out of its clock. It implements deviceread.Scheduler.
type timeSlices struct {
	Turn
	reportCount int
	isRefused   bool
	clock       runClock
}

// ReadDirectly implements deviceread.Scheduler.
func (s *timeSlices) ReadDirectly(descriptor uintptr, buffer []byte, offset int64) (int, error) {
	defer s.clock.resume(s.clock.pause())
	return s.Turn.ReadDirectly(descriptor, buffer, offset)
}

// RunBlocking implements deviceread.Scheduler.
func (s *timeSlices) RunBlocking(work func()) {
	defer s.clock.resume(s.clock.pause())
	s.Turn.RunBlocking(work)
}

// reportWork yields at the end of each slice.
func (s *timeSlices) reportWork(mayRefuse bool) {
	if s.reportCount++; s.reportCount%reportsPerSlice == 0 && !s.isRefused {
		s.clock.endInterval()
		s.isRefused = !s.YieldSlice(mayRefuse)
		s.clock.startInterval()
	}
}

// waitForRestart follows a rollback, and reports whether the request has been admitted as a long command.
func (s *timeSlices) waitForRestart(meter *membudget.Meter) (isAdmitted bool) {
	if !s.isRefused || !s.MayRestart() {
		return false
	}
	if meter != nil {
		meter.Release()
	}
	defer s.clock.resume(s.clock.pause())
	s.isRefused = !s.YieldSlice(true)
	return !s.isRefused
}

// ReportProgress implements storage.Scheduler.
func (x *execution) ReportProgress() {
	if x.Yield(); x.slices.isRefused {
		x.txn.Abort()
	}
}

// Yield implements command.Host.
func (x *execution) Yield() {
	x.request.reportProgress()
	x.shardRequest.reportProgress()
	if x.slices.reportCount == reportsPerSlice-1 {
		x.registerLongTransaction()
	}
	// Only the first slice can have had no effect.
	x.slices.reportWork(x.slices.reportCount < reportsPerSlice && x.shardRequest == nil && x.multiEntryWrite == nil && x.deferredExpiry == nil && !x.isCommitting)
}

// GetRunDuration implements command.Host. The disk counts, because the tag is locked meanwhile.
func (x *execution) GetRunDuration() time.Duration {
	return x.slices.clock.read() + x.txn.GetCappedDiskWait()
}
