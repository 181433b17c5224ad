package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A slot of a standby is a copy of the primary's slot, record by record. It first stages the primary's changes, and applies
// them once the cut has passed them. See docs/design/standby.md.

var (
	// ErrStandby is the RESP error reply of a standby.
	ErrStandby = errors.New("READONLY the cluster is a standby, which serves only reads of one slot")
	// ErrNotStandby is wrapped by the error for a slot that lacks the fence of the request's standby.
	ErrNotStandby = errors.New("is not a part of this standby; it was promoted, restored or created again")
	// ErrStagingDeferred means that the transaction has only applied earlier changes, and must be committed and repeated.
	ErrStagingDeferred = errors.New("the changes do not fit the transaction")

	// standbyKey holds a slotCopy. In CutSlot, cutKey and cutCatalogKey hold the caller's records of the whole standby.
	standbyKey    = []byte{standbyPrefix}
	cutKey        = []byte{standbyPrefix, 0}
	cutCatalogKey = []byte{standbyPrefix, 1}
)

const (
	// CutSlot holds the cut of a standby.
	CutSlot slot.ID = 0

	restoreRecordBytes = 16
	timestampBytes     = 8
)

// StagedChanges is a sequence of timestamp(8) and one effects.Group, in commit order.
type StagedChanges []byte

// AppendChange appends the effects of one transaction on one slot.
func (s StagedChanges) AppendChange(timestamp hlc.Timestamp, group effects.Effects) StagedChanges {
	return append(binary.BigEndian.AppendUint64(s, uint64(timestamp)), group...)
}

// GetChangeSize returns the number of bytes that AppendChange adds for group.
func GetChangeSize(group effects.Effects) int { return timestampBytes + len(group) }

// CutChange splits the first change from s, which is not empty. Only its length is checked.
func (s StagedChanges) CutChange() (timestamp hlc.Timestamp, group effects.Group, rest StagedChanges, _ error) {
	if len(s) < timestampBytes+effects.GroupHeaderBytes {
		return 0, group, nil, errors.New("a staged change is truncated")
	}
	encoded := s[timestampBytes:]
	length := effects.GroupHeaderBytes + int(binary.LittleEndian.Uint32(encoded[2:]))
	if length > len(encoded) {
		return 0, group, nil, errors.New("a staged change is truncated")
	}
	group = effects.Group{Slot: slot.ID(binary.LittleEndian.Uint16(encoded)), Effects: effects.Effects(encoded[:length])}
	return hlc.Timestamp(binary.BigEndian.Uint64(s)), group, encoded[length:], nil
}

// slotCopy is stored as stagedThrough(8) primaryFence(16) staged.
type slotCopy struct {
	// stagedThrough is the timestamp of the last change that has been staged, and may have been applied.
	stagedThrough hlc.Timestamp
	// primaryFence is the primary's restore record, or zero if that does not fence the slot.
	primaryFence [restoreRecordBytes]byte
	staged       StagedChanges
}

func (t *Transaction) readSlotCopy() (copied slotCopy) {
	if stored, exists := t.Txn.Get(standbyKey); exists {
		copied.stagedThrough = hlc.Timestamp(binary.BigEndian.Uint64(stored))
		copied.primaryFence, copied.staged = [restoreRecordBytes]byte(stored[timestampBytes:]), stored[timestampBytes+restoreRecordBytes:]
	}
	return copied
}

func (t *Transaction) putSlotCopy(copied *slotCopy) {
	t.Txn.PutParts(standbyKey, append(binary.BigEndian.AppendUint64(nil, uint64(copied.stagedThrough)), copied.primaryFence[:]...), copied.staged)
}

func (c *slotCopy) setPrimaryFence(restoreRecord []byte) {
	// The fence of a planned switch belongs to the old primary.
	if clear(c.primaryFence[:]); IsRestoreFence(restoreKey, restoreRecord) && !IsStandbyFence(restoreKey, restoreRecord) {
		copy(c.primaryFence[:], restoreRecord)
	}
}

// IsStandbyFence is IsRestoreFence for a slot of a standby.
func IsStandbyFence(storageKey, value []byte) bool {
	return IsRestoreFence(storageKey, value) && binary.BigEndian.Uint64(value[8:]) == restoreStandby
}

// IsStandbySlot is IsStandby for the applied state, outside a transaction.
func IsStandbySlot(store *storage.Store, id slot.ID) bool {
	value, _ := store.Get(id, restoreKey)
	return IsStandbyFence(restoreKey, value)
}

// IsStandby reports whether the slot belongs to a standby.
func (t *Transaction) IsStandby() bool {
	_, state := t.getRestoreState()
	return state == restoreStandby
}

// CheckReadFence is CheckFence for a read, which a standby serves unless the primary would have refused or delayed it.
func (t *Transaction) CheckReadFence() error {
	if err := t.CheckFence(false); !errors.Is(err, ErrStandby) {
		return err
	}
	if _, isSpilling := t.Txn.Get(spillKey); isSpilling || t.readSlotCopy().primaryFence != [restoreRecordBytes]byte{} {
		return ErrRestoring.WithDetailf("the primary was loading the slot or applying a large transaction; the command was not executed")
	}
	return nil
}

// RequireStandby fails unless the slot has the fence of standbyID.
func (t *Transaction) RequireStandby(standbyID uint64) error {
	if currentID, state := t.getRestoreState(); currentID != standbyID || state != restoreStandby {
		return fmt.Errorf("slot %d %w", t.Txn.GetSlot(), ErrNotStandby)
	}
	return nil
}

// AdoptRestoredSlot makes a slot that the restore with the ID standbyID has loaded a part of that standby.
func (t *Transaction) AdoptRestoredSlot(standbyID uint64) error {
	if currentID, state := t.getRestoreState(); currentID != standbyID || state != restoreLoaded {
		return t.RequireStandby(standbyID)
	}
	// The primary's log continues the transactions across slots that were open at the restored time.
	t.Txn.DeleteRange(getPrefixBounds(decisionPrefix))
	parts, err := t.ReadPreparedParts()
	for id, part := range parts {
		if part.Outcome == OutcomeAbort {
			part.Outcome = OutcomePending
			t.Txn.Put(makeTransactionKey(partPrefix, id), encodeRecord(part))
		}
	}
	t.putRestoreState(standbyID, restoreStandby)
	return err
}

// DemoteSlot makes a slot of a primary a part of standbyID, with its contents.
func (t *Transaction) DemoteSlot(standbyID uint64) error {
	if t.GetRestoreID() == standbyID || t.IsStandby() {
		return t.RequireStandby(standbyID)
	}
	var copied slotCopy
	restoreRecord, _ := t.Txn.Get(restoreKey)
	if copied.setPrimaryFence(restoreRecord); copied.primaryFence != [restoreRecordBytes]byte{} {
		t.putSlotCopy(&copied)
	}
	t.putRestoreState(standbyID, restoreStandby)
	t.IsSlotFlushed = true
	return nil
}

// CopyChanges applies the staged changes up to cut, and stages those of changes that it has not seen. The slot has staged
// all changes up to cut, and changes continue from cut or earlier. So a request may be repeated or late.
func (t *Transaction) CopyChanges(standbyID uint64, cut hlc.Timestamp, changes StagedChanges) error {
	if err := t.RequireStandby(standbyID); err != nil {
		return err
	}
	copied := t.readSlotCopy()
	previousThrough, previousBytes := copied.stagedThrough, len(copied.staged)
	if err := t.applyStagedChanges(&copied, cut); err != nil {
		return err
	}
	isApplied := len(copied.staged) < previousBytes
	if isApplied {
		t.AddEvent(Event{Name: EventReload}) // Broadcast tracking reads only events.
	}
	if isApplied && len(changes) > 0 && previousBytes+len(changes) > MaxEffectBytes/2 {
		t.putSlotCopy(&copied)
		return ErrStagingDeferred
	}
	copied.staged = slices.Grow(slices.Clip(copied.staged), len(changes))
	for len(changes) > 0 {
		timestamp, group, rest, err := changes.CutChange()
		if err == nil {
			err = checkCopiedEffects(group.Effects)
		}
		if err != nil {
			return err
		} else if changes = rest; affectsStandby(group.Effects) && timestamp > previousThrough {
			copied.staged, copied.stagedThrough = copied.staged.AppendChange(timestamp, group.Effects), timestamp
		}
	}
	if isApplied || copied.stagedThrough != previousThrough {
		t.putSlotCopy(&copied)
	}
	return nil
}

// checkCopiedEffects precedes the staging, so that no promotion fails.
func checkCopiedEffects(group effects.Effects) error {
	if err := group.Validate(); err != nil {
		return err
	}
	for operation := range group.IterateOperations() {
		if _, isKnown := findRecordKind(operation.Key); !isKnown && operation.Kind == effects.OperationPut {
			return fmt.Errorf("the primary has written storage key %.100q, which is of an unknown kind; upgrade the standby first", operation.Key)
		}
	}
	return nil
}

// affectsStandby is false for the staging on another standby. During a switch two clusters may follow each other, and would
// otherwise nest those records without end.
func affectsStandby(group effects.Effects) bool {
	for operation := range group.IterateOperations() {
		kind, isKnown := findRecordKind(operation.Key)
		if operation.Kind == effects.OperationDeleteRange || IsRestoreKey(operation.Key) || isKnown && kind.isCopied() {
			return true
		}
	}
	return false
}

// isCopied reports whether a standby holds the primary's records of the kind.
func (k *recordKind) isCopied() bool {
	return k.survives&operationExport != 0 || k.keys.Lower[0] == decisionPrefix
}

func (t *Transaction) applyStagedChanges(copied *slotCopy, cut hlc.Timestamp) error {
	for len(copied.staged) > 0 {
		timestamp, group, rest, err := copied.staged.CutChange()
		if err != nil || timestamp > cut {
			return err
		}
		for operation := range group.Effects.IterateOperations() {
			t.applyCopiedOperation(copied, operation)
		}
		// The changed keys are unknown, so watches and client-side caches lose the whole slot.
		copied.staged, t.IsSlotFlushed = rest, true
	}
	return nil
}

func (t *Transaction) applyCopiedOperation(copied *slotCopy, operation effects.Operation) {
	if operation.Kind == effects.OperationDeleteRange {
		t.deleteCopiedRange(operation.Key, operation.Value)
		if bytes.Compare(operation.Key, restoreKey) <= 0 && effects.IsBelowUpper(restoreKey, operation.Value) {
			copied.setPrimaryFence(nil)
		}
		return
	}
	switch kind, isKnown := findRecordKind(operation.Key); {
	case IsRestoreKey(operation.Key):
		copied.setPrimaryFence(operation.Value)
	case !isKnown || !kind.isCopied():
	case operation.Kind == effects.OperationPut:
		t.Txn.Put(operation.Key, operation.Value)
	default:
		t.Txn.Delete(operation.Key)
	}
}

func (t *Transaction) deleteCopiedRange(lower, upper []byte) {
	for _, kind := range slotRecordKinds {
		clipped := kind.keys
		if bytes.Compare(lower, clipped.Lower) > 0 {
			clipped.Lower = lower
		}
		if !effects.IsBelowUpper(clipped.Upper, upper) {
			clipped.Upper = upper
		}
		if kind.isCopied() && bytes.Compare(clipped.Lower, clipped.Upper) < 0 {
			t.Txn.DeleteRange(clipped.Lower, clipped.Upper)
		}
	}
}

// PromoteSlot applies the staged changes up to the final cut, drops the others, and makes the slot serve commands as the
// primary did. A slot that an interrupted switch has not demoted keeps its contents, and refuses a late DemoteSlot.
func (t *Transaction) PromoteSlot(standbyID uint64, cut hlc.Timestamp) error {
	if err := t.RequireStandby(standbyID); err != nil {
		if t.CheckFence(false) == nil {
			t.putRestoreState(standbyID, restoreCanceled)
		} else if t.IsStandby() {
			return err
		}
		return nil
	}
	copied := t.readSlotCopy()
	if err := t.applyStagedChanges(&copied, cut); err != nil {
		return err
	}
	t.Txn.Delete(standbyKey)
	if t.Txn.GetSlot() == CutSlot {
		t.Txn.Delete(cutKey)
		t.Txn.Delete(cutCatalogKey)
	}
	t.repairDecisionSummary()
	if copied.primaryFence != [restoreRecordBytes]byte{} {
		t.Txn.Put(restoreKey, copied.primaryFence[:])
	} else {
		t.putRestoreState(standbyID, restoreCanceled)
	}
	t.requestSweep(t.NowMillis)
	t.AddEvent(Event{Name: EventReload})
	return nil
}

// repairDecisionSummary covers a slot whose summary the primary last wrote before the standby's first cut.
func (t *Transaction) repairDecisionSummary() {
	if _, exists := t.Txn.Get(decisionSummaryKey); !exists {
		if scanner := NewScanner(getPrefixBounds(decisionPrefix)); scanner.Next(t.Txn) {
			t.PutDecisionSummary(true, 0)
		}
	}
}

// ReadCutRecord returns nil unless the slot is CutSlot of a standby that has one.
func (t *Transaction) ReadCutRecord() []byte {
	if record, exists := t.Txn.Get(cutKey); exists && t.IsStandby() {
		return record
	}
	return nil
}

// ReadStoredCutRecord is ReadCutRecord for the applied state, outside a transaction.
func ReadStoredCutRecord(store *storage.Store) []byte {
	if record, exists := store.Get(CutSlot, cutKey); exists && IsStandbySlot(store, CutSlot) {
		return record
	}
	return nil
}

// PutCutRecord replaces the result of ReadCutRecord.
func (t *Transaction) PutCutRecord(record []byte) { t.Txn.Put(cutKey, record) }

// ReadCutCatalog returns the record of PutCutCatalog, or nil.
func (t *Transaction) ReadCutCatalog() []byte {
	record, _ := t.Txn.Get(cutCatalogKey)
	return record
}

// PutCutCatalog stores the primary's catalog. It is not part of the cut record, which changes far more often.
func (t *Transaction) PutCutCatalog(record []byte) { t.Txn.Put(cutCatalogKey, record) }
