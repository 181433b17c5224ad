package driver

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxUnacknowledgedParts lets the parts that waited behind a slow one commit together.
const maxUnacknowledgedParts = 4

// stagingTask stages consecutive parts.
type stagingTask = concurrent.Task[[]protocol.Chunk]

// sendParts stages the rest of the snapshot, several parts at a time, and proposes them in order. It
// returns nil also when the route has changed, and the caller then continues at the key cursor.
func (t *snapshotTransfer) sendParts(ctx context.Context) error {
	getLimit := func() int {
		if t.route.HasSecondarySender() {
			return t.flow.GetConcurrency() + protocol.SecondaryRangesInFlight
		}
		return t.flow.GetConcurrency()
	}
	start := decodeCursor(t.sent.KeyCursor)
	staged := t.collectStagedParts(ctx, start)
	err := concurrent.RunOrdered(ctx, func(yield func(stagingTask) bool) {
		for _, part := range staged {
			if !t.iterateStagingTasks(start, part.Start, yield) || !yield(t.newReusedTask(part.Chunk)) {
				return
			}
			start = part.End
		}
		t.iterateStagingTasks(start, storage.Cursor{Slot: slot.Count}, yield)
	}, getLimit, t.proposeChunks)
	if ctx.Err() != nil {
		return err
	}
	if failure, isStagingError := errors.AsType[stagingError](err); isStagingError {
		var unreachable string
		if link, isLinkError := errors.AsType[*transfer.LinkError](failure.error); isLinkError {
			unreachable = link.Address
		}
		t.route.HandleFailure(time.Now(), failure.path, failure.chain, unreachable)
	} else if _, isSecondaryError := errors.AsType[secondarySenderError](err); isSecondaryError {
		t.route.SecondarySender = ""
	} else {
		return err
	}
	t.driver.config.Logger.Info("cannot stage a table", "migration", t.spec.ID, "error", err, "next_chain", t.route.ChooseChain(time.Now()))
	return nil
}

func (t *snapshotTransfer) newReusedTask(chunk protocol.Chunk) stagingTask {
	t.reusedPayloads[string(chunk.Data)] = true
	return func(context.Context) ([]protocol.Chunk, error) { return []protocol.Chunk{chunk}, nil }
}

// iterateStagingTasks covers the keys from start to end, and gives the next parts to the secondary sender whenever it has
// capacity. It ends early if the route no longer has a chain.
func (t *snapshotTransfer) iterateStagingTasks(start, end storage.Cursor, yield func(stagingTask) bool) (isComplete bool) {
	if start.Equal(end) {
		return true
	}
	var secondaryParts []storage.Part
	isFirst := true
	for part := range t.snapshot.IterateRange(t.spec.Slots, start, end, int64(protocol.ChoosePartBytes(t.route.Limit))) {
		target := stagingTarget{t.route.ChooseChain(time.Now()), t.route.GetPathLimit()}
		if target.Chain == nil {
			return false
		}
		task := func(ctx context.Context) ([]protocol.Chunk, error) {
			chunk, err := t.stagePart(ctx, part, target)
			return []protocol.Chunk{chunk}, err
		}
		if len(secondaryParts) > 0 || !isFirst && t.route.HasSecondarySender() && t.secondaryTaskCount.Load() < protocol.SecondaryRangesInFlight {
			if secondaryParts = append(secondaryParts, part); len(secondaryParts) < protocol.ChoosePartsPerSecondaryRange(t.route.EstimatedBytes) && !part.End.Equal(end) {
				continue
			}
			task, secondaryParts = t.newSecondaryTask(secondaryParts[0].Start, part.End, target, &t.secondaryTaskCount), nil
		}
		if isFirst = false; !yield(task) {
			return false
		}
	}
	return true
}

// newSecondaryTask counts the task in runningCount until it ends.
func (t *snapshotTransfer) newSecondaryTask(start, end storage.Cursor, target stagingTarget, runningCount *atomic.Int32) stagingTask {
	runningCount.Add(1)
	secondarySender, request := t.route.SecondarySender, rangeRequest{exportRequest{t.spec.Source, t.spec.ID}, target, start, end, t.route.EstimatedBytes}
	return func(ctx context.Context) ([]protocol.Chunk, error) {
		defer runningCount.Add(-1)
		chunks, err := stageRange.Call(ctx, t.driver.config.Endpoint, secondarySender, request)
		if err == nil && (len(chunks) == 0 || !bytes.Equal(chunks[len(chunks)-1].NextKey, encodeCursor(end))) {
			err = errors.New("the secondary sender has not staged the whole key range")
		}
		if err != nil {
			return nil, secondarySenderError{err}
		}
		return chunks, nil
	}
}

func (t *snapshotTransfer) proposeChunks(chunks []protocol.Chunk) error {
	for _, chunk := range chunks {
		if _, err := t.awaitAcks(maxUnacknowledgedParts - 1); err != nil {
			return err
		}
		if t.reusedPayloads[string(chunk.Data)] {
			t.driver.stagedParts.markReused(chunk)
			t.reusedCount++
		}
		if err := t.sendChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}
