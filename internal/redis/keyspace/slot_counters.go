package keyspace

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/storage"
)

// SlotCounters caches the storage keys that all tags of a slot share. Transactions do not write
// those, but collect changes that Transaction.Commit merges, so they need no lock of the slot.
// The host serializes Load and Commit.
type SlotCounters struct {
	keyCount, horizonMillis atomic.Int64
	// passedDeadlineMillis is the latest deadline of a ONCE token that has expired.
	passedDeadlineMillis atomic.Int64
	// lastVersion exceeds the stored one by the versions that were allocated since the last Commit that had one.
	lastVersion atomic.Uint64
	// sweepAtMillis is when the slot next needs a Sweeper; 0 means that it is unknown.
	sweepAtMillis atomic.Int64
	requestBounds cachedRequestBounds
}

// StoredCounters is the stored state of SlotCounters.
type StoredCounters struct {
	keyCount, horizonMillis, version, passedDeadlineMillis uint64
	requestBounds                                          requestBounds
}

// UnstoredCounters are for a transaction that never commits. No stored key has a version that it allocates.
var UnstoredCounters = StoredCounters{version: 1 << 55}

// counterChanges is what a Transaction adds to SlotCounters.
type counterChanges struct {
	keyCountDelta int64
	lastVersion   uint64
	// horizonMillis, if not 0, raises the horizon as far as the entries of other transactions allow.
	horizonMillis        int64
	passedDeadlineMillis int64
	requestBounds        requestBounds
	// These fields are not stored. They are here because a rollback restores them.
	guardedWriteCount int
	hasNewLongKey     bool
	hasNewLongMember  bool
}

// ReadCounters reads the counters of the slot of txn.
func ReadCounters(txn *storage.Txn) StoredCounters {
	return StoredCounters{
		getCounter(txn, countKey), getCounter(txn, horizonKey), getCounter(txn, versionKey), getCounter(txn, deadlineKey),
		decodeRequestBounds(txn.Get(requestBoundsKey)),
	}
}

// Load sets c to counters that no transaction has changed since they were read.
func (c *SlotCounters) Load(stored StoredCounters) {
	c.keyCount.Store(int64(stored.keyCount))
	c.horizonMillis.Store(int64(stored.horizonMillis))
	c.passedDeadlineMillis.Store(int64(stored.passedDeadlineMillis))
	c.lastVersion.Store(stored.version)
	c.requestBounds.store(stored.requestBounds)
	c.requestBounds.exactEndMillis.Store(stored.requestBounds.endMillis)
}

// GetKeyCount returns the number of keys, or 0 before Load.
func (c *SlotCounters) GetKeyCount() int64 { return c.keyCount.Load() }

// IsSweepDue reports whether a Sweeper may find work at nowMillis.
func (c *SlotCounters) IsSweepDue(nowMillis int64) bool { return c.sweepAtMillis.Load() <= nowMillis }

// RequestSweep makes a sweep due at atMillis or earlier.
func (c *SlotCounters) RequestSweep(atMillis int64) {
	for current := c.sweepAtMillis.Load(); atMillis < current && !c.sweepAtMillis.CompareAndSwap(current, atMillis); {
		current = c.sweepAtMillis.Load()
	}
}

// AllocateVersion returns a version that has no members.
func (t *Transaction) AllocateVersion() uint64 {
	t.Txn.RequireWritable()
	t.changes.lastVersion = t.Counters.lastVersion.Add(1)
	return t.changes.lastVersion
}

// CountKeys returns the number of keys in the slot, including expired keys
// that have not been deleted yet.
func (t *Transaction) CountKeys() int64 { return t.Counters.keyCount.Load() + t.changes.keyCountDelta }

// HasEffects reports whether Commit would submit anything.
func (t *Transaction) HasEffects() bool {
	return len(t.Txn.GetEffects()) > 0 || t.changes.horizonMillis != 0
}

// Commit adds the changed counters to the effects, and calls submit to make the effects visible.
// The counters change after submit, so a reader's reply waits for the effects that it has counted.
// After IsSlotFlushed or a restore step, the host must load the counters again.
func (t *Transaction) Commit(submit func()) {
	defer t.attachMeter(t.detachMeter())
	counters, changes := t.Counters, t.changes
	if changes.keyCountDelta != 0 {
		t.putCounter(countKey, uint64(t.CountKeys()))
	}
	if changes.lastVersion != 0 {
		t.putCounter(versionKey, counters.lastVersion.Load())
	}
	horizonMillis := counters.horizonMillis.Load()
	if changes.horizonMillis != 0 {
		horizonMillis = max(min(changes.horizonMillis, counters.sweepAtMillis.Load()), horizonMillis, 1)
	}
	if t.SweepAtMillis != 0 {
		horizonMillis = min(horizonMillis, t.SweepAtMillis)
	}
	isHorizonNew := horizonMillis != counters.horizonMillis.Load()
	if isHorizonNew || changes.horizonMillis != 0 {
		t.putCounter(horizonKey, uint64(horizonMillis))
	}
	isDeadlineNew := changes.passedDeadlineMillis > counters.passedDeadlineMillis.Load()
	if isDeadlineNew {
		t.putCounter(deadlineKey, uint64(changes.passedDeadlineMillis))
	}
	t.commitRequestBounds()

	t.Txn.DropOverwrittenWrites()
	submit()

	if isDeadlineNew {
		counters.passedDeadlineMillis.Store(changes.passedDeadlineMillis)
	}
	if changes.keyCountDelta != 0 {
		counters.keyCount.Add(changes.keyCountDelta)
	}
	if isHorizonNew {
		counters.horizonMillis.Store(horizonMillis)
	}
	if t.SweepAtMillis != 0 {
		counters.RequestSweep(t.SweepAtMillis)
	}
	t.changes, t.compactedBytes = counterChanges{}, 0
}

func getCounter(txn *storage.Txn, storageKey []byte) uint64 {
	if encoded, exists := txn.Get(storageKey); exists {
		return binary.BigEndian.Uint64(encoded)
	}
	return 0
}

func (t *Transaction) putCounter(storageKey []byte, value uint64) {
	if value == 0 {
		t.Txn.Delete(storageKey)
		return
	}
	t.valueBuffer = binary.BigEndian.AppendUint64(t.valueBuffer[:0], value)
	t.Txn.Put(storageKey, t.valueBuffer)
}
