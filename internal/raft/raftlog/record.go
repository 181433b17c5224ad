package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A segment is a sequence of records, all integers little-endian:
//
//	checksum uint32 | payload length uint32 | kind uint8 | payload
//
// The checksum is a CRC-32C of everything after it. Except in the header record, it is seeded with
// the segment's random salt, so the old records of a recycled file are invalid. Records form
// batches, each ended by a state record; an unfinished batch is ignored. The first batch of a
// segment starts with the header and the metadata, so every segment is a valid start of the log.
//
// If the salt is even, terminator follows the last batch, and the next batch overwrites it. Releases up to 0.3.0
// choose odd salts, and read terminator as an invalid record.
const (
	terminator    = "END.\xff\xff\xff\xff"
	formatMagic   = "slotkvRL"
	formatVersion = 1

	framingBytes     = 9
	entryPrefixBytes = 17
	headerBytes      = len(formatMagic) + 7*8
	stateBytes       = 3 * 8
)

type recordKind uint8

const (
	kindHeader recordKind = iota + 1
	kindEntry
	kindMetadata
	kindState
)

var (
	// ErrCorrupt reports stored bytes that fail their checksum or cannot be decoded.
	ErrCorrupt = errors.New("corrupt Raft log record")
	// ErrUnsupportedVersion reports a segment of another format version.
	ErrUnsupportedVersion = errors.New("unsupported Raft log format version")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// State is Raft's hard state.
type State struct {
	Term, Vote, Commit uint64
}

// Position identifies an entry. Positions are ordered as Raft orders logs in an election.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// mark identifies one prefix of one history: a segment is written by a single process, in order.
type mark struct {
	salt   uint64
	length uint64
}

type segmentHeader struct {
	sequence uint64
	salt     uint64
	// previous is the end of the preceding segment, or zero if the log was reset here.
	previous mark
	// base is the last entry before this segment.
	base Position
}

// beginRecord and the encode functions overwrite scratch.
func beginRecord(scratch []byte, kind recordKind) []byte {
	return append(scratch[:0], 0, 0, 0, 0, 0, 0, 0, 0, byte(kind))
}

// finishRecord fills in the framing of a record whose payload continues with suffix.
func finishRecord(record, suffix []byte, salt uint64) []byte {
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-framingBytes+len(suffix)))
	checksum := crc32.Update(crc32.Update(uint32(salt), castagnoliTable, record[4:]), castagnoliTable, suffix)
	binary.LittleEndian.PutUint32(record, checksum)
	return record
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func readInteger(payload []byte, fieldIndex int) uint64 {
	return binary.LittleEndian.Uint64(payload[8*fieldIndex:])
}

func encodeHeader(scratch []byte, h segmentHeader) []byte {
	record := append(beginRecord(scratch, kindHeader), formatMagic...)
	record = appendIntegers(record, formatVersion, h.sequence, h.salt, h.previous.salt, h.previous.length, h.base.Term, h.base.Index)
	return finishRecord(record, nil, 0)
}

// encodeEntryPrefix returns the part of the record that precedes the entry's data.
func encodeEntryPrefix(scratch []byte, entry *raftpb.Entry, salt uint64) []byte {
	record := appendIntegers(beginRecord(scratch, kindEntry), entry.GetTerm(), entry.GetIndex())
	return finishRecord(append(record, byte(entry.GetType())), entry.GetData(), salt)
}

func encodeMetadata(scratch, metadata []byte, salt uint64) []byte {
	return finishRecord(append(beginRecord(scratch, kindMetadata), metadata...), nil, salt)
}

func encodeState(scratch []byte, state State, salt uint64) []byte {
	return finishRecord(appendIntegers(beginRecord(scratch, kindState), state.Term, state.Vote, state.Commit), nil, salt)
}

// readRecordLength returns the length of the record whose first framingBytes are given.
func readRecordLength(framing []byte) int64 {
	return framingBytes + int64(binary.LittleEndian.Uint32(framing[4:]))
}

// decodeRecord verifies one whole record.
func decodeRecord(record []byte, salt uint64) (kind recordKind, payload []byte, err error) {
	if len(record) < framingBytes || readRecordLength(record) != int64(len(record)) ||
		binary.LittleEndian.Uint32(record) != crc32.Update(uint32(salt), castagnoliTable, record[4:]) {
		return 0, nil, ErrCorrupt
	}
	return recordKind(record[8]), record[framingBytes:], nil
}

func decodeHeader(payload []byte) (segmentHeader, error) {
	if len(payload) < len(formatMagic)+8 || string(payload[:len(formatMagic)]) != formatMagic {
		return segmentHeader{}, ErrCorrupt
	}
	fields := payload[len(formatMagic):]
	if version := readInteger(fields, 0); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("%w: found %d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	if len(payload) != headerBytes {
		return segmentHeader{}, ErrCorrupt
	}
	return segmentHeader{
		sequence: readInteger(fields, 1),
		salt:     readInteger(fields, 2),
		previous: mark{salt: readInteger(fields, 3), length: readInteger(fields, 4)},
		base:     Position{Term: readInteger(fields, 5), Index: readInteger(fields, 6)},
	}, nil
}

func decodeEntry(payload []byte) (position Position, entryType raftpb.EntryType, data []byte, err error) {
	if len(payload) < entryPrefixBytes || len(payload)-entryPrefixBytes > MaxEntryBytes {
		return Position{}, 0, nil, ErrCorrupt
	}
	position = Position{Term: readInteger(payload, 0), Index: readInteger(payload, 1)}
	return position, raftpb.EntryType(payload[16]), payload[entryPrefixBytes:len(payload):len(payload)], nil
}

func decodeState(payload []byte) (State, error) {
	if len(payload) != stateBytes {
		return State{}, ErrCorrupt
	}
	return State{Term: readInteger(payload, 0), Vote: readInteger(payload, 1), Commit: readInteger(payload, 2)}, nil
}

// NewEntry returns an entry whose optional fields share its allocation.
func NewEntry(position Position, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	allocation := &struct {
		entry     raftpb.Entry
		position  Position
		entryType raftpb.EntryType
	}{position: position, entryType: entryType}
	entry := &allocation.entry
	entry.Term, entry.Index, entry.Type = &allocation.position.Term, &allocation.position.Index, &allocation.entryType
	entry.Data = data
	return entry
}

// GetPosition returns the position of entry.
func GetPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
