package keyspace

import (
	"bytes"
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// ImportMarkerName is the name of a live import's marker key in each slot, after its hash tag.
const ImportMarkerName = "slotkv-import"

// IsTemporaryImportKey reports whether key, of slot id, is a partly loaded value or the marker of a file, section or repair.
func IsTemporaryImportKey(id slot.ID, key []byte) bool {
	name, hasTag := bytes.CutPrefix(key, slot.AppendTag(nil, id))
	return hasTag && bytes.HasPrefix(name, []byte(ImportMarkerName+":"))
}

// ImportID is the fencing token of a live import. Its high 32 bits identify the import, and the others are an epoch.
// A slot that has seen an epoch rejects the requests of all earlier ones.
type ImportID uint64

// IsSameImport reports whether the IDs differ at most in their epoch.
func (id ImportID) IsSameImport(other ImportID) bool { return id>>32 == other>>32 }

// GetLastEpoch returns the ID that supersedes every other of its import.
func (id ImportID) GetLastEpoch() ImportID { return id | math.MaxUint32 }

// ErrImporting is the RESP error reply for a slot that a live import has fenced.
var ErrImporting = outcome.NewRefusal(outcome.Importing)

// IsImporting reports whether a live import has fenced the slot. Its contents are consistent, but
// may be incomplete, and have the importer's markers and deferred expiry times.
func (t *Transaction) IsImporting() bool {
	_, state := t.getRestoreState()
	return state == restoreImporting
}

// CheckFence returns ErrImporting or ErrRestoring unless the slot serves the caller.
func (t *Transaction) CheckFence(isImporter bool) error {
	switch _, state := t.getRestoreState(); {
	case !isFencedState(state), state == restoreImporting && isImporter:
		return nil
	case state == restoreImporting:
		return ErrImporting
	}
	return ErrRestoring
}

// GetLastFence returns the ID of the slot's last restore or import, or 0, and whether that has released the slot.
func (t *Transaction) GetLastFence() (importID ImportID, isReleased bool) {
	currentID, state := t.getRestoreState()
	return ImportID(currentID), currentID != 0 && state == restoreReleased
}

// RequireImportFence fails unless the slot has the fence of importID's import, and no later epoch. It records the epoch.
func (t *Transaction) RequireImportFence(importID ImportID) error {
	switch currentID, state := t.getRestoreState(); {
	case state != restoreImporting || !importID.IsSameImport(ImportID(currentID)):
		return fmt.Errorf("ERR slot %d is not fenced by this import: it was flushed, abandoned or released", t.Txn.GetSlot())
	case uint64(importID) < currentID:
		return outcome.NewRefusal(outcome.OutOfSequence).WithDetailf(
			"slot %d has import epoch %d, which is later than %d", t.Txn.GetSlot(), uint32(currentID), uint32(importID))
	case uint64(importID) > currentID:
		t.requireWholeSlot()
		t.putRestoreState(uint64(importID), state)
	}
	return nil
}

// FenceForImport makes the slot refuse all commands but the importer's. On a slot that has this import's
// fence, it records the epoch. It does nothing on one that the import has released.
func (t *Transaction) FenceForImport(importID ImportID, acceptsKeys bool) error {
	currentID, state := t.getRestoreState()
	switch isSameImport := importID.IsSameImport(ImportID(currentID)); {
	case isSameImport && state == restoreReleased:
		return nil
	case isSameImport && (state == restoreImporting || uint64(importID) <= currentID):
		return t.RequireImportFence(importID)
	case isFencedState(state):
		return fmt.Errorf("slot %d is fenced by a restore or by another import", t.Txn.GetSlot())
	case !acceptsKeys && t.CountKeys() > 0:
		return fmt.Errorf("slot %d has keys, and a live import requires an empty cluster", t.Txn.GetSlot())
	}
	t.putRestoreState(uint64(importID), restoreImporting)
	t.IsSlotFlushed = true
	return nil
}

// ReleaseImport deletes the marker of a slot that importID has fenced, and makes the slot serve commands.
func (t *Transaction) ReleaseImport(importID ImportID) error {
	return t.endImport(importID, restoreReleased, func() {
		marker := t.Lookup([]byte(slot.MakeKey(t.Txn.GetSlot(), ImportMarkerName)))
		t.Delete(&marker)
	})
}

// AbandonImport deletes the contents of a slot that importID has fenced, and makes the slot serve commands.
func (t *Transaction) AbandonImport(importID ImportID) error {
	return t.endImport(importID, restoreCanceled, t.FlushSlot)
}

// endImport keeps importID in the record, so that a delayed request cannot fence the slot again.
func (t *Transaction) endImport(importID ImportID, finalState uint64, deleteKeys func()) error {
	if currentID, state := t.getRestoreState(); state == finalState && importID.IsSameImport(ImportID(currentID)) {
		return nil
	} else if err := t.RequireImportFence(importID); err != nil {
		return err
	}
	deleteKeys()
	t.putRestoreState(uint64(importID), finalState)
	return nil
}

// FlushImportedKeys is FlushSlot, but keeps the fence of an import.
func (t *Transaction) FlushImportedKeys() {
	importID, state := t.getRestoreState()
	if t.FlushSlot(); state == restoreImporting {
		t.putRestoreState(importID, state)
	}
}
