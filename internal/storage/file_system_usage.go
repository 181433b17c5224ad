package storage

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// MeasureFileBytes returns the size of all files of the Store.
func (s *Store) MeasureFileBytes() int64 {
	fileBytes, _ := fsutil.MeasureFiles(s.disk.options.FS, s.disk.options.Directory)
	return fileBytes
}

// GetFileSystemID identifies the Store's file system across machines and containers. It is empty if that is unknown.
func (s *Store) GetFileSystemID() string {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if info, err := s.disk.options.FS.Stat(s.disk.options.Directory); err == nil && bootErr == nil {
		if status, hasDevice := info.Sys().(*syscall.Stat_t); hasDevice {
			return fmt.Sprintf("%s/%d", bytes.TrimSpace(bootID), status.Dev)
		}
	}
	return ""
}
