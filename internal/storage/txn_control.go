package storage

import (
	"bytes"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// stepsPerProgressReport reads or writes of cached keys take 100 to 300 µs.
const stepsPerProgressReport = 1024

// maxCountedDiskWait is the longest read of a working disk. The excess is a stall of the process or the machine.
const maxCountedDiskWait = 50 * time.Millisecond

// ErrAborted is returned by Txn.Run for a Txn that must start again.
var ErrAborted = errors.New("the transaction was aborted")

// Scheduler controls the running Txn of one goroutine.
type Scheduler interface {
	// ReportProgress is called at regular intervals of work. It may block, to let others run.
	ReportProgress()
	// ShouldDeferDiskRead reports whether a lookup that misses the cache aborts the Txn, so that
	// the caller can release its locks and load Txn.GetDeferredKey.
	ShouldDeferDiskRead() bool
}

// SetReadScheduler leaves the waits of t for the device to scheduler, also after End. With nil they block.
func (t *Txn) SetReadScheduler(scheduler deviceread.Scheduler) {
	t.applied.lastBlock.Scheduler = scheduler
}

// interruption is the panic value with which a Txn unwinds to Run.
type interruption struct{ err error }

// Run calls run, which uses t. It returns ErrAborted if the slot was invalidated, or a disk read was
// deferred. A read of an aborted Txn unwinds to Run instead of returning, so run needs no error path
// for it and never sees a mix of two states.
func (t *Txn) Run(run func() error) (err error) {
	defer func() {
		if t.isUnwinding {
			t.isUnwinding = false
			failure := recover()
			interrupted, isInterruption := failure.(interruption)
			if !isInterruption {
				panic(failure)
			}
			err = interrupted.err
		}
		if t.isAborted {
			err = ErrAborted
		}
	}()
	return run()
}

// Interrupt unwinds to the innermost Run, which returns err. The Txn stays usable.
func (t *Txn) Interrupt(err error) {
	t.isUnwinding = true
	panic(interruption{err})
}

// IsUnwinding reports whether the running panic is that of Interrupt.
func (t *Txn) IsUnwinding() bool { return t.isUnwinding }

// Abort unwinds to Run.
func (t *Txn) Abort() {
	t.isAborted = true
	t.Interrupt(ErrAborted)
}

// RequireWritable aborts a Txn that has IsReadOnly.
func (t *Txn) RequireWritable() {
	if t.IsReadOnly {
		t.hasRefusedWrite = true
		t.Abort()
	}
}

// HasRefusedWrite reports whether RequireWritable has aborted t.
func (t *Txn) HasRefusedWrite() bool { return t.hasRefusedWrite }

// IsAborted reports whether Abort was called, or Overlay.Invalidate for the slot, since Begin.
func (t *Txn) IsAborted() bool {
	return t.isAborted || t.overlay.slots[t.slot].invalidationCount.Load() != t.invalidationCount
}

// GetValidityID returns a number above 0 that the Txns of a slot share between two invalidations.
func (t *Txn) GetValidityID() uint32 { return t.invalidationCount + 1 }

// GetDiskWait returns the time that the lookups of t have spent below the record cache.
func (t *Txn) GetDiskWait() time.Duration { return t.diskWait }

// GetCappedDiskWait is GetDiskWait with at most maxCountedDiskWait for each read.
func (t *Txn) GetCappedDiskWait() time.Duration { return t.cappedDiskWait }

func (t *Txn) addDiskWait(wait time.Duration) {
	t.diskWait += wait
	t.cappedDiskWait += min(wait, maxCountedDiskWait)
}

// GetDeferredKey returns the key whose disk read aborted t, or nil. The caller may keep it.
func (t *Txn) GetDeferredKey() []byte { return t.deferredKey }

// finishRead follows each read, so a value that was applied after Invalidate is never returned.
func (t *Txn) finishRead(byteCount int) {
	if t.IsAborted() {
		t.Abort()
	}
	if byteCount > maxUnchargedReadBytes {
		t.ChargeRead(byteCount)
	}
	t.CountSteps(1 + byteCount/bytesPerStep)
}

// CountSteps accounts for work that takes as long as stepCount reads of cached keys. It may block
// or unwind to Run, like a read.
func (t *Txn) CountSteps(stepCount int) {
	if t.stepCount += stepCount; t.stepCount >= stepsPerProgressReport && t.Scheduler != nil {
		t.stepCount = 0
		t.charge(0) // A refusal elsewhere, such as in the reply, ends the command here.
		t.Scheduler.ReportProgress()
	}
}

func (t *Txn) admitDiskRead(key []byte) {
	if t.Scheduler != nil && t.Scheduler.ShouldDeferDiskRead() {
		t.deferredKey = bytes.Clone(key)
		t.Abort()
	}
}
