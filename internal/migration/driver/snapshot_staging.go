package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxCachedSnapshotBytes is the size up to which the destination's leader keeps a snapshot in the page cache.
const maxCachedSnapshotBytes = 128 << 20

// stagingError is the failure to stage a part along chain, which another route may avoid.
type stagingError struct {
	error
	chain []string
}

// sendParts stages the rest of the snapshot, several parts at a time, and proposes them in order. It
// returns nil also when the route has changed, and the caller then continues at the key cursor.
func (t *snapshotTransfer) sendParts(ctx context.Context) error {
	err := concurrent.RunOrdered(ctx, t.iterateStagingTasks, t.flow.GetConcurrency, t.proposePart)
	failure, isStagingError := errors.AsType[stagingError](err)
	if !isStagingError || ctx.Err() != nil {
		return err
	}
	var unreachable string
	if link, isLinkError := errors.AsType[*transfer.LinkError](failure.error); isLinkError {
		unreachable = link.Address
	}
	t.route.HandleFailure(time.Now(), failure.chain, unreachable)
	t.mover.config.Logger.Info("cannot stage a table", "migration", t.spec.ID, "error", err, "next_chain", t.route.ChooseChain(time.Now()))
	return nil
}

// iterateStagingTasks ends early if the route no longer has a chain.
func (t *snapshotTransfer) iterateStagingTasks(yield func(concurrent.Task[protocol.Chunk]) bool) {
	for part := range t.snapshot.IterateParts(t.spec.Slots, decodeCursor(t.sent.KeyCursor), int64(protocol.ChoosePartBytes(t.route.Limit))) {
		chain := t.route.BeginPart(time.Now())
		if chain == nil || !yield(func(ctx context.Context) (protocol.Chunk, error) { return t.stagePart(ctx, part, chain) }) {
			return
		}
	}
}

func (t *snapshotTransfer) proposePart(chunk protocol.Chunk) error {
	if _, err := t.awaitAcks(1); err != nil {
		return err
	}
	return t.sendEntry(t.sent.AddChunk(chunk))
}

// stagePart makes the tables of part durable on chain.
func (t *snapshotTransfer) stagePart(ctx context.Context, part storage.Part, chain []string) (chunk protocol.Chunk, err error) {
	chunk = protocol.Chunk{Snapshot: t.position, NextKey: encodeCursor(part.End), IsLast: part.End.Slot == slot.Count}
	staged := stagedPart{importID: importID{Epoch: t.spec.ID}}
	staged.FirstSlot, _ = t.spec.Slots.FindNext(0)
	for layer, writeTable := range []func(io.Writer) (storage.TableSummary, error){part.WriteBase, part.WriteDelta} {
		table := stagedTable{Name: rand.Text()}
		header := tableHeader{importID: staged.importID, Name: table.Name, Destination: t.spec.Destination, IsCacheable: t.route.EstimatedBytes <= maxCachedSnapshotBytes}
		if table.Digest, err = t.mover.tables.Send(ctx, t.flow, chain, header, func(writer io.Writer) error {
			summary, err := writeTable(writer)
			staged.KeyCount += uint64(summary.KeyCount)
			staged.ByteCount += uint64(summary.ByteCount)
			return err
		}); err != nil {
			return chunk, stagingError{err, chain}
		}
		if t.layerBytes[layer].Add(table.FileBytes); table.FileBytes > 0 {
			staged.Tables = append(staged.Tables, table)
		}
	}
	if chunk.IsStaged = len(staged.Tables) > 0; chunk.IsStaged {
		chunk.Payload, err = staged.encodePayload()
	}
	return chunk, err
}
