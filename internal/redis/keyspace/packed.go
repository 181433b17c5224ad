package keyspace

import "encoding/binary"

// A packed value is read with one lookup, but every write replicates all of it. See
// journal/stored-layout.md.
const (
	maxAlwaysPackedBytes = 1 << 10
	// A hash, set or sorted set stays packed up to maxPackedBytes and maxPackedElements, unless it is
	// written while storage.RewriteBytesPerSecond is used up. That selects the most written values.
	maxPackedBytes    = 4 << 10
	maxPackedElements = 128
)

// appendPacked appends one length-prefixed element.
func appendPacked(dst, element []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(element))), element...)
}

// splitPacked splits the first element off a sequence. Malformed input yields
// an empty element and ends the sequence.
func splitPacked(sequence []byte) (element, rest []byte) {
	if len(sequence) > 0 && sequence[0] < 0x80 && int(sequence[0]) < len(sequence) {
		end := 1 + int(sequence[0])
		return sequence[1:end:end], sequence[end:]
	}
	length, start := binary.Uvarint(sequence)
	if start <= 0 || length > uint64(len(sequence)-start) {
		return nil, nil
	}
	end := start + int(length)
	return sequence[start:end:end], sequence[end:]
}
