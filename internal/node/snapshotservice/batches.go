package snapshotservice

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// batchTargetBytes bounds a log entry of a restore, behind which the writes of other slots wait.
const batchTargetBytes = 1 << 20

type slotBatch struct {
	slot slot.ID
	keyspace.RestoreBatch
}

// batchBuilder turns puts in slot order into batches. Every slot gets one, even without keys, because
// its last batch marks it as loaded. A slot's batches depend on its own records alone, so another
// job can repeat them.
type batchBuilder struct {
	slots slot.Set
	// commit receives batches of distinct slots.
	commit func([]slotBatch) error

	// current is the open batch, without its puts. Its slot is slot.Count after the last one.
	current     slotBatch
	puts        effects.Builder
	closed      []slotBatch
	closedBytes int
}

func newBatchBuilder(slots slot.Set, commit func([]slotBatch) error) *batchBuilder {
	b := &batchBuilder{slots: slots, commit: commit}
	b.openSlot(0)
	return b
}

// openSlot opens the first batch of the first slot from first on.
func (b *batchBuilder) openSlot(first slot.ID) {
	b.current = slotBatch{slot: slot.Count}
	if id, isFound := b.slots.FindNext(first); isFound {
		b.current.slot = id
	}
}

func (b *batchBuilder) closeBatch() {
	b.current.Puts, b.puts = b.puts.Effects, effects.Builder{}
	b.closed, b.closedBytes = append(b.closed, b.current), b.closedBytes+len(b.current.Puts)
}

func (b *batchBuilder) closeSlotsBefore(id slot.ID) {
	for b.current.slot < id {
		b.current.IsLast = true
		b.closeBatch()
		b.openSlot(b.current.slot + 1)
	}
}

func (b *batchBuilder) addPut(put effects.Operation) error {
	b.closeSlotsBefore(put.Slot)
	// A large record gets a batch of its own, which fits a log entry as its original write did.
	isFull := len(b.puts.Effects) > 0 && len(b.puts.Effects)+len(put.Key)+len(put.Value) > batchTargetBytes
	if isFull {
		b.closeBatch()
		b.current.Sequence++
	}
	b.puts.Append(put)
	if isFull || b.closedBytes >= batchTargetBytes {
		return b.flush()
	}
	return nil
}

func (b *batchBuilder) finish() error {
	b.closeSlotsBefore(slot.Count)
	return b.flush()
}

func (b *batchBuilder) flush() error {
	batches := b.closed
	b.closed, b.closedBytes = nil, 0
	return b.commit(batches)
}
