package deviceread

import (
	"errors"

	"golang.org/x/sys/unix"
)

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
