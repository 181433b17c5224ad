package deviceread

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

var pageBytes = int64(os.Getpagesize())

// linuxPageCache is the page cache of a file descriptor.
type linuxPageCache uintptr

// supportsTryRead is false on a file system such as tmpfs. It reads at the end of the file, which starts no I/O.
func (c linuxPageCache) supportsTryRead(size int64) bool {
	_, err := unix.Preadv2(int(c), [][]byte{{0}}, size, unix.RWF_NOWAIT)
	return err == nil || errors.Is(err, unix.EAGAIN)
}

// contains needs Linux 6.5. Without cachestat, cached reads wait for their turn while the device's queue is full.
func (c linuxPageCache) contains(offset, length int64) bool {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(c), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0)
	return err == nil && int64(stat.Cache) > (offset+length-1)/pageBytes-offset/pageBytes
}

func (c linuxPageCache) tryRead(data []byte, offset int64) bool {
	readCount, _ := unix.Preadv2(int(c), [][]byte{data}, offset, unix.RWF_NOWAIT)
	return readCount == len(data)
}

func (c linuxPageCache) startLoad(offset, length int64) {
	_, _, _ = unix.Syscall(unix.SYS_READAHEAD, uintptr(c), uintptr(offset), uintptr(length))
}

// waitForRead yields first. On a busy node the data has arrived by the goroutine's next turn, which
// saves two thread switches.
func (c linuxPageCache) waitForRead(data []byte, offset int64) bool {
	runtime.Gosched()
	return c.tryRead(data, offset) || readWithoutProcessor(uintptr(c), unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data)), uintptr(offset))
}

// readWithoutProcessor is pread that hands its Go processor to another thread first. An ordinary
// system call keeps it until the runtime's monitor notices, which takes longer than the read, so
// GOMAXPROCS misses would stop the whole node.
//
//go:nosplit
//go:norace
func readWithoutProcessor(descriptor uintptr, data unsafe.Pointer, length, offset uintptr) (isFilled bool) {
	enterBlockingSyscall()
	readCount, _, _ := syscall.RawSyscall6(syscall.SYS_PREAD64, descriptor, uintptr(data), length, offset, 0, 0)
	exitSyscall()
	return readCount == length
}

// The runtime keeps these two linkable and their signatures fixed; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
