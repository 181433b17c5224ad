package keyspace

import (
	"errors"
	"fmt"
)

// ErrImporting is the RESP error reply for a slot that a live import has fenced.
var ErrImporting = errors.New("UNAVAILABLE the slot belongs to an unfinished 'slotkv import live'; the command was not executed")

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

// FenceForImport makes the slot refuse all commands but the importer's. It does nothing if importID
// has fenced the slot before, so a delayed request cannot fence a released slot.
func (t *Transaction) FenceForImport(importID uint64, acceptsKeys bool) error {
	switch currentID, state := t.getRestoreState(); {
	case currentID == importID:
		return nil
	case isFencedState(state):
		return fmt.Errorf("slot %d is fenced by a restore or by another import", t.Txn.GetSlot())
	case !acceptsKeys && t.CountKeys() > 0:
		return fmt.Errorf("slot %d has keys, and a live import requires an empty cluster", t.Txn.GetSlot())
	}
	t.putRestoreState(importID, restoreImporting)
	t.IsSlotFlushed = true
	return nil
}

// ReleaseImport makes a slot that an import has fenced serve commands.
func (t *Transaction) ReleaseImport() {
	if importID, state := t.getRestoreState(); state == restoreImporting {
		t.putRestoreState(importID, restoreReleased)
	}
}

// AbandonImport deletes the contents of a slot that an import has fenced, and so the fence.
func (t *Transaction) AbandonImport() {
	if t.IsImporting() {
		t.FlushSlot()
	}
}

// FlushImportedKeys is FlushSlot, but keeps the fence of an import.
func (t *Transaction) FlushImportedKeys() {
	importID, state := t.getRestoreState()
	if t.FlushSlot(); state == restoreImporting {
		t.putRestoreState(importID, state)
	}
}

// WasFencedBy reports whether the slot's last restore or import has the given ID.
func (t *Transaction) WasFencedBy(id uint64) bool {
	currentID, _ := t.getRestoreState()
	return currentID == id
}
