package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxCachedSnapshotBytes is the size up to which the destination's leader keeps a snapshot in the page cache.
const maxCachedSnapshotBytes = 128 << 20

// stagingResult is the outcome of one part.
type stagingResult struct {
	chain []string
	chunk protocol.Chunk
	err   error
}

// sendParts stages the rest of the snapshot, several parts at a time, and proposes them in order. It
// returns nil also when the route has changed, and the caller then continues at the key cursor.
func (t *snapshotTransfer) sendParts(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer func() {
		cancel()
		workers.Wait() // None may outlive the snapshot.
	}()
	var results []chan stagingResult
	// proposeParts reports whether all parts but the last maxInFlight were proposed.
	proposeParts := func(maxInFlight int) (isProposed bool, err error) {
		for ; len(results) > maxInFlight && err == nil; results = results[1:] {
			oldest := <-results[0]
			if oldest.err != nil {
				t.reportStagingFailure(ctx, oldest)
				return false, context.Cause(ctx)
			}
			if _, err = t.awaitAcks(0); err == nil {
				err = t.sendEntry(t.sent.AddChunk(oldest.chunk))
			}
		}
		return err == nil, err
	}
	for part := range t.snapshot.IterateParts(t.spec.Slots, decodeCursor(t.sent.KeyCursor), int64(protocol.ChoosePartBytes(t.route.Limit))) {
		if isProposed, err := proposeParts(protocol.ChoosePartsInFlight(t.flow.GetRate()) - 1); !isProposed {
			return err
		}
		chain, result := t.route.BeginPart(time.Now()), make(chan stagingResult, 1)
		if chain == nil {
			break
		}
		results = append(results, result)
		workers.Go(func() {
			chunk, err := t.stagePart(ctx, part, chain)
			result <- stagingResult{chain, chunk, err}
		})
	}
	_, err := proposeParts(0)
	return err
}

func (t *snapshotTransfer) reportStagingFailure(ctx context.Context, failed stagingResult) {
	var unreachable string
	if failure, isLinkError := errors.AsType[*transfer.LinkError](failed.err); isLinkError {
		unreachable = failure.Address
	}
	if t.route.HandleFailure(time.Now(), failed.chain, unreachable); ctx.Err() == nil {
		t.mover.config.Logger.Info("cannot stage a table", "migration", t.spec.ID, "error", failed.err, "next_chain", t.route.ChooseChain(time.Now()))
	}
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
			return chunk, err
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
