package driver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// snapshotTransfer sends one snapshot of the moving slots, from the destination's key cursor on.
type snapshotTransfer struct {
	*partStager
	stream *stream
	// sent is the destination's progress once the chunks in flight have applied.
	sent          protocol.Progress
	inFlightCount int
	route         protocol.SnapshotRoute
	buffer        effects.Effects
	// mayHaveStagedParts is false until the destination has received a table.
	mayHaveStagedParts bool
	// reusedPayloads identifies the chunks of earlier transfers, of which this one has proposed reusedCount.
	reusedPayloads     map[string]bool
	reusedCount        int
	secondaryTaskCount atomic.Int32
}

// transferSnapshot uses its own connection, so that no control message queues behind a chunk.
func (d *Driver) transferSnapshot(ctx context.Context, spec *api.MigrationSpec, estimatedBytes int64, secondarySender string) (err error) {
	t := &snapshotTransfer{route: protocol.SnapshotRoute{EstimatedBytes: estimatedBytes, SecondarySender: secondarySender}, reusedPayloads: map[string]bool{}}
	if t.stream, err = d.dialImportStream(ctx, spec); err != nil {
		return err
	}
	if err := t.sendEntry(&protocol.Entry{Kind: protocol.KindBeginImport, Epoch: spec.ID, Spec: spec}); err != nil {
		return err
	}
	if t.sent, err = t.awaitAcks(0); err != nil {
		return err
	}
	if t.partStager, err = d.openStager(ctx, spec, estimatedBytes); err != nil {
		return err
	}
	defer t.snapshot.Close()
	d.snapshotFlows.Store(spec.ID, t.flow)
	defer d.snapshotFlows.CompareAndDelete(spec.ID, t.flow)
	defer func(startedAt time.Time) {
		t.logTotals("snapshot transfer ended", "reused_parts", t.reusedCount, "duration", time.Since(startedAt), "error", err)
	}(time.Now())
	for !t.sent.IsSnapshotComplete && err == nil {
		// An abbreviated cursor may repeat keys, which a table must not.
		if cursor := decodeCursor(t.sent.KeyCursor); cursor.Slot != storage.ScriptSlot && !cursor.IsAbbreviated() && t.route.ChooseChain(time.Now()) != nil {
			err = t.sendParts(ctx)
		} else {
			err = t.sendInlineChunk(ctx)
		}
	}
	if err == nil {
		_, err = t.awaitAcks(0)
	}
	return err
}

func (t *snapshotTransfer) sendInlineChunk(ctx context.Context) error {
	chunkBytes, inFlightCount := protocol.ChooseChunkShape(t.route.Limit, t.flow.GetRate())
	chunk := t.readChunk(chunkBytes)
	if _, err := t.awaitAcks(inFlightCount - 1); err != nil {
		return err
	}
	if err := t.flow.WaitToSend(ctx, len(chunk.Data), protocol.ListHealthyReplicas(t.route.Leader, t.route.Followers)...); err != nil {
		return err
	}
	return t.sendChunk(chunk)
}

func (t *snapshotTransfer) sendChunk(chunk protocol.Chunk) error {
	entry := t.sent.AddChunk(chunk)
	entry.Epoch = t.spec.ID
	return t.sendEntry(entry)
}

func (t *snapshotTransfer) sendEntry(entry *protocol.Entry) error {
	t.inFlightCount++
	return t.stream.writeEntry(entry)
}

// awaitAcks reads acknowledgements until at most maxInFlight entries lack one, and returns the
// progress in the last.
func (t *snapshotTransfer) awaitAcks(maxInFlight int) (progress protocol.Progress, err error) {
	for ; t.inFlightCount > maxInFlight; t.inFlightCount-- {
		ack, err := t.stream.readAck()
		if err == nil && ack.Rejection != "" {
			err = errors.New(ack.Rejection)
		}
		if err != nil {
			t.stream.connection.Close() // The chunks in flight are void, so nothing may follow them.
			return progress, err
		}
		if progress, t.route.Limit = ack.Progress, ack.Limit; ack.Leader != "" {
			t.route.Leader, t.route.Followers = ack.Leader, ack.Followers
			t.mayHaveStagedParts = t.mayHaveStagedParts || ack.StagedBytes > 0
		}
	}
	return progress, nil
}

// readChunk reads from the key cursor: first the scripts, then the moving slots. The chunk is
// valid until the next call.
func (t *snapshotTransfer) readChunk(maxBytes int) protocol.Chunk {
	cursor, isLast := t.snapshot.ResolveCursor(decodeCursor(t.sent.KeyCursor)), false
	t.buffer = t.buffer[:0]
	mayReadSlots := true
	if cursor.Slot == storage.ScriptSlot {
		cursor = t.readScripts(cursor.Key, maxBytes)
		// A cursor inside a stored table would keep that from being copied whole.
		mayReadSlots = cursor.Slot != storage.ScriptSlot && t.route.ChooseChain(time.Now()) == nil
	}
	if mayReadSlots {
		t.buffer, cursor, isLast = t.snapshot.ReadChunk(t.buffer, t.spec.Slots, cursor, maxBytes-len(t.buffer))
	}
	return protocol.Chunk{Payload: measureEffects(t.buffer), Snapshot: t.position, NextKey: encodeCursor(cursor), IsLast: isLast}
}

func (t *snapshotTransfer) readScripts(firstKey []byte, maxBytes int) (next storage.Cursor) {
	scripts := t.snapshot.NewIterator(storage.ScriptSlot, firstKey, nil)
	defer scripts.Close()
	for scripts.First(); scripts.Valid(); scripts.Next() {
		if len(t.buffer) >= maxBytes {
			return storage.Cursor{Slot: storage.ScriptSlot, Key: bytes.Clone(scripts.Key())}
		}
		t.buffer = effects.AppendPut(t.buffer, storage.ScriptSlot, scripts.Key(), scripts.Value())
	}
	return storage.Cursor{}
}

func encodeCursor(cursor storage.Cursor) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(cursor.Slot)), cursor.Abbreviate().Key...)
}

func decodeCursor(encoded []byte) storage.Cursor {
	if len(encoded) < 2 {
		return storage.Cursor{Slot: storage.ScriptSlot}
	}
	return storage.Cursor{Slot: slot.ID(binary.BigEndian.Uint16(encoded)), Key: encoded[2:]}
}

const progressEstimateTimeout = 5 * time.Second

func (x *export) EstimateSnapshotFraction(progress protocol.Progress) float64 {
	cursor := decodeCursor(progress.KeyCursor)
	if cursor.Slot == storage.ScriptSlot || x.hasEstimateTimedOut {
		return 0
	}
	fraction, err := readWithTimeout(x, progressEstimateTimeout, func() float64 {
		return x.driver.shard.Store().EstimateFractionBefore(x.spec.Slots, cursor, int64(progress.SnapshotBytes))
	})
	x.hasEstimateTimedOut = err != nil
	return fraction
}

// decodeCursorSlot returns the first slot that the snapshot has not completed at a key cursor.
func decodeCursorSlot(encoded []byte) slot.ID {
	if id := decodeCursor(encoded).Slot; id < slot.Count {
		return id
	}
	return 0
}
