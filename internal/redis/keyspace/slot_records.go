package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/storage"
)

// slotOperation is a set of the operations that replace or copy the contents of a whole slot. A migration, a
// failover and a rebuild keep every record.
type slotOperation uint8

const (
	// operationFlush is FLUSHALL, or the end of an abandoned import.
	operationFlush slotOperation = 1 << iota
	// operationRestore clears the slot before it loads a backup.
	operationRestore
	// operationExport copies the slot through a backup. A restore loads only the records that survive it.
	operationExport
)

// recordKind is a range of storage keys, and the operations that they survive.
type recordKind struct {
	keys     KeyRange
	survives slotOperation
}

// slotRecordKinds lists all storage keys of a slot, in ascending order. Integers in keys are big-endian. No kind
// may survive both a restore and an export, because the backup's record would overwrite the live one.
var slotRecordKinds = []recordKind{
	// 'c': the number of user keys.
	{getPrefixRange(countPrefix), operationExport},
	// 'd': the latest deadline of a ONCE token that has expired.
	{getPrefixRange(deadlinePrefix), operationExport},
	// 'e' sweepAt(8) key: the expiry index, with empty values.
	{getPrefixRange(expiryPrefix), operationExport},
	// 'g' version(8): a cleanup record, whose value says what to clean up.
	{getPrefixRange(cleanupPrefix), operationExport},
	// 'h': a lower bound on the times in the expiry index.
	{getPrefixRange(horizonPrefix), operationExport},
	// 'k' position(5) key: a key record, with the type, the expiry, and the packed value or the version.
	{getPrefixRange(recordPrefix), operationExport},
	// 'm' version(8) suffix: a member of a large value. The suffix depends on the type.
	{getPrefixRange(memberPrefix), operationExport},
	// 'n' suffix: the message log, whose positions must never repeat.
	{getPrefixRange(messagePrefix), operationFlush | operationRestore},
	// 'q' suffix: the results of requests, and the bounds of their deadlines. A resend after a flush must not apply again.
	{getPrefixRange(requestPrefix), operationFlush | operationRestore},
	// 'r': the fence and the progress of the last restore or live import.
	{KeyRange{restoreKey, []byte{restorePrefix, 0}}, operationRestore},
	// 'r' tag(8): the ID of the last restore of one hash tag. A repetition after a flush must not delete the writes since.
	{KeyRange{[]byte{restorePrefix, 0}, []byte{restorePrefix + 1}}, operationFlush | operationExport},
	// 't': the spill record of a transaction that is being applied in parts.
	{getPrefixRange(spillPrefix), operationExport},
	// 'v': the last allocated version.
	{getPrefixRange(versionPrefix), operationExport},
}

func getPrefixRange(prefix byte) KeyRange {
	lower, upper := getPrefixBounds(prefix)
	return KeyRange{lower, upper}
}

// deleteSlotRecords deletes the records that do not survive operation, with as few range deletions as possible.
func (t *Transaction) deleteSlotRecords(operation slotOperation) {
	var lower []byte
	for _, kind := range slotRecordKinds {
		if kind.survives&operation != 0 {
			t.Txn.DeleteRange(lower, kind.keys.Lower)
			lower = kind.keys.Upper
		}
	}
	t.Txn.DeleteRange(lower, nil)
}

// findRecordKind fails for a storage key that this release does not know.
func findRecordKind(storageKey []byte) (_ recordKind, isFound bool) {
	for _, kind := range slotRecordKinds {
		if bytes.Compare(storageKey, kind.keys.Upper) < 0 {
			return kind, bytes.Compare(storageKey, kind.keys.Lower) >= 0
		}
	}
	return recordKind{}, false
}

// SlotState is what a reader must know before it reads the user keys of a slot.
type SlotState struct {
	// HasUnappliedSpill reports a committed transaction whose remaining parts must apply before any read.
	HasUnappliedSpill bool
	// IsFenced reports that a restore or a live import keeps clients from the slot.
	IsFenced bool
	// IsRestoring is IsFenced by a restore. The slot's indexes may then refer to missing records.
	IsRestoring bool
}

// ReadSlotState reads the state of the slot of txn.
func ReadSlotState(txn *storage.Txn) SlotState {
	_, hasSpillRecord := txn.Get(spillKey)
	_, restoreState := readRestoreState(txn)
	isRestoring := isRestoringState(restoreState)
	// A restore may have written the spill record before its parts.
	return SlotState{HasUnappliedSpill: hasSpillRecord && !isRestoring, IsFenced: isFencedState(restoreState), IsRestoring: isRestoring}
}

func readRestoreState(txn *storage.Txn) (restoreID, state uint64) {
	if record, exists := txn.Get(restoreKey); exists {
		return binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])
	}
	return 0, restoreReleased
}
