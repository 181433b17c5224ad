package storage

import (
	"sync"
	"sync/atomic"
)

// address locates a record: the segment's ID, then the offset in units of
// recordAlignment. It is never 0.
type address uint64

const (
	offsetBits  = 15
	addressBits = offsetBits + 21
	addressMask = 1<<addressBits - 1

	minSegmentBytes = 4 << 10
	maxSegmentBytes = recordAlignment << offsetBits
	// maxRecordCacheBytes leaves half of the segment IDs unused even if every
	// segment holds one record of a quarter of maxSegmentBytes.
	maxRecordCacheBytes  = 64 << 30
	directoryBlockLength = 1024
	maxSpareSegments     = 8
)

// segment is an append-only block of records and the unit of eviction. It
// holds no pointers, so the garbage collector does not scan the cache.
type segment struct {
	id        address
	data      []byte
	usedBytes int
	// allocatorID is that of the recordAllocator that filled the segment.
	allocatorID uint64
}

func (s *segment) makeAddress(offset int) address {
	return s.id<<offsetBits | address(offset/recordAlignment)
}

// arena allocates the segments of the record cache. An allocation never blocks
// or fails; the caller evicts afterwards.
type arena struct {
	segmentBytes  int
	capacityBytes atomic.Int64
	// usedBytes counts the segments, and the indexes and copies made of them.
	usedBytes atomic.Int64
	// directory holds the segments by ID, densely, because every lookup reads it.
	directory [1 << (addressBits - offsetBits) / directoryBlockLength]*[directoryBlockLength]segment

	mutex     sync.Mutex
	lastID    address
	evictable []*segment // only durable records; oldest first
	spare     []*segment // unused, with data of segmentBytes
	vacant    []*segment // unused, without data
}

func newArena(limits memoryLimits) *arena {
	a := &arena{segmentBytes: limits.segmentBytes}
	a.capacityBytes.Store(limits.recordCacheBytes)
	return a
}

func (a *arena) getSegment(at address) *segment {
	id := at >> offsetBits
	return &a.directory[id/directoryBlockLength][id%directoryBlockLength]
}

// getRecord returns the record at a live address, and the rest of its segment.
func (a *arena) getRecord(at address) record {
	return a.getSegment(at).data[at&(1<<offsetBits-1)*recordAlignment:]
}

func (a *arena) getExcessBytes() int64 { return a.usedBytes.Load() - a.capacityBytes.Load() }

func (a *arena) allocateSegment(size int, allocatorID uint64) *segment {
	a.usedBytes.Add(int64(size))
	allocated := a.takeUnusedSegment(size)
	if allocated.data == nil {
		allocated.data = make([]byte, size)
	}
	allocated.usedBytes, allocated.allocatorID = 0, allocatorID
	return allocated
}

func (a *arena) takeUnusedSegment(size int) *segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unused := &a.vacant
	if size == a.segmentBytes && len(a.spare) > 0 {
		unused = &a.spare
	}
	if last := len(*unused) - 1; last >= 0 {
		taken := (*unused)[last]
		*unused = (*unused)[:last]
		return taken
	}
	a.lastID++
	block := &a.directory[a.lastID/directoryBlockLength]
	if *block == nil {
		*block = new([directoryBlockLength]segment)
	}
	added := &(*block)[a.lastID%directoryBlockLength]
	added.id = a.lastID
	return added
}

func (a *arena) markEvictable(segments ...*segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.evictable = append(a.evictable, segments...)
}

// takeEvictableSegment returns the oldest evictable segment, or nil. The caller removes
// all references to it and calls recycleSegment.
func (a *arena) takeEvictableSegment() *segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.evictable) == 0 {
		return nil
	}
	target := a.evictable[0]
	a.evictable = a.evictable[1:]
	a.usedBytes.Add(-int64(len(target.data)))
	return target
}

func (a *arena) recycleSegment(target *segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(target.data) == a.segmentBytes && len(a.spare) < maxSpareSegments {
		a.spare = append(a.spare, target)
		return
	}
	target.data = nil
	a.vacant = append(a.vacant, target)
}

// recordAllocator places records in segments. It is not safe for concurrent use.
type recordAllocator struct {
	// id tells the segments of a generation from all others. It is 0 for read records.
	id   uint64
	open *segment
	// sealed lists the segments that receive no more records.
	sealed         []*segment
	allocatedBytes int64
}

func (r *recordAllocator) allocateRecord(a *arena, size int) (address, record) {
	target := r.open
	if size > a.segmentBytes/4 {
		target = a.allocateSegment(size, r.id)
		r.sealed = append(r.sealed, target)
		r.allocatedBytes += int64(size)
	} else if target == nil || target.usedBytes+size > len(target.data) {
		r.seal()
		target = a.allocateSegment(a.segmentBytes, r.id)
		r.open = target
		r.allocatedBytes += int64(a.segmentBytes)
	}
	offset := target.usedBytes
	target.usedBytes += size
	return target.makeAddress(offset), target.data[offset:target.usedBytes]
}

func (r *recordAllocator) seal() {
	if r.open != nil {
		r.sealed, r.open = append(r.sealed, r.open), nil
	}
}
