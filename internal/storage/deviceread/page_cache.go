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

// linuxPageCache is the page cache of one open file.
type linuxPageCache struct {
	descriptor uintptr
	// hasCachestat is false before Linux 6.5, and under a seccomp filter that is as old.
	hasCachestat bool
}

func newLinuxPageCache(descriptor uintptr) linuxPageCache {
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{Len: 1}, &unix.Cachestat_t{}, 0)
	return linuxPageCache{descriptor: descriptor, hasCachestat: err == nil}
}

// contains prefers cachestat, because since Linux 6.12 a read with RWF_NOWAIT starts the I/O that it does not wait for.
func (c linuxPageCache) contains(offset, length int64) bool {
	if !c.hasCachestat {
		scratch := scratchPool.Get().(*[maxRequestBytes]byte)
		defer scratchPool.Put(scratch)
		isRead, err := c.tryRead(scratch[:min(length, maxRequestBytes)], offset)
		return isRead || errors.Is(err, unix.EOPNOTSUPP)
	}
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(c.descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0)
	return err == nil && int64(stat.Cache) > (offset+length-1)/pageBytes-offset/pageBytes
}

// load starts the read and yields. On a busy node the data has arrived by the goroutine's next turn,
// which saves two thread switches.
func (c linuxPageCache) load(offset, length int64) {
	scratch := scratchPool.Get().(*[maxRequestBytes]byte)
	defer scratchPool.Put(scratch)
	_, _, _ = unix.Syscall(unix.SYS_READAHEAD, c.descriptor, uintptr(offset), uintptr(length))
	runtime.Gosched()
	if isRead, _ := c.tryRead(scratch[:length], offset); !isRead {
		readWithoutProcessor(c.descriptor, uintptr(unsafe.Pointer(scratch)), uintptr(length), uintptr(offset))
	}
}

// tryRead reports whether it has filled data without waiting for the device.
func (c linuxPageCache) tryRead(data []byte, offset int64) (isRead bool, err error) {
	readCount, err := unix.Preadv2(int(c.descriptor), [][]byte{data}, offset, unix.RWF_NOWAIT)
	return readCount == len(data), err
}

// readWithoutProcessor is pread that hands its Go processor to another thread first. An ordinary
// system call keeps it until the runtime's monitor notices, which takes longer than the read, so
// GOMAXPROCS misses would stop the whole node.
//
//go:nosplit
//go:norace
func readWithoutProcessor(descriptor, heapAddress, length, offset uintptr) {
	enterBlockingSyscall()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_PREAD64, descriptor, heapAddress, length, offset, 0, 0)
	exitSyscall()
}

// The runtime keeps these two linkable and their signatures fixed; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
