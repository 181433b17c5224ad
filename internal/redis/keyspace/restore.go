package keyspace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// ErrRestoring is the RESP error reply for a slot that a restore has fenced.
var ErrRestoring = outcome.NewRefusal(outcome.Restoring)

// The restore record holds the ID of the last restore or live import of the slot and its state. It makes a repeated
// step or batch a no-op. The result of GetRestoreTimestamp may follow its first restoreRecordBytes.
var restoreKey = []byte{restorePrefix}

const restoreRecordBytes = 16

// A state is one of these, or else the sequence number of the batch that the slot expects next.
const (
	restoreReleased = math.MaxUint64 - iota
	// restoreLoaded has all data, but stays fenced until every other slot has.
	restoreLoaded
	// restoreFenced has its previous contents.
	restoreFenced
	// restoreFencedAgain has the contents that an earlier, incomplete restore left.
	restoreFencedAgain
	// restoreCanceled serves commands, and no repetition continues its restore. It also follows ConfirmRestore.
	restoreCanceled
	// restoreImporting is the fence of a live import.
	restoreImporting
)

// RestoreBatch is a run of storage keys of one slot of a backup.
type RestoreBatch struct {
	RestoreID uint64
	// Sequence counts the batches of the slot from 0.
	Sequence uint64
	IsLast   bool
	// Puts is well-formed.
	Puts effects.Effects
}

// FenceForRestore makes the slot refuse commands, and keeps its contents.
func (t *Transaction) FenceForRestore(restoreID uint64, replacesKeys bool) error {
	currentID, state := t.getRestoreState()
	switch {
	case currentID == restoreID:
		return nil
	case !replacesKeys && (isFencedState(state) || t.CountKeys() > 0):
		return fmt.Errorf("slot %d is not empty; --replace deletes its keys", t.Txn.GetSlot())
	case isFencedState(state):
		t.putRestoreState(restoreID, restoreFencedAgain)
	default:
		t.putRestoreState(restoreID, restoreFenced)
	}
	t.IsSlotFlushed = true
	return nil
}

// CancelRestore reverts FenceForRestore, unless the slot's contents are incomplete.
func (t *Transaction) CancelRestore(restoreID uint64) {
	if currentID, state := t.getRestoreState(); currentID == restoreID && state == restoreFenced {
		t.putRestoreState(restoreID, restoreCanceled)
		t.requestSweep(t.NowMillis)
	}
}

// ClearForRestore deletes the contents of a fenced slot.
func (t *Transaction) ClearForRestore(restoreID uint64) error {
	currentID, state := t.getRestoreState()
	if currentID != restoreID {
		return t.newInterferenceError()
	}
	if state == restoreFenced || state == restoreFencedAgain {
		t.deleteSlotRecords(operationRestore)
		t.putRestoreState(restoreID, 0)
	}
	return nil
}

// RestoreBatch applies batch to a cleared slot, unless it has been applied before.
func (t *Transaction) RestoreBatch(batch RestoreBatch) error {
	restoreID, expected := t.getRestoreState()
	if restoreID != batch.RestoreID || batch.Sequence > expected || expected >= restoreImporting && expected < restoreLoaded {
		return t.newInterferenceError()
	} else if batch.Sequence < expected {
		return nil
	}
	for put := range batch.Puts.IterateOperations() {
		if put.Kind != effects.OperationPut || put.Slot != t.Txn.GetSlot() {
			return fmt.Errorf("a restore batch of slot %d has an operation of kind %d on slot %d", t.Txn.GetSlot(), put.Kind, put.Slot)
		}
		kind, isKnown := findRecordKind(put.Key)
		if !isKnown {
			return fmt.Errorf("a restore batch of slot %d has storage key %.100q, which is of an unknown kind", put.Slot, put.Key)
		}
		if kind.survives&operationExport != 0 {
			t.Txn.Put(put.Key, put.Value)
		}
	}
	next := batch.Sequence + 1
	if batch.IsLast {
		next = restoreLoaded
	}
	t.putRestoreState(restoreID, next)
	return nil
}

// ReleaseRestore makes a slot that restoreID has loaded serve commands.
func (t *Transaction) ReleaseRestore(restoreID uint64) error {
	if currentID, state := t.getRestoreState(); currentID != restoreID || state < restoreLoaded {
		return t.newInterferenceError()
	}
	t.putRestoreState(restoreID, restoreReleased)
	t.requestSweep(t.NowMillis)
	return nil
}

// ConfirmRestore makes HasLoadedBackup false for a slot that restoreID has loaded and that is released.
func (t *Transaction) ConfirmRestore(restoreID uint64) {
	if currentID, state := t.getRestoreState(); currentID == restoreID && state == restoreReleased {
		t.putRestoreState(restoreID, restoreCanceled)
	}
}

// CheckRestoreFence fails unless restoreID has fenced the slot.
func (t *Transaction) CheckRestoreFence(restoreID uint64) error {
	if t.GetRestoreID() != restoreID || !t.IsRestoring() {
		return t.newInterferenceError()
	}
	return nil
}

// GetRestoreID returns the ID of the slot's last restore or live import, or 0.
func (t *Transaction) GetRestoreID() uint64 {
	restoreID, _ := t.getRestoreState()
	return restoreID
}

// SetRestoreTimestamp follows ClearForRestore or FenceForImport.
func (t *Transaction) SetRestoreTimestamp(timestamp hlc.Timestamp) {
	if restoreID, state := t.getRestoreState(); state == 0 || state == restoreImporting {
		t.putRestoreRecord(restoreID, state, timestamp)
	}
}

// GetRestoreTimestamp returns when a restore last cleared the slot or a live import fenced it, or 0. A flush keeps it.
func (t *Transaction) GetRestoreTimestamp() hlc.Timestamp {
	if record, _ := t.Txn.Get(restoreKey); len(record) > restoreRecordBytes {
		return hlc.Timestamp(binary.BigEndian.Uint64(record[restoreRecordBytes:]))
	}
	return 0
}

// HasLoadedBackup reports whether the slot's last restore has written all its data, and was of the
// same backup as restoreID. The high 32 bits of a restore ID identify the backup.
func (t *Transaction) HasLoadedBackup(restoreID uint64) bool {
	currentID, state := t.getRestoreState()
	return currentID != 0 && currentID>>32 == restoreID>>32 && state >= restoreLoaded
}

// IsRestoring reports whether a restore has fenced the slot. Its indexes may then refer to missing keys.
func (t *Transaction) IsRestoring() bool {
	_, state := t.getRestoreState()
	return isRestoringState(state)
}

func isRestoringState(state uint64) bool { return isFencedState(state) && state != restoreImporting }

// IsRestoreKey reports whether a storage key is the one that may hold a fence.
func IsRestoreKey(storageKey []byte) bool { return bytes.Equal(storageKey, restoreKey) }

// IsRestoreFence reports whether a stored record marks its slot as fenced by a restore or a live import.
func IsRestoreFence(storageKey, value []byte) bool {
	return bytes.Equal(storageKey, restoreKey) && len(value) >= restoreRecordBytes && isFencedState(binary.BigEndian.Uint64(value[8:]))
}

// IsFenceOfIntactSlot is IsRestoreFence for a restore that has not cleared the slot yet.
func IsFenceOfIntactSlot(storageKey, value []byte) bool {
	return IsRestoreFence(storageKey, value) && binary.BigEndian.Uint64(value[8:]) == restoreFenced
}

// IsSlotFenced is IsRestoreFence for the applied state, outside a transaction.
func IsSlotFenced(store *storage.Store, id slot.ID) bool {
	value, _ := store.Get(id, restoreKey)
	return IsRestoreFence(restoreKey, value)
}

func isFencedState(state uint64) bool { return state != restoreReleased && state != restoreCanceled }

func (t *Transaction) newInterferenceError() error {
	return fmt.Errorf("slot %d was flushed or fenced by another restore meanwhile", t.Txn.GetSlot())
}

func (t *Transaction) getRestoreState() (restoreID, state uint64) { return readRestoreState(t.Txn) }

func (t *Transaction) putRestoreState(restoreID, state uint64) {
	t.putRestoreRecord(restoreID, state, t.GetRestoreTimestamp())
}

func (t *Transaction) putRestoreRecord(restoreID, state uint64, timestamp hlc.Timestamp) {
	record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, restoreID), state)
	if timestamp != 0 {
		record = binary.BigEndian.AppendUint64(record, uint64(timestamp))
	}
	t.Txn.Put(restoreKey, record)
}
