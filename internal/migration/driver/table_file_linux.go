package driver

import (
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO reports whether the file system supports direct I/O.
func enableDirectIO(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE) // The later fsync reports any error.
}
