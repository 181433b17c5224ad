package records

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/storage/prefetch"
)

// IndexEntry is 27 bits of a key's hash, a reference bit and the address of
// the key's newest record. The value 0 is an empty bucket.
type IndexEntry uint64

const (
	// entryIsReferenced is set by a read and cleared by eviction.
	entryIsReferenced IndexEntry = 1 << AddressBits
	entryHashShift               = AddressBits + 1
	entryHashMask     IndexEntry = 1<<64 - 1<<entryHashShift
	entryBytes                   = 8

	minBuckets = 8
	// MaxUnshardedBuckets bounds the entries that one insertion rehashes. A
	// larger index is split into tables that grow independently.
	MaxUnshardedBuckets = 8192
	shardBits           = 8
)

func (e IndexEntry) getAddress() Address { return Address(e & AddressMask) }

// MarkReferenced records a read.
func (e *IndexEntry) MarkReferenced() {
	if *e&entryIsReferenced == 0 {
		*e |= entryIsReferenced
	}
}

// SetAddress makes e refer to another record of its key.
func (e *IndexEntry) SetAddress(at Address) { *e = *e&^AddressMask | IndexEntry(at) }

// Index maps the cached keys of one slot to their records.
type Index struct {
	table  hashTable
	shards *[1 << shardBits]hashTable
}

// hashTable uses open addressing with linear probing.
type hashTable struct {
	buckets []IndexEntry // the length is 0 or a power of two
	count   int
}

func (x *Index) getTable(hash uint64) *hashTable {
	if x.IsSharded() {
		return &x.shards[hash>>(64-shardBits)]
	}
	return &x.table
}

// Find returns the entry and the record of key, or nil. The entry is valid
// until the next insertion or removal.
func (x *Index) Find(a *Arena, key []byte, hash uint64) (*IndexEntry, Record) {
	t := x.getTable(hash)
	if t.count == 0 {
		return nil, nil
	}
	for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
		if entry := &t.buckets[i]; (*entry^IndexEntry(hash))&entryHashMask == 0 {
			if found := a.GetRecord(entry.getAddress()); bytes.Equal(found.GetKey(), key) {
				return entry, found
			}
		}
	}
	return nil, nil
}

// Insert adds a key that the index does not hold.
func (x *Index) Insert(a *Arena, hash uint64, at Address) {
	if x.shards == nil && x.table.isFull() && len(x.table.buckets) == MaxUnshardedBuckets {
		x.shards = new([1 << shardBits]hashTable)
		for _, entry := range x.table.buckets {
			if entry != 0 {
				x.getTable(uint64(entry)).insert(a, entry)
			}
		}
		x.table.clear(a)
	}
	x.getTable(hash).insert(a, IndexEntry(hash)&entryHashMask|IndexEntry(at))
}

// Clear removes all entries.
func (x *Index) Clear(a *Arena) {
	x.table.clear(a)
	if x.IsSharded() {
		for i := range x.shards {
			x.shards[i].clear(a)
		}
		x.shards = nil
	}
}

func (t *hashTable) getHomeBucket(hash uint64) int {
	return int(hash>>entryHashShift) & (len(t.buckets) - 1)
}

func (t *hashTable) getNextBucket(i int) int { return (i + 1) & (len(t.buckets) - 1) }

func (t *hashTable) isFull() bool { return t.count >= len(t.buckets)*3/4 }

// findBucket returns the bucket that refers to at, or -1.
func (t *hashTable) findBucket(hash uint64, at Address) int {
	if t.count > 0 {
		for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
			if t.buckets[i].getAddress() == at {
				return i
			}
		}
	}
	return -1
}

func (t *hashTable) insert(a *Arena, entry IndexEntry) {
	if t.isFull() {
		t.resize(a, max(2*len(t.buckets), minBuckets))
	}
	t.storeEntry(entry)
	t.count++
}

func (t *hashTable) storeEntry(entry IndexEntry) {
	i := t.getHomeBucket(uint64(entry))
	for t.buckets[i] != 0 {
		i = t.getNextBucket(i)
	}
	t.buckets[i] = entry
}

// remove empties a bucket, and shifts later entries of its probe sequence back.
func (t *hashTable) remove(a *Arena, hole int) {
	mask := len(t.buckets) - 1
	for i := t.getNextBucket(hole); t.buckets[i] != 0; i = t.getNextBucket(i) {
		if (i-t.getHomeBucket(uint64(t.buckets[i])))&mask >= (i-hole)&mask {
			t.buckets[hole], hole = t.buckets[i], i
		}
	}
	t.buckets[hole] = 0
	if t.count--; len(t.buckets) > minBuckets && t.count < len(t.buckets)/8 {
		t.resize(a, len(t.buckets)/2)
	}
}

func (t *hashTable) resize(a *Arena, bucketCount int) {
	previous := t.buckets
	t.buckets = make([]IndexEntry, bucketCount)
	for _, entry := range previous {
		if entry != 0 {
			t.storeEntry(entry)
		}
	}
	a.UsedBytes.Add(int64(bucketCount-len(previous)) * entryBytes)
}

func (t *hashTable) clear(a *Arena) {
	a.UsedBytes.Add(-int64(len(t.buckets)) * entryBytes)
	*t = hashTable{}
}

// FindCandidate returns the first record with the hash bits of hash, or 0.
func (x *Index) FindCandidate(hash uint64) Address {
	if t := x.getTable(hash); t.count > 0 {
		for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
			if (t.buckets[i]^IndexEntry(hash))&entryHashMask == 0 {
				return t.buckets[i].getAddress()
			}
		}
	}
	return 0
}

// PrefetchBucket starts to load the bucket at which a search for hash begins.
func (x *Index) PrefetchBucket(hash uint64) {
	if t := x.getTable(hash); t.count > 0 {
		prefetch.Value(&t.buckets[t.getHomeBucket(hash)])
	}
}

// EvictRecord removes the entry that refers to at, if there is one. With sparesReferenced, an entry that has been
// read since its last eviction is returned instead, and the caller moves its record.
func (x *Index) EvictRecord(a *Arena, hash uint64, at Address, sparesReferenced bool) (spared *IndexEntry) {
	t := x.getTable(hash)
	switch bucket := t.findBucket(hash, at); {
	case bucket < 0:
	case sparesReferenced && t.buckets[bucket]&entryIsReferenced != 0:
		spared = &t.buckets[bucket]
		*spared &^= entryIsReferenced
	default:
		t.remove(a, bucket)
	}
	return spared
}

// IsSharded reports whether the index has outgrown MaxUnshardedBuckets.
func (x *Index) IsSharded() bool { return x.shards != nil }
