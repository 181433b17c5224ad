package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/integrity"
)

const (
	// pebbleFormat is pinned, so that a library upgrade keeps the stored format.
	pebbleFormat = pebble.FormatValueSeparation
	// tableFormat has row blocks. The writer of columnar blocks wakes another goroutine for each
	// block; see journal/migration-transport.md. Tables of both formats are readable.
	tableFormat      = sstable.TableFormatPebblev4
	filterBitsPerKey = 10
	dataBlockBytes   = 4 << 10
	indexBlockBytes  = 8 << 10
	// baseLevelGenerations is the size of the level below level 0, in checkpoints.
	baseLevelGenerations = 8
	// writebackBytes bounds the dirty page cache of one table. A larger burst
	// of writeback would delay the fdatasync of the Raft log.
	writebackBytes = 256 << 10
)

// lastLevelCompression samples each table and uses Zstandard where it beats Snappy by 15%, as on
// hexadecimal text, which Snappy leaves at full size. Elsewhere it gains 5% for three times the CPU.
var lastLevelCompression = sstable.CompressionProfile{
	Name:                           "SnappyOrZstd",
	DataBlocks:                     sstable.BalancedCompression.DataBlocks,
	ValueBlocks:                    sstable.SnappyCompression.ValueBlocks,
	OtherBlocks:                    sstable.SnappyCompression.OtherBlocks,
	MinReductionPercent:            sstable.SnappyCompression.MinReductionPercent,
	AdaptiveReductionCutoffPercent: 15,
}

// getPointReaderFileQuota favors lookups, because Pebble reopens the tables beyond its own quota.
func getPointReaderFileQuota() int { return descriptors.GetQuota().StoreFiles / 3 }

func (d *disk) makePebbleOptions(limits memoryLimits) *pebble.Options {
	options := &pebble.Options{
		FS:                 d.withFooterChecks(compactionFS{d.options.FS, d}),
		FormatMajorVersion: pebbleFormat,
		Logger:             pebbleLogger{d},
		CacheSize:          limits.blockCacheBytes,
		BytesPerSync:       writebackBytes,
		MaxOpenFiles:       descriptors.GetQuota().StoreFiles - getPointReaderFileQuota(),
		// The manifest is replayed at every start.
		MaxManifestFileSize: 8 << 20,

		// All data arrives by ingestion, so the memtable stays empty.
		DisableWAL:   true,
		MemTableSize: 64 << 10,

		// Pebble's write stall is unused, because checkpoints pace themselves.
		L0StopWritesThreshold:      1 << 20,
		L0CompactionThreshold:      level0CompactionSublevels,
		LBaseMaxBytes:              baseLevelGenerations * limits.generationBytes,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },

		EventListener: &pebble.EventListener{
			BackgroundError: d.handleBackgroundError,
			TableIngested:   func(pebble.TableIngestInfo) { d.pointReader.Invalidate() },
			CompactionBegin: func(info pebble.CompactionInfo) {
				d.compactionCount.Add(1)
				d.compactionFailures.recordBegin(info.JobID)
			},
			CompactionEnd: func(info pebble.CompactionInfo) {
				d.hasCompacted.Store(true)
				d.compactionCount.Add(-1)
				d.compactionFailures.recordEnd(info.JobID, info.Err)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.handleBackgroundError(fmt.Errorf("%w: %w", ErrCorruption, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = limits.tableBytes
	for level := 1; level < len(options.TargetFileSizes); level++ {
		options.TargetFileSizes[level] = min(2*options.TargetFileSizes[level-1], 32<<20)
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      dataBlockBytes,
		IndexBlockSize: indexBlockBytes,
		FilterPolicy:   bloom.FilterPolicy(filterBitsPerKey),
		Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return &lastLevelCompression }
	// The kernel's own read-ahead issues requests of megabytes, which delay the Raft log.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.Experimental.EnableColumnarBlocks = tableFormat.BlockColumnar
	options.Experimental.SpanPolicyFunc = d.findCompactionBoundary
	// Point reads see only tables.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	// The default scheduler is the same, but wakes an idle node ten times a second.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.EnsureDefaults()
	return options
}

func (d *disk) withFooterChecks(fs vfs.FS) vfs.FS {
	return integrity.WithFooterChecks(fs, func() sstable.ReaderOptions { return d.pebbleOptions.MakeReaderOptions() })
}

// grantCompactions starts the waiting compactions that a raised concurrency limit allows. The
// scheduler looks for them whenever a grant is returned.
func (d *disk) grantCompactions() {
	if isGranted, grant := d.pebbleOptions.Experimental.CompactionScheduler.TrySchedule(); isGranted {
		grant.Done()
	}
}

// handleBackgroundError receives the failures that Pebble retries by itself.
func (d *disk) handleBackgroundError(err error) {
	if d.isOpen.Load() && (errors.Is(err, ErrCorruption) || pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) || fsutil.IsUnreadable(err)) {
		d.check("access table", err)
	}
	if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errCompactionPostponed) {
		d.hasCompactionFailed.Store(true)
		d.options.Logger.Warn("background work of the store failed and will be repeated", "error", err)
	}
}

// pebbleLogger adapts Pebble's log to slog and OnFatal.
type pebbleLogger struct{ disk *disk }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.disk.options.Logger.Debug(fmt.Sprintf(format, arguments...), slog.String("library", "pebble"))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.disk.options.Logger.Error(fmt.Sprintf(format, arguments...), slog.String("library", "pebble"))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.disk.check("pebble", fmt.Errorf(format, arguments...))
}
