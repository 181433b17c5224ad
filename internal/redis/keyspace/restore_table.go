package keyspace

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// FitsTable reports whether b may bypass Transaction.RestoreBatch. It must hold only keys, members and the expiry index,
// which nothing writes in a cleared slot and no leader caches.
func (b *RestoreBatch) FitsTable() bool {
	for put := range b.Puts.IterateOperations() {
		if len(put.Key) == 0 || put.Key[0] != recordPrefix && put.Key[0] != memberPrefix && put.Key[0] != expiryPrefix {
			return false
		}
	}
	return !b.IsLast
}

// ExpectsRestoreTable reports whether batch sequence of restoreID is next, both after the uncommitted writes and in store.
// A table may overtake the uncommitted ones.
func (t *Transaction) ExpectsRestoreTable(store *storage.Store, restoreID, sequence uint64) bool {
	currentID, state := t.getRestoreState()
	appliedID, appliedSequence := ReadRestoreProgress(store, t.Txn.GetSlot())
	return currentID == restoreID && state == sequence && appliedID == restoreID && appliedSequence == sequence
}

// ReadRestoreProgress returns the restore that is loading slot id in the applied state, or 0, and the batch that it expects next.
func ReadRestoreProgress(store *storage.Store, id slot.ID) (restoreID, sequence uint64) {
	record, _ := store.Get(id, restoreKey)
	if len(record) != 16 || binary.BigEndian.Uint64(record[8:]) >= restoreStandby {
		return 0, 0
	}
	return binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])
}

// EncodeRestoreProgress returns the effect that makes slot id expect batch sequence of restoreID.
func EncodeRestoreProgress(id slot.ID, restoreID, sequence uint64) effects.Effects {
	return effects.AppendPut(nil, id, restoreKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, restoreID), sequence))
}
