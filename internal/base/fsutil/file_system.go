package fsutil

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GetDiskUsage fails for a file system that reports no size, such as ramfs, whose 0 free bytes do not mean that it is full.
func GetDiskUsage(fs vfs.FS, directory string) (vfs.DiskUsage, error) {
	usage, err := fs.GetDiskUsage(directory)
	if err == nil && usage.TotalBytes == 0 && usage.AvailBytes == 0 {
		err = fmt.Errorf("the file system of %s reports no size", directory)
	}
	return usage, err
}

// CheckHardLinks fails if a hard link in directory is refused with EPERM, after which vfs.LinkOrCopy
// does not copy. It ignores other errors, because a process must start on a full disk.
func CheckHardLinks(fs vfs.FS, directory string) error {
	path, linkPath := fs.PathJoin(directory, "link-probe"), fs.PathJoin(directory, "link-probe.link")
	var linkErr error
	if file, err := fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		linkErr = fs.Link(path, linkPath)
		_, _, _ = file.Close(), fs.Remove(linkPath), fs.Remove(path) // The next call removes what remains.
	}
	if errors.Is(linkErr, syscall.EPERM) {
		return fmt.Errorf("the file system of %s must support hard links: %w", directory, linkErr)
	}
	return nil
}
