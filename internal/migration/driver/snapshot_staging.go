package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// minStagedBytes is the size below which a table's syncs and its ingestion cost more than they save.
	minStagedBytes = 4 << 20
	// A small snapshot has a low pace, so it travels in small blocks, which delay a
	// commit less, and stays in the page cache. Both would slow a large one down.
	maxSmallSnapshotBytes = 128 << 20
	smallBlockBytes       = 64 << 10
	// partBytes is the compressed size of the parts of a snapshot, of which a table holds a few.
	partBytes = 8 << 20
	// stageTimeout gives up staging before the Exporter replaces the whole transfer.
	stageTimeout = 3 * time.Second
)

var errImportLimited = errors.New("the import limit is too low for staged tables")

type stageResult struct {
	chunk  protocol.Chunk
	timing tableTiming
	err    error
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
	start := decodeCursor(t.sent.KeyCursor)
	firstPartBytes := protocol.ChooseEntryBytes(t.limit, partBytes)
	if firstPartBytes < minStagedBytes {
		return errImportLimited
	}
	boundaries := append(t.snapshot.SplitCursors(t.spec.Slots, start, int64(firstPartBytes)), storage.Cursor{Slot: slot.Count})
	var results []chan stageResult
	for shape := (stagingShape{partCount: 1, parallelism: 1}); !t.sent.IsSnapshotComplete; {
		allowedBytes := protocol.ChooseEntryBytes(t.limit, maxPartsPerTable*partBytes)
		if allowedBytes < minStagedBytes {
			return errImportLimited
		}
		for len(boundaries) > 0 && len(results) < shape.parallelism {
			partCount := min(shape.partCount, max(allowedBytes/partBytes, 1), len(boundaries))
			first, end, result := start, boundaries[partCount-1], make(chan stageResult, 1)
			start, boundaries, results = end, boundaries[partCount:], append(results, result)
			workers.Go(func() { result <- t.stageTable(ctx, first, end) })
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
		shape.adjust(oldest.timing)
	}
	return nil
}

// stageTable makes the keys in [start, end) durable on every replica of the destination.
func (t *snapshotTransfer) stageTable(ctx context.Context, start, end storage.Cursor) stageResult {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	startedAt, idleDuration := time.Now(), time.Duration(0)
	chunk := protocol.Chunk{Snapshot: t.position, NextKey: encodeCursor(end), IsLast: end.Slot == slot.Count}
	firstSlot, _ := t.spec.Slots.FindNext(0)
	table := stagedTable{tableID: tableID{Epoch: t.spec.ID, FirstSlot: firstSlot, Name: rand.Text()}}
	isSmall, blockBytes := t.estimatedBytes <= maxSmallSnapshotBytes, maxBlockBytes
	if isSmall {
		blockBytes = smallBlockBytes
	}
	chain, err := t.mover.dialStageChain(ctx, t.spec.Destination, stageRequest{
		Table: table.tableID, Successors: t.stream.handshake.Replicas, IsCacheable: isSmall,
	})
	if err != nil {
		return stageResult{err: err}
	}
	sender := newTableSender(chain, blockBytes, func(byteCount int) error {
		defer func(since time.Time) { idleDuration += time.Since(since) }(time.Now())
		return waitForTokens(ctx, t.pace, byteCount)
	})
	defer sender.release()
	summary, err := t.snapshot.WriteTable(sender, t.spec.Slots, start, end)
	if err == nil {
		table.fileDigest, err = sender.finish()
	}
	if err == nil {
		err = chain.readTableReply()
	}
	if err != nil {
		return stageResult{err: fmt.Errorf("stage a table: %w", err)}
	}
	if summary.KeyCount > 0 {
		table.KeyCount, table.ByteCount, chunk.IsStaged = uint64(summary.KeyCount), uint64(summary.ByteCount), true
		chunk.Payload, err = table.encodePayload()
	}
	return stageResult{chunk, tableTiming{time.Since(startedAt), idleDuration}, err}
}
