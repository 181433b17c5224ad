package faulthook

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/google/renameio/v2"
)

// VolumeVariable names a directory that the process treats as a volume of its own, which needs no
// privilege to mount. The volume has no limit until SetVolumeCapacity is called.
const VolumeVariable = "SLOTKV_VOLUME_DIRECTORY"

const capacitySuffix = ".capacity"

// SetVolumeCapacity sets the size of the volume at directory, also while its process runs.
func SetVolumeCapacity(directory string, capacityBytes int64) error {
	return renameio.WriteFile(directory+capacitySuffix, strconv.AppendInt(nil, capacityBytes, 10), 0o600)
}

// ReadVolumeCapacity fails for a volume without a limit.
func ReadVolumeCapacity(directory string) (int64, error) {
	content, err := os.ReadFile(directory + capacitySuffix)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(content), 10, 64)
}

// MeasureVolumeBytes returns the allocated size of the files under directory. Hard links count once.
func MeasureVolumeBytes(directory string) (usedBytes int64) {
	inodes := map[uint64]bool{}
	// A file that disappears during the walk uses no space.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			if status := info.Sys().(*syscall.Stat_t); !inodes[status.Ino] {
				inodes[status.Ino] = true
				usedBytes += status.Blocks * 512
			}
		}
		return nil
	})
	return usedBytes
}
