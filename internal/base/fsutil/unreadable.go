package fsutil

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// IsUnreadable reports whether err is a failed read of a bad sector, or of data that fails a check of the file system.
func IsUnreadable(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && slices.Contains([]string{"open", "stat", "read"}, pathError.Op) &&
		(errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN))
}

// IsOutOfSpace reports whether err is that of a full disk or an exhausted quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
