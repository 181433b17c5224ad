package script

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

// Limits bound one run of a script. A script cannot catch their violation.
type Limits struct {
	// Timeout bounds Scheduler.GetRunDuration, or the wall-clock time without a Scheduler.
	Timeout time.Duration
	// MemoryBytes bounds the reachable Lua values, and separately the reply.
	MemoryBytes int
}

// DefaultLimits keep the error of a runaway script within the shortest default
// timeout of the stock clients, 2 s.
var DefaultLimits = Limits{Timeout: time.Second, MemoryBytes: 64 << 20}

const (
	// stepsPerCheck is the number of VM instructions, or steps of a library loop,
	// between two readings of the clock.
	stepsPerCheck = 256
	// maxCheckInterval also forces a check, because one instruction on a long string can take milliseconds.
	maxCheckInterval = 5 * time.Millisecond
	// checksPerYield is about 250 µs of instructions.
	checksPerYield = 32
	// maxBytesPerStep overestimates what a step allocates without reserveBytes.
	maxBytesPerStep = 1024
	// samplesPerLimit is how often allocation is sampled per Limits.MemoryBytes reserved.
	samplesPerLimit = 16
	// The heap is measured at most once for each 1/smallHeapDivisor of its limit.
	smallHeapDivisor = 16
)

// Scheduler shares the CPU between a script and other commands.
type Scheduler interface {
	// Yield may block, to let other commands run.
	Yield()
	// IsAborted reports whether the result will be discarded.
	IsAborted() bool
	// GetRunDuration reads a clock that stands while the request waits for the CPU.
	GetRunDuration() time.Duration
}

// ErrTimeLimit is the error of a command that the Host has interrupted at Limits.Timeout.
var ErrTimeLimit = errors.New("ERR the command was interrupted by the time limit of its script")

// ErrInternal is the error of a command that has panicked. A script cannot catch it.
var ErrInternal = errors.New("ERR internal error; the request was rolled back, and the log of the node has the cause")

var errAborted = errors.New("ERR the script was interrupted and rolled back")

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// limiter enforces Limits. gopher-lua polls Done before every instruction, which
// makes this context the interpreter's instruction hook.
//
// Memory is limited as a tracing collector does it: allocations are only
// estimated, and the reachable values are measured once the process has really
// allocated half of the last measurement. A short script pays for one counter.
type limiter struct {
	context.Context

	// builtins is here because an instruction can reach only the context of its thread.
	builtins      []lua.LValue
	layoutBudget  layoutBudget
	garbage       garbagePacer
	limits        Limits
	measureHeap   func() int
	scheduler     Scheduler // or nil
	checkCount    int
	startDuration time.Duration // GetRunDuration at the start
	// outerPendingBytes is the size of the results that active library calls are building.
	outerPendingBytes int
	startTime         time.Time
	remainingSteps    int
	reservedBytes     int    // since the last sample
	allocationMark    uint64 // process-wide allocation at the last measurement; 0 before the first sample
	heapBytes         int    // the last measurement
	meter             *membudget.Meter
	// unmeasuredBytes have been reserved since the last measurement, and chargedBytes is the highest charge.
	unmeasuredBytes, chargedBytes int
	violation                     error

	// checkTimer runs requestCheck, which sets isCheckDue, after maxCheckInterval.
	checkTimer     *time.Timer
	requestCheck   func()
	isCheckDue     atomic.Bool
	isThreadLocked bool
}

func (l *limiter) start(limits Limits, meter *membudget.Meter, scheduler Scheduler) {
	l.layoutBudget = layoutBudget{}
	l.garbage.startRun()
	if l.scheduler, l.checkCount = scheduler, 0; scheduler != nil {
		l.startDuration = scheduler.GetRunDuration()
	} else {
		l.startTime = time.Now()
	}
	l.limits, l.meter, l.outerPendingBytes = limits, meter, 0
	l.remainingSteps, l.reservedBytes, l.allocationMark, l.violation = stepsPerCheck, 0, 0, nil
	l.checkTimer = time.AfterFunc(maxCheckInterval, l.requestCheck)
}

// handleCheckTimer makes the current check sample the allocations and yield.
func (l *limiter) handleCheckTimer() {
	l.isCheckDue.Store(false)
	l.checkTimer.Reset(maxCheckInterval)
	l.reservedBytes, l.checkCount = l.limits.MemoryBytes, checksPerYield
	if !l.isThreadLocked {
		// The Scheduler measures the CPU time of a thread, and Go moves a long-running goroutine between threads.
		runtime.LockOSThread()
		l.isThreadLocked = true
	}
}

// Done returns a closed channel once a limit is violated, and nil until then.
func (l *limiter) Done() <-chan struct{} {
	if l.remainingSteps--; l.isCheckDue.Load() {
		l.handleCheckTimer()
	} else if l.remainingSteps > 0 {
		return nil
	}
	l.checkCount += 1 - l.remainingSteps/stepsPerCheck
	l.remainingSteps = stepsPerCheck
	if l.checkCount >= checksPerYield && l.scheduler != nil {
		l.checkCount = 0
		l.yieldProcessor()
	}
	if l.checkClock(); l.violation == nil {
		l.accountBytes(stepsPerCheck*maxBytesPerStep, 0)
	}
	if l.violation == nil {
		return nil
	}
	l.remainingSteps = 0
	return closedChannel
}

// yieldProcessor unlocks the thread meanwhile, because thousands of scripts may wait.
func (l *limiter) yieldProcessor() {
	if l.isThreadLocked {
		runtime.UnlockOSThread()
		defer runtime.LockOSThread()
	}
	l.scheduler.Yield()
}

// Err returns the violated limit, if any.
func (l *limiter) Err() error { return l.violation }

// countStep is called by library loops whose length the script controls.
func (l *limiter) countStep(state *lua.LState) {
	if l.Done() != nil {
		l.raiseViolation(state)
	}
}

// addSteps brings the next check forward, for work that cannot be interrupted.
func (l *limiter) addSteps(stepCount int) { l.remainingSteps -= stepCount }

func (l *limiter) getLayoutBudget() *layoutBudget { return &l.layoutBudget }

// reserveBytes is called before allocating, or working through, byteCount bytes.
func (l *limiter) reserveBytes(state *lua.LState, byteCount int) {
	l.unmeasuredBytes += byteCount
	l.garbage.recordAllocation(byteCount)
	l.accountBytes(byteCount, byteCount)
	if l.chargeMemory(min(l.unmeasuredBytes, l.computeUnmeasuredBytes())); l.violation != nil {
		l.raiseViolation(state)
	}
}

// checkPendingBytes limits a result under construction, which the heap
// measurement cannot reach.
func (l *limiter) checkPendingBytes(state *lua.LState, byteCount int) {
	if byteCount+l.outerPendingBytes > l.limits.MemoryBytes {
		l.failOnMemory()
	}
	// A buffer exists twice while it grows.
	l.chargeMemory(2*byteCount + l.outerPendingBytes)
	l.countStep(state)
}

func (l *limiter) raiseViolation(state *lua.LState) { state.RaiseError("%s", l.violation) }

func (l *limiter) checkClock() {
	var elapsed time.Duration
	if l.scheduler == nil {
		elapsed = time.Since(l.startTime)
	} else if elapsed = l.scheduler.GetRunDuration() - l.startDuration; l.scheduler.IsAborted() {
		l.violation, l.remainingSteps = errAborted, 0
	}
	if l.violation == nil && elapsed > l.limits.Timeout {
		l.failOnTime()
	}
}

func (l *limiter) failOnTime() {
	l.violation = fmt.Errorf("ERR Script exceeded the time limit of %d ms and was rolled back", l.limits.Timeout.Milliseconds())
	l.remainingSteps = 0
}

func (l *limiter) failOnMemory() {
	l.violation = fmt.Errorf("ERR Script exceeded the memory limit of %d bytes and was rolled back", l.limits.MemoryBytes)
	l.remainingSteps = 0
}

// accountBytes adds estimatedBytes, of which pendingBytes are not yet allocated.
func (l *limiter) accountBytes(estimatedBytes, pendingBytes int) {
	if l.reservedBytes += estimatedBytes; l.reservedBytes < l.limits.MemoryBytes/samplesPerLimit {
		return
	}
	l.reservedBytes = 0
	l.checkClock()
	allocatedBytes := readAllocatedBytes()
	if l.allocationMark == 0 || l.allocationMark > allocatedBytes {
		l.allocationMark = allocatedBytes
	}
	if int(allocatedBytes-l.allocationMark)+pendingBytes < l.computeUnmeasuredBytes() {
		return
	}
	l.recordHeapBytes(l.measureHeap() + pendingBytes + l.outerPendingBytes)
	// The allocations of a measurement must not trigger the next one.
	l.allocationMark = readAllocatedBytes()
}

func readAllocatedBytes() uint64 {
	sample := [...]metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(sample[:])
	return sample[0].Value.Uint64() + sample[1].Value.Uint64()
}

// computeUnmeasuredBytes returns how far the heap may grow until its next measurement.
func (l *limiter) computeUnmeasuredBytes() int {
	return max(l.heapBytes/2, l.limits.MemoryBytes/smallHeapDivisor)
}

func (l *limiter) recordHeapBytes(heapBytes int) {
	if l.heapBytes, l.unmeasuredBytes = heapBytes, 0; heapBytes > l.limits.MemoryBytes {
		l.failOnMemory()
	}
	l.chargeMemory(heapBytes/2 + l.layoutBudget.usedBytes)
}

// chargeMemory covers the measured heap and additionalBytes.
func (l *limiter) chargeMemory(additionalBytes int) {
	if missingBytes := l.heapBytes + additionalBytes - l.chargedBytes; missingBytes > 0 && l.violation == nil {
		if l.chargedBytes += missingBytes; !l.meter.ChargeScratch(missingBytes) {
			l.violation, l.remainingSteps = membudget.ErrExhausted, 0
		}
	}
}

func (l *limiter) unlockThread() {
	if l.isThreadLocked {
		runtime.UnlockOSThread()
		l.isThreadLocked = false
	}
}

func (l *limiter) finish() {
	l.checkTimer.Stop()
	l.unlockThread()
	l.heapBytes, l.unmeasuredBytes, l.chargedBytes, l.scheduler, l.meter = 0, 0, 0, nil, nil
}
