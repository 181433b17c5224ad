package storage

import "bytes"

// indexEntry is 27 bits of a key's hash, a reference bit and the address of
// the key's newest record. The value 0 is an empty bucket.
type indexEntry uint64

const (
	// entryIsReferenced is set by a read and cleared by eviction.
	entryIsReferenced indexEntry = 1 << addressBits
	entryHashShift               = addressBits + 1
	entryHashMask     indexEntry = 1<<64 - 1<<entryHashShift
	entryBytes                   = 8

	minBuckets = 8
	// maxUnshardedBuckets bounds the entries that one insertion rehashes. A
	// larger index is split into tables that grow independently.
	maxUnshardedBuckets = 8192
	shardBits           = 8
)

func (e indexEntry) getAddress() address { return address(e & addressMask) }

func (e *indexEntry) setAddress(at address) { *e = *e&^addressMask | indexEntry(at) }

// hashIndex maps the cached keys of one slot to their records.
type hashIndex struct {
	table  hashTable
	shards *[1 << shardBits]hashTable
}

// hashTable uses open addressing with linear probing.
type hashTable struct {
	buckets []indexEntry // the length is 0 or a power of two
	count   int
}

func (x *hashIndex) getTable(hash uint64) *hashTable {
	if x.shards != nil {
		return &x.shards[hash>>(64-shardBits)]
	}
	return &x.table
}

// find returns the entry and the record of key, or nil. The entry is valid
// until the next insertion or removal.
func (x *hashIndex) find(a *arena, key []byte, hash uint64) (*indexEntry, record) {
	t := x.getTable(hash)
	if t.count == 0 {
		return nil, nil
	}
	for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
		if entry := &t.buckets[i]; (*entry^indexEntry(hash))&entryHashMask == 0 {
			if found := a.getRecord(entry.getAddress()); bytes.Equal(found.getKey(), key) {
				return entry, found
			}
		}
	}
	return nil, nil
}

// insert adds a key that the index does not hold.
func (x *hashIndex) insert(a *arena, hash uint64, at address) {
	if x.shards == nil && x.table.isFull() && len(x.table.buckets) == maxUnshardedBuckets {
		x.shards = new([1 << shardBits]hashTable)
		for _, entry := range x.table.buckets {
			if entry != 0 {
				x.getTable(uint64(entry)).insert(a, entry)
			}
		}
		x.table.clear(a)
	}
	x.getTable(hash).insert(a, indexEntry(hash)&entryHashMask|indexEntry(at))
}

func (x *hashIndex) clear(a *arena) {
	x.table.clear(a)
	if x.shards != nil {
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
func (t *hashTable) findBucket(hash uint64, at address) int {
	if t.count > 0 {
		for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
			if t.buckets[i].getAddress() == at {
				return i
			}
		}
	}
	return -1
}

func (t *hashTable) insert(a *arena, entry indexEntry) {
	if t.isFull() {
		t.resize(a, max(2*len(t.buckets), minBuckets))
	}
	t.storeEntry(entry)
	t.count++
}

func (t *hashTable) storeEntry(entry indexEntry) {
	i := t.getHomeBucket(uint64(entry))
	for t.buckets[i] != 0 {
		i = t.getNextBucket(i)
	}
	t.buckets[i] = entry
}

// remove empties a bucket, and shifts later entries of its probe sequence back.
func (t *hashTable) remove(a *arena, hole int) {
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

func (t *hashTable) resize(a *arena, bucketCount int) {
	previous := t.buckets
	t.buckets = make([]indexEntry, bucketCount)
	for _, entry := range previous {
		if entry != 0 {
			t.storeEntry(entry)
		}
	}
	a.usedBytes.Add(int64(bucketCount-len(previous)) * entryBytes)
}

func (t *hashTable) clear(a *arena) {
	a.usedBytes.Add(-int64(len(t.buckets)) * entryBytes)
	*t = hashTable{}
}
