package pointread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// filterBytesPerBlockRead is the part of a filter that costs as much to load as one data block.
const filterBytesPerBlockRead = 32 << 10

// entryOverheadBytes estimates a partition without its separator.
const entryOverheadBytes = 64

// lookupOutcome is what one table knows about a key.
type lookupOutcome int

const (
	keyUnknown lookupOutcome = iota
	keyLive
	keyDeleted
	// tableUnsupported leaves the lookup to Pebble.
	tableUnsupported
)

// tableFile is one file of the database. It is opened by the first lookup that reaches it.
type tableFile struct {
	reader *Reader
	number uint64
	// tableCount counts the tables of all versions that refer to the file. Reader.mutex guards it.
	tableCount int

	descriptor descriptor
	openOnce   sync.Once
	hasOpened  atomic.Bool
	openErr    error
	// The remaining fields are set only if isSupported.
	isSupported  bool
	partitions   []partition
	rangeDeletes []rangeDeletePage
	pinnedBytes  int64
	dataBytes    int64 // the size of the data blocks

	filter cachedBlock
	// wastedReadCount counts the data blocks that the filter would have saved since it was last loaded.
	wastedReadCount atomic.Uint64
}

// lookup is the state of one search.
type lookup struct {
	key            []byte
	lastBlock      *LastBlock
	copier         Copier
	value          []byte // if outcome is keyLive
	outcome        lookupOutcome
	sequenceNumber pebble.SeqNum
}

// findValue changes l unless the table knows nothing about its key.
func (f *tableFile) findValue(l *lookup) error {
	if err := f.ensureOpen(l.lastBlock.Scheduler); !f.isSupported {
		l.outcome = tableUnsupported
		return f.describeError(err)
	}
	err := f.findFilteredPoint(l)
	if err == nil && len(f.rangeDeletes) > 0 {
		err = f.visitRangeDelete(l.key, l.key, func(start []byte, sequenceNumber pebble.SeqNum) {
			if bytes.Compare(start, l.key) <= 0 && (l.outcome == keyUnknown || sequenceNumber > l.sequenceNumber) {
				l.outcome = keyDeleted
			}
		})
	}
	return f.describeError(err)
}

// findFilteredPoint loads the filter once its absence has cost as much as loading it. So a table
// whose lookups succeed spends no memory on one, and filters that exceed the cache at most double
// the cost of having none.
func (f *tableFile) findFilteredPoint(l *lookup) error {
	filter := f.filter.getData()
	if filter != nil && !bloom.FilterPolicy(0).MayContain(pebble.TableFilter, filter, l.key) {
		return nil
	}
	err := f.findPoint(l)
	filterBytes := f.filter.handle.Length
	if err == nil && l.outcome == keyUnknown && filter == nil && filterBytes > 0 && int64(filterBytes) <= f.reader.cache.capacityBytes/4 &&
		f.wastedReadCount.Add(1) == filterBytes/filterBytesPerBlockRead+1 {
		if filter, err = f.readBlock(l.lastBlock.Scheduler, f.filter.handle); err == nil {
			f.reader.cache.insert(&f.filter, bytes.Clone(filter))
		}
		f.wastedReadCount.Store(0)
	}
	return err
}

func (f *tableFile) findPoint(l *lookup) error {
	position, err := f.findDataBlock(l.lastBlock.Scheduler, l.key)
	if !position.isValid() {
		return err
	}
	contents, err := l.lastBlock.readBlock(f, position.getHandle())
	if err != nil {
		return err
	}
	return l.searchBlock(contents)
}

// searchBlock takes the newest entry of the key from a data block.
func (l *lookup) searchBlock(contents []byte) error {
	return iterateBlock(contents, true, func(iterator *rowblk.Iter) {
		entry := iterator.SeekGE(l.key, 0)
		if entry == nil || !bytes.Equal(entry.K.UserKey, l.key) {
			return
		}
		if l.sequenceNumber, l.outcome = entry.SeqNum(), classifyEntry(entry.Kind()); l.outcome == keyLive {
			l.value = l.copier.CopyValue(entry.InPlaceValue())
		}
	})
}

func classifyEntry(kind pebble.InternalKeyKind) lookupOutcome {
	switch kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return keyLive
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return keyDeleted
	default:
		return tableUnsupported
	}
}

// describeError returns nil for nil.
func (f *tableFile) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %s: %w", f.getName(), err)
}

// ensureOpen leaves the reading of the metadata to scheduler, unless that is nil.
func (f *tableFile) ensureOpen(scheduler deviceread.Scheduler) error {
	if !f.hasOpened.Load() {
		open := func() { f.openOnce.Do(func() { f.openErr = f.open() }) }
		if scheduler == nil {
			open()
		} else {
			scheduler.RunBlocking(open)
		}
		f.hasOpened.Store(true)
	}
	return f.openErr
}

func (f *tableFile) getName() string { return fmt.Sprintf("%06d.sst", f.number) }

// open reads the metadata. A table is unsupported if it has another format than the store writes, or if its
// metadata does not fit.
func (f *tableFile) open() error {
	var layout *sstable.Layout
	err := f.reader.descriptors.useFile(&f.descriptor, func(file vfs.File) (err error) {
		layout, err = f.readMetadata(file)
		return err
	})
	if err == nil && layout != nil {
		err = errors.Join(f.readPartitions(layout), f.divideRangeDeletes(layout.RangeDel))
		f.isSupported = err == nil && f.reader.cache.tryPin(f.pinnedBytes)
	}
	if !f.isSupported {
		f.partitions, f.rangeDeletes = nil, nil
	}
	return err
}

func (f *tableFile) readAt(scheduler deviceread.Scheduler, data []byte, offset int64) error {
	return f.reader.descriptors.useFile(&f.descriptor, func(file vfs.File) error {
		return deviceread.ReadAt(scheduler, file, data, offset)
	})
}

// borrowedFile outlives the sstable.Reader that parses its metadata.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// readMetadata returns no layout for a table of another format.
func (f *tableFile) readMetadata(file vfs.File) (_ *sstable.Layout, err error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	parser, err := sstable.NewReader(context.Background(), readable, f.reader.options.ReaderOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, parser.Close()) }()
	layout, err := parser.Layout()
	if err != nil || layout.Format != sstable.TableFormatPebblev4 || parser.BlockReader().ChecksumType() != block.ChecksumTypeCRC32c ||
		parser.Attributes.Intersects(sstable.AttributeValueBlocks|sstable.AttributeBlobValues) {
		return nil, err
	}
	if count := len(layout.Data); count > 0 {
		f.dataBytes = int64(layout.Data[count-1].Offset + layout.Data[count-1].Length + block.TrailerLen)
	}
	f.filter.handle, _ = layout.FilterByName("fullfilter." + bloom.FilterPolicy(0).Name())
	return layout, nil
}

// close follows the last lookup of the file.
func (f *tableFile) close() error {
	if cache := &f.reader.cache; f.isSupported {
		cache.dropData(&f.filter)
		for index := range f.partitions {
			cache.dropData(&f.partitions[index].cachedBlock)
		}
		for index := range f.rangeDeletes {
			cache.dropData(&f.rangeDeletes[index].cachedBlock)
		}
		cache.unpin(f.pinnedBytes)
	}
	return f.reader.descriptors.remove(&f.descriptor)
}
