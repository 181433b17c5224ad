package raftlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	diskFullRetryInterval = 50 * time.Millisecond

	minSegmentBytes = 256 << 10
	// A segment is allocated whole, so it takes at most 1/freeSpaceDivisor of the free space.
	freeSpaceDivisor = 32
	// The next segment is larger if the current one half filled faster than fastFillDuration, and
	// smaller if that took longer than slowFillDuration.
	fastFillDuration = 5 * time.Second
	slowFillDuration = time.Minute
)

// segmentWriter is the write side of the last segment, guarded by Log.writeMutex. A process never
// appends to a segment of an earlier process, so a torn batch cannot come back to life.
type segmentWriter struct {
	segment *segment
	file    vfs.File
	// capacity is the length after which the next prepared segment takes over.
	capacity int64
	openedAt time.Time
	// isRotationDue switches to the next segment as soon as it is ready.
	isRotationDue bool
	blocks        blockWriter
	scratch       [framingBytes + headerBytes]byte
	locations     []location
	nextSequence  uint64
	// storedSequence is the content of the file lastSequenceName.
	storedSequence uint64
	// spare delivers the next segment's file. It is nil while none is being prepared.
	spare chan preparedFile
	// expediteSpare ends the pacing of that preparation.
	expediteSpare context.CancelFunc
	// failure is final: after a failed fsync the page cache no longer shows what is on the disk.
	failure error
}

func (w *segmentWriter) close() error {
	w.failure = ErrClosed
	var err error
	if w.spare != nil {
		w.expediteSpare()
		if spare := <-w.spare; spare.err == nil {
			err = spare.file.Close()
		}
	}
	if w.file != nil {
		err = errors.Join(err, w.file.Close())
	}
	return err
}

type batch struct {
	state   State
	entries []*raftpb.Entry
	// metadata replaces the stored value unless it is nil.
	metadata []byte
	// resetBase, unless nil, discards all entries and becomes the base.
	resetBase *Position
}

// Append durably stores state and entries. An entry replaces all entries at and after its index,
// which must be at most one past its predecessor's. The entries must not be modified afterwards.
// The stored commit index never decreases.
func (l *Log) Append(state State, entries []*raftpb.Entry) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	base, last := l.GetBounds()
	previousIndex := last.Index
	for _, entry := range entries {
		if entry.GetIndex() <= base.Index || entry.GetIndex() > previousIndex+1 || len(entry.GetData()) > MaxEntryBytes {
			return fmt.Errorf("cannot append entry %d of %d bytes after entry %d with base %d",
				entry.GetIndex(), len(entry.GetData()), previousIndex, base.Index)
		}
		previousIndex = entry.GetIndex()
	}
	state.Commit = max(state.Commit, l.GetState().Commit)
	return l.writeBatch(batch{state: state, entries: entries})
}

// SaveCommitIndex durably raises the stored commit index to index, which must be committed, unless a Reset has discarded that entry.
func (l *Log) SaveCommitIndex(index uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state := l.GetState()
	if _, last := l.GetBounds(); state.Commit >= index || last.Index < index {
		return nil
	}
	state.Commit = index
	return l.writeBatch(batch{state: state})
}

// SaveMetadata durably replaces the metadata.
func (l *Log) SaveMetadata(metadata []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.writeBatch(batch{state: l.GetState(), metadata: metadata})
}

// Reset atomically and durably replaces the whole log by one that continues after base.
func (l *Log) Reset(base Position, state State, metadata []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.writeBatch(batch{state: state, metadata: metadata, resetBase: &base})
}

// RotateAfter works toward a segment boundary at or after index, which Truncate needs to discard
// that entry. It does not wait for a segment to be prepared: call it until it returns the boundary.
func (l *Log) RotateAfter(index uint64) (boundary uint64, isFound bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	segments, state := l.segments, l.state
	l.mutex.Unlock()
	for _, s := range segments {
		if s.header.base.Index >= index {
			return s.header.base.Index, true, nil
		}
	}
	l.writer.isRotationDue = true
	return 0, false, l.writeBatch(batch{state: state})
}

func (l *Log) writeBatch(b batch) error {
	w := &l.writer
	if w.failure != nil {
		return w.failure
	}
	err := l.switchSegmentIfDue(&b)
	if err == nil {
		err = l.syncBatch(b)
	}
	if err != nil {
		w.failure = fmt.Errorf("write the Raft log in %s: %w", l.options.Directory, err)
		return w.failure
	}
	if w.spare == nil && (w.isRotationDue || w.segment.length >= w.capacity/2) {
		l.startPreparingSegment(l.chooseSegmentBytes())
	}
	return nil
}

func (l *Log) syncBatch(b batch) error {
	w := &l.writer
	salt := w.segment.header.salt
	if w.segment.length == 0 {
		w.blocks.writeBytes(encodeHeader(w.scratch[:], w.segment.header))
	}
	if b.metadata != nil {
		w.blocks.writeBytes(encodeMetadata(w.scratch[:], b.metadata, salt))
	}
	w.locations = w.locations[:0]
	for _, entry := range b.entries {
		address := w.segment.address + w.blocks.getLength()
		w.locations = append(w.locations, location{address, uint32(len(entry.GetData())), uint8(entry.GetType())})
		w.blocks.writeBytes(encodeEntryPrefix(w.scratch[:], entry, salt))
		w.blocks.writeBytes(entry.GetData())
	}
	w.blocks.writeBytes(encodeState(w.scratch[:], b.state, salt))
	if err := w.blocks.finishBatch(); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	if w.segment.length == 0 {
		if err := l.retryWhileDiskIsFull(func() error { return l.writeLastSequence(w.segment.header.sequence) }); err != nil {
			return err
		}
	}
	if err := l.writeMark(mark{salt: salt, length: uint64(w.blocks.getLength())}, &b); err != nil {
		return err
	}
	l.publishBatch(b, w.blocks.getLength())
	return nil
}

func (l *Log) writeBlocks(blocks []byte, offset int64) error {
	return l.retryWhileDiskIsFull(func() error {
		_, err := l.writer.file.WriteAt(blocks, offset)
		return err
	})
}

func isDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryWhileDiskIsFull turns a full disk into a stalled one, which costs time and no data.
func (l *Log) retryWhileDiskIsFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !isDiskFullError(err) {
			return err
		}
		if attempt == 0 {
			l.options.Logger.Warn("the disk is full; the Raft log waits for space", "error", err)
		}
		if err := l.files.releaseRecycledFiles(false); err != nil {
			return err
		}
		select {
		case <-l.closing:
			return ErrClosed
		case <-time.After(diskFullRetryInterval):
		}
	}
}

func (l *Log) publishBatch(b batch, length int64) {
	w := &l.writer
	var discarded []*segment
	l.mutex.Lock()
	if b.resetBase != nil {
		discarded = l.segments
		l.segments, l.index, l.cache = nil, entryIndex{base: *b.resetBase}, tailCache{}
	}
	if w.segment.length == 0 {
		l.segments = append(l.segments, w.segment)
	}
	w.segment.length = length
	l.state = b.state
	if b.metadata != nil {
		l.metadata = b.metadata
	}
	for i, entry := range b.entries {
		l.index.addEntry(GetPosition(entry), w.locations[i])
		l.cache.addEntry(entry, l.options.CacheBytes)
	}
	l.mutex.Unlock()
	if names := l.closeSegments(discarded); names != nil {
		l.mutex.Lock()
		l.obsoleteNames = append(l.obsoleteNames, names...)
		l.mutex.Unlock()
	}
}

// switchSegmentIfDue waits for a new segment only if the batch cannot go into the current one.
// Otherwise a segment grows past its capacity until the next one is ready.
func (l *Log) switchSegmentIfDue(b *batch) error {
	w := &l.writer
	var spare preparedFile
	if w.segment == nil || b.resetBase != nil {
		err := l.retryWhileDiskIsFull(func() error {
			if w.spare == nil {
				l.startPreparingSegment(min(minSegmentBytes, l.options.MaxSegmentBytes))
			}
			w.expediteSpare()
			spare, w.spare = <-w.spare, nil
			return spare.err
		})
		if err != nil {
			return err
		}
		return l.switchSegment(spare, b)
	}
	if !w.isRotationDue && w.segment.length+b.estimateBytes() <= w.capacity {
		return nil
	}
	select {
	case spare = <-w.spare:
		w.spare = nil
	default:
		if w.spare != nil && !w.isRotationDue {
			w.expediteSpare()
		}
		return nil
	}
	if spare.err != nil {
		l.options.Logger.Warn("cannot prepare a Raft log segment", "error", spare.err)
		w.capacity = 2 * (w.segment.length + minSegmentBytes)
		return nil
	}
	return l.switchSegment(spare, b)
}

func (b *batch) estimateBytes() int64 {
	byteCount := int64(blockBytes)
	for _, entry := range b.entries {
		byteCount += int64(framingBytes + entryPrefixBytes + len(entry.GetData()))
	}
	return byteCount
}

// switchSegment makes b the first batch of a new segment.
func (l *Log) switchSegment(spare preparedFile, b *batch) error {
	w := &l.writer
	if w.file != nil {
		_ = w.file.Close() // Everything in it has been synced.
	}
	w.file = spare.file
	reader, err := l.options.FS.Open(l.files.getPath(formatSegmentName(w.nextSequence)))
	if err != nil {
		return err
	}
	enableDirectIO(reader)
	next := &segment{file: reader, header: segmentHeader{sequence: w.nextSequence, salt: rand.Uint64()<<2 | 2}}
	l.mutex.Lock()
	next.address, next.header.base, next.header.previous = l.getEndAddress(), l.index.getLastPosition(), l.getEndMark()
	if b.resetBase != nil {
		next.header.base, next.header.previous = *b.resetBase, mark{}
	}
	if b.metadata == nil {
		b.metadata = l.metadata
	}
	l.mutex.Unlock()
	w.segment, w.capacity, w.openedAt, w.isRotationDue = next, spare.capacity, time.Now(), false
	w.blocks.restart(l.writeBlocks)
	w.nextSequence++
	return nil
}

// chooseSegmentBytes keeps the files of an idle log small, and rotation rare under load.
func (l *Log) chooseSegmentBytes() int64 {
	size := l.writer.capacity
	switch elapsed := time.Since(l.writer.openedAt); {
	case elapsed < fastFillDuration:
		size *= 4
	case elapsed > slowFillDuration:
		size /= 4
	}
	if usage, err := l.options.FS.GetDiskUsage(l.options.Directory); err == nil {
		size = min(size, roundUpToBlock(int64(usage.AvailBytes/freeSpaceDivisor)))
	}
	return min(max(size, minSegmentBytes), l.options.MaxSegmentBytes)
}

// startPreparingSegment spreads the work over half the time that the rest of the current segment is
// expected to last, because commits queue behind it at the disk.
func (l *Log) startPreparingSegment(size int64) {
	stepDelay := min(time.Since(l.writer.openedAt)/2/time.Duration(1+size/fillStepBytes), maxFillStepDelay)
	pacing, expedite := context.WithCancel(context.Background())
	waitForStep := func() { _ = clock.Sleep(pacing, stepDelay) } // The end of pacing is no failure.
	spare, sequence := make(chan preparedFile, 1), l.writer.nextSequence
	l.writer.spare, l.writer.expediteSpare = spare, expedite
	go func() { spare <- l.files.prepareFile(sequence, size, waitForStep) }()
}
