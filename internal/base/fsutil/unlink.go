package fsutil

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// Freeing 8 MB at once blocks a disk that discards for about 5 ms; see journal/cutover-stall.md.
const (
	stepBytes = 512 << 10
	stepDelay = 2 * time.Millisecond
	// Freeing blocks occupies such a disk for 1/writeCostDivisor of the time that writing them does.
	writeCostDivisor = 4
	maxStepDelay     = 100 * time.Millisecond
)

// DiskPacer precedes bulk work that costs a disk as much as a write of byteCount. It returns after maxDelay at the latest, or when ctx ends.
type DiskPacer func(ctx context.Context, byteCount int, maxDelay time.Duration)

// RemoveGradually removes the name at once and, if it was the file's last, then frees the blocks in
// steps. The end of ctx frees the rest without delay. A reader that has the file open sees it shrink.
func RemoveGradually(ctx context.Context, fileSystem vfs.FS, path string) error {
	return RemovePaced(ctx, fileSystem, path, func(context.Context, int, time.Duration) {})
}

// RemovePaced is RemoveGradually with steps that also wait for waitForDisk.
func RemovePaced(ctx context.Context, fileSystem vfs.FS, path string, waitForDisk DiskPacer) error {
	if info, err := fileSystem.Stat(path); err != nil || info.Size() <= stepBytes {
		return fileSystem.Remove(path)
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := fileSystem.Remove(path); err != nil {
		return err
	}
	// Closing frees the blocks too, so a failure from here on costs only latency.
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return nil
	}
	// A power loss must not bring the name back with a part of its contents.
	if SyncDirectory(fileSystem.PathDir(path)) != nil {
		return nil
	}
	for size := status.Size - stepBytes; size > 0 && unix.Ftruncate(int(file.Fd()), size) == nil && clock.Sleep(ctx, stepDelay) == nil; {
		waitForDisk(ctx, stepBytes/writeCostDivisor, maxStepDelay)
		size -= stepBytes
	}
	return nil
}
