package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/slotkv/slotkv/internal/slot"
)

// A Pebble key is the big-endian slot followed by the slot-relative key.
const slotPrefixBytes = 2

func appendDiskKey(dst []byte, id slot.ID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(id)), key...)
}

// appendDiskUpperBound is appendDiskKey for an exclusive bound, which is the
// end of the slot if it is empty.
func appendDiskUpperBound(dst []byte, id slot.ID, upper []byte) []byte {
	if len(upper) == 0 {
		id++
	}
	return appendDiskKey(dst, id, upper)
}

// disk is the Pebble database under a Store.
type disk struct {
	database      *pebble.DB
	pebbleOptions *pebble.Options
	options       Options
	// references counts the Store and the iterators of Views and Snapshots,
	// which may outlive it.
	references atomic.Int64
}

func openDisk(options Options) (*disk, error) {
	d := &disk{options: options}
	d.pebbleOptions = &pebble.Options{
		FS:                          options.FS,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   options.MemoryBudgetBytes,
		MemTableSize:                uint64(min(max(options.MemoryBudgetBytes/8, 1<<20), 64<<20)),
		MemTableStopWritesThreshold: 4,
		Logger:                      pebbleLogger{d},
	}
	d.pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.pebbleOptions.EnsureDefaults()
	var err error
	if d.database, err = pebble.Open(options.Directory, d.pebbleOptions); err != nil {
		return nil, fmt.Errorf("open storage directory %q: %w", options.Directory, err)
	}
	d.references.Store(1)
	return d, nil
}

// release drops one reference, and closes the database with the last.
func (d *disk) release() error {
	if d.references.Add(-1) > 0 {
		return nil
	}
	return d.database.Close()
}

// check does not return unless err is nil.
func (d *disk) check(operation string, err error) {
	if err != nil {
		err = fmt.Errorf("storage directory %q: %s: %w", d.options.Directory, operation, err)
		d.options.OnFatal(err)
		panic(err)
	}
}

func (d *disk) newIterator() *pebble.Iterator {
	iterator, err := d.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	d.check("open iterator", err)
	return iterator
}

// appendValue appends the value of diskKey to dst.
func (d *disk) appendValue(dst, diskKey []byte) (result []byte, isFound bool) {
	value, closer, err := d.database.Get(diskKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return dst, false
	}
	d.check("read key", err)
	dst = append(dst, value...)
	d.check("read key", closer.Close())
	return dst, true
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
