// Package pointread looks keys up and scans ranges in the tables of a Pebble database that has no memtable.
//
// Pebble's Get opens an iterator on one table of every level, and passes every block through a
// cache that data blocks share with filters and indexes. This package keeps filters and
// indexes, tests them without a lock, and reads the one data block into a reused buffer. The
// operating system caches the data. See journal/point-reads.md.
package pointread

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configures a Reader.
type Options struct {
	FS            vfs.FS
	Directory     string
	ReaderOptions sstable.ReaderOptions
	// CacheBytes bounds the indexes, filters and range deletes in memory.
	CacheBytes int64
	// MaxOpenFiles bounds the descriptors. A lookup in a table without one reopens it.
	MaxOpenFiles int
}

// Reader is safe for concurrent use.
type Reader struct {
	options     Options
	cache       metadataCache
	descriptors descriptorCache
	// changeCount counts the calls of Invalidate.
	changeCount atomic.Uint64
	current     atomic.Pointer[version] // nil before the first lookup

	mutex   sync.Mutex
	retired []*version
	files   map[uint64]*tableFile // of current and retired, by file number

	blockReadCount, fallbackCount atomic.Uint64
}

// NewReader returns a Reader. All its calls must name the same database.
func NewReader(options Options) *Reader {
	return &Reader{
		options: options, files: map[uint64]*tableFile{},
		cache: metadataCache{capacityBytes: options.CacheBytes}, descriptors: descriptorCache{fs: options.FS, capacity: options.MaxOpenFiles},
	}
}

// Invalidate must be called after each change, before a lookup has to observe it. A compaction
// changes no result, so it needs no call.
func (r *Reader) Invalidate() { r.changeCount.Add(1) }

// Copier keeps the value of a lookup.
type Copier interface {
	// CopyValue must not block.
	CopyValue(value []byte) []byte
}

// GetValue returns the copy that copier makes of the value of key.
func (r *Reader) GetValue(database *pebble.DB, lastBlock *LastBlock, copier Copier, key []byte) (value []byte, isFound bool, err error) {
	v, err := r.acquireVersion(database)
	if err != nil {
		return nil, false, err
	}
	defer v.userCount.Add(-1)
	l := lookup{key: key, lastBlock: lastBlock, copier: copier}
	for _, run := range v.runs {
		candidate := run.findTable(key)
		if candidate == nil {
			continue
		}
		switch err := candidate.file.findValue(&l); {
		case err != nil || l.outcome == keyDeleted:
			return nil, false, err
		case l.outcome == keyLive:
			return l.value, true, nil
		case l.outcome == tableUnsupported:
			if r.fallbackCount.Add(1); lastBlock.Scheduler != nil {
				lastBlock.Scheduler.Suspend()
			}
			return getValueFromPebble(database, copier, key)
		}
	}
	return nil, false, nil
}

func getValueFromPebble(database *pebble.DB, copier Copier, key []byte) (value []byte, isFound bool, err error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = copier.CopyValue(value)
	return value, true, closer.Close()
}

// acquireVersion returns a version that includes all changes so far, and counts the caller as its user.
func (r *Reader) acquireVersion(database *pebble.DB) (*version, error) {
	for changeCount := r.changeCount.Load(); ; {
		v := r.current.Load()
		if v == nil || v.changeCount < changeCount {
			if err := r.replaceVersion(database, v); err != nil {
				return nil, err
			}
			continue
		}
		// A version that is still current after the increment is not closed before the decrement.
		if v.userCount.Add(1); r.current.Load() == v {
			return v, nil
		}
		v.userCount.Add(-1)
	}
}

// replaceVersion does nothing if another goroutine has replaced outdated.
func (r *Reader) replaceVersion(database *pebble.DB, outdated *version) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current.Load() != outdated {
		return nil
	}
	changeCount := r.changeCount.Load()
	levels, pin, err := PinTables(database)
	if err != nil {
		return err
	}
	next := &version{runs: r.arrangeRuns(levels), levels: levels, pin: pin, changeCount: changeCount}
	if r.current.Store(next); outdated != nil {
		r.retired = append(r.retired, outdated)
	}
	return nil
}

// Refresh adopts the results of compactions, and releases the tables that they have replaced. Until
// it is called, those stay on disk.
func (r *Reader) Refresh(database *pebble.DB) error {
	v := r.current.Load()
	if v == nil {
		return nil
	}
	levels, err := database.SSTables()
	if err == nil && !areLevelsEqual(levels, v.levels) {
		err = r.replaceVersion(database, v)
	}
	return errors.Join(err, r.closeUnusedVersions())
}

// Close precedes the database's. No lookup may be running.
func (r *Reader) Close() error {
	r.mutex.Lock()
	if v := r.current.Swap(nil); v != nil {
		r.retired = append(r.retired, v)
	}
	r.mutex.Unlock()
	return r.closeUnusedVersions()
}

// closeUnusedVersions closes outside the mutex, because the last user of a version deletes its tables.
func (r *Reader) closeUnusedVersions() (err error) {
	var unusedVersions, usedVersions []*version
	var unusedFiles []*tableFile
	r.mutex.Lock()
	for _, v := range r.retired {
		if v.userCount.Load() > 0 {
			usedVersions = append(usedVersions, v)
			continue
		}
		unusedVersions = append(unusedVersions, v)
		unusedFiles = append(unusedFiles, r.detachFiles(v)...)
	}
	r.retired = usedVersions
	r.mutex.Unlock()
	for _, file := range unusedFiles {
		err = errors.Join(err, file.close())
	}
	if len(unusedFiles) > 0 {
		r.cache.removeDropped()
	}
	for _, v := range unusedVersions {
		err = errors.Join(err, v.pin.Close())
	}
	return err
}

// Stats is a sample of a Reader's gauges and counters.
type Stats struct {
	CacheBytes int64
	// BlockReads counts the data, index and filter blocks read from files.
	BlockReads uint64
	// Fallbacks counts the lookups that Pebble has served.
	Fallbacks uint64
}

// GetStats returns the current gauges and counters.
func (r *Reader) GetStats() Stats {
	return Stats{CacheBytes: r.cache.usedBytes.Load(), BlockReads: r.blockReadCount.Load(), Fallbacks: r.fallbackCount.Load()}
}
