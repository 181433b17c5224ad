package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A log entry is a format version, a big-endian commit timestamp, a kind and a payload. Below
// cluster version 5 it has the untimed format, without the timestamp.
const (
	entryFormatVersion   = 2
	entryHeaderBytes     = 10
	untimedFormatVersion = 1
	untimedHeaderBytes   = 2
)

type entryKind byte

const (
	// kindNone only advances the commit timestamp. It also stands for the empty entries that Raft itself appends.
	kindNone entryKind = iota
	kindEffects
	kindOwnership
	kindMarker
)

// appendEntryHeader leaves the timestamp to the sequencer.
func appendEntryHeader(buffer []byte, kind entryKind) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, entryFormatVersion), 0), byte(kind))
}

func setEntryTimestamp(entry []byte, timestamp hlc.Timestamp) {
	binary.BigEndian.PutUint64(entry[1:], uint64(timestamp))
}

func decodeEntry(entry []byte) (entryKind, []byte, error) {
	if len(entry) == 0 {
		return kindNone, nil, nil
	}
	headerBytes := entryHeaderBytes
	if entry[0] == untimedFormatVersion {
		headerBytes = untimedHeaderBytes
	}
	if len(entry) < headerBytes || entry[0] == 0 || entry[0] > entryFormatVersion || entryKind(entry[headerBytes-1]) > kindMarker {
		return kindNone, nil, fmt.Errorf("log entry has header %x; this release reads format versions up to %d",
			entry[:min(len(entry), headerBytes)], entryFormatVersion)
	}
	return entryKind(entry[headerBytes-1]), entry[headerBytes:], nil
}

// DecodeTimestamp returns the commit timestamp of a log entry, or 0 if it has none. The timestamps of a log increase strictly.
func DecodeTimestamp(entry []byte) hlc.Timestamp {
	if len(entry) < entryHeaderBytes || entry[0] != entryFormatVersion {
		return 0
	}
	return hlc.Timestamp(binary.BigEndian.Uint64(entry[1:]))
}

// AppendOwnershipHeader starts an entry for Leader.Propose, to which the caller appends its payload.
func AppendOwnershipHeader(buffer []byte) []byte { return appendEntryHeader(buffer, kindOwnership) }

// DecodeEffects returns the effects of the commands in a log entry; entries of other kinds have none.
func DecodeEffects(entry []byte) effects.Effects {
	if kind, payload, _ := decodeEntry(entry); kind == kindEffects {
		return payload
	}
	return nil
}

// IsOwnershipEntry reports whether a log entry starts with AppendOwnershipHeader.
func IsOwnershipEntry(entry []byte) bool {
	kind, _, _ := decodeEntry(entry)
	return kind == kindOwnership
}

// GetOwnershipPayload returns the payload of an entry for which IsOwnershipEntry is true.
func GetOwnershipPayload(entry []byte) []byte {
	_, payload, _ := decodeEntry(entry)
	return payload
}
