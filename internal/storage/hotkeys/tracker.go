// Package hotkeys counts the storage keys that a leader reads, so that other replicas can load them.
package hotkeys

import (
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	accessStripeCount  = 64
	accessEntryBytes   = 64
	accessBucketLength = 8
	maxAccessKeyBytes  = accessEntryBytes - 6
	// The tracker takes 1/accessBudgetDivisor of the memory budget, up to maxAccessCount entries.
	accessBudgetDivisor = 40
	maxAccessCount      = 256 << 10
	// maxAccessesPerSecond bounds the tracker's CPU time to about 5% of a core. While no lookup reads
	// a table, the keys in use fit in the cache and change slowly, so a smaller sample finds them.
	maxAccessesPerSecond       = 50_000
	maxCachedAccessesPerSecond = 5_000
	accessHalfLife             = 30 * time.Second
)

// Tracker counts the recent reads of the most used keys in a set-associative table. A new key
// replaces the least used of its bucket, so the keys that were read once are a sample of the rest.
type Tracker struct {
	stripeLength int
	stripes      [accessStripeCount]accessStripe
	// quota is the number of reads that may still be recorded before the next call of Advance.
	quota atomic.Int64
	// The remaining fields belong to the caller of Advance.
	sinceDecay     time.Duration
	blockReadCount uint64
}

type accessStripe struct {
	mutex sync.Mutex
	// The arrays are parallel, and allocated at the first use. A search reads only counters, of which
	// a bucket is one cache line.
	counters []accessCounter
	entries  []accessEntry
}

// accessCounter is free if its count is 0. Keys with equal fingerprints in one bucket count as one.
type accessCounter struct {
	fingerprint [6]byte
	count       uint16
}

type accessEntry struct {
	slot      slot.ID
	isSeek    bool
	keyLength uint8
	key       [maxAccessKeyBytes]byte
}

func (e *accessEntry) getKey() []byte { return e.key[:e.keyLength] }

// NewTracker takes the memory budget of the store.
func NewTracker(budgetBytes int64) *Tracker {
	entryCount := int(min(budgetBytes/accessBudgetDivisor/accessEntryBytes, maxAccessCount))
	t := &Tracker{stripeLength: max(entryCount/accessStripeCount/accessBucketLength, 1) * accessBucketLength}
	t.quota.Store(maxAccessesPerSecond)
	return t
}

// HasQuota is false while too many reads have been recorded lately.
func (t *Tracker) HasQuota() bool { return t.quota.Load() > 0 }

// RecordRead counts one read. A key that does not fit an entry is stored as a seek to its prefix.
func (t *Tracker) RecordRead(id slot.ID, key []byte, hash uint64, isSeek bool) {
	t.quota.Add(-1)
	if len(key) > maxAccessKeyBytes {
		key, isSeek = key[:maxAccessKeyBytes], true
		hash = xxh3.Hash(key)
	}
	// Some keys exist in every slot.
	hash += uint64(id) * 0x9E3779B97F4A7C15
	stripe := &t.stripes[hash%accessStripeCount]
	fingerprint := [6]byte(binary.BigEndian.AppendUint64(make([]byte, 0, 8), hash))
	if isSeek {
		fingerprint[0]++
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.entries == nil {
		stripe.counters, stripe.entries = make([]accessCounter, t.stripeLength), make([]accessEntry, t.stripeLength)
	}
	first := int(hash>>33) % (t.stripeLength / accessBucketLength) * accessBucketLength
	leastUsed := first + int(hash/accessStripeCount%accessBucketLength)
	for index := first; index < first+accessBucketLength; index++ {
		counter := &stripe.counters[index]
		if counter.count > 0 && counter.fingerprint == fingerprint {
			counter.count = min(counter.count, math.MaxUint16-1) + 1
			return
		}
		if counter.count < stripe.counters[leastUsed].count {
			leastUsed = index
		}
	}
	stripe.counters[leastUsed] = accessCounter{fingerprint: fingerprint, count: 1}
	stripe.entries[leastUsed] = accessEntry{slot: id, isSeek: isSeek, keyLength: uint8(len(key))}
	copy(stripe.entries[leastUsed].key[:], key)
}

// Advance renews the quota for the next interval, and halves the counts once in accessHalfLife.
// blockReadCount is cumulative.
func (t *Tracker) Advance(interval time.Duration, blockReadCount uint64) {
	rate := maxCachedAccessesPerSecond
	if blockReadCount != t.blockReadCount {
		rate, t.blockReadCount = maxAccessesPerSecond, blockReadCount
	}
	t.quota.Store(int64(interval.Seconds() * float64(rate)))
	if t.sinceDecay += interval; t.sinceDecay < accessHalfLife {
		return
	}
	t.sinceDecay = 0
	for index := range t.stripes {
		stripe := &t.stripes[index]
		stripe.mutex.Lock()
		var highestCount uint16
		for position := range stripe.counters {
			highestCount = max(highestCount, stripe.counters[position].count)
			stripe.counters[position].count /= 2
		}
		if highestCount == 0 {
			stripe.counters, stripe.entries = nil, nil
		}
		stripe.mutex.Unlock()
	}
}
