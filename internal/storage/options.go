package storage

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	defaultMemoryBudgetBytes = 256 << 20
	minSegmentBytes          = 4 << 10
)

// Options configures a Store.
type Options struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// MemoryBudgetBytes bounds all caches and write buffers of the Store. They
	// are allocated on demand.
	MemoryBudgetBytes int64
	// ComputeReserveBytes returns the free space, of a disk of totalBytes, below which the caller
	// refuses client writes. Imports stay above it as well as above the Store's own reserve.
	ComputeReserveBytes func(totalBytes int64) int64
	// OnRestoreRefused may delete files that a snapshot makes obsolete. It is called when one does not fit.
	OnRestoreRefused func()
	// WaitForDisk, if set, paces checkpoints, compactions and the deletion of tables, unless they are behind.
	WaitForDisk fsutil.DiskPacer
	Logger      *slog.Logger
	// OnFatal receives I/O errors and corruption. It must not return; the Store
	// panics if it does.
	OnFatal func(error)
	// OnDamage receives the first damage that the scrubber finds. The Store keeps working until a read reaches it.
	OnDamage func(error)
}

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.FS = integrity.WithoutStrayFiles(o.FS, o.Directory)
	if o.MemoryBudgetBytes <= 0 {
		o.MemoryBudgetBytes = defaultMemoryBudgetBytes
	}
	if o.ComputeReserveBytes == nil {
		o.ComputeReserveBytes = func(int64) int64 { return 0 }
	}
	if o.OnRestoreRefused == nil {
		o.OnRestoreRefused = func() {}
	}
	if o.WaitForDisk == nil {
		o.WaitForDisk = func(context.Context, int, time.Duration) {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	if o.OnDamage == nil {
		o.OnDamage = func(error) {}
	}
	return o
}

func (o Options) getLocation() integrity.Location {
	return integrity.Location{FS: o.FS, Directory: o.Directory, Logger: o.Logger}
}

// memoryLimits divides the memory budget. The share that no field names is for
// table writers, compactions and Pebble's metadata.
type memoryLimits struct {
	blockCacheBytes    int64 // for iterators
	metadataCacheBytes int64 // the indexes and filters of point reads
	recordCacheBytes   int64 // dirty and clean records with their indexes
	generationBytes    int64 // the dirty bytes that start a checkpoint, without ShrinkCache
	// snapshotCopyBytes bounds the dirty records that all open Snapshots copy.
	snapshotCopyBytes int64
	overlayBytes      int64 // the resident buffers of an Overlay
	segmentBytes      int
	tableBytes        int64 // the target size of an ingested table
}

func divideMemoryBudget(budgetBytes int64) memoryLimits {
	recordCacheBytes := min(budgetBytes*7/10, records.MaxCapacityBytes)
	return memoryLimits{
		blockCacheBytes:    budgetBytes * 7 / 100,
		metadataCacheBytes: budgetBytes * 16 / 100,
		recordCacheBytes:   recordCacheBytes,
		generationBytes:    recordCacheBytes / generationsPerCache,
		snapshotCopyBytes:  recordCacheBytes / 8,
		overlayBytes:       budgetBytes / 25,
		segmentBytes:       int(min(max(budgetBytes/256, minSegmentBytes), records.MaxSegmentBytes)),
		tableBytes:         min(budgetBytes/8, 16<<20),
	}
}

// EstimateOffHeapBytes returns the part of a Store's memory budget that the Go
// runtime does not account for: the block cache with its fragmentation.
func EstimateOffHeapBytes(budgetBytes int64) int64 {
	return divideMemoryBudget(budgetBytes).blockCacheBytes * 3 / 2
}
