// Package writeset holds the uncommitted operations on one slot, those of a transaction or of an overlay.
package writeset

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/ordered"
)

const (
	// MaxUnindexedWrites is the size up to which a linear search of a Set
	// is cheaper than maintaining an index.
	MaxUnindexedWrites = 16
	// MaxRetainedBufferBytes bounds the capacity that a reused buffer keeps.
	MaxRetainedBufferBytes = 64 << 10
	// MaxOutgrownCount leaves further buffers to the collector, because each write after a rollback outgrows one.
	MaxOutgrownCount = 16
	// MaxResidentBytes is the largest segment of an overlay that stays with its slot.
	MaxResidentBytes = 4 << 10
	// A buffer between these sizes comes from package bytepool.
	minPooledBufferBytes    = MaxResidentBytes
	maxPooledBufferBytes    = 1 << 20
	MaxOperationHeaderBytes = 1 + 2*binary.MaxVarintLen32
	// Spilled effects stay in the Txn, and only spilledPartBytes of them are in flight. While its buffer
	// grows by half, the old and the new one take spilledCopyPercent of its length.
	SpilledCopyPercent = 250
	SpilledPartBytes   = 512 << 10
	// The last step ends at lastBufferBytes, which hold the largest effects that may commit.
	LastBufferBytes       = 66 << 20
	SecondLastBufferBytes = LastBufferBytes * 100 / (SpilledCopyPercent - 100)
	noWrite               = -1
)

// Set is a searchable list of uncommitted operations on one slot. Its
// indexes are built by the first lookup that needs them. It is not safe for
// concurrent use, even by readers.
type Set struct {
	Buffer []byte // space for a group header, then the encoded operations
	Writes []Write
	// Outgrown lists the earlier buffers, which readers may refer to until reset.
	Outgrown   [][]byte
	tombstones effects.TombstoneSet // the sequence number of an operation is its index in writes
	// clippedCapacity is the largest capacity that Truncate has hidden. Buffer may still keep that allocation alive.
	clippedCapacity int

	latestByHash map[uint64]int32 // covers writes[:hashedCount]
	hashedCount  int
	order        *ordered.Index // covers writes[:orderedCount]
	orderedCount int
}

// Write locates one operation in Set.buffer.
type Write struct {
	hash                        uint64
	keyOffset, valueOffset, end uint32
	previous                    int32 // the preceding write with the same hash
	Kind                        effects.OperationKind
}

// Add appends an operation whose value is the concatenation of head and tail.
func (s *Set) Add(kind effects.OperationKind, key, head, tail []byte) {
	if len(s.Buffer) == 0 {
		var header [effects.GroupHeaderBytes]byte
		s.Buffer = append(s.Buffer, header[:]...)
	}
	s.ReserveBytes(len(key) + len(head) + len(tail) + MaxOperationHeaderBytes)
	s.Buffer = effects.AppendOperationKey(s.Buffer, kind, key, len(head)+len(tail))
	valueOffset := uint32(len(s.Buffer))
	s.Buffer = append(append(s.Buffer, head...), tail...)
	end := uint32(len(s.Buffer))
	s.Writes = append(s.Writes, Write{
		hash: ordered.HashKey(key), keyOffset: valueOffset - uint32(len(key)), valueOffset: valueOffset, end: end, Kind: kind,
	})
	s.indexTombstone(len(s.Writes) - 1)
}

// ReserveBytes grows a large buffer, because append would leave five times its final size as garbage.
func (s *Set) ReserveBytes(byteCount int) {
	switch required, grownBytes := len(s.Buffer)+byteCount, len(s.Buffer)*(SpilledCopyPercent-100)/100; {
	case required <= max(cap(s.Buffer), minPooledBufferBytes):
	case required <= maxPooledBufferBytes:
		if len(s.Outgrown) < MaxOutgrownCount {
			s.Outgrown = append(s.Outgrown, s.Buffer)
		}
		s.Buffer = append(bytepool.Get(required), s.Buffer...)
	case required < MinSpilledBytes:
		s.Outgrown = nil // The charge of the writes does not cover them too, so they are left to the collector.
		s.Buffer = membudget.GrowBuffer(s.Buffer, max(required, 2*len(s.Buffer)))
	case required <= SecondLastBufferBytes:
		s.Buffer = membudget.GrowBuffer(s.Buffer, min(max(required, grownBytes), SecondLastBufferBytes))
	case required <= LastBufferBytes:
		s.Buffer = membudget.GrowBuffer(s.Buffer, LastBufferBytes)
	default:
		s.Buffer = membudget.GrowBuffer(s.Buffer, max(required, grownBytes))
	}
}

// AddAll appends the operations of other. What cursors have read stays intact.
func (s *Set) AddAll(other *Set) {
	if len(other.tombstones) > 0 {
		s.tombstones = slices.Clone(s.tombstones)
	}
	skipped := min(len(s.Buffer), effects.GroupHeaderBytes)
	shift := uint32(len(s.Buffer) - skipped)
	s.ReserveBytes(len(other.Buffer))
	s.Buffer = append(s.Buffer, other.Buffer[skipped:]...)
	for _, added := range other.Writes {
		added.keyOffset += shift
		added.valueOffset += shift
		added.end += shift
		s.Writes = append(s.Writes, added)
		s.indexTombstone(len(s.Writes) - 1)
	}
}

func (s *Set) indexTombstone(i int) {
	if s.Writes[i].Kind == effects.OperationDeleteRange {
		s.tombstones = s.tombstones.Insert(s.GetKey(i), s.GetValue(i), uint64(i))
	}
}

func (s *Set) GetKey(i int) []byte {
	w := &s.Writes[i]
	return s.Buffer[w.keyOffset:w.valueOffset:w.valueOffset]
}

func (s *Set) GetValue(i int) []byte {
	w := &s.Writes[i]
	return s.Buffer[w.valueOffset:w.end:w.end]
}

// isLive reports whether write i is a put that no later range delete covers.
func (s *Set) isLive(i int) bool {
	return s.Writes[i].Kind == effects.OperationPut && !s.tombstones.IsDeletedAfter(s.GetKey(i), uint64(i))
}

// IsOverwritten reports whether write i is a put or delete that a later put or delete replaces.
func (s *Set) IsOverwritten(i int) bool {
	return s.Writes[i].Kind != effects.OperationDeleteRange && s.findLatest(s.GetKey(i), s.Writes[i].hash) != i
}

func (s *Set) Lookup(key []byte, hash uint64) ([]byte, ordered.LookupResult) {
	if i := s.findLatest(key, hash); i != noWrite {
		if s.isLive(i) {
			return s.GetValue(i), ordered.KeyPresent
		}
		return nil, ordered.KeyAbsent
	}
	if _, isCovered := s.tombstones.FindCovering(key); isCovered {
		return nil, ordered.KeyAbsent
	}
	return nil, ordered.KeyUnknown
}

// findLatest returns the index of the last put or delete of key, or noWrite.
func (s *Set) findLatest(key []byte, hash uint64) int {
	if len(s.Writes) <= MaxUnindexedWrites {
		for i := len(s.Writes) - 1; i >= 0; i-- {
			if w := &s.Writes[i]; w.hash == hash && w.Kind != effects.OperationDeleteRange && bytes.Equal(s.GetKey(i), key) {
				return i
			}
		}
		return noWrite
	}
	s.updateHashIndex()
	i := s.findLatestWithHash(hash)
	for i != noWrite && !bytes.Equal(s.GetKey(int(i)), key) {
		i = s.Writes[i].previous
	}
	return int(i)
}

func (s *Set) findLatestWithHash(hash uint64) int32 {
	if i, isFound := s.latestByHash[hash]; isFound {
		return i
	}
	return noWrite
}

func (s *Set) updateHashIndex() {
	if s.latestByHash == nil {
		s.latestByHash = make(map[uint64]int32, len(s.Writes))
	}
	for ; s.hashedCount < len(s.Writes); s.hashedCount++ {
		if w := &s.Writes[s.hashedCount]; w.Kind != effects.OperationDeleteRange {
			w.previous = s.findLatestWithHash(w.hash)
			s.latestByHash[w.hash] = int32(s.hashedCount)
		}
	}
}

// Seek returns the index of the last write of the key that mode selects, or noWrite.
func (s *Set) Seek(target []byte, mode ordered.SeekMode) int {
	if len(s.Writes) <= MaxUnindexedWrites {
		return s.seekLinearly(target, mode)
	}
	if s.order == nil {
		s.order = ordered.NewIndex(func(handle uint64) []byte { return s.GetKey(int(handle)) })
	}
	for ; s.orderedCount < len(s.Writes); s.orderedCount++ {
		if s.Writes[s.orderedCount].Kind != effects.OperationDeleteRange {
			s.order.Insert(uint64(s.orderedCount))
		}
	}
	if handle, isFound := s.order.Seek(target, mode); isFound {
		return int(handle)
	}
	return noWrite
}

func (s *Set) seekLinearly(target []byte, mode ordered.SeekMode) int {
	best := noWrite
	for i := range s.Writes {
		key := s.GetKey(i)
		if s.Writes[i].Kind == effects.OperationDeleteRange || !mode.Accepts(key, target) {
			continue
		}
		if best == noWrite || !ordered.Precedes(s.GetKey(best), key, mode != ordered.SeekBefore) {
			best = i
		}
	}
	return best
}

// Truncate drops all but the first count operations. Slices of the dropped
// operations stay intact.
func (s *Set) Truncate(count int) {
	end := 0
	if count > 0 {
		end = int(s.Writes[count-1].end)
	}
	s.clippedCapacity = max(s.clippedCapacity, cap(s.Buffer))
	s.Buffer, s.Writes = s.Buffer[:end:end], s.Writes[:count]
	s.resetIndexes()
	for i := range s.Writes {
		s.indexTombstone(i)
	}
}

func (s *Set) resetIndexes() {
	if s.hashedCount > 0 {
		clear(s.latestByHash)
	}
	s.tombstones, s.hashedCount, s.order, s.orderedCount = nil, 0, nil, 0
}

// Reset empties s for reuse, which invalidates all slices of it.
func (s *Set) Reset() {
	for _, buffer := range s.Outgrown {
		bytepool.Put(buffer)
	}
	if s.Outgrown = nil; max(cap(s.Buffer), s.clippedCapacity) > MaxRetainedBufferBytes {
		bytepool.Put(s.Buffer)
		*s = Set{}
		return
	}
	invariants.PoisonBuffer(s.Buffer)
	s.Buffer, s.Writes = s.Buffer[:0], s.Writes[:0]
	s.resetIndexes()
}

// Cursor is the cursor over a Set. It keeps what it found at its
// last seek, so that only seek reads a set that others append to.
type Cursor struct {
	Set        *Set
	Mutex      *sync.Mutex // guards set, unless it is nil
	key, value []byte
	isLive     bool
	tombstones effects.TombstoneSet
}

func (c *Cursor) LoadTombstones() {
	if c.Mutex != nil {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
	}
	c.tombstones = c.Set.tombstones
}

func (c *Cursor) Seek(target []byte, mode ordered.SeekMode) ([]byte, bool) {
	if c.Mutex != nil {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
	}
	c.tombstones = c.Set.tombstones
	index := c.Set.Seek(target, mode)
	if index == noWrite {
		return nil, false
	}
	c.key, c.value, c.isLive = c.Set.GetKey(index), c.Set.GetValue(index), c.Set.isLive(index)
	return c.key, true
}

func (c *Cursor) Step(isForward bool) ([]byte, bool) {
	return ordered.SeekAdjacent(c, c.key, isForward)
}

func (c *Cursor) LoadValue() ([]byte, bool) { return c.value, c.isLive }

func (c *Cursor) GetTombstones() effects.TombstoneSet { return c.tombstones }

// MinSpilledBytes is the size from which the caller commits the effects of a Txn in parts, unless one write is most of them.
const MinSpilledBytes = 4 << 20
