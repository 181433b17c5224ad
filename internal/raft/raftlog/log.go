// Package raftlog stores a Raft log, the hard state and a small metadata value in checksummed
// segment files. Every write is one atomic, durable batch.
package raftlog

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
)

// MaxEntryBytes limits the data of one entry.
const MaxEntryBytes = 96 << 20

// ErrClosed is returned by writes after Close.
var ErrClosed = errors.New("the Raft log is closed")

// Options configures a Log. Only Owner, DecodeGroupID and MaxRecycledBytes may be zero.
type Options struct {
	Directory string
	// Owner separates the durability markers of the replicas that share /dev/shm. It must be the same at each
	// restart, and for every copy of the log.
	Owner string
	// DecodeGroupID returns the ID of the Raft group in metadata, or 0 if it has none.
	DecodeGroupID func(metadata []byte) uint64
	FS            vfs.FS
	Logger        *slog.Logger
	// CacheBytes limits the entries kept in memory.
	CacheBytes int
	// MaxSegmentBytes is the size of a segment under load, and so the granularity of truncation.
	MaxSegmentBytes int64
	// MaxRecycledBytes limits the truncated segments that are kept for reuse.
	MaxRecycledBytes int64
}

// Log is safe for concurrent use. Only Append, SaveMetadata, Reset, StartDurabilityMarker, Load, Truncate,
// ReleaseRecycledFiles and Close wait for I/O.
type Log struct {
	options     Options
	files       *filePool
	freshness   Freshness
	hasTornTail bool
	closing     chan struct{}

	// writeMutex serializes batches. It is taken before the other locks.
	writeMutex       sync.Mutex
	writer           segmentWriter
	durabilityMarker *markerFile // nil until StartDurabilityMarker
	markerLocks      markerLocks

	monitorOnce sync.Once
	// isMarkerCheckDue makes the next batch check that the durability marker exists.
	isMarkerCheckDue atomic.Bool

	// fileMutex is held shared while a segment is read, and exclusively to close one.
	fileMutex sync.RWMutex

	// mutex guards the fields below, and is never held during I/O.
	mutex    sync.Mutex
	segments []*segment
	// obsoleteNames are files before the start of the log, which the next Truncate deletes.
	obsoleteNames []string
	index         entryIndex
	cache         tailCache
	state         State
	metadata      []byte
}

type segment struct {
	header segmentHeader
	file   vfs.File
	// address is the offset of the segment in the concatenation of all segments.
	address int64
	// length covers the finished batches. The file is usually longer.
	length int64
}

func (s *segment) getEndAddress() int64 { return s.address + s.length }

// Open recovers the longest intact suffix of the log in options.Directory, which it creates if
// needed. Damage is not an error here: it shows as a later base, or as FreshnessStale. See also ErrMixedSegments.
func Open(options Options) (*Log, error) {
	files, sequences, err := openFilePool(options)
	if err != nil {
		return nil, err
	}
	l := &Log{options: options, files: files, closing: make(chan struct{}), markerLocks: markerLocks{}}
	if err := l.recoverSegments(sequences); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Close waits for the write in progress and closes the files. It must be called once.
func (l *Log) Close() error {
	close(l.closing)
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.ensureMarkerExists()
	err := l.writer.close()
	if l.durabilityMarker != nil {
		err = errors.Join(err, l.durabilityMarker.Close())
		l.durabilityMarker = nil
	}
	l.markerLocks.unlockAllFiles()
	l.mutex.Lock()
	segments := l.segments
	l.segments, l.index, l.cache = nil, entryIndex{base: l.index.getLastPosition()}, tailCache{}
	l.mutex.Unlock()
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// GetState returns the hard state of the last batch.
func (l *Log) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// GetMetadata returns the value last saved, or nil for a new log. It is read-only.
func (l *Log) GetMetadata() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.metadata
}

// GetBounds returns the entry before the first stored one, and the last entry.
func (l *Log) GetBounds() (base, last Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.base, l.index.getLastPosition()
}

// Contains reports whether position is the base or a stored entry.
func (l *Log) Contains(position Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

// CountBytesAfter returns the size of the records that follow the entry at index.
func (l *Log) CountBytesAfter(index uint64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index = max(index, l.index.base.Index)
	if index >= l.index.getLastIndex() {
		return 0
	}
	return l.getEndAddress() - l.index.getLocation(index+1).address
}

func (l *Log) getEndAddress() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].getEndAddress()
}

// getEndMark is zero for a log without segments.
func (l *Log) getEndMark() mark {
	if len(l.segments) == 0 {
		return mark{}
	}
	last := l.segments[len(l.segments)-1]
	return mark{salt: last.header.salt, length: uint64(last.length)}
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	base, _ := l.GetBounds()
	return base.Index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	_, last := l.GetBounds()
	return last.Index, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case index < l.index.base.Index:
		return 0, raft.ErrCompacted
	case index > l.index.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.getTerm(index), nil
}

// EvictCache drops the entries up to index from memory.
func (l *Log) EvictCache(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cache.evictThrough(index)
}

// Truncate discards the segments that hold no entry after index, which must be committed, as far
// as at least minRetainedBytes remain.
func (l *Log) Truncate(index uint64, minRetainedBytes int64) error {
	l.mutex.Lock()
	count := 0
	for count+1 < len(l.segments) && l.segments[count+1].header.base.Index <= min(index, l.index.getLastIndex()) &&
		l.getEndAddress()-l.segments[count+1].address >= minRetainedBytes {
		count++
	}
	discarded, obsoleteNames := l.segments[:count], l.obsoleteNames
	l.segments, l.obsoleteNames = l.segments[count:], nil
	if count > 0 {
		l.index.dropThrough(l.segments[0].header.base.Index)
		l.cache.evictThrough(l.index.base.Index)
	}
	l.mutex.Unlock()
	return l.files.recycleFiles(append(obsoleteNames, l.closeSegments(discarded)...))
}

// closeSegments waits for the reads of segments that have left l.segments, and returns their names.
func (l *Log) closeSegments(segments []*segment) (names []string) {
	if len(segments) == 0 {
		return nil
	}
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	for _, s := range segments {
		_ = s.file.Close() // The handle is read-only.
		names = append(names, formatSegmentName(s.header.sequence))
	}
	return names
}

// ReleaseRecycledFiles gradually deletes the files that are kept for reuse. After about a second it
// leaves the rest to the next call.
func (l *Log) ReleaseRecycledFiles() error { return l.files.releaseRecycledFiles(true) }
