package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// maxUnindexedWrites is the size up to which a linear search of a writeSet
	// is cheaper than maintaining an index.
	maxUnindexedWrites = 16
	// maxRetainedBufferBytes bounds the capacity that a reused buffer keeps.
	maxRetainedBufferBytes = 64 << 10
	// maxOutgrownCount leaves further buffers to the collector, because each write after a rollback outgrows one.
	maxOutgrownCount = 16
	// A buffer between these sizes comes from package bytepool.
	minPooledBufferBytes    = maxResidentBytes
	maxPooledBufferBytes    = 1 << 20
	maxOperationHeaderBytes = 1 + 2*binary.MaxVarintLen32
	noWrite                 = -1
)

// writeSet is a searchable list of uncommitted operations on one slot. Its
// indexes are built by the first lookup that needs them. It is not safe for
// concurrent use, even by readers.
type writeSet struct {
	buffer []byte // space for a group header, then the encoded operations
	writes []write
	// outgrown lists the earlier buffers, which readers may refer to until reset.
	outgrown   [][]byte
	tombstones effects.TombstoneSet // the sequence number of an operation is its index in writes
	// clippedCapacity is the largest capacity that truncate has hidden. buffer may still keep that allocation alive.
	clippedCapacity int

	latestByHash map[uint64]int32 // covers writes[:hashedCount]
	hashedCount  int
	order        *orderedIndex // covers writes[:orderedCount]
	orderedCount int
	// replacedBytes is the encoded size of the writes that have isReplaced. It covers writes[:measuredCount].
	replacedBytes, measuredCount int
}

// write locates one operation in writeSet.buffer.
type write struct {
	hash                        uint64
	keyOffset, valueOffset, end uint32
	previous                    int32 // the preceding write with the same hash
	kind                        effects.OperationKind
	isReplaced                  bool // valid within writes[:measuredCount]
}

// hashSeed is random, so that clients cannot construct colliding keys.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// add appends an operation whose value is the concatenation of head and tail.
func (s *writeSet) add(kind effects.OperationKind, key, head, tail []byte) {
	if len(s.buffer) == 0 {
		var header [effects.GroupHeaderBytes]byte
		s.buffer = append(s.buffer, header[:]...)
	}
	s.reserveBytes(len(key) + len(head) + len(tail) + maxOperationHeaderBytes)
	s.buffer = effects.AppendOperationKey(s.buffer, kind, key, len(head)+len(tail))
	valueOffset := uint32(len(s.buffer))
	s.buffer = append(append(s.buffer, head...), tail...)
	end := uint32(len(s.buffer))
	s.writes = append(s.writes, write{
		hash: hashKey(key), keyOffset: valueOffset - uint32(len(key)), valueOffset: valueOffset, end: end, kind: kind,
	})
	s.indexTombstone(len(s.writes) - 1)
}

// reserveBytes grows a large buffer, because append would leave five times its final size as garbage.
func (s *writeSet) reserveBytes(byteCount int) {
	switch required, grownBytes := len(s.buffer)+byteCount, len(s.buffer)*(spilledCopyPercent-100)/100; {
	case required <= max(cap(s.buffer), minPooledBufferBytes):
	case required <= maxPooledBufferBytes:
		if len(s.outgrown) < maxOutgrownCount {
			s.outgrown = append(s.outgrown, s.buffer)
		}
		s.buffer = append(bytepool.Get(required), s.buffer...)
	case required < MinSpilledBytes:
		s.outgrown = nil // The charge of the writes does not cover them too, so they are left to the collector.
		s.buffer = membudget.GrowBuffer(s.buffer, max(required, 2*len(s.buffer)))
	case required <= secondLastBufferBytes:
		s.buffer = membudget.GrowBuffer(s.buffer, min(max(required, grownBytes), secondLastBufferBytes))
	case required <= lastBufferBytes:
		s.buffer = membudget.GrowBuffer(s.buffer, lastBufferBytes)
	default:
		s.buffer = membudget.GrowBuffer(s.buffer, max(required, grownBytes))
	}
}

// addAll appends the operations of other. What cursors have read stays intact.
func (s *writeSet) addAll(other *writeSet) {
	if len(other.tombstones) > 0 {
		s.tombstones = slices.Clone(s.tombstones)
	}
	skipped := min(len(s.buffer), effects.GroupHeaderBytes)
	shift := uint32(len(s.buffer) - skipped)
	s.reserveBytes(len(other.buffer))
	s.buffer = append(s.buffer, other.buffer[skipped:]...)
	for _, added := range other.writes {
		added.keyOffset += shift
		added.valueOffset += shift
		added.end += shift
		s.writes = append(s.writes, added)
		s.indexTombstone(len(s.writes) - 1)
	}
}

func (s *writeSet) indexTombstone(i int) {
	if s.writes[i].kind == effects.OperationDeleteRange {
		s.tombstones = s.tombstones.Insert(s.getKey(i), s.getValue(i), uint64(i))
	}
}

func (s *writeSet) getKey(i int) []byte {
	w := &s.writes[i]
	return s.buffer[w.keyOffset:w.valueOffset:w.valueOffset]
}

func (s *writeSet) getValue(i int) []byte {
	w := &s.writes[i]
	return s.buffer[w.valueOffset:w.end:w.end]
}

// isLive reports whether write i is a put that no later range delete covers.
func (s *writeSet) isLive(i int) bool {
	return s.writes[i].kind == effects.OperationPut && !s.tombstones.IsDeletedAfter(s.getKey(i), uint64(i))
}

// isOverwritten reports whether write i is a put or delete that a later put or delete replaces.
func (s *writeSet) isOverwritten(i int) bool {
	return s.writes[i].kind != effects.OperationDeleteRange && s.findLatest(s.getKey(i), s.writes[i].hash) != i
}

// lookupResult is what one layer of the store knows about a key.
type lookupResult uint8

const (
	keyUnknown lookupResult = iota // an older layer decides
	keyPresent
	keyAbsent
)

func (s *writeSet) lookup(key []byte, hash uint64) ([]byte, lookupResult) {
	if i := s.findLatest(key, hash); i != noWrite {
		if s.isLive(i) {
			return s.getValue(i), keyPresent
		}
		return nil, keyAbsent
	}
	if _, isCovered := s.tombstones.FindCovering(key); isCovered {
		return nil, keyAbsent
	}
	return nil, keyUnknown
}

// findLatest returns the index of the last put or delete of key, or noWrite.
func (s *writeSet) findLatest(key []byte, hash uint64) int {
	if len(s.writes) <= maxUnindexedWrites {
		for i := len(s.writes) - 1; i >= 0; i-- {
			if w := &s.writes[i]; w.hash == hash && w.kind != effects.OperationDeleteRange && bytes.Equal(s.getKey(i), key) {
				return i
			}
		}
		return noWrite
	}
	s.updateHashIndex()
	return s.findInHashChain(s.findLatestWithHash(hash), key)
}

// findInHashChain returns the last put or delete of key among write i and the earlier ones with its hash, or noWrite.
func (s *writeSet) findInHashChain(i int32, key []byte) int {
	for i != noWrite && !bytes.Equal(s.getKey(int(i)), key) {
		i = s.writes[i].previous
	}
	return int(i)
}

func (s *writeSet) findLatestWithHash(hash uint64) int32 {
	if i, isFound := s.latestByHash[hash]; isFound {
		return i
	}
	return noWrite
}

func (s *writeSet) updateHashIndex() {
	if s.latestByHash == nil {
		s.latestByHash = make(map[uint64]int32, len(s.writes))
	}
	for ; s.hashedCount < len(s.writes); s.hashedCount++ {
		if w := &s.writes[s.hashedCount]; w.kind != effects.OperationDeleteRange {
			w.previous = s.findLatestWithHash(w.hash)
			s.latestByHash[w.hash] = int32(s.hashedCount)
		}
	}
}

// seek returns the index of the last write of the key that mode selects, or noWrite.
func (s *writeSet) seek(target []byte, mode seekMode) int {
	if len(s.writes) <= maxUnindexedWrites {
		return s.seekLinearly(target, mode)
	}
	if s.order == nil {
		s.order = newOrderedIndex(func(handle uint64) []byte { return s.getKey(int(handle)) })
	}
	for ; s.orderedCount < len(s.writes); s.orderedCount++ {
		if s.writes[s.orderedCount].kind != effects.OperationDeleteRange {
			s.order.insert(uint64(s.orderedCount))
		}
	}
	if handle, isFound := s.order.seek(target, mode); isFound {
		return int(handle)
	}
	return noWrite
}

func (s *writeSet) seekLinearly(target []byte, mode seekMode) int {
	best := noWrite
	for i := range s.writes {
		key := s.getKey(i)
		if s.writes[i].kind == effects.OperationDeleteRange || !mode.accepts(key, target) {
			continue
		}
		if best == noWrite || !precedes(s.getKey(best), key, mode != seekBefore) {
			best = i
		}
	}
	return best
}

// truncate drops all but the first count operations. Slices of the dropped
// operations stay intact.
func (s *writeSet) truncate(count int) {
	end := 0
	if count > 0 {
		end = int(s.writes[count-1].end)
	}
	s.clippedCapacity = max(s.clippedCapacity, cap(s.buffer))
	s.buffer, s.writes = s.buffer[:end:end], s.writes[:count]
	s.resetIndexes()
	for i := range s.writes {
		s.indexTombstone(i)
	}
}

func (s *writeSet) resetIndexes() {
	if s.hashedCount > 0 {
		clear(s.latestByHash)
	}
	s.tombstones, s.hashedCount, s.order, s.orderedCount = nil, 0, nil, 0
	s.replacedBytes, s.measuredCount = 0, 0
}

// reset empties s for reuse, which invalidates all slices of it.
func (s *writeSet) reset() {
	for _, buffer := range s.outgrown {
		bytepool.Put(buffer)
	}
	if s.outgrown = nil; max(cap(s.buffer), s.clippedCapacity) > maxRetainedBufferBytes {
		bytepool.Put(s.buffer)
		*s = writeSet{}
		return
	}
	invariants.PoisonBuffer(s.buffer)
	s.buffer, s.writes = s.buffer[:0], s.writes[:0]
	s.resetIndexes()
}

// writeSetCursor is the cursor over a writeSet. It keeps what it found at its
// last seek, so that only seek reads a set that others append to.
type writeSetCursor struct {
	set        *writeSet
	mutex      *sync.Mutex // guards set, unless it is nil
	key, value []byte
	isLive     bool
	tombstones effects.TombstoneSet
}

func (c *writeSetCursor) loadTombstones() {
	if c.mutex != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
	}
	c.tombstones = c.set.tombstones
}

func (c *writeSetCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	if c.mutex != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
	}
	c.tombstones = c.set.tombstones
	index := c.set.seek(target, mode)
	if index == noWrite {
		return nil, false
	}
	c.key, c.value, c.isLive = c.set.getKey(index), c.set.getValue(index), c.set.isLive(index)
	return c.key, true
}

func (c *writeSetCursor) step(isForward bool) ([]byte, bool) {
	return seekAdjacent(c, c.key, isForward)
}

func (c *writeSetCursor) loadValue() ([]byte, bool) { return c.value, c.isLive }

func (c *writeSetCursor) getTombstones() effects.TombstoneSet { return c.tombstones }
