package syscall

// This file is added to package syscall.

import (
	"runtime"
	"unsafe"
)

var (
	// SimulationTrackDescriptor is called after a descriptor has been opened or closed.
	SimulationTrackDescriptor func(descriptor int, isOpen bool)
	// SimulationGetenv takes precedence over the real environment.
	SimulationGetenv func(name string) (value string, isSet bool)
	// These replace Kill and Exec.
	SimulationKill func(pid int, signal Signal) error
	SimulationExec func()
	// SimulationGetCPUTime replaces Getrusage.
	SimulationGetCPUTime = func() (nanoseconds int64) { return 0 }
)

// simulationAnswerAffinity reports whether it has replaced a query of the cores of a process on a host.
//
//go:nosplit
func simulationAnswerAffinity(number, maskBytes, mask uintptr) bool {
	coreCount := 0
	if number == SYS_SCHED_GETAFFINITY {
		coreCount = runtime.SimulationGetCoreCount()
	}
	for index := uintptr(0); coreCount > 0 && index < maskBytes; index++ {
		*(*byte)(unsafe.Pointer(mask + index)) = byte(uint(1)<<min(max(coreCount-8*int(index), 0), 8) - 1)
	}
	return coreCount > 0
}

// simulationAnswerCall reports whether it has replaced a system call that waits for the real disk, or reports its state or a real clock.
// An argument may point into the stack, which must therefore not move.
//
//go:nosplit
func simulationAnswerCall(number, second, third uintptr) bool {
	switch number {
	case SYS_STATFS:
		const blockBytes, blockCount = 4096, 64 << 30 / 4096
		*(*Statfs_t)(unsafe.Pointer(second)) = Statfs_t{Type: 0x01021994 /* tmpfs */, Bsize: blockBytes, Frsize: blockBytes, Blocks: blockCount, Bfree: blockCount, Bavail: blockCount}
		return true
	case SYS_FCNTL:
		return second == F_SETFL && third == O_DIRECT
	}
	return number == SYS_FSYNC || number == SYS_FDATASYNC || number == SYS_SYNC_FILE_RANGE || number == SYS_CLOCK_GETTIME
}

var simulationNextAddress uintptr = 0x500000000000

// simulationChooseAddress returns an unused address for a mapping of byteCount bytes. The kernel would choose a random one,
// and the address is the key of a map in Mmap, whose growth would then differ between runs.
//
//go:nosplit
func simulationChooseAddress(byteCount uintptr) uintptr {
	const alignment = 2 << 20
	address := simulationNextAddress
	simulationNextAddress += (byteCount + alignment - 1) &^ (alignment - 1)
	return address
}

func simulationRecordCall(number, first, second, result uintptr, err Errno) {
	switch {
	case err != 0 || SimulationTrackDescriptor == nil:
	case number == SYS_OPENAT || number == SYS_FCNTL && second == F_DUPFD_CLOEXEC:
		SimulationTrackDescriptor(int(result), true)
	case number == SYS_CLOSE:
		SimulationTrackDescriptor(int(first), false)
	}
}
