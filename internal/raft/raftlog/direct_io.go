package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO bypasses the page cache where the file system allows it. That shortens a commit,
// and leaves the cache to the store (journal/raft-log.md).
func enableDirectIO(file vfs.File) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	// Kernels before 6.1 report no alignment, and have no larger blocks on 4 KiB pages.
	if err != nil && !errors.Is(err, unix.ENOSYS) || max(status.Dio_offset_align, status.Dio_mem_align) > blockBytes {
		return
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // Buffered I/O is equally correct.
}
