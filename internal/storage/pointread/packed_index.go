package pointread

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/slotkv/slotkv/internal/storage/prefetch"
)

// packedIndex is an index partition in under half of its stored size, without the key trailers, the
// block properties and the prefix that all separators share. Integers are little-endian:
//
//	count:u32 position:u32[count] prefixLength:uvarint prefix entry[count]
//	entry: suffixLength:uvarint suffix blockOffset:uvarint blockLength:uvarint
type packedIndex []byte

const (
	positionBytes = 4
	// maxPrefetchedIndexBytes covers a partition of the size that the store writes.
	maxPrefetchedIndexBytes = 4 << 10
)

// packIndex converts the index block that iterator has open.
func packIndex(iterator *rowblk.Iter) (packedIndex, error) {
	var prefix []byte
	count := 0
	for entry := iterator.First(); entry != nil; entry, count = iterator.Next(), count+1 {
		if count == 0 {
			prefix = bytes.Clone(entry.K.UserKey)
		}
		prefix = prefix[:countCommonBytes(prefix, entry.K.UserKey)]
	}
	packed := binary.LittleEndian.AppendUint32(make([]byte, 0, maxPrefetchedIndexBytes), uint32(count))
	packed = appendWithLength(append(packed, make([]byte, count*positionBytes)...), prefix)
	for index, entry := 0, iterator.First(); entry != nil; index, entry = index+1, iterator.Next() {
		handle, err := block.DecodeHandleWithProperties(entry.InPlaceValue())
		if err != nil {
			return nil, err
		}
		binary.LittleEndian.PutUint32(packed[(1+index)*positionBytes:], uint32(len(packed)))
		packed = appendWithLength(packed, entry.K.UserKey[len(prefix):])
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, handle.Offset), handle.Length)
	}
	return bytes.Clone(packed), nil
}

// findBlock returns the index of the first block whose separator is at least key, or countBlocks.
func (x packedIndex) findBlock(key []byte) int {
	// The probes of the search depend on each other, so their cache misses would not overlap.
	prefetch.LoadBytes(x[:min(len(x), maxPrefetchedIndexBytes)])
	count := x.countBlocks()
	prefix, _ := splitWithLength(x[(1+count)*positionBytes:])
	if suffix, hasPrefix := bytes.CutPrefix(key, prefix); hasPrefix {
		return sort.Search(count, func(index int) bool {
			separator, _ := x.getEntry(index)
			return bytes.Compare(suffix, separator) <= 0
		})
	} else if bytes.Compare(key, prefix) > 0 {
		return count
	}
	return 0
}

func (x packedIndex) countBlocks() int { return int(binary.LittleEndian.Uint32(x)) }

func (x packedIndex) getEntry(index int) (suffix, encodedHandle []byte) {
	return splitWithLength(x[binary.LittleEndian.Uint32(x[(1+index)*positionBytes:]):])
}

func appendWithLength(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

func splitWithLength(encoded []byte) (data, rest []byte) {
	length, lengthBytes := binary.Uvarint(encoded)
	return encoded[lengthBytes:][:length], encoded[lengthBytes+int(length):]
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
