package deduplication

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The table is stored in storage.MetadataSlot, in [KeyPrefix, KeyPrefixEnd). All numbers of a value are uvarints.
//
//	KeyPrefix                           generation basePosition horizon
//	KeyPrefix routerID:16 cellIndex:u32 sequence routerHeader isFence [firstIndex isTruncated count length* payload]
const (
	KeyPrefix    = "r/"
	KeyPrefixEnd = "r0"

	rowKeyBytes = len(KeyPrefix) + len(RouterID{}) + 4
)

var (
	headerKey    = []byte(KeyPrefix)
	errMalformed = errors.New("malformed deduplication record")
)

type tableHeader struct {
	// generation identifies the last forced recovery of the shard.
	generation   uint64
	basePosition uint64
	// horizon is above the SincePosition of every attempt that has had a row of an evicted router.
	horizon uint64
}

// routerHeader is repeated in each row. Its fields never decrease, and the newest row is deleted only with its router.
type routerHeader struct {
	lowestUnresolved uint64
	// minSincePosition is the horizon at the router's first row.
	minSincePosition, maxSincePosition uint64
	// droppedThrough is the highest sequence that has lost results before it was resolved.
	droppedThrough uint64
}

// Results holds the results of consecutive commands of one attempt.
type Results struct {
	// FirstIndex is the number of the attempt's earlier results.
	FirstIndex int
	// Lengths divides Payload.
	Lengths []int
	Payload []byte
	// IsTruncated means that the command after these has taken effect too, fully or partly, and that its result is not stored.
	IsTruncated bool
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func decodeUvarints(encoded []byte, values ...*uint64) (rest []byte, err error) {
	for _, value := range values {
		var length int
		*value, length = binary.Uvarint(encoded)
		if length <= 0 {
			return nil, errMalformed
		}
		encoded = encoded[length:]
	}
	return encoded, nil
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (h tableHeader) encode() []byte {
	return appendUvarints(nil, h.generation, h.basePosition, h.horizon)
}

func appendRowKey(buffer []byte, id RouterID, cellIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append(buffer, KeyPrefix...), id[:]...), cellIndex)
}

// appendRow encodes a fence if results is nil.
func appendRow(buffer []byte, sequence uint64, h routerHeader, results *Results) []byte {
	isFence := results == nil
	buffer = appendUvarints(buffer, sequence, h.lowestUnresolved, h.minSincePosition, h.maxSincePosition, h.droppedThrough, encodeBool(isFence))
	if isFence {
		return buffer
	}
	buffer = appendUvarints(buffer, uint64(results.FirstIndex), encodeBool(results.IsTruncated), uint64(len(results.Lengths)))
	for _, length := range results.Lengths {
		buffer = binary.AppendUvarint(buffer, uint64(length))
	}
	return append(buffer, results.Payload...)
}

// decodeRow is the inverse of appendRow. The payload aliases value.
func decodeRow(value []byte) (sequence uint64, h routerHeader, _ *Results, err error) {
	var isFence uint64
	value, err = decodeUvarints(value, &sequence, &h.lowestUnresolved, &h.minSincePosition, &h.maxSincePosition, &h.droppedThrough, &isFence)
	if err != nil || isFence != 0 {
		return sequence, h, nil, err
	}
	results, err := decodeResults(value)
	return sequence, h, results, err
}

func decodeResults(encoded []byte) (*Results, error) {
	var firstIndex, isTruncated, count, totalBytes uint64
	rest, err := decodeUvarints(encoded, &firstIndex, &isTruncated, &count)
	if err != nil {
		return nil, err
	}
	results := &Results{FirstIndex: int(firstIndex), IsTruncated: isTruncated != 0}
	for range count {
		var length uint64
		rest, err = decodeUvarints(rest, &length)
		if err != nil || length > uint64(len(rest)) {
			return nil, errMalformed
		}
		results.Lengths = append(results.Lengths, int(length))
		totalBytes += length
	}
	if totalBytes != uint64(len(rest)) {
		return nil, errMalformed
	}
	results.Payload = rest
	return results, nil
}

// MergeRows returns all results of an attempt from the values of the keys that Table.Fence has returned. It fails with
// ErrEvicted if a row has been replaced since.
func MergeRows(sequence uint64, values [][]byte) (merged Results, _ error) {
	var parts []*Results
	for _, value := range values {
		storedSequence, _, results, err := decodeRow(value)
		if err != nil || storedSequence != sequence || results == nil {
			return Results{}, ErrEvicted
		}
		parts = append(parts, results)
	}
	slices.SortFunc(parts, func(a, b *Results) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	for _, part := range parts {
		if part.FirstIndex != len(merged.Lengths) {
			return Results{}, fmt.Errorf("%w: a row starts at result %d, expected %d", ErrEvicted, part.FirstIndex, len(merged.Lengths))
		}
		merged.Lengths, merged.Payload = append(merged.Lengths, part.Lengths...), append(merged.Payload, part.Payload...)
		if part.IsTruncated {
			merged.IsTruncated = true
			break
		}
	}
	return merged, nil
}
