package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// Memory estimates for the accounting of a generation.
const (
	layerOverheadBytes     = 192
	recordOverheadBytes    = 32 // its element of the layer, an ordered index and the checkpoint's sort
	tombstoneOverheadBytes = 1024
)

// listBlockLength bounds the copy that one append to a layer can cause.
const listBlockLength = 4096

// layer lists the writes of one generation to one slot. Writers hold both
// Store.applyMutex and the slot's mutex.
type layer struct {
	generation *generation
	slot       slot.ID
	// areTombstonesShared makes the next range delete copy the tombstones.
	areTombstonesShared atomic.Bool
	layerContents
	// clearSequence is the sequence number of the delete of the whole slot that the layer starts with, or 0.
	clearSequence uint64
	// index is its position in generation.layers.
	index int

	// orderMutex guards the fields below. Only readers take it, and none sorts under it.
	orderMutex sync.Mutex
	orders     []*layerOrder
	// narrowScanCount is the work, in records filtered, that wider orders would have saved.
	narrowScanCount int
}

// layerContents is append-only, so a copy of it stays valid.
type layerContents struct {
	// The records in write order, superseded ones included.
	fullBlocks  [][]listedRecord
	lastBlock   []listedRecord
	tombstones  effects.TombstoneSet
	recordBytes int64
}

// listedRecord is the tag of a record's key and the record's address.
type listedRecord uint64

func (r listedRecord) getAddress() records.Address { return records.Address(r & records.AddressMask) }
func (r listedRecord) getTag() keyTag              { return keyTag(r >> records.AddressBits) }

func (l *layer) addRecord(at records.Address, key []byte, size int) {
	if len(l.lastBlock) == listBlockLength {
		l.fullBlocks, l.lastBlock = append(l.fullBlocks, l.lastBlock), make([]listedRecord, 0, listBlockLength)
	}
	l.lastBlock = append(l.lastBlock, listedRecord(at)|listedRecord(computeKeyTag(key))<<records.AddressBits)
	l.recordBytes += int64(size)
	l.generation.overheadBytes += recordOverheadBytes
}

func (l *layer) addTombstone(lower, upper []byte, sequence uint64) {
	if l.areTombstonesShared.Swap(false) {
		l.tombstones = slices.Clone(l.tombstones)
	}
	l.tombstones = l.tombstones.Insert(lower, upper, sequence)
	if len(lower)+len(upper) > 0 {
		l.generation.overheadBytes += tombstoneOverheadBytes + int64(len(lower)+len(upper))
	} else {
		l.clearSequence = sequence
	}
}

// capturedLayer is a layer as of one moment. It keeps the records in memory
// until its generation is released.
type capturedLayer struct {
	layer *layer
	layerContents
}

// capture requires either of the mutexes that writers hold, and a generation
// that is still referenced.
func (l *layer) capture() capturedLayer {
	l.generation.references.Add(1)
	l.areTombstonesShared.Store(true)
	return capturedLayer{l, l.layerContents}
}

func (c *layerContents) countRecords() int {
	return len(c.fullBlocks)*listBlockLength + len(c.lastBlock)
}

// sortedRecord is a record with the start of its key, which decides most
// comparisons without a cache miss.
type sortedRecord struct {
	keyPrefix [2]uint64
	address   records.Address
	ordinal   int
}

const keyPrefixBytes = 16

// selectRecords yields the ordinal and address of the records from ordinal start on that filter accepts.
func (c *layerContents) selectRecords(start int, filter keyFilter) iter.Seq2[int, records.Address] {
	return func(yield func(int, records.Address) bool) {
		for ordinal := start; ordinal < c.countRecords(); {
			block := c.lastBlock
			if i := ordinal / listBlockLength; i < len(c.fullBlocks) {
				block = c.fullBlocks[i]
			}
			for _, listed := range block[ordinal%listBlockLength:] {
				if filter.accepts(listed.getTag()) && !yield(ordinal, listed.getAddress()) {
					return
				}
				ordinal++
			}
		}
	}
}

// sortRecords returns, in key order, the newest record of each key that filter
// accepts, among the records from ordinal start on. It reuses buffer and reads
// only the immutable part of the records.
func (c *layerContents) sortRecords(a *records.Arena, buffer []sortedRecord, start int, filter keyFilter) []sortedRecord {
	selected := buffer[:0]
	if filter == anyKey {
		selected = slices.Grow(selected, c.countRecords()-start)
	}
	for ordinal, at := range c.selectRecords(start, filter) {
		selected = append(selected, sortedRecord{address: at, ordinal: ordinal})
	}
	for group := range slices.Chunk(selected, PrefetchGroupLength) {
		for _, sorted := range group {
			prefetch.LoadBytes(a.GetRecordPrefix(sorted.address, records.HeaderBytes+keyPrefixBytes))
		}
		for i := range group {
			var prefix [keyPrefixBytes]byte
			copy(prefix[:], a.GetRecord(group[i].address).GetKey())
			group[i].keyPrefix = [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}
		}
	}
	compareKeys := func(x, y sortedRecord) int {
		if x.keyPrefix[0] != y.keyPrefix[0] {
			return cmp.Compare(x.keyPrefix[0], y.keyPrefix[0])
		}
		if x.keyPrefix[1] != y.keyPrefix[1] {
			return cmp.Compare(x.keyPrefix[1], y.keyPrefix[1])
		}
		return bytes.Compare(a.GetRecord(x.address).GetKey(), a.GetRecord(y.address).GetKey())
	}
	slices.SortFunc(selected, func(x, y sortedRecord) int {
		if order := compareKeys(x, y); order != 0 {
			return order
		}
		return y.ordinal - x.ordinal
	})
	return slices.CompactFunc(selected, func(x, y sortedRecord) bool { return compareKeys(x, y) == 0 })
}
