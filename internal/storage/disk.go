package storage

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
const slotPrefixBytes = 2

func appendDiskKey(dst []byte, id slot.ID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(id)), key...)
}

func splitDiskKey(diskKey []byte) (slot.ID, []byte) {
	return slot.ID(binary.BigEndian.Uint16(diskKey)), diskKey[slotPrefixBytes:]
}

// appendDiskUpperBound is appendDiskKey for an exclusive bound, which is the
// end of the slot if it is empty.
func appendDiskUpperBound(dst []byte, id slot.ID, upper []byte) []byte {
	if len(upper) == 0 {
		id++
	}
	return appendDiskKey(dst, id, upper)
}

// ErrCorruption is wrapped by the errors that report damaged stored data.
var ErrCorruption = integrity.ErrCorruption

// scratchDirectory holds tables until they are ingested.
const scratchDirectory = "scratch"

// disk is the Pebble database under a Store.
type disk struct {
	database      *pebble.DB
	pebbleOptions *pebble.Options
	options       Options
	pointReader   *pointread.Reader
	// yield is nil before Store.SetYield.
	yield atomic.Pointer[func()]
	// hasCompacted makes the next estimate list the tables again.
	hasCompacted atomic.Bool
	device       deviceread.Device
	// references counts the Store and the iterators of Views and Snapshots,
	// which may outlive it.
	references      atomic.Int64
	scratchCount    atomic.Uint64
	tableBoundaries atomic.Pointer[[]Cursor]
	// level0Sublevels measures how far compaction is behind.
	level0Sublevels     atomic.Int32
	compactionCount     atomic.Int32 // in progress
	hasCompactionFailed atomic.Bool
	compactionFailures  compactionFailures
	reserveBytes        atomic.Int64
	ballast             *ballast.Files
	policy              spacePolicy
	isFull, lacksInodes atomic.Bool
	// blockedWriteCount counts the writes that wait in retryWhileDiskFull.
	blockedWriteCount atomic.Int32
	// pinTimes maps the *diskVersion of each reader to the time.Time of its creation.
	pinTimes sync.Map
	// compactionGuards has a *compactionGuard as a key for each running compaction of garbage.
	compactionGuards sync.Map
	// exciseCount counts the running excises.
	exciseCount atomic.Int32
	// isOpen is false while Open can still return an error instead of calling OnFatal.
	isOpen atomic.Bool
	// closing ends when the Store starts to close.
	closing      context.Context
	startClosing context.CancelFunc
}

func openDisk(options Options, limits memoryLimits) (*disk, error) {
	err := integrity.RecreateMarkers(options.getLocation(), pebbleFormat)
	if err != nil {
		return nil, (&disk{options: options}).describeError("open", err)
	} else if err := integrity.CheckManifest(options.getLocation()); err != nil {
		return nil, err
	}
	d := &disk{options: options, ballast: ballast.Open(options.FS, options.Directory, options.Logger)}
	if err := d.recordRelease020(); err != nil {
		return nil, d.describeError("open", err)
	}
	d.closing, d.startClosing = context.WithCancel(context.Background())
	d.pebbleOptions = d.makePebbleOptions(limits)
	d.pebbleOptions.AddEventListener(pebble.EventListener{BackgroundError: d.delayRetryDuringOpen})
	d.pointReader = pointread.NewReader(pointread.Options{
		FS: d.pebbleOptions.FS, Directory: options.Directory, ReaderOptions: d.pebbleOptions.MakeReaderOptions(),
		CacheBytes: limits.metadataCacheBytes, MaxOpenFiles: getPointReaderFileQuota(),
	})
	scheduler := &gatedScheduler{CompactionScheduler: d.pebbleOptions.Experimental.CompactionScheduler}
	d.pebbleOptions.Experimental.CompactionScheduler = scheduler
	if d.database, err = pebble.Open(options.Directory, d.pebbleOptions); err != nil {
		if hasMissingOrResizedFile(options, err) {
			err = fmt.Errorf("%w: %w", ErrCorruption, err)
		}
		return nil, d.describeError("open", err)
	}
	scheduler.isEnabled.Store(true)
	d.grantCompactions()
	d.references.Store(1)
	if err := d.resetScratchDirectory(); err != nil {
		return nil, errors.Join(err, d.release())
	}
	return d, nil
}

// resetScratchDirectory removes the tables that a crash left uningested.
func (d *disk) resetScratchDirectory() error {
	path := d.options.FS.PathJoin(d.options.Directory, scratchDirectory)
	if err := d.options.FS.MkdirAll(path, 0o755); err != nil {
		return err
	}
	// The directory stays, because an exhausted disk could not create it again.
	names, err := d.options.FS.List(path)
	for _, name := range names {
		err = errors.Join(err, d.options.FS.RemoveAll(d.options.FS.PathJoin(path, name)))
	}
	return err
}

func (d *disk) makeScratchPath() string {
	return d.options.FS.PathJoin(d.options.Directory, scratchDirectory, fmt.Sprintf("%d.sst", d.scratchCount.Add(1)))
}

// release drops one reference, and closes the database with the last.
func (d *disk) release() error {
	if d.references.Add(-1) > 0 {
		return nil
	}
	return errors.Join(d.pointReader.Close(), d.database.Close())
}

func (d *disk) describeError(operation string, err error) error {
	if (pebble.IsCorruptionError(err) || fsutil.IsUnreadable(err)) && !errors.Is(err, ErrCorruption) {
		err = fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return fmt.Errorf("storage directory %q: %s: %w", d.options.Directory, operation, err)
}

// check does not return unless err is nil.
func (d *disk) check(operation string, err error) {
	if err != nil {
		err = d.describeError(operation, err)
		d.options.OnFatal(err)
		panic(err)
	}
}

// getValue returns a copy in values of the value of diskKey.
func (d *disk) getValue(lastBlock *pointread.LastBlock, values *valueBuffer, diskKey []byte) (value []byte, isFound bool) {
	value, isFound, err := d.pointReader.GetValue(d.database, lastBlock, values, diskKey)
	d.checkTableRead("read key", err)
	return value, isFound
}

// checkTableRead is check for package pointread, to which a missing or short table is an ordinary error.
func (d *disk) checkTableRead(operation string, err error) {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	d.check(operation, err)
}

func (d *disk) newIterator() *pebble.Iterator {
	iterator, err := d.database.NewIter(nil)
	d.check("open iterator", err)
	return iterator
}

func (d *disk) estimateBytes(lower, upper []byte) int64 {
	if d.hasCompacted.Swap(false) {
		d.check("list tables", d.pointReader.Refresh(d.database))
	}
	size, err := d.pointReader.EstimateBytes(d.database, lower, upper)
	d.check("estimate size", err)
	return size
}

func (d *disk) estimateSlotBytes(slots slot.Set) (total int64) {
	for _, r := range slots.ListRanges() {
		span := getDiskSpan(r)
		total += d.estimateBytes(span.Start, span.End)
	}
	return total
}

func getDiskSpan(r slot.Range) pebble.KeyRange {
	return pebble.KeyRange{Start: appendDiskKey(nil, r.First, nil), End: appendDiskKey(nil, r.Last+1, nil)}
}
