//go:build failpoints

package faulthook

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"
)

// volumeFS reports the capacity of SetVolumeCapacity, and fails writes while it is exhausted.
type volumeFS struct {
	vfs.FS
	inner     vfs.FS
	directory string
}

func newVolumeFS(inner vfs.FS, directory string) vfs.FS {
	volume := &volumeFS{inner: inner, directory: directory}
	volume.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(volume.failWriteIfExhausted))
	return volume
}

func (v *volumeFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	capacityBytes, err := ReadVolumeCapacity(v.directory)
	if err != nil {
		return v.inner.GetDiskUsage(path)
	}
	usedBytes := min(MeasureVolumeBytes(v.directory), capacityBytes)
	return vfs.DiskUsage{TotalBytes: uint64(capacityBytes), UsedBytes: uint64(usedBytes), AvailBytes: uint64(capacityBytes - usedBytes)}, nil
}

// Stat reports a device number of the volume's own for directories.
func (v *volumeFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(path)
	if err == nil && info.IsDir() {
		info.Sys().(*syscall.Stat_t).Dev = xxh3.HashString(v.directory)
	}
	return info, err
}

func (v *volumeFS) failWriteIfExhausted(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFilePreallocate {
		if usage, err := v.GetDiskUsage(v.directory); err == nil && usage.AvailBytes == 0 {
			return syscall.ENOSPC
		}
	}
	return nil
}
