package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A segment holds its changes in the order of their slots, and those of one slot in log order.
//
//	segment = segmentHeader blockHeader* checksum:u64 block*     (little-endian)
//	block   = S2(change+)
//	change  = timestampAfterStart:uvarint length:uvarint group   (one effects.Group)
const (
	segmentMagic = 0x4c564b53
	// blockTargetBytes ends a block at the next slot, and blockLimitBytes within a slot.
	blockTargetBytes = 32 << 10
	blockLimitBytes  = 1 << 20
	// maxBlockBytes exceeds the largest log entry, and maxBlockCount the blocks of any segment.
	maxBlockBytes = 128 << 20
	maxBlockCount = 1 << 16

	segmentHeaderBytes = 28
	blockHeaderBytes   = 16
	checksumBytes      = 8
)

type segmentHeader struct {
	Magic, FormatVersion uint32
	Start, End           hlc.Timestamp
	BlockCount           uint32
}

type blockHeader struct {
	FirstSlot, LastSlot slot.ID
	Length              uint32
	// Checksum is the XXH3 hash of the compressed block.
	Checksum uint64
}

// Change is what one transaction has written to one slot, or the scripts that it has loaded.
type Change struct {
	Timestamp hlc.Timestamp
	effects.Group
}

// SegmentBuilder turns log entries into a segment. Its zero value is ready for Reset.
type SegmentBuilder struct {
	segment api.Segment
	// changes holds the encoded changes in log order.
	changes []byte
	// positions has one element for each change: its slot, shifted by 32 bits, and its index in ends.
	positions []uint64
	ends      []int
	block     []byte
	encoded   []byte
	// markerNames are those of SetInexactMarkers.
	markerNames []string
}

// Reset starts a segment after start, and keeps the buffers.
func (b *SegmentBuilder) Reset(start hlc.Timestamp) {
	b.segment, b.markerNames = api.Segment{Start: start, End: start}, nil
	b.changes, b.positions, b.ends = b.changes[:0], b.positions[:0], append(b.ends[:0], 0)
}

// GetSize returns the uncompressed size of the changes.
func (b *SegmentBuilder) GetSize() int { return len(b.changes) }

// GetEnd returns the timestamp of the last entry, or the start.
func (b *SegmentBuilder) GetEnd() hlc.Timestamp { return b.segment.End }

// AddEntry adds the effects of the next log entry, except for the shard's own records.
func (b *SegmentBuilder) AddEntry(timestamp hlc.Timestamp, entry effects.Effects) {
	b.segment.End = timestamp
	for group := range entry.IterateGroups() {
		if group.Slot == storage.ScriptSlot {
			group.Effects = selectScriptLoads(group.Effects)
			b.segment.HasScripts = b.segment.HasScripts || len(group.Effects) > 0
		}
		if group.Slot != storage.MetadataSlot && len(group.Effects) > 0 {
			b.addChange(timestamp, group)
		}
	}
}

// AddCatalog follows AddEntry for an entry that merges document into the shard's catalog.
func (b *SegmentBuilder) AddCatalog(document catalog.Catalog) {
	if group := encodeCatalog(document); len(group.Effects) > 0 {
		b.segment.HasScripts = true
		b.addChange(b.segment.End, group)
	}
}

func (b *SegmentBuilder) addChange(timestamp hlc.Timestamp, group effects.Group) {
	b.changes = binary.AppendUvarint(b.changes, uint64(timestamp-b.segment.Start))
	b.changes = append(binary.AppendUvarint(b.changes, uint64(len(group.Effects))), group.Effects...)
	b.positions = append(b.positions, uint64(group.Slot)<<32|uint64(len(b.ends)))
	b.ends = append(b.ends, len(b.changes))
}

// selectScriptLoads drops the cache of EVAL, and SCRIPT FLUSH, which concerns only one of the shards that a restore combines.
func selectScriptLoads(scripts effects.Effects) effects.Effects {
	var loads effects.Builder
	for operation := range scripts.IterateOperations() {
		if operation.Kind == effects.OperationPut && string(operation.Key) < storage.EvictableScriptPrefix {
			loads.Append(operation)
		}
	}
	return loads.Effects
}

// encodeSegment returns a part of b.encoded.
func (b *SegmentBuilder) encodeSegment() []byte {
	b.embedMarkers()
	slices.Sort(b.positions)
	// The index is written last, directly before the blocks.
	indexLimit := computeIndexBytes(len(b.changes)/blockTargetBytes + 2)
	encoded := slices.Grow(b.encoded[:0], indexLimit)[:indexLimit]
	var blocks []blockHeader
	var firstSlot slot.ID
	for i, position := range b.positions {
		id, index := slot.ID(position>>32), uint32(position)
		if len(b.block) == 0 {
			firstSlot = id
		}
		b.block = append(b.block, b.changes[b.ends[index-1]:b.ends[index]]...)
		if i+1 < len(b.positions) && len(b.block) < blockLimitBytes {
			// Release 0.5.0 skips a block that ends with a catalog, so those have their own.
			if next := slot.ID(b.positions[i+1] >> 32); next == id || len(b.block) < blockTargetBytes && next != storage.MetadataSlot {
				continue
			}
		}
		encoded = slices.Grow(encoded, s2.MaxEncodedLen(len(b.block)))
		// The buffer is large enough, so Encode writes in place.
		compressed := s2.Encode(encoded[len(encoded):cap(encoded)], b.block)
		blocks = append(blocks, blockHeader{firstSlot, id, uint32(len(compressed)), xxh3.Hash(compressed)})
		encoded, b.block = encoded[:len(encoded)+len(compressed)], b.block[:0]
	}
	header := segmentHeader{segmentMagic, formatVersion, b.segment.Start, b.segment.End, uint32(len(blocks))}
	index, _ := binary.Append(nil, binary.LittleEndian, header) // Both types have a fixed size.
	index, _ = binary.Append(index, binary.LittleEndian, blocks)
	index = binary.LittleEndian.AppendUint64(index, xxh3.Hash(index))
	b.encoded, encoded = encoded, encoded[indexLimit-len(index):]
	copy(encoded, index)
	return encoded
}

func computeIndexBytes(blockCount int) int {
	return segmentHeaderBytes + blockCount*blockHeaderBytes + checksumBytes
}

// decodeHeader checks that prefix starts the expected segment, and returns its number of blocks.
func decodeHeader(prefix []byte, expected api.Segment) (blockCount int, _ error) {
	var header segmentHeader
	if _, err := binary.Decode(prefix, binary.LittleEndian, &header); err != nil {
		return 0, errors.New("it ends within its header")
	}
	if header.BlockCount > maxBlockCount || header != (segmentHeader{segmentMagic, formatVersion, expected.Start, expected.End, header.BlockCount}) {
		return 0, fmt.Errorf("its header %+v does not match its name or format version %d", header, formatVersion)
	}
	return int(header.BlockCount), nil
}

func decodeIndex(prefix []byte, blockCount int) ([]blockHeader, error) {
	end := computeIndexBytes(blockCount) - checksumBytes
	if len(prefix) < end+checksumBytes || xxh3.Hash(prefix[:end]) != binary.LittleEndian.Uint64(prefix[end:]) {
		return nil, errChecksum
	}
	blocks := make([]blockHeader, blockCount)
	_, err := binary.Decode(prefix[segmentHeaderBytes:], binary.LittleEndian, blocks)
	return blocks, err
}

// decompressBlock reuses the capacity of buffer.
func decompressBlock(buffer, compressed []byte, header blockHeader) ([]byte, error) {
	if xxh3.Hash(compressed) != header.Checksum {
		return nil, errChecksum
	}
	if length, err := s2.DecodedLen(compressed); err != nil || length > maxBlockBytes {
		return nil, errors.New("the length of a block is invalid")
	}
	return s2.Decode(buffer[:cap(buffer)], compressed)
}

var errMalformedChange = errors.New("a change is malformed")

// cutChange splits the first change from a block. The caller validates the effects of the changes that it uses.
func cutChange(block []byte, start hlc.Timestamp) (timestamp hlc.Timestamp, id slot.ID, group effects.Effects, rest []byte, _ error) {
	offset, offsetBytes := binary.Uvarint(block)
	length, lengthBytes := binary.Uvarint(block[max(offsetBytes, 0):])
	if offsetBytes <= 0 || lengthBytes <= 0 || length < effects.GroupHeaderBytes || length > uint64(len(block)-offsetBytes-lengthBytes) {
		return 0, 0, nil, nil, errMalformedChange
	}
	block = block[offsetBytes+lengthBytes:]
	return start + hlc.Timestamp(offset), slot.ID(binary.LittleEndian.Uint16(block)), block[:length], block[length:], nil
}
