package shard

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A log entry is a format version, a kind and a payload.
const (
	entryFormatVersion = 1
	entryHeaderBytes   = 2
)

type entryKind byte

const (
	// kindNone stands for the empty entries that Raft itself appends.
	kindNone entryKind = iota
	kindEffects
	kindOwnership
	kindMarker
)

func appendEntryHeader(buffer []byte, kind entryKind) []byte {
	return append(buffer, entryFormatVersion, byte(kind))
}

func decodeEntry(entry []byte) (entryKind, []byte, error) {
	if len(entry) == 0 {
		return kindNone, nil, nil
	}
	if len(entry) < entryHeaderBytes || entry[0] != entryFormatVersion || entryKind(entry[1]) > kindMarker {
		return kindNone, nil, fmt.Errorf("log entry has header %x; this release reads format version %d",
			entry[:min(len(entry), entryHeaderBytes)], entryFormatVersion)
	}
	return entryKind(entry[1]), entry[entryHeaderBytes:], nil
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
func GetOwnershipPayload(entry []byte) []byte { return entry[entryHeaderBytes:] }
