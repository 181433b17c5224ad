package deviceread

import (
	"errors"
	"os"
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

func (c linuxPageCache) tryRead(data []byte, offset int64) bool {
	readCount, _ := unix.Preadv2(int(c), [][]byte{data}, offset, unix.RWF_NOWAIT)
	return readCount == len(data)
}

func (c linuxPageCache) startLoad(offset, length int64) {
	_, _, _ = unix.Syscall(unix.SYS_READAHEAD, uintptr(c), uintptr(offset), uintptr(length))
}

// isInMemory reports whether the file is on tmpfs.
func (c linuxPageCache) isInMemory() bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(c), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// countMissingPages fails before Linux 6.5. Like the read of tryReadCached it cannot block, so it need not wake the runtime's monitor thread.
func (c linuxPageCache) countMissingPages(offset, length int64) (count int64, isKnown bool) {
	byteRange, status := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, unix.Cachestat_t{}
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, uintptr(c), uintptr(unsafe.Pointer(&byteRange)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	return (offset+length-1)/pageBytes - offset/pageBytes + 1 - int64(status.Cache), errno == 0
}

func (c linuxPageCache) isCached(offset, length int64) bool {
	count, isKnown := c.countMissingPages(offset, length)
	return isKnown && count <= 0
}

func (c linuxPageCache) tryReadCached(data []byte, offset int64) bool {
	if count, isKnown := c.countMissingPages(offset, int64(len(data))); !isKnown {
		return c.tryRead(data, offset)
	} else if count > 0 {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, uintptr(c), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(data)
}
