package raftlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const scanBufferBytes = 256 << 10

// ErrMixedSegments reports a log that was copied into a directory that still had segments of an older one.
var ErrMixedSegments = errors.New("the directory holds segments of two Raft logs")

// recordScanner reads the records of one file in order.
type recordScanner struct {
	reader *bufio.Reader
	offset int64
	size   int64
	record []byte
}

// readRecord returns ErrCorrupt at the end of the valid records. The payload is valid until the
// next call.
func (s *recordScanner) readRecord(salt uint64) (recordKind, []byte, error) {
	if s.size-s.offset < framingBytes {
		return 0, nil, ErrCorrupt
	}
	framing, err := s.reader.Peek(framingBytes)
	if err != nil {
		return 0, nil, err
	}
	length := readRecordLength(framing)
	if length > min(s.size-s.offset, framingBytes+entryPrefixBytes+MaxEntryBytes) {
		return 0, nil, ErrCorrupt
	}
	s.record = slices.Grow(s.record[:0], int(length))[:length]
	if _, err := io.ReadFull(s.reader, s.record); err != nil {
		return 0, nil, err
	}
	s.offset += length
	return decodeRecord(s.record, salt)
}

type scannedEntry struct {
	position Position
	// location.address is relative to the segment.
	location location
}

// scannedSegment is the content of the finished batches of a segment.
type scannedSegment struct {
	header         segmentHeader
	entries        []scannedEntry
	state          State
	metadata       []byte
	lastBatchStart int64
	// length is zero if the file has no finished batch.
	length int64
}

func scanSegment(file io.ReaderAt, size int64, sequence uint64) (scanned scannedSegment, err error) {
	scanner := recordScanner{reader: bufio.NewReaderSize(io.NewSectionReader(file, 0, size), scanBufferBytes), size: size}
	kind, payload, err := scanner.readRecord(0)
	if err == nil && kind == kindHeader {
		scanned.header, err = decodeHeader(payload)
	}
	if err == nil && kind == kindHeader && scanned.header.sequence == sequence {
		for err == nil {
			err = scanned.scanBatch(&scanner)
		}
	}
	if errors.Is(err, ErrCorrupt) {
		err = nil
	}
	return scanned, err
}

// scanBatch adds the next batch, or nothing.
func (s *scannedSegment) scanBatch(scanner *recordScanner) error {
	entries, metadata := s.entries, s.metadata
	for {
		offset := scanner.offset
		kind, payload, err := scanner.readRecord(s.header.salt)
		if err != nil {
			return err
		}
		switch kind {
		case kindEntry:
			previous := s.header.base
			if len(entries) > 0 {
				previous = entries[len(entries)-1].position
			}
			position, entryType, data, err := decodeEntry(payload)
			if err != nil || position.Index == 0 || position.Index-1 > previous.Index {
				return ErrCorrupt
			}
			entries = append(entries, scannedEntry{position, location{offset, uint32(len(data)), uint8(entryType)}})
		case kindMetadata:
			metadata = slices.Clone(payload)
		case kindState:
			state, err := decodeState(payload)
			if err != nil {
				return err
			}
			s.entries, s.metadata, s.state = entries, metadata, state
			s.lastBatchStart, s.length = s.length, scanner.offset
			return nil
		default:
			return ErrCorrupt
		}
	}
}

// abandonedSegment has the latest state of the segments whose successor in the directory was not written after them.
// Those are obsolete files whose deletion a crash has undone, or else the successor is from another copy of the log.
type abandonedSegment struct {
	sequence uint64
	state    State
}

func (a *abandonedSegment) observeSuccessor(header segmentHeader, state State, successor segmentHeader) {
	isReset := successor.previous == mark{} && successor.sequence == header.sequence+1
	if successor.previous.salt != header.salt && !isReset && a.state.isBefore(state) {
		*a = abandonedSegment{header.sequence, state}
	}
}

func (s State) isBefore(other State) bool {
	return s.Term < other.Term || s.Term == other.Term && s.Commit < other.Commit
}

func (l *Log) recoverSegments(sequences []uint64) (err error) {
	if l.writer.storedSequence, err = l.readLastSequence(); err != nil {
		return fmt.Errorf("read %s: %w", l.files.getPath(lastSequenceName), err)
	}
	l.writer.nextSequence = 1
	var lastBatchStart int64
	var previousEnd mark
	var unusedNames []string
	var abandoned abandonedSegment
	for _, sequence := range sequences {
		name := formatSegmentName(sequence)
		file, scanned, err := l.openSegment(sequence)
		if err != nil {
			return fmt.Errorf("read %s: %w", l.files.getPath(name), err)
		}
		if scanned.length == 0 {
			_ = file.Close() // The handle is read-only.
			unusedNames = append(unusedNames, name)
			continue
		}
		if previousEnd = l.getEndMark(); scanned.lastBatchStart > 0 {
			previousEnd = mark{salt: scanned.header.salt, length: uint64(scanned.lastBatchStart)}
		}
		// Unused files at the end are prepared segments, which the writer replaces.
		l.obsoleteNames, unusedNames = append(l.obsoleteNames, unusedNames...), nil
		if len(l.segments) > 0 {
			abandoned.observeSuccessor(l.segments[len(l.segments)-1].header, l.state, scanned.header)
		}
		l.adoptSegment(file, scanned)
		l.writer.nextSequence, lastBatchStart = sequence+1, scanned.lastBatchStart
	}
	// A Reset to an empty log is the only write that lowers the state.
	if l.state.isBefore(abandoned.state) && l.index.getLastIndex() > 0 {
		return fmt.Errorf("%w: the segments after %s are older than it; copy the data directory into an empty directory",
			ErrMixedSegments, l.files.getPath(formatSegmentName(abandoned.sequence)))
	}
	if l.freshness = l.determineFreshness(previousEnd); l.freshness == FreshnessUnknown {
		// The log may grow before its marker starts. An outdated marker would meanwhile prove an old copy.
		if err := removeMarkerFiles(l.getMarkerPath(l.metadata), getDurabilityMarkerPath(l.options.Directory, l.options.Owner)); err != nil {
			return err
		}
		condition, err := l.examineTail(unusedNames)
		if err != nil {
			return fmt.Errorf("read the last segment in %s: %w", l.options.Directory, err)
		}
		if l.hasTornTail = condition == tailTorn; condition == tailDamaged {
			l.options.Logger.Error("the Raft log is damaged; ignoring everything after an entry", "last_index", l.index.getLastIndex())
			l.freshness = FreshnessStale
		}
	}
	if len(l.segments) == 0 {
		// Sequence numbers start again, and could match the header in a recycled file.
		return l.files.releaseRecycledFiles(false)
	}
	if err := l.rewriteLastBatch(lastBatchStart); err != nil {
		return err
	}
	return l.repairLastSequence()
}

func (l *Log) openSegment(sequence uint64) (vfs.File, scannedSegment, error) {
	file, err := l.options.FS.Open(l.files.getPath(formatSegmentName(sequence)))
	if err != nil {
		return nil, scannedSegment{}, err
	}
	var scanned scannedSegment
	info, err := file.Stat()
	if err == nil {
		scanned, err = scanSegment(file, info.Size(), sequence)
	}
	if err != nil {
		return nil, scanned, errors.Join(err, file.Close())
	}
	return file, scanned, nil
}

// adoptSegment appends a segment to the log, or restarts the log there if it does not continue
// the previous segment.
func (l *Log) adoptSegment(file vfs.File, scanned scannedSegment) {
	header := scanned.header
	if len(l.segments) == 0 || l.getEndMark() != header.previous || l.index.getLastPosition() != header.base {
		if len(l.segments) > 0 && header.previous != (mark{}) {
			l.options.Logger.Error("the Raft log is damaged; ignoring everything before a segment",
				"segment", l.files.getPath(formatSegmentName(header.sequence)), "base_index", header.base.Index)
		}
		l.obsoleteNames = append(l.obsoleteNames, l.closeSegments(l.segments)...)
		l.segments, l.index = nil, entryIndex{base: header.base}
	}
	address := l.getEndAddress()
	l.segments = append(l.segments, &segment{header: header, file: file, address: address, length: scanned.length})
	for _, entry := range scanned.entries {
		entry.location.address += address
		l.index.addEntry(entry.position, entry.location)
	}
	l.state, l.metadata = scanned.state, scanned.metadata
}

// rewriteLastBatch makes the last batch durable. It may exist only in the page cache: the previous
// process died before its fsync, or the fsync failed, after which Linux marks the pages clean.
func (l *Log) rewriteLastBatch(start int64) error {
	last := l.segments[len(l.segments)-1]
	buffer := make([]byte, last.length-start)
	if _, err := last.file.ReadAt(buffer, start); err != nil {
		return err
	}
	file, err := l.options.FS.OpenReadWrite(l.files.getPath(formatSegmentName(last.header.sequence)), writeCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(buffer, start); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
