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

// stagingPart is a part that has not been proposed. Its worker sets chunk and err.
type stagingPart struct {
	chain    []string
	chunk    protocol.Chunk
	err      error
	isStaged bool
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
	var queue []*stagingPart
	finished, runningCount := make(chan *stagingPart), 0
	// awaitWorkers proposes staged parts until at most maxRunning workers remain, and as many parts
	// wait behind them. It reports false after a failure.
	awaitWorkers := func(maxRunning int) (isRouteIntact bool, err error) {
		for err == nil && (runningCount > maxRunning || len(queue) > 2*maxRunning) {
			var part *stagingPart
			select {
			case part = <-finished:
			case <-ctx.Done():
				return false, context.Cause(ctx)
			}
			if part.err != nil {
				t.reportStagingFailure(ctx, part)
				return false, context.Cause(ctx)
			}
			for part.isStaged, runningCount = true, runningCount-1; err == nil && len(queue) > 0 && queue[0].isStaged; queue = queue[1:] {
				if _, err = t.awaitAcks(1); err == nil {
					err = t.sendEntry(t.sent.AddChunk(queue[0].chunk))
				}
			}
		}
		return err == nil, err
	}
	for part := range t.snapshot.IterateParts(t.spec.Slots, decodeCursor(t.sent.KeyCursor), int64(protocol.ChoosePartBytes(t.route.Limit))) {
		if isRouteIntact, err := awaitWorkers(protocol.ChoosePartsInFlight(t.flow.GetRate()) - 1); !isRouteIntact {
			return err
		}
		next := &stagingPart{chain: t.route.BeginPart(time.Now())}
		if next.chain == nil {
			break
		}
		queue, runningCount = append(queue, next), runningCount+1
		workers.Go(func() {
			next.chunk, next.err = t.stagePart(ctx, part, next.chain)
			select {
			case finished <- next:
			case <-ctx.Done():
			}
		})
	}
	_, err := awaitWorkers(0)
	return err
}

func (t *snapshotTransfer) reportStagingFailure(ctx context.Context, failed *stagingPart) {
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
