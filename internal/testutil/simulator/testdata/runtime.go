package runtime

import "unsafe"

// This file is added to package runtime. One thread runs all goroutines, so nothing here needs a lock.

// simulationProcesses is indexed by g.process. Process 0 is the test itself.
var simulationProcesses [1 << 16]struct {
	// The collector does not scan the stacks of a process that has ended, and so frees its memory.
	isStopped, hasEnded bool
	// isDescheduled means that its host gives it no core.
	isDescheduled bool
	// stopped holds the goroutines that became runnable while isStopped or isDescheduled, the first at runnableAt.
	stopped    gQueue
	runnableAt int64
	// coreCount is 0 without a host.
	coreCount int
}

var (
	// SimulationPauseHook is called at each synchronizing operation of a simulated process.
	SimulationPauseHook func(pc uintptr)

	// The overlay makes the product call these, which take the CPU time of its work.
	SimulationSpendOnCommand = func() {}
	SimulationSpendOnApply   = func(operationCount, byteCount int) {}
	SimulationSpendOnScript  = func(stepCount int) {}

	// SimulationMaxBytes limits the mapped memory.
	SimulationMaxBytes uintptr = 1 << 30

	simulationStartupSeed = [16]byte{1, 8: 1}
	simulationRandomState uint64
	simulationMappedBytes uintptr

	// simulationCollector has started a collection in an allocation, where its code expects no switch.
	// The other goroutines wait in simulationDeferred until it has resumed.
	simulationCollector guintptr
	simulationDeferred  gQueue
)

func SimulationSetSeed(seed uint64) { simulationRandomState = seed }

// simulationRandom is SplitMix64.
//
//go:nosplit
func simulationRandom() uint64 {
	simulationRandomState += 0x9e3779b97f4a7c15
	x := simulationRandomState
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func SimulationFillRandom(buffer []byte) {
	for index := range buffer {
		buffer[index] = byte(simulationRandom())
	}
}

func SimulationGetProcess() uint32 { return getg().process }

func SimulationSetProcess(process uint32) {
	getg().process = process
	if state := &simulationProcesses[process]; state.isStopped || state.isDescheduled {
		Gosched()
	}
}

func SimulationSetStopped(process uint32, isStopped bool) {
	simulationProcesses[process].isStopped = isStopped
	simulationResume(process)
	if isStopped && process == getg().process {
		Gosched()
	}
}

// SimulationSetDescheduled must not be called by the process itself.
func SimulationSetDescheduled(process uint32, isDescheduled bool) {
	simulationProcesses[process].isDescheduled = isDescheduled
	simulationResume(process)
}

func simulationResume(process uint32) {
	for state := &simulationProcesses[process]; !state.isStopped && !state.isDescheduled && !state.stopped.empty(); {
		goready(state.stopped.pop(), 0)
	}
}

// SimulationGetRunnableNanos returns how long a goroutine of a descheduled process has waited to run.
func SimulationGetRunnableNanos(process uint32) int64 {
	if state := &simulationProcesses[process]; !state.isStopped && !state.stopped.empty() {
		return faketime - state.runnableAt
	}
	return 0
}

func SimulationSetCoreCount(process uint32, count int) {
	simulationProcesses[process].coreCount = count
}

//go:nosplit
func SimulationGetCoreCount() int { return simulationProcesses[getg().process].coreCount }

func SimulationMarkEnded(process uint32) { simulationProcesses[process].hasEnded = true }

func SimulationPause(pc uintptr) {
	if gp := getg(); gp.process != 0 && gp.m.locks == 0 && SimulationPauseHook != nil {
		SimulationPauseHook(pc)
	}
}

// simulationAdmit reports whether gp may run. Each switch takes time, so that a goroutine that spins
// cannot stop the clock.
func simulationAdmit(gp *g) bool {
	state := &simulationProcesses[gp.process]
	if !state.isDescheduled {
		faketime += 1000
	}
	if state.stopped.empty() {
		state.runnableAt = faketime
	}
	queue := &state.stopped
	if collector := simulationCollector.ptr(); collector != nil && gp != collector && !isSystemGoroutine(gp, true) {
		queue = &simulationDeferred
	} else if !state.isStopped && !state.isDescheduled {
		return true
	}
	gp.waitreason = waitReasonSleep
	casgstatus(gp, _Grunnable, _Gwaiting)
	queue.pushBack(gp)
	return false
}

// simulationStartCollection reports whether the caller has become simulationCollector.
func simulationStartCollection() bool {
	gp := getg()
	if simulationCollector != 0 || gp != gp.m.curg || gp.m.locks > 0 || gp.m.preemptoff != "" {
		return false
	}
	simulationCollector.set(gp)
	return true
}

func simulationEndCollection() {
	for simulationCollector = 0; !simulationDeferred.empty(); {
		goready(simulationDeferred.pop(), 0)
	}
}

// simulationMapMemory ends a schedule that loops, before it exhausts the machine.
func simulationMapMemory(address unsafe.Pointer, byteCount uintptr) {
	// Without a collector, page faults would otherwise take a third of the time.
	sysHugePageOS(address, byteCount)
	if simulationMappedBytes += byteCount; simulationMappedBytes > SimulationMaxBytes {
		throw("no progress: the simulation has reached its memory limit")
	}
}

// simulationShuffle moves a random runnable goroutine to the head of the queue.
func simulationShuffle(pp *p) {
	if count := pp.runqtail - pp.runqhead; count > 1 {
		length := uint32(len(pp.runq))
		head, chosen := &pp.runq[pp.runqhead%length], &pp.runq[(pp.runqhead+randn(count))%length]
		*head, *chosen = *chosen, *head
	}
}

// simulationAdvanceClock runs when no goroutine is runnable and no socket is ready.
func simulationAdvanceClock(nextTimer int64) bool {
	faketime = max(faketime, nextTimer)
	return nextTimer != 0
}
