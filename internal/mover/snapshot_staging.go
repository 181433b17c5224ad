package mover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/migration"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// minStagedBytes is the size below which a table's syncs and its ingestion cost more than they save.
	minStagedBytes = 4 << 20
	// maxTableBytes is the compressed size of a table.
	maxTableBytes = 8 << 20
	// One table at a time reaches about bytesPerSecondPerTable. A second costs the clients more
	// latency than it gains, so it starts only when the pace allows it.
	bytesPerSecondPerTable = 256 << 20
	maxTablesInFlight      = 3
	// stageTimeout gives up staging before the Exporter replaces the whole transfer.
	stageTimeout = 3 * time.Second
)

var errImportLimited = errors.New("the import limit is too low for staged tables")

type stageResult struct {
	chunk migration.Chunk
	err   error
}

// sendTables sends the rest of the snapshot as staged tables, several at a time, and proposes them
// in order. After an error the transfer can continue inline.
func (t *snapshotTransfer) sendTables(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer func() {
		cancel()
		workers.Wait() // None may outlive the snapshot.
	}()
	start, end := decodeCursor(t.sent.KeyCursor), storage.Cursor{Slot: slot.Count}
	// Splitting costs a search for each part, so it must never run with the size of a low limit.
	tableBytes := max(migration.ChooseEntryBytes(t.limit, maxTableBytes), minStagedBytes)
	boundaries := append(t.snapshot.SplitCursors(t.spec.Slots, start, int64(tableBytes)), end)
	var results []chan stageResult
	for !t.sent.IsSnapshotComplete {
		if migration.ChooseEntryBytes(t.limit, maxTableBytes) < minStagedBytes {
			return errImportLimited
		}
		for ; len(boundaries) > 0 && len(results) < t.chooseParallelism(); start, boundaries = boundaries[0], boundaries[1:] {
			first, limit, result := start, boundaries[0], make(chan stageResult, 1)
			results = append(results, result)
			workers.Go(func() {
				chunk, err := t.stageTable(ctx, first, limit)
				result <- stageResult{chunk, err}
			})
		}
		// The acknowledgement of the previous table carries the pace.
		if _, err := t.awaitAcks(0); err != nil {
			return err
		}
		oldest := <-results[0]
		if results = results[1:]; oldest.err != nil {
			return oldest.err
		}
		if err := t.sendEntry(t.sent.AddChunk(oldest.chunk)); err != nil {
			return err
		}
	}
	return nil
}

func (t *snapshotTransfer) chooseParallelism() int {
	return min(1+int(t.pace.Limit()/bytesPerSecondPerTable), maxTablesInFlight)
}

// stageTable makes the keys in [start, end) durable on every replica of the destination.
func (t *snapshotTransfer) stageTable(ctx context.Context, start, end storage.Cursor) (migration.Chunk, error) {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	chunk := migration.Chunk{Snapshot: t.position, NextKey: encodeCursor(end), IsLast: end.Slot == slot.Count}
	firstSlot, _ := t.spec.Slots.FindNext(0)
	table := stagedTable{tableID: tableID{Epoch: t.spec.ID, FirstSlot: firstSlot, Name: rand.Text()}}
	chain, err := t.mover.dialStageChain(ctx, t.spec.Destination, table.tableID, t.stream.greeting.Replicas)
	if err != nil {
		return chunk, err
	}
	sender := newTableSender(chain, func(byteCount int) error { return waitForTokens(ctx, t.pace, byteCount) })
	defer sender.release()
	summary, err := t.snapshot.WriteTable(sender, t.spec.Slots, start, end)
	if err == nil {
		table.fileDigest, err = sender.finish()
	}
	if err == nil {
		err = chain.readTableReply()
	}
	if err != nil {
		return chunk, fmt.Errorf("stage a table: %w", err)
	}
	if summary.KeyCount > 0 {
		table.KeyCount, table.ByteCount, chunk.IsStaged = uint64(summary.KeyCount), uint64(summary.ByteCount), true
		chunk.Payload, err = table.encodePayload()
	}
	return chunk, err
}
