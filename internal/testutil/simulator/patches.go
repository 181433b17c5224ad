package simulator

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

// patchScheduler makes every choice of the runtime a function of the seed, and assigns goroutines to processes.
// The build tag faketime supplies the virtual clock.
func patchScheduler(o mutationtest.Overlay, library string) error {
	return errors.Join(
		o.SetConstant(library+"/runtime", "haveSysmon", "false"),
		o.Prepend(library+"/runtime/rand.go", "startupRand = simulationStartupSeed[:]", "randinit"),
		o.Prepend(library+"/runtime/rand.go", "return simulationRandom()", "rand"),
		o.Replace(library+"/runtime/select.go", "cheaprandn(", "randn("),
		o.Prepend(library+"/runtime/lock_futex.go", "return nil, simulationAdvanceClock(nextTimer)", "beforeIdle"),
		o.Replace(library+"/runtime/lock_futex.go", "beforeIdle(int64, int64)", "beforeIdle(_, nextTimer int64)"),
		// As on Linux, no two calls of time.Now are equal.
		o.Prepend(library+"/runtime/time_fake.go", "faketime++", "time_now"),
		o.Prepend(library+"/runtime/time_fake.go", "return write1(fd, p, n)", "write"),
		o.Prepend(library+"/runtime/proc.go", "simulationShuffle(pp)", "runqget"),
		o.Prepend(library+"/runtime/proc.go", "return", "LockOSThread", "UnlockOSThread", "lockOSThread", "unlockOSThread"),
		o.Prepend(library+"/runtime/proc.go", "gp.process = 0", "gdestroy"),
		o.Prepend(library+"/runtime/debug.go", "return 4", "GOMAXPROCS"),
		o.Prepend(library+"/runtime/debug.go", "if count := SimulationGetCoreCount(); count > 0 { return count }", "NumCPU"),
		o.Replace(library+"/runtime/runtime2.go", "\tbubble  *synctestBubble", "\tbubble  *synctestBubble; process uint32"),
		o.Replace(library+"/runtime/proc.go",
			"newg.labels = mp.curg.labels", "newg.labels, newg.process = mp.curg.labels, mp.curg.process",
			"\texecute(gp, inheritTime)\n", "\tif !simulationAdmit(gp) { goto top }; execute(gp, inheritTime)\n"),
		importRuntime(o, library+"/time/sleep.go", "time"),
		o.Prepend(library+"/time/sleep.go",
			"process, run := simulation.SimulationGetProcess(), f; f = func() { simulation.SimulationSetProcess(process); run() }", "AfterFunc"),
		o.Prepend(library+"/runtime/mgc.go", "if simulationStartCollection() { defer simulationEndCollection() }", "gcStart"),
		o.Prepend(library+"/runtime/mgcmark.go", "if simulationProcesses[gp.process].hasEnded { return 0 }", "scanstack"),
		// A finalizer would close a descriptor of an ended process again.
		o.Prepend(library+"/runtime/mfinal.go", "return", "SetFinalizer"),
		o.Prepend(library+"/runtime/mcleanup.go", "return Cleanup{}", "AddCleanup"),
		o.Prepend(library+"/runtime/mem_linux.go", "defer simulationMapMemory(v, n)", "sysMapOS"),
		o.Prepend(library+"/runtime/debug/garbage.go", "return 0", "SetGCPercent", "SetMemoryLimit"),
		o.Prepend(library+"/runtime/debug/garbage.go", "return", "FreeOSMemory"),
	)
}

// patchSystemAccess replaces the network, gives each process its signals, environment and descriptors, and hides the machine's statistics.
func patchSystemAccess(o mutationtest.Overlay, library string) error {
	o[library+"/os/signal/simulation_overlay.go"] = "package signal\n\nimport \"os\"\n\n" +
		"var SimulationNotify func(chan<- os.Signal, []os.Signal)\n"
	const afterCall = ")\n\truntime_exitsyscall()"
	const recordCall = afterCall + "; simulationRecordCall(trap, a1, a2, r1, err)"
	return errors.Join(
		o.Prepend(library+"/syscall/syscall_linux.go", "if simulationAnswerCall(trap, a2, a3) { return }", "Syscall", "Syscall6"),
		o.Prepend(library+"/syscall/syscall_linux.go", "if trap == SYS_MMAP && a1 == 0 { a1 = simulationChooseAddress(a2) }", "Syscall6"),
		o.Replace(library+"/syscall/syscall_linux.go", "0"+afterCall, "0"+recordCall, "a6"+afterCall, "a6"+recordCall),
		o.Prepend(library+"/syscall/env_unix.go",
			"if SimulationGetenv != nil { if value, found = SimulationGetenv(key); found { return } }", "Getenv"),
		o.Prepend(library+"/syscall/exec_unix.go", "SimulationExec()", "Exec"),
		o.Prepend(library+"/syscall/exec_unix.go", "return 0, ENOSYS", "forkExec"),
		o.Prepend(library+"/syscall/zsyscall_linux_"+runtime.GOARCH+".go", "return SimulationKill(pid, sig)", "Kill"),
		// A shared http.Transport must not give a process the connections of another.
		importRuntime(o, library+"/net/http/transport.go", "http"),
		o.Replace(library+"/net/http/transport.go", `proxyStr := ""`, "proxyStr := string(rune(simulation.SimulationGetProcess()))"),
		o.Prepend(library+"/net/dial.go", "return SimulationDial(ctx, address)", "DialContext"),
		o.Prepend(library+"/net/dial.go", "return SimulationListen(address)", "Listen"),
		o.Prepend(library+"/os/proc.go", "if SimulationExit != nil { SimulationExit(code) }", "Exit"),
		// A router takes pid 1 for the first process of a container.
		o.Prepend(library+"/os/exec.go", "return 2", "Getpid"),
		// The targets of these links contain the real process ID and directory. Their lengths would shift the heap's
		// addresses, which determine the order of a map with pointer keys.
		o.Prepend(library+"/os/stat.go", `if name == "/dev/fd" || name == "`+DirectoryAlias+`" { return Stat(name) }`, "Lstat"),
		o.Prepend(library+"/os/executable.go", `return "/proc/self/exe", nil`, "Executable"),
		// Keys, nonces and the initializers of packages do not use the Reader that NewWorld sets.
		importRuntime(o, library+"/crypto/internal/sysrand/rand.go", "sysrand"),
		o.Prepend(library+"/crypto/internal/sysrand/rand.go", "simulation.SimulationFillRandom(b); return", "Read"),
		o.Prepend(library+"/syscall/zsyscall_linux_"+runtime.GOARCH+".go",
			"*rusage = Rusage{Utime: NsecToTimeval(SimulationGetCPUTime())}; return nil", "Getrusage"),
		o.Prepend(library+"/syscall/syscall_linux.go", "if simulationAnswerAffinity(trap, a2, a3) { return a2, 0, 0 }", "RawSyscall"),
		o.Prepend(library+"/os/signal/signal.go", "SimulationNotify(c, sig); return", "Notify"),
		o.Prepend(library+"/os/signal/signal.go", "SimulationNotify(c, nil); return", "Stop"),
		o.Prepend(library+"/os/file.go", "if simulationIsHidden(name) { return simulationOpenHidden(name) }", "OpenFile"),
	)
}

// addPausePoints calls the hook before an operation that acquires or waits, and after one that releases or publishes.
func addPausePoints(o mutationtest.Overlay, library string) error {
	const (
		inRuntime = "SimulationPause(sys.GetCallerPC())"
		before    = "simulation." + inRuntime
		after     = "defer " + before
	)
	err := errors.Join(
		o.Prepend(library+"/runtime/chan.go", inRuntime, "chansend1", "chanrecv1", "chanrecv2", "selectnbsend", "selectnbrecv"),
		o.Prepend(library+"/runtime/chan.go", "defer "+inRuntime, "closechan"),
		o.Prepend(library+"/runtime/select.go", inRuntime, "selectgo"),
		o.Prepend(library+"/sync/mutex.go", before, "Lock"),
		o.Prepend(library+"/sync/mutex.go", after, "Unlock"),
		o.Prepend(library+"/sync/rwmutex.go", before, "Lock", "RLock", "TryLock", "TryRLock"),
		o.Prepend(library+"/sync/rwmutex.go", after, "Unlock", "RUnlock"),
		o.Prepend(library+"/sync/atomic/type.go", before, "Load"),
		o.Prepend(library+"/sync/atomic/type.go", after, "Store", "Swap", "CompareAndSwap"),
	)
	for _, file := range []string{"sync/mutex.go", "sync/rwmutex.go", "sync/atomic/type.go"} {
		err = errors.Join(err, importRuntime(o, library+"/"+file, filepath.Base(filepath.Dir(file)), "internal/runtime/sys"))
	}
	return err
}

// importRuntime imports package runtime as "simulation", and otherPaths, into the file at path.
func importRuntime(o mutationtest.Overlay, path, packageName string, otherPaths ...string) error {
	imports := `; import simulation "runtime"`
	for _, other := range otherPaths {
		imports += fmt.Sprintf("; import %q", other)
	}
	return o.Replace(path, "package "+packageName+"\n\n", "package "+packageName+imports+"\n\n")
}

// separateProcessState gives each simulated process its own failpoints and clock faults, and each test its own durability markers.
func separateProcessState(o mutationtest.Overlay) error {
	failpoints := GetSourcePath("rpc/failpoint/enabled.go")
	o[GetSourcePath("rpc/failpoint/simulation_overlay.go")] = "package failpoint\n\nimport \"sync\"\n\n" +
		"var processBarriers [1 << 16]sync.Map\n"
	processorTime := GetSourcePath("migration/driver/processor_time.go")
	wallClock := GetSourcePath("base/clock/wall_failpoints.go")
	return errors.Join(
		// Without a host, simulated processors are never idle.
		importRuntime(o, processorTime, "driver"),
		o.Prepend(processorTime,
			"if simulation.SimulationGetCoreCount() == 0 { return 0, time.Duration(time.Now().UnixNano()) }", "readProcessorTime"),
		importRuntime(o, wallClock, "clock"),
		o.Replace(wallClock, "var processFaults atomic", "var processFaults [1 << 16]atomic", "&processFaults", "&processFaults[simulation.SimulationGetProcess()]"),
		importRuntime(o, failpoints, "failpoint"),
		o.Prepend(failpoints, "barriers := &processBarriers[simulation.SimulationGetProcess()]", "RunHook", "HandleMethods"),
		o.Replace(GetSourcePath("raft/raftlog/durability_marker.go"), "filepath.Join(tmpfsDirectory,", "filepath.Join(os.TempDir(),"),
	)
}

// addScriptTime gives each step of a script 20 ns, and counts them as CPU time. Commands and applies take the Costs of a Host.
func addScriptTime(o mutationtest.Overlay) error {
	limits, handlers, store := GetSourcePath("redis/script/limits.go"), GetSourcePath("redis/command/panic.go"), GetSourcePath("storage/store.go")
	return errors.Join(
		importRuntime(o, limits, "script"), importRuntime(o, handlers, "command"), importRuntime(o, store, "storage"),
		o.Replace(limits,
			"\tl.remainingSteps = stepsPerCheck\n", "\tl.remainingSteps = stepsPerCheck; simulation.SimulationSpendOnScript(stepsPerCheck)\n"),
		o.Prepend(handlers, "simulation.SimulationSpendOnCommand()", "callHandler"),
		o.Prepend(store, "if count := 0; simulation.SimulationGetCoreCount() > 0 { for range encodedEffects.IterateOperations() { count++ }; "+
			"simulation.SimulationSpendOnApply(count, len(encodedEffects)) }", "Apply"),
		o.Replace(GetSourcePath("shard/run_clock.go"), "threadTime.Nano()", "time.Now().UnixNano()"),
	)
}
