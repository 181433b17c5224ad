package lsm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/ballast"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// A Pebble key is the big-endian slot followed by the slot-relative key.
const SlotPrefixBytes = 2

func AppendDiskKey(dst []byte, id slot.ID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(id)), key...)
}

func splitDiskKey(diskKey []byte) (slot.ID, []byte) {
	return slot.ID(binary.BigEndian.Uint16(diskKey)), diskKey[SlotPrefixBytes:]
}

// AppendDiskUpperBound is appendDiskKey for an exclusive bound, which is the
// end of the slot if it is empty.
func AppendDiskUpperBound(dst []byte, id slot.ID, upper []byte) []byte {
	if len(upper) == 0 {
		id++
	}
	return AppendDiskKey(dst, id, upper)
}

// ErrCorruption is wrapped by the errors that report damaged stored data.
var ErrCorruption = integrity.ErrCorruption

// ScratchDirectory holds tables until they are ingested.
const ScratchDirectory = "scratch"

// Disk is the Pebble database under a Store.
type Disk struct {
	Database      *pebble.DB
	PebbleOptions *pebble.Options
	Options       Options
	PointReader   *pointread.Reader
	// hasCompacted makes the next estimate list the tables again.
	hasCompacted atomic.Bool
	Device       deviceread.Device
	// references counts the Store and the iterators of Views and Snapshots,
	// which may outlive it.
	references      atomic.Int64
	scratchCount    atomic.Uint64
	TableBoundaries atomic.Pointer[[]Cursor]
	// Level0Sublevels measures how far compaction is behind.
	Level0Sublevels     atomic.Int32
	CompactionCount     atomic.Int32 // in progress
	hasCompactionFailed atomic.Bool
	ReserveBytes        atomic.Int64
	Ballast             *ballast.Files
	Policy              spacePolicy
	IsFull, LacksInodes atomic.Bool
	// BlockedWriteCount counts the writes that wait in retryWhileDiskFull.
	BlockedWriteCount atomic.Int32
	// PinTimes maps the *diskVersion of each reader to the time.Time of its creation.
	PinTimes sync.Map
	// CompactionGuards has a *compactionGuard as a key for each running compaction of garbage.
	CompactionGuards sync.Map
	// exciseCount counts the running excises.
	exciseCount atomic.Int32
	// IsOpen is false while Open can still return an error instead of calling OnFatal.
	IsOpen atomic.Bool
	// Closing ends when the Store starts to close.
	Closing      context.Context
	StartClosing context.CancelFunc
}

func OpenDisk(options Options, limits MemoryLimits) (*Disk, error) {
	err := integrity.RecreateMarkers(options.GetLocation(), pebbleFormat)
	if err != nil {
		return nil, (&Disk{Options: options}).DescribeError("open", err)
	} else if err := integrity.CheckManifest(options.GetLocation()); err != nil {
		return nil, err
	}
	d := &Disk{Options: options, Ballast: ballast.Open(options.FS, options.Directory, options.Logger)}
	if err := d.recordRelease020(); err != nil {
		return nil, d.DescribeError("open", err)
	}
	d.Closing, d.StartClosing = context.WithCancel(context.Background())
	d.PebbleOptions = d.makePebbleOptions(limits)
	d.PebbleOptions.AddEventListener(pebble.EventListener{BackgroundError: d.delayRetryDuringOpen})
	d.PointReader = pointread.NewReader(pointread.Options{
		FS: d.PebbleOptions.FS, Directory: options.Directory, ReaderOptions: d.PebbleOptions.MakeReaderOptions(),
		CacheBytes: limits.MetadataCacheBytes, MaxOpenFiles: getPointReaderFileQuota(),
	})
	scheduler := &GatedScheduler{CompactionScheduler: d.PebbleOptions.Experimental.CompactionScheduler}
	d.PebbleOptions.Experimental.CompactionScheduler = scheduler
	if d.Database, err = pebble.Open(options.Directory, d.PebbleOptions); err != nil {
		if hasMissingOrResizedFile(options, err) {
			err = fmt.Errorf("%w: %w", ErrCorruption, err)
		}
		return nil, d.DescribeError("open", err)
	}
	scheduler.isEnabled.Store(true)
	d.GrantCompactions()
	d.references.Store(1)
	if err := d.resetScratchDirectory(); err != nil {
		return nil, errors.Join(err, d.Release())
	}
	return d, nil
}

// resetScratchDirectory removes the tables that a crash left uningested.
func (d *Disk) resetScratchDirectory() error {
	path := d.Options.FS.PathJoin(d.Options.Directory, ScratchDirectory)
	if err := d.Options.FS.MkdirAll(path, 0o755); err != nil {
		return err
	}
	// The directory stays, because an exhausted disk could not create it again.
	names, err := d.Options.FS.List(path)
	for _, name := range names {
		err = errors.Join(err, d.Options.FS.RemoveAll(d.Options.FS.PathJoin(path, name)))
	}
	return err
}

func (d *Disk) MakeScratchPath() string {
	return d.Options.FS.PathJoin(d.Options.Directory, ScratchDirectory, fmt.Sprintf("%d.sst", d.scratchCount.Add(1)))
}

// Release drops one reference, and closes the database with the last.
func (d *Disk) Release() error {
	if d.references.Add(-1) > 0 {
		return nil
	}
	return errors.Join(d.PointReader.Close(), d.Database.Close())
}

func (d *Disk) DescribeError(operation string, err error) error {
	if (pebble.IsCorruptionError(err) || fsutil.IsUnreadable(err)) && !errors.Is(err, ErrCorruption) {
		err = fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return fmt.Errorf("storage directory %q: %s: %w", d.Options.Directory, operation, err)
}

// Check does not return unless err is nil.
func (d *Disk) Check(operation string, err error) {
	if err != nil {
		err = d.DescribeError(operation, err)
		d.Options.OnFatal(err)
		panic(err)
	}
}

// GetValue returns a copy in values of the value of diskKey.
func (d *Disk) GetValue(lastBlock *pointread.LastBlock, values pointread.Copier, diskKey []byte) (value []byte, isFound bool) {
	value, isFound, err := d.PointReader.GetValue(d.Database, lastBlock, values, diskKey)
	d.CheckTableRead("read key", err)
	return value, isFound
}

// CheckTableRead is check for package pointread, to which a missing or short table is an ordinary error.
func (d *Disk) CheckTableRead(operation string, err error) {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	d.Check(operation, err)
}

func (d *Disk) NewIterator() *pebble.Iterator {
	iterator, err := d.Database.NewIter(nil)
	d.Check("open iterator", err)
	return iterator
}

func (d *Disk) EstimateBytes(lower, upper []byte) int64 {
	if d.hasCompacted.Swap(false) {
		d.Check("list tables", d.PointReader.Refresh(d.Database))
	}
	size, err := d.PointReader.EstimateBytes(d.Database, lower, upper)
	d.Check("estimate size", err)
	return size
}

func (d *Disk) EstimateSlotBytes(slots slot.Set) (total int64) {
	for _, r := range slots.ListRanges() {
		span := GetDiskSpan(r)
		total += d.EstimateBytes(span.Start, span.End)
	}
	return total
}

func GetDiskSpan(r slot.Range) pebble.KeyRange {
	return pebble.KeyRange{Start: AppendDiskKey(nil, r.First, nil), End: AppendDiskKey(nil, r.Last+1, nil)}
}
