package keyspace

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// MaxPartBytes bounds the effects of a transaction across slots in one slot, because they are never spilled.
const MaxPartBytes = 4 << 20

// ErrPartTooLarge is the RESP error reply above MaxPartBytes.
var ErrPartTooLarge = errors.New("ERR a transaction across slots writes more than 4 MB to one slot")

// The lock summary exists while the slot has a prepared part. It is one byte, which is 1 if a part
// has locked the whole slot exclusively, followed by the exclusively locked tags.
var lockSummaryKey = []byte{partPrefix}

// TransactionID identifies one attempt of a transaction across slots. It starts with its decider slot.
type TransactionID [16]byte

// NewTransactionID returns a random ID.
func NewTransactionID(deciderSlot slot.ID) (id TransactionID) {
	rand.Read(id[:])
	binary.BigEndian.PutUint16(id[:], uint16(deciderSlot))
	return id
}

// GetDeciderSlot returns the slot that stores the Decision.
func (id TransactionID) GetDeciderSlot() slot.ID {
	return slot.ID(binary.BigEndian.Uint16(id[:]) % slot.Count)
}

// String returns id in hexadecimal.
func (id TransactionID) String() string { return hex.EncodeToString(id[:]) }

// Outcome is the fate of a transaction across slots.
type Outcome uint8

// The values are stored.
const (
	OutcomePending Outcome = iota
	OutcomeCommit
	OutcomeAbort
)

// Lock is what a part of a transaction across slots locks in its slot.
type Lock struct {
	_msgpack    struct{} `msgpack:",as_array"` //nolint:unused // It selects the encoding.
	Tags        []Tag
	IsWholeSlot bool
	IsExclusive bool
}

// Overlaps reports whether both locks cover some key.
func (l *Lock) Overlaps(other *Lock) bool {
	return l.IsWholeSlot || other.IsWholeSlot || slices.ContainsFunc(l.Tags, func(tag Tag) bool { return slices.Contains(other.Tags, tag) })
}

// PreparedPart is the record of a part that has run and awaits its decision.
type PreparedPart struct {
	_msgpack struct{} `msgpack:",as_array"` //nolint:unused // It selects the encoding.
	// Outcome is pending unless a restore has loaded the part. The live decider slot knows nothing about that copy.
	Outcome    Outcome
	PreparedAt hlc.Timestamp
	Priority   uint64
	Lock       Lock

	// The remaining fields are the outputs of the part's Transaction.
	Effects                                            effects.Effects
	ModifiedKeys, ReadyKeys                            [][]byte
	KeyCountDelta, SweepAtMillis, PassedDeadlineMillis int64
	Tokens                                             []PreparedToken
}

// PreparedToken is a ONCE token that a part stores. Its TTL must count from the commit of the part.
type PreparedToken struct {
	_msgpack                    struct{} `msgpack:",as_array"` //nolint:unused // It selects the encoding.
	Key                         []byte
	StartMillis, ExpireAtMillis int64
}

func makeTransactionKey(prefix byte, id TransactionID) []byte {
	return append(append(make([]byte, 0, 1+len(id)), prefix), id[:]...)
}

func parseTransactionKey(prefix byte, storageKey []byte) (id TransactionID, isMatch bool) {
	if len(storageKey) != 1+len(id) || storageKey[0] != prefix {
		return id, false
	}
	return TransactionID(storageKey[1:]), true
}

// ParsePartKey returns the transaction of a storage key that holds a PreparedPart.
func ParsePartKey(storageKey []byte) (id TransactionID, isPart bool) {
	return parseTransactionKey(partPrefix, storageKey)
}

// DecodePart returns a part that does not alias value.
func DecodePart(value []byte) (*PreparedPart, error) {
	part := new(PreparedPart)
	err := msgpack.Unmarshal(value, part)
	if err == nil {
		err = part.Effects.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode a prepared part: %w", err)
	}
	return part, nil
}

func encodeRecord(record any) []byte {
	encoded, err := msgpack.Marshal(record)
	if err != nil {
		panic(err) // Every field has an encoding.
	}
	return encoded
}

// PreparePart moves the writes and outputs of the transaction into part, and leaves the put of its record as the only write.
func (t *Transaction) PreparePart(id TransactionID, part *PreparedPart) {
	var builder effects.Builder
	for operation := range t.Txn.IterateFinalOperations() {
		builder.Append(operation)
	}
	part.Effects, part.ModifiedKeys, part.ReadyKeys = builder.Effects, t.ModifiedKeys, t.ReadyKeys
	part.KeyCountDelta, part.SweepAtMillis, part.PassedDeadlineMillis = t.changes.keyCountDelta, t.SweepAtMillis, t.changes.passedDeadlineMillis
	// The versions of the part are stored as allocated, so no later leader gives them to another key.
	t.RollbackTo(Savepoint{changes: counterChanges{lastVersion: t.changes.lastVersion}})
	t.ModifiedKeys, t.ReadyKeys, t.RewrittenKeys, t.SweepAtMillis = nil, nil, nil, 0
	t.Txn.Put(makeTransactionKey(partPrefix, id), part.Encode())
}

// CommitPreparedPart replaces the record of a part by its writes and outputs. The caller has the part's Lock.
func (t *Transaction) CommitPreparedPart(id TransactionID) ([]PreparedToken, error) {
	part, err := t.ReadPreparedPart(id)
	if part == nil {
		return nil, cmp.Or(err, fmt.Errorf("ERR slot %d has no record of the prepared part %s", t.Txn.GetSlot(), id))
	}
	t.applyEffects(part.Effects)
	t.ModifiedKeys, t.ReadyKeys, t.SweepAtMillis = part.ModifiedKeys, part.ReadyKeys, part.SweepAtMillis
	t.changes.keyCountDelta, t.changes.passedDeadlineMillis = part.KeyCountDelta, part.PassedDeadlineMillis
	t.DeletePreparedPart(id)
	t.writeMissingEvents(part.Effects)
	return part.Tokens, nil
}

// DeletePreparedPart deletes the record of a part.
func (t *Transaction) DeletePreparedPart(id TransactionID) {
	t.Txn.Delete(makeTransactionKey(partPrefix, id))
}

// ReadPreparedPart returns the part of transaction id, or nil.
func (t *Transaction) ReadPreparedPart(id TransactionID) (*PreparedPart, error) {
	value, exists := t.Txn.Get(makeTransactionKey(partPrefix, id))
	if !exists {
		return nil, nil
	}
	return DecodePart(value)
}

// ReadPreparedParts returns the parts of the slot.
func (t *Transaction) ReadPreparedParts() (map[TransactionID]*PreparedPart, error) {
	return readTransactionRecords(t.Txn, lockSummaryKey, func([]byte) bool { return true }, DecodePart)
}

// readTransactionRecords opens an iterator only if the summary, which precedes the records, says that there are some.
func readTransactionRecords[Record any](txn *storage.Txn, summaryKey []byte, hasRecords func(summary []byte) bool,
	decode func([]byte) (Record, error),
) (map[TransactionID]Record, error) {
	summary, exists := txn.Get(summaryKey)
	if !exists || !hasRecords(summary) {
		return nil, nil
	}
	records, prefix := map[TransactionID]Record{}, summaryKey[0]
	for scanner := NewScanner([]byte{prefix, 0}, []byte{prefix + 1}); scanner.Next(txn); {
		id, _ := parseTransactionKey(prefix, scanner.Key())
		record, err := decode(scanner.Value())
		if err != nil {
			return nil, err
		}
		records[id] = record
	}
	return records, nil
}

// PutLockSummary records the locks of all parts that the slot has after the transaction. The host orders the calls like Commit.
func (t *Transaction) PutLockSummary(locks []*Lock) {
	defer t.attachMeter(t.detachMeter())
	if len(locks) == 0 {
		t.Txn.Delete(lockSummaryKey)
		return
	}
	summary := []byte{0}
	for _, lock := range locks {
		if !lock.IsExclusive {
			continue
		}
		if lock.IsWholeSlot {
			summary[0] = 1
		}
		for _, tag := range lock.Tags {
			summary = binary.BigEndian.AppendUint64(summary, uint64(tag))
		}
	}
	t.Txn.Put(lockSummaryKey, summary)
}

// AvoidPreparedTags precedes a read that takes no locks, and whose first key is key or nil. It fails if a prepared part
// may change that key. While one may change another, it limits the read to the tag of key.
func (t *Transaction) AvoidPreparedTags(key []byte) (isReadable bool) {
	t.Locks = nil
	summary, exists := t.Txn.Get(lockSummaryKey)
	if !exists {
		return true
	}
	if key == nil || summary[0] != 0 {
		return false
	}
	tag := ComputeTag(key)
	for lockedTag := range slices.Chunk(summary[1:], 8) {
		if Tag(binary.BigEndian.Uint64(lockedTag)) == tag {
			return false
		}
	}
	t.Locks = &LockSet{Tags: []Tag{tag}}
	return true
}

// RequireLock restarts the transaction unless it has locked the keys of lock.
func (t *Transaction) RequireLock(lock *Lock) {
	if lock.IsWholeSlot {
		t.requireWholeSlot()
	}
	isAdded := false
	for _, tag := range lock.Tags {
		isAdded = t.addMissingTag(tag) || isAdded
	}
	if isAdded {
		t.Txn.Abort()
	}
}

// recordUnexpired lowers NextExpiryMillis. It ignores what the transaction has written, whose TTL may be shorter than any attempt.
func (t *Transaction) recordUnexpired(key []byte, expireAtMillis int64) {
	if chooseEarlier(t.NextExpiryMillis, expireAtMillis) == t.NextExpiryMillis {
		return
	}
	for _, modifiedKey := range slices.Backward(t.ModifiedKeys) {
		if bytes.Equal(modifiedKey, key) {
			return
		}
	}
	t.NextExpiryMillis = expireAtMillis
}
