package keyspace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// MaxEffectBytes bounds the effects of one transaction, which share one log entry.
	MaxEffectBytes = 64 << 20

	// MaxKeyBytes bounds the name of a new key. The store keeps the first and last key of each table in memory.
	MaxKeyBytes = 64 << 10
	// MaxMemberBytes bounds a new member or name of a hash field, which is also part of a storage key.
	MaxMemberBytes = 1 << 20

	// Expiry and cleanup start no further deletion once the effects have maxCleanupBytes. One deletion
	// is at most as large as a transaction, so they stay below maxEntryEffectBytes, which fits a log
	// entry and a frame of a migration.
	maxCleanupBytes     = 1 << 20
	maxEntryEffectBytes = MaxEffectBytes + 4*maxCleanupBytes

	// maxRetainedBufferBytes bounds each scratch buffer between transactions.
	maxRetainedBufferBytes = 32 << 10

	// maxPointDeletes is the number of storage keys up to which point deletes
	// are preferred to a range tombstone, which slows reads until compaction.
	maxPointDeletes = 128
)

// The texts of these errors are RESP error replies.
var (
	ErrWrongType       = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")
	ErrEffectsTooLarge = errors.New("ERR transaction writes more than 64 MB")
	ErrKeyTooLong      = errors.New("ERR the name of a new key exceeds the limit of 65536 bytes")
	ErrMemberTooLong   = errors.New("ERR a new member or name of a hash field exceeds the limit of 1048576 bytes")
)

// minSpilledBytes is the size from which an entry delays other writes for longer than it is worth to
// replicate the effects twice.
const minSpilledBytes = storage.MinSpilledBytes

// Transaction reads and writes the user keys of the slot to which Txn is
// bound. It is reusable after Reset, and does not allocate in the steady state.
type Transaction struct {
	Txn      *storage.Txn
	Counters *SlotCounters
	// Locks is nil if no other transaction runs on the slot.
	Locks     *LockSet
	NowMillis int64
	// ClusterVersion selects the stored formats that the transaction may create.
	ClusterVersion clusterversion.Version
	// IsDiskFull makes a deletion work in place, where a rewrite of the remaining elements would be faster.
	IsDiskFull bool
	// AllowsLongKeys lifts MaxKeyBytes and MaxMemberBytes, for data that already exists elsewhere.
	AllowsLongKeys bool
	// Meter, if set, is charged for the memory of the request. It is also that of Txn.
	Meter *membudget.Meter
	// TokenExtender, if set, may keep a ONCE token beyond its stored expiry.
	TokenExtender TokenExtender
	// ExpiryScheduler may be nil.
	ExpiryScheduler ExpiryScheduler
	// WriteGuard may be nil.
	WriteGuard WriteGuard

	// ModifiedKeys lists the user keys that were changed or expired, possibly
	// more than once. It is valid until Reset.
	ModifiedKeys [][]byte
	// ReadyKeys lists those of ModifiedKeys whose change may end the wait of a blocked command.
	ReadyKeys [][]byte
	// RewrittenKeys lists the user keys whose stored form has changed although their value has not.
	RewrittenKeys [][]byte
	// AppendedMessages lists what the transaction has added to the message log.
	AppendedMessages []AppendedMessage
	// IsCleanup reports a change of members whose key is unknown, and may be any of the locked tags.
	IsCleanup bool
	// IsSlotFlushed reports that every key of the slot was deleted.
	IsSlotFlushed bool
	// SweepAtMillis is the earliest time at which the transaction's writes need
	// Sweep, or 0.
	SweepAtMillis int64
	Lookups       LookupCounts

	isLastWriteGuarded bool
	// compactedBytes is the size of the effects after the last CompactWrites that has examined them.
	compactedBytes int
	// lastSavepoint is the newest one that may be in use, and shrunkBytes the size after the last shrinkLongCommand.
	lastSavepoint storage.Savepoint
	shrunkBytes   int

	changes       counterChanges
	writeCount    int
	garbageQuotas []garbageQuota
	expiredKeys   [][]byte
	keyArena      []byte // backs ModifiedKeys and expiredKeys
	keyBuffer     []byte
	valueBuffer   []byte
	payloadBuffer []byte
}

// LookupCounts counts the lookups of keys. Missed includes Expired.
type LookupCounts struct{ Total, Missed, Expired int32 }

// Reset clears the outputs of the previous transaction.
func (t *Transaction) Reset() {
	invariants.PoisonBuffer(t.keyArena)
	t.ModifiedKeys, t.ReadyKeys, t.expiredKeys = t.ModifiedKeys[:0], t.ReadyKeys[:0], t.expiredKeys[:0]
	t.IsSlotFlushed, t.SweepAtMillis, t.changes, t.Lookups = false, 0, counterChanges{}, LookupCounts{}
	t.keyArena, t.RewrittenKeys, t.IsCleanup, t.garbageQuotas = t.keyArena[:0], nil, false, nil
	t.compactedBytes, t.lastSavepoint, t.shrunkBytes, t.AppendedMessages = 0, 0, 0, nil
	if cap(t.keyArena)+cap(t.keyBuffer) > maxRetainedBufferBytes {
		t.keyArena, t.keyBuffer, t.ModifiedKeys, t.ReadyKeys, t.expiredKeys = nil, nil, nil, nil, nil
	}
	if max(cap(t.valueBuffer), cap(t.payloadBuffer)) > maxRetainedBufferBytes {
		t.valueBuffer, t.payloadBuffer = nil, nil
	}
}

// Lookup returns the record of key, with TypeNone if there is none. It deletes
// an expired key, so that the key cannot reappear under a slower clock.
func (t *Transaction) Lookup(key []byte) Record { return t.lookupPrefix(key, math.MaxInt, false) }

// LookupWithoutPayload is Lookup for a caller that is about to replace the value.
func (t *Transaction) LookupWithoutPayload(key []byte) Record {
	record := t.lookupPrefix(key, maxMetadataBytes, false)
	record.Payload = nil
	return record
}

// DeleteKey deletes key, even if its record is corrupt, and reports whether it existed.
func (t *Transaction) DeleteKey(key []byte) (wasPresent bool) {
	record := t.lookupPrefix(key, math.MaxInt, true)
	if wasPresent = record.Exists(); wasPresent {
		t.Delete(&record)
	}
	return wasPresent
}

// lookupPrefix returns a corrupt record as an empty string if toleratesCorruption is set.
func (t *Transaction) lookupPrefix(key []byte, byteCount int, toleratesCorruption bool) Record {
	position, tag := computePositionAndTag(key)
	t.requireTag(tag)
	record := Record{Key: key, position: position}
	encoded, exists := t.Txn.GetPrefix(t.encodeRecordKey(&record), byteCount)
	if t.Lookups.Total++; !exists {
		t.Lookups.Missed++
		return record
	}
	t.Txn.LoadGroupIfDue(uint64(tag), func() (lower, upper []byte) {
		tagRange := getTagRange(key)
		return tagRange.Lower, tagRange.Upper
	})
	if !toleratesCorruption {
		record.mustDecode(encoded)
	} else if record.decode(encoded) != nil {
		record = Record{Key: key, Type: TypeString, position: position}
		record.rememberStoredState()
	}
	if t.resolveExpiry(&record) {
		t.Lookups.Missed++
		t.Lookups.Expired++
		t.Delete(&record)
		t.markExpired()
	}
	return record
}

// LookupTyped is Lookup that fails with ErrWrongType if the key holds another type.
func (t *Transaction) LookupTyped(key []byte, valueType Type) (Record, error) {
	record := t.Lookup(key)
	if record.Type != valueType && record.Exists() {
		return record, ErrWrongType
	}
	return record, nil
}

// Savepoint is a position in the writes of a Transaction, and in everything that describes them.
type Savepoint struct {
	writes  storage.Savepoint
	changes counterChanges

	modifiedKeyCount, readyKeyCount, rewrittenKeyCount, garbageQuotaCount, messageCount int
	isCleanup, isSlotFlushed                                                            bool
}

// CreateSavepoint returns the current position for RollbackTo.
func (t *Transaction) CreateSavepoint() Savepoint {
	t.lastSavepoint = t.Txn.CreateSavepoint()
	return Savepoint{
		writes: t.lastSavepoint, changes: t.changes, isCleanup: t.IsCleanup, isSlotFlushed: t.IsSlotFlushed,
		modifiedKeyCount: len(t.ModifiedKeys), readyKeyCount: len(t.ReadyKeys), rewrittenKeyCount: len(t.RewrittenKeys),
		garbageQuotaCount: len(t.garbageQuotas), messageCount: len(t.AppendedMessages),
	}
}

// RollbackTo discards the writes made after savepoint, their outputs, and the work that they have left for the commit.
// It keeps expiredKeys, which ReplayExpirations needs, and SweepAtMillis, which an earlier entry may have set.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	t.Txn.RollbackTo(savepoint.writes)
	t.AppendedMessages = t.AppendedMessages[:savepoint.messageCount]
	t.changes, t.compactedBytes = savepoint.changes, min(t.compactedBytes, len(t.Txn.GetEffects()))
	t.ModifiedKeys, t.ReadyKeys = t.ModifiedKeys[:savepoint.modifiedKeyCount], t.ReadyKeys[:savepoint.readyKeyCount]
	t.RewrittenKeys, t.garbageQuotas = t.RewrittenKeys[:savepoint.rewrittenKeyCount], t.garbageQuotas[:savepoint.garbageQuotaCount]
	t.IsCleanup, t.IsSlotFlushed = savepoint.isCleanup, savepoint.isSlotFlushed
}

// ReplayExpirations replaces the effects and outputs of a failed transaction by the deletion of the
// expired keys that it observed: its error reply may depend on their absence.
func (t *Transaction) ReplayExpirations() {
	defer t.attachMeter(t.detachMeter())
	t.RollbackTo(Savepoint{})
	expiredKeys := t.expiredKeys
	t.Lookups, t.expiredKeys = LookupCounts{}, t.expiredKeys[:0]
	for _, key := range expiredKeys {
		savepoint := t.CreateSavepoint()
		if t.Expire(key); t.CheckEntrySize() != nil {
			t.RollbackTo(savepoint) // Sweep deletes the remaining keys.
			return
		}
	}
}

// ForgetExpirations leaves ReplayExpirations no key.
func (t *Transaction) ForgetExpirations() { t.expiredKeys = t.expiredKeys[:0] }

// Expire deletes key if it has expired, or else a batch of its expired hash fields.
func (t *Transaction) Expire(key []byte) {
	if memberMap, err := t.OpenMemberMap(key, TypeHash); err == nil {
		memberMap.deleteExpiredFields(maxScanBatchEntries)
	}
}

// Save stores the record, whose Type must be set, and marks its key modified.
// If Version differs from the stored one, the old version's members are dropped.
func (t *Transaction) Save(record *Record) {
	t.SaveWithoutWakeup(record)
	t.markReady()
}

// SaveWithoutWakeup is Save for a change that cannot end the wait of any blocked command.
func (t *Transaction) SaveWithoutWakeup(record *Record) {
	if record.stored.valueType == TypeNone {
		t.changes.keyCountDelta++
		t.changes.hasNewLongKey = t.changes.hasNewLongKey || len(record.Key) > MaxKeyBytes && !t.AllowsLongKeys
	} else if record.stored.version != record.Version {
		t.dropStoredMembers(record)
	}
	t.putRecord(record)
	t.addModifiedKey(record.Key)
}

// Delete removes the record's key and members, if it is stored, and leaves a
// record of TypeNone that can be saved again.
func (t *Transaction) Delete(record *Record) {
	if record.stored.valueType != TypeNone {
		t.dropStoredMembers(record)
		t.setSweepTime(record, 0)
		t.Txn.Delete(t.encodeRecordKey(record))
		t.changes.keyCountDelta--
		t.MarkModified(record.Key)
	}
	record.Reset(TypeNone)
	record.rememberStoredState()
}

// Rename moves the value and expiry of source to destination, another key.
func (t *Transaction) Rename(source, destination *Record) {
	t.dropStoredMembers(destination)
	t.inheritGarbageCollection(source, source.Version, destination.Key)
	destination.assignValue(source)
	destination.stored.version, destination.stored.count = source.Version, source.Count
	destination.stored.removedCount, source.stored.version = source.stored.removedCount, 0
	t.Save(destination)
	t.Delete(source)
}

func (r *Record) assignValue(source *Record) {
	r.Type, r.ExpireAtMillis, r.lifetime = source.Type, source.ExpireAtMillis, source.lifetime
	r.Version, r.Count, r.Payload = source.Version, source.Count, source.Payload
}

// MarkModified reports a change of key that did not require Save.
func (t *Transaction) MarkModified(key []byte) {
	t.addModifiedKey(key)
	t.markReady()
}

// markReady adds the last of ModifiedKeys to ReadyKeys.
func (t *Transaction) markReady() {
	key := t.ModifiedKeys[len(t.ModifiedKeys)-1]
	if count := len(t.ReadyKeys); count == 0 || !bytes.Equal(t.ReadyKeys[count-1], key) {
		t.ReadyKeys = append(t.ReadyKeys, key)
	}
}

func (t *Transaction) addModifiedKey(key []byte) {
	t.writeCount++
	t.CountGuardedWrite(key)
	if count := len(t.ModifiedKeys); count > 0 && bytes.Equal(t.ModifiedKeys[count-1], key) {
		return
	}
	start := len(t.keyArena)
	t.keyArena = append(t.keyArena, key...)
	t.ModifiedKeys = append(t.ModifiedKeys, t.keyArena[start:len(t.keyArena):len(t.keyArena)])
}

// CountWrites returns a counter that grows with every change except an expiration.
func (t *Transaction) CountWrites() int { return t.writeCount }

// markExpired reclassifies the last change as an expiration.
func (t *Transaction) markExpired() {
	t.writeCount--
	t.exemptLastWrite()
	t.expiredKeys = append(t.expiredKeys, t.ModifiedKeys[len(t.ModifiedKeys)-1])
}

// commitUnmodified calls commit, which stores key without changing its value, so that no watcher is notified.
func (t *Transaction) commitUnmodified(key []byte, commit func()) {
	modifiedCount, readyCount, writeCount := len(t.ModifiedKeys), len(t.ReadyKeys), t.writeCount
	guardedWriteCount := t.changes.guardedWriteCount
	commit()
	t.changes.guardedWriteCount = guardedWriteCount
	t.ModifiedKeys, t.ReadyKeys, t.writeCount = t.ModifiedKeys[:modifiedCount], t.ReadyKeys[:readyCount], writeCount
	t.RewrittenKeys = append(t.RewrittenKeys, bytes.Clone(key))
}

// FlushSlot deletes every key of the slot.
func (t *Transaction) FlushSlot() {
	if t.CountKeys() > 0 || t.CheckFence(false) != nil {
		t.requireWholeSlot()
		restoredAt := t.GetRestoreTimestamp()
		if t.deleteSlotRecords(operationFlush); restoredAt != 0 {
			t.putRestoreRecord(0, restoreReleased, restoredAt)
		}
		t.IsSlotFlushed = true
	}
}

// CheckEffectSize fails with ErrEffectsTooLarge above MaxEffectBytes. It takes amortized constant time for each write.
func (t *Transaction) CheckEffectSize() error {
	if t.exceedsAfterCompaction(MaxEffectBytes) {
		return ErrEffectsTooLarge
	}
	t.shrinkLongCommand()
	return nil
}

// CheckNewKeys fails if the transaction has created a key above MaxKeyBytes or a member above MaxMemberBytes. The caller rolls that back.
func (t *Transaction) CheckNewKeys() error {
	if t.changes.hasNewLongKey {
		return ErrKeyTooLong
	}
	if t.changes.hasNewLongMember {
		return ErrMemberTooLong
	}
	return nil
}

// CheckEntrySize fails with ErrEffectsTooLarge if the effects do not fit one log entry. Unlike
// CheckEffectSize it also applies to reads, which delete the expired keys that they find.
func (t *Transaction) CheckEntrySize() error {
	if len(t.Txn.GetEffects()) > maxEntryEffectBytes {
		return ErrEffectsTooLarge
	}
	return nil
}

func (t *Transaction) isCleanupLimitReached() bool { return len(t.Txn.GetEffects()) >= maxCleanupBytes }

func (t *Transaction) isExpired(expireAtMillis int64) bool {
	return expireAtMillis != 0 && expireAtMillis < t.NowMillis
}

func (t *Transaction) encodeRecordKey(record *Record) []byte {
	t.keyBuffer = appendRecordKey(t.keyBuffer[:0], record.position, record.Key)
	return t.keyBuffer
}

func (t *Transaction) putRecord(record *Record) {
	requiredMillis := record.computeSweepTime()
	if indexedMillis := record.stored.sweepAtMillis; requiredMillis == 0 || indexedMillis == 0 || requiredMillis < indexedMillis {
		t.setSweepTime(record, requiredMillis)
	}
	record.stored.removedCount = record.countRemovals()
	t.valueBuffer = record.appendMetadata(t.valueBuffer[:0])
	t.Txn.PutParts(t.encodeRecordKey(record), t.valueBuffer, record.Payload)
	record.rememberStoredState()
}

func (t *Transaction) dropStoredMembers(record *Record) {
	stored := record.stored
	if stored.version == 0 {
		return
	}
	switch {
	case stored.valueType == TypeString:
		t.deleteIndexedMembers(stored.version, 0, uint64(countChunks(stored.count, cmp.Or(int64(stored.metadata), ChunkBytes))))
	case stored.valueType == TypeList:
		t.deleteIndexedMembers(stored.version, stored.metadata, stored.metadata+uint64(stored.count))
	case stored.count+stored.removedCount > maxPointDeletes || !t.deleteFewMembers(stored.version):
		t.Txn.DeleteRange(GetMemberBounds(stored.version))
	}
}

// deleteFewMembers deletes the storage keys of a version while they are few and
// small, and reports whether those were all.
func (t *Transaction) deleteFewMembers(version uint64) bool {
	scanner := NewScanner(GetMemberBounds(version))
	for deletedCount, readBytes := 0, 0; scanner.Next(t.Txn); deletedCount++ {
		if readBytes += len(scanner.Key()) + len(scanner.Value()); deletedCount == maxPointDeletes || readBytes > maxScanBatchBytes {
			return false
		}
		t.Txn.Delete(scanner.Key())
	}
	return true
}

// appendIndexedMemberKey appends the storage key of a list element or string chunk.
func appendIndexedMemberKey(dst []byte, version, index uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendMemberPrefix(dst, version), index)
}

func (t *Transaction) encodeIndexedMemberKey(version, index uint64) []byte {
	t.keyBuffer = appendIndexedMemberKey(t.keyBuffer[:0], version, index)
	return t.keyBuffer
}

// deleteIndexedMembers deletes the members with an index in [first, limit).
func (t *Transaction) deleteIndexedMembers(version, first, limit uint64) {
	if limit-first > maxPointDeletes {
		t.Txn.DeleteRange(appendIndexedMemberKey(nil, version, first), appendIndexedMemberKey(nil, version, limit))
		return
	}
	for index := first; index != limit; index++ {
		t.Txn.Delete(t.encodeIndexedMemberKey(version, index))
	}
}

// detachMeter precedes writes that must not be refused halfway.
func (t *Transaction) detachMeter() (meter *membudget.Meter) {
	meter, t.Txn.Meter = t.Txn.Meter, nil
	return meter
}

func (t *Transaction) attachMeter(meter *membudget.Meter) { t.Txn.Meter = meter }
