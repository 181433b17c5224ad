// Package records is the memory of the record cache: the layout of a record, the arena that holds them, and their hash index.
package records

import (
	"sync"
	"sync/atomic"
)

// Address locates a record: the segment's ID, then the offset in units of
// recordAlignment. It is never 0.
type Address uint64

const (
	offsetBits = 15
	// AddressBits is the width of an address.
	AddressBits = offsetBits + 21
	// AddressMask selects those bits.
	AddressMask = 1<<AddressBits - 1

	// MaxSegmentBytes is what the offset of an address covers.
	MaxSegmentBytes = recordAlignment << offsetBits
	// MaxCapacityBytes leaves half of the segment IDs unused even if every
	// segment holds one record of a quarter of MaxSegmentBytes.
	MaxCapacityBytes     = 64 << 30
	directoryBlockLength = 1024
	maxSpareSegments     = 8
	// MaxPrefetchBytes of a record are prefetched; the hardware follows from there.
	MaxPrefetchBytes = 384
)

// Segment is an append-only block of records and the unit of eviction. It
// holds no pointers, so the garbage collector does not scan the cache.
type Segment struct {
	id        Address
	Data      []byte
	UsedBytes int
	// AllocatorID is that of the Allocator that filled the segment.
	AllocatorID uint64
}

// MakeAddress returns the address of the record at offset.
func (s *Segment) MakeAddress(offset int) Address {
	return s.id<<offsetBits | Address(offset/recordAlignment)
}

// Arena allocates the segments of the record cache. An allocation never blocks
// or fails; the caller evicts afterwards.
type Arena struct {
	SegmentBytes  int
	CapacityBytes atomic.Int64
	// UsedBytes counts the segments, and the indexes and copies made of them.
	UsedBytes atomic.Int64
	// directory holds the segments by ID, densely, because every lookup reads it.
	directory [1 << (AddressBits - offsetBits) / directoryBlockLength]*[directoryBlockLength]Segment

	mutex     sync.Mutex
	lastID    Address
	evictable []*Segment // only durable records; oldest first
	spare     []*Segment // unused, with data of segmentBytes
	vacant    []*Segment // unused, without data
}

// NewArena returns an empty arena.
func NewArena(segmentBytes int, capacity int64) *Arena {
	a := &Arena{SegmentBytes: segmentBytes}
	a.CapacityBytes.Store(capacity)
	return a
}

// GetSegment returns the segment of an address.
func (a *Arena) GetSegment(at Address) *Segment {
	id := at >> offsetBits
	return &a.directory[id/directoryBlockLength][id%directoryBlockLength]
}

// GetRecord returns the record at a live address, and the rest of its segment.
func (a *Arena) GetRecord(at Address) Record {
	return a.GetSegment(at).Data[at&(1<<offsetBits-1)*recordAlignment:]
}

// GetExcessBytes is negative below the capacity.
func (a *Arena) GetExcessBytes() int64 { return a.UsedBytes.Load() - a.CapacityBytes.Load() }

func (a *Arena) allocateSegment(size int, allocatorID uint64) *Segment {
	a.UsedBytes.Add(int64(size))
	allocated := a.takeUnusedSegment(size)
	if allocated.Data == nil {
		allocated.Data = make([]byte, size)
	}
	allocated.UsedBytes, allocated.AllocatorID = 0, allocatorID
	return allocated
}

func (a *Arena) takeUnusedSegment(size int) *Segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unused := &a.vacant
	if size == a.SegmentBytes && len(a.spare) > 0 {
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
		*block = new([directoryBlockLength]Segment)
	}
	added := &(*block)[a.lastID%directoryBlockLength]
	added.id = a.lastID
	return added
}

// MarkEvictable queues segments whose records are all durable.
func (a *Arena) MarkEvictable(segments ...*Segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.evictable = append(a.evictable, segments...)
}

// TakeEvictableSegment returns the oldest evictable segment, or nil. The caller removes
// all references to it and calls RecycleSegment.
func (a *Arena) TakeEvictableSegment() *Segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.evictable) == 0 {
		return nil
	}
	target := a.evictable[0]
	a.evictable = a.evictable[1:]
	a.UsedBytes.Add(-int64(len(target.Data)))
	return target
}

// RecycleSegment frees a result of TakeEvictableSegment.
func (a *Arena) RecycleSegment(target *Segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(target.Data) == a.SegmentBytes && len(a.spare) < maxSpareSegments {
		a.spare = append(a.spare, target)
		return
	}
	target.Data = nil
	a.vacant = append(a.vacant, target)
}

// Allocator places records in segments. It is not safe for concurrent use.
type Allocator struct {
	// ID tells the segments of a generation from all others. It is 0 for read records.
	ID   uint64
	Open *Segment
	// Sealed lists the segments that receive no more records.
	Sealed         []*Segment
	AllocatedBytes int64
}

// AllocateRecord returns size bytes that are not initialized.
func (r *Allocator) AllocateRecord(a *Arena, size int) (Address, Record) {
	target := r.Open
	if size > a.SegmentBytes/4 {
		target = a.allocateSegment(size, r.ID)
		r.Sealed = append(r.Sealed, target)
		r.AllocatedBytes += int64(size)
	} else if target == nil || target.UsedBytes+size > len(target.Data) {
		r.Seal()
		target = a.allocateSegment(a.SegmentBytes, r.ID)
		r.Open = target
		r.AllocatedBytes += int64(a.SegmentBytes)
	}
	offset := target.UsedBytes
	target.UsedBytes += size
	return target.MakeAddress(offset), target.Data[offset:target.UsedBytes]
}

// Seal closes the open segment.
func (r *Allocator) Seal() {
	if r.Open != nil {
		r.Sealed, r.Open = append(r.Sealed, r.Open), nil
	}
}

// GetRecordPrefix returns the part of the first size bytes at an address that is worth prefetching.
func (a *Arena) GetRecordPrefix(at Address, size int) []byte {
	r := a.GetRecord(at)
	return r[:min(size, MaxPrefetchBytes, len(r))]
}
