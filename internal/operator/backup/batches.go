package backup

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// requestTargetBytes is the size at which the collected batches are sent.
	requestTargetBytes = 2 << 20
	// maxValuePieceBytes keeps a request with the longest key, in base64, below the limit of one command.
	maxValuePieceBytes = 12 << 20
)

func (r *restorer) restorePart(ctx context.Context, part Part, read groupSource) error {
	builder := newBatchBuilder(part.Slots, func(batches []api.RestoreBatch) error { return r.sendBatches(ctx, batches) })
	var scripts storage.Effects
	err := read(func(group storage.Group) (err error) {
		if group.Slot == storage.ScriptSlot {
			if scripts = append(scripts, group.Effects...); len(scripts) >= requestTargetBytes {
				err, scripts = r.sendScripts(ctx, part.Shard, scripts), nil
			}
			return err
		}
		for put := range group.Effects.IterateOperations() {
			if err := builder.addPut(put); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(scripts) > 0 {
		err = r.sendScripts(ctx, part.Shard, scripts)
	}
	if err != nil {
		return err
	}
	return builder.finish()
}

// batchBuilder turns puts in slot order into requests. Every slot gets a batch, even without keys,
// because its last batch marks it as loaded.
type batchBuilder struct {
	slots slot.Set
	send  func([]api.RestoreBatch) error

	// current is the open batch, without its puts. Its slot is slot.Count after the last one.
	current     api.RestoreBatch
	puts        storage.EffectsBuilder
	closed      []api.RestoreBatch
	closedBytes int
}

func newBatchBuilder(slots slot.Set, send func([]api.RestoreBatch) error) *batchBuilder {
	b := &batchBuilder{slots: slots, send: send}
	b.openSlot(0)
	return b
}

// openSlot opens the first batch of the first slot from first on.
func (b *batchBuilder) openSlot(first slot.ID) {
	b.current = api.RestoreBatch{Slot: slot.Count}
	if id, isFound := b.slots.FindNext(first); isFound {
		b.current.Slot = id
	}
}

func (b *batchBuilder) closeBatch() {
	b.current.Puts, b.current.Checksum = b.puts.Effects, xxh3.Hash(b.puts.Effects)
	b.closed, b.closedBytes = append(b.closed, b.current), b.closedBytes+len(b.current.Puts)
	b.puts = storage.EffectsBuilder{}
}

func (b *batchBuilder) closeSlotsBefore(id slot.ID) {
	for b.current.Slot < id {
		b.current.IsLast = true
		b.closeBatch()
		b.openSlot(b.current.Slot + 1)
	}
}

func (b *batchBuilder) addPut(put storage.Operation) error {
	b.closeSlotsBefore(put.Slot)
	for remaining := put.Value; ; {
		length := min(len(remaining), maxValuePieceBytes)
		put.Value, remaining = remaining[:length], remaining[length:]
		b.puts.Append(put)
		// A continuation rewrites its whole value, so no further put may share its entry.
		if len(remaining) == 0 && !b.current.IsContinuation && b.closedBytes+len(b.puts.Effects) < requestTargetBytes {
			return nil
		}
		b.closeBatch()
		b.current = api.RestoreBatch{Slot: put.Slot, Sequence: b.current.Sequence + 1, IsContinuation: len(remaining) > 0}
		if err := b.flush(); err != nil || len(remaining) == 0 {
			return err
		}
	}
}

func (b *batchBuilder) finish() error {
	b.closeSlotsBefore(slot.Count)
	return b.flush()
}

func (b *batchBuilder) flush() error {
	batches := b.closed
	b.closed, b.closedBytes = nil, 0
	return b.send(batches)
}
