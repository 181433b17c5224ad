package keyspace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A transaction whose effects would be a very large log entry takes effect in small ones. It stores its
// effects in parts, as the members of a version that no key names. One entry then writes the spill
// record, which commits the transaction. The next entries each replace one part by its operations.
//
// The host keeps the transaction's locks throughout, and spills one transaction of a slot at a time, because
// a slot has one spill record. If the host finds that record when it loads a slot, it applies the
// remaining parts before anything else reads the slot. See journal/staged-transactions.md.

// ErrMissingPart interrupts ApplySpilledPart on a damaged store.
var ErrMissingPart = errors.New("a part of a committed transaction is missing")

// The spill record holds the version of the parts, and the indexes of the next one and of the end.
var spillKey = []byte{spillPrefix}

// spilledMessagesKey accompanies a spill record whose parts change the message log. A backup omits it, like the log.
var spilledMessagesKey = []byte{messagePrefix, 's'}

func isMessageLogOperation(operation effects.Operation) bool {
	return len(operation.Key) > 0 && operation.Key[0] == messagePrefix
}

type spillRecord struct{ Version, NextIndex, EndIndex uint64 }

// ShouldSpill reports whether the effects are large, and parts of them would be much smaller.
func (t *Transaction) ShouldSpill() bool {
	effects := t.Txn.GetEffects()
	if len(effects) < minSpilledBytes || t.IsSlotFlushed {
		return false
	}
	for operation := range effects.IterateOperations() {
		if len(operation.Key)+len(operation.Value) > len(effects)/2 {
			return false
		}
	}
	return true
}

// SpillEffects stores the effects of source, and calls commitPart after each part. It leaves the
// spill record and the counter changes of source in t, so the next Commit of t commits source.
func (t *Transaction) SpillEffects(source *Transaction, commitPart PartialCommitFunc) error {
	multiEntryWrite := t.StartMultiEntryWrite(commitPart)
	record, part := spillRecord{Version: multiEntryWrite.Version}, effects.Builder{}
	storePart := func() {
		t.Txn.Put(t.encodeIndexedMemberKey(record.Version, record.EndIndex), part.Effects)
		record.EndIndex, part = record.EndIndex+1, effects.Builder{Effects: part.Effects[:0]}
	}
	// ScanKeys locks no tag, so a key record must change only once: a scan would miss a key between its
	// deletion and its recreation.
	hasMessages := false
	for operation := range source.Txn.IterateFinalOperations() {
		hasMessages = hasMessages || isMessageLogOperation(operation)
		if len(part.Effects) >= partialCommitBytes {
			storePart()
			if err := multiEntryWrite.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
		part.Append(operation)
	}
	storePart()
	multiEntryWrite.Finish()
	if t.putSpillRecord(record); hasMessages {
		t.Txn.Put(spilledMessagesKey, nil)
	}
	t.changes.keyCountDelta, t.SweepAtMillis = source.changes.keyCountDelta, source.SweepAtMillis
	t.changes.passedDeadlineMillis, t.changes.requestBounds = source.changes.passedDeadlineMillis, source.changes.requestBounds
	return nil
}

// prepareUnlockedRead precedes a read that locks no tag, and reports whether the slot has readable keys. An earlier
// read may have observed a spilled transaction, so this one must not miss its remaining parts.
func (t *Transaction) prepareUnlockedRead() (hasKeys bool) {
	if t.CountKeys() == 0 {
		return false
	}
	state := ReadSlotState(t.Txn)
	if t.Locks != nil && state.HasUnappliedSpill {
		t.Locks.AwaitsSpill = true
		t.Txn.Abort()
	}
	return !state.IsRestoring
}

// ResetSweepHorizon precedes the parts that an earlier leader has left, while the slot's counters are not loaded.
// A Sweep of that leader may have raised the horizon above the expiry index entries in those parts.
func (t *Transaction) ResetSweepHorizon() {
	if ReadSlotState(t.Txn).HasUnappliedSpill && getCounter(t.Txn, horizonKey) > 1 {
		t.putCounter(horizonKey, 1)
	}
}

// ApplySpilledPart replaces the next part by its operations, and reports whether there was one.
func (t *Transaction) ApplySpilledPart() (isApplied bool) {
	encoded, exists := t.Txn.Get(spillKey)
	if !exists {
		return false
	}
	var record spillRecord
	if _, err := binary.Decode(encoded, binary.BigEndian, &record); err != nil {
		panic(err)
	}
	_, hasMessages := t.Txn.Get(spilledMessagesKey)
	partKey := t.encodeIndexedMemberKey(record.Version, record.NextIndex)
	// The limit keeps the part out of the record cache.
	part, exists := t.Txn.GetPrefix(partKey, math.MaxInt32)
	if !exists {
		t.Txn.Interrupt(fmt.Errorf("%w: index %d of %d in slot %d", ErrMissingPart, record.NextIndex, record.EndIndex, t.Txn.GetSlot()))
	}
	for operation := range effects.Effects(part).IterateOperations() {
		// The parts of a restored transaction would rewind the log.
		if !hasMessages && isMessageLogOperation(operation) {
			continue
		}
		switch operation.Kind {
		case effects.OperationPut:
			t.Txn.Put(operation.Key, operation.Value)
		case effects.OperationDelete:
			t.Txn.Delete(operation.Key)
		case effects.OperationDeleteRange:
			t.Txn.DeleteRange(operation.Key, operation.Value)
		}
	}
	t.Txn.Delete(partKey)
	if record.NextIndex++; record.NextIndex < record.EndIndex {
		t.putSpillRecord(record)
	} else if t.Txn.Delete(spillKey); hasMessages {
		t.Txn.Delete(spilledMessagesKey)
	}
	return true
}

func (t *Transaction) putSpillRecord(record spillRecord) {
	encoded, _ := binary.Append(nil, binary.BigEndian, record) // The type has a fixed size.
	t.Txn.Put(spillKey, encoded)
}
