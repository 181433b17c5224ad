package keyspace

import "encoding/binary"

// maxPackedBytes bounds the payload of a packed hash, set or list. Every write
// replicates the whole payload, so the bound is far below Valkey's.
const maxPackedBytes = 1024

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
