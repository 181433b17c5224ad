package keyspace

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/storage"
)

// The restore record holds the ID of the last restore of the slot and the sequence number of the
// batch that it expects next, or restoreComplete. It makes a repeated batch a no-op.
var restoreKey = []byte{restorePrefix}

const restoreComplete = math.MaxUint64

// RestoreBatch is a run of storage keys of one slot of a backup.
type RestoreBatch struct {
	RestoreID uint64
	// Sequence counts the batches of the slot from 0. The first deletes the slot's contents.
	Sequence uint64
	IsLast   bool
	// IsContinuation appends the first value to the last value of the preceding batch.
	IsContinuation bool
	// Puts is well-formed.
	Puts storage.Effects
}

// RestoreBatch applies batch unless it has been applied before.
func (t *Transaction) RestoreBatch(batch RestoreBatch) error {
	restoreID, expected := t.getRestoreProgress()
	if restoreID != batch.RestoreID {
		expected = 0
	}
	if batch.Sequence < expected {
		return nil
	} else if batch.Sequence > expected {
		return fmt.Errorf("slot %d expects batch %d of the restore, not %d; it was flushed or restored meanwhile", t.Txn.GetSlot(), expected, batch.Sequence)
	}
	if batch.Sequence == 0 {
		t.Txn.DeleteRange(nil, nil)
		t.IsSlotFlushed = true
	}
	isContinuation := batch.IsContinuation
	for put := range batch.Puts.IterateOperations() {
		if put.Kind != storage.OperationPut || put.Slot != t.Txn.GetSlot() {
			return fmt.Errorf("a restore batch of slot %d has an operation of kind %d on slot %d", t.Txn.GetSlot(), put.Kind, put.Slot)
		}
		if isContinuation {
			head, _ := t.Txn.Get(put.Key)
			put.Value, isContinuation = append(head[:len(head):len(head)], put.Value...), false
		}
		t.Txn.Put(put.Key, put.Value)
	}
	next := batch.Sequence + 1
	if batch.IsLast {
		next = restoreComplete
		t.requestSweep(t.NowMillis)
	}
	t.Txn.Put(restoreKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, batch.RestoreID), next))
	return nil
}

func (t *Transaction) getRestoreProgress() (restoreID, nextSequence uint64) {
	if record, exists := t.Txn.Get(restoreKey); exists {
		return binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])
	}
	return 0, 0
}

// IsRestoring reports whether the slot is incomplete, so that its indexes may refer to missing keys.
func (t *Transaction) IsRestoring() bool {
	_, nextSequence := t.getRestoreProgress()
	return nextSequence != 0 && nextSequence != restoreComplete
}
