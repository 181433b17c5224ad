package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
)

// A power loss can tear only the last batch, which was never acknowledged. This file tells damage to an
// acknowledged batch from that, because after a reboot no durability marker shows the loss.

const (
	checksumBytes = 4
	// Only whole sectors are written, so a file of another length has been truncated.
	sectorBytes = 512
)

// stateFraming follows the checksum of every state record.
var stateFraming = []byte{stateBytes, 0, 0, 0, byte(kindState)}

// tailCondition describes what follows the last valid batch. The values are in ascending order of severity.
type tailCondition int

const (
	tailIntact tailCondition = iota
	// tailTorn is an interrupted write, or damage to acknowledged batches that looks the same.
	tailTorn
	tailDamaged
)

// HasTornTail reports whether a log with FreshnessUnknown ended in an invalid batch when it was opened. That
// batch and later ones may have been acknowledged, if the disk has destroyed their blocks.
func (l *Log) HasTornTail() bool { return l.hasTornTail }

// examineTail reads the rest of the last segment, and the later files, which have no finished batch.
func (l *Log) examineTail(unusedNames []string) (condition tailCondition, _ error) {
	var expectsHeaders bool // Releases before 0.4.0 prepare files without one.
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		if last.header.sequence < l.writer.storedSequence {
			return tailDamaged, nil
		}
		expectsHeaders = last.hasTerminator()
		tail, err := l.readFileFrom(formatSegmentName(last.header.sequence), last.length)
		if err != nil || (last.length+int64(len(tail)))%sectorBytes != 0 || hasDamagedBatch(tail, last.header.salt) {
			return tailDamaged, err
		}
		if !last.isTerminatedBy(tail) {
			condition = tailTorn
		}
	}
	for _, name := range unusedNames {
		content, err := l.readFileFrom(name, 0)
		if err != nil || len(content)%sectorBytes != 0 {
			return tailDamaged, err
		}
		if expectsHeaders && len(content) > 0 && isAllZero(content) {
			condition = max(condition, tailTorn)
		}
		condition = max(condition, examineFirstBatch(content, name))
	}
	return condition, nil
}

// hasTerminator reports whether release 0.4.0 or later has written s.
func (s *segment) hasTerminator() bool { return s.header.salt%2 == 0 }

func (s *segment) isTerminatedBy(tail []byte) bool {
	if s.hasTerminator() {
		return bytes.HasPrefix(tail, []byte(terminator))
	}
	return isAllZero(tail[:min(int64(len(tail)), roundUpToBlock(s.length)-s.length)])
}

func isAllZero(content []byte) bool { return len(bytes.TrimLeft(content, "\x00")) == 0 }

func (l *Log) readFileFrom(name string, offset int64) (content []byte, err error) {
	file, err := l.options.FS.Open(l.files.getPath(name))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		content = make([]byte, info.Size()-offset)
		_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(content))), content)
	}
	return content, errors.Join(err, file.Close())
}

// examineFirstBatch accepts a prepared file, which holds zeros or starts with the header of a recycled segment.
// A header lies within one sector, so it cannot be torn.
func examineFirstBatch(content []byte, name string) tailCondition {
	record := content[:min(len(content), framingBytes+headerBytes)]
	if isAllZero(content) {
		return tailIntact
	} else if isAllZero(record) && bytes.Count(content, stateFraming) <= 1 {
		return tailTorn
	}
	_, payload, err := decodeRecord(record, 0)
	if err != nil {
		return tailDamaged
	}
	switch header, err := decodeHeader(payload); {
	case err == nil && formatSegmentName(header.sequence) != name:
		return tailIntact
	case err != nil || hasDamagedBatch(content[len(record):], header.salt):
		return tailDamaged
	}
	return tailTorn
}

// hasDamagedBatch reports whether the invalid batch at the start of tail was once complete: a later batch
// follows it, or it differs from a valid one in one bit.
func hasDamagedBatch(tail []byte, salt uint64) bool {
	for length := measureValidRecord(tail, salt); length > 0; length = measureValidRecord(tail, salt) {
		tail = tail[length:]
	}
	stateEnd := findStateRecordEnd(tail, salt)
	if stateEnd < 0 {
		return hasOneFlippedBit(tail[:min(len(tail), framingBytes+stateBytes)], salt)
	}
	return measureValidRecord(tail[stateEnd:], salt) > 0 || findStateRecordEnd(tail[stateEnd:], salt) >= 0 || hasOneFlippedBit(tail[:stateEnd], salt)
}

// measureValidRecord returns the length of the record at the start of content, or 0 if it is invalid.
func measureValidRecord(content []byte, salt uint64) int64 {
	if len(content) < framingBytes || readRecordLength(content) > int64(len(content)) {
		return 0
	}
	if _, _, err := decodeRecord(content[:readRecordLength(content)], salt); err != nil {
		return 0
	}
	return readRecordLength(content)
}

// findStateRecordEnd returns the offset after the first valid state record, or -1.
func findStateRecordEnd(content []byte, salt uint64) int {
	for start := 0; start+checksumBytes < len(content); start++ {
		distance := bytes.Index(content[start+checksumBytes:], stateFraming)
		if distance < 0 {
			break
		}
		if start += distance; measureValidRecord(content[start:], salt) > 0 {
			return start + framingBytes + stateBytes
		}
	}
	return -1
}

// hasOneFlippedBit reports whether inverting one bit makes the record at the start of content valid.
func hasOneFlippedBit(content []byte, salt uint64) bool {
	if len(content) < framingBytes {
		return false
	}
	candidate, payloadBytes := slices.Clone(content), binary.LittleEndian.Uint32(content[checksumBytes:])
	for bit := range 32 {
		if binary.LittleEndian.PutUint32(candidate[checksumBytes:], payloadBytes^1<<bit); measureValidRecord(candidate, salt) > 0 {
			return true
		}
	}
	if readRecordLength(content) > int64(len(content)) {
		return false
	}
	covered := content[checksumBytes:readRecordLength(content)]
	syndrome := binary.LittleEndian.Uint32(content) ^ crc32.Update(uint32(salt), castagnoliTable, covered)
	// A CRC is linear, so the syndrome of a flipped bit depends only on its distance from the end.
	bitSyndrome := uint32(1)
	for range 8 * len(covered) {
		if bitSyndrome = bitSyndrome>>1 ^ bitSyndrome&1*crc32.Castagnoli; bitSyndrome == syndrome {
			return true
		}
	}
	return bits.OnesCount32(syndrome) == 1 // The bit is in the checksum.
}
