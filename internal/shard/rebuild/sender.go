// Package rebuild carries a snapshot of a whole store to a replica that its leader's log cannot catch
// up. The tables of a large one travel as those of a migration do, beside Raft's snapshot stream.
package rebuild

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

// The stream of a small snapshot is a chunk stream of all slots, as in format version 1. That of a large one is
//
//	magic, the name of the transfer (JSON), spaces while the tables travel, a manifest (JSON),
//	a chunk stream of the pseudo-slots
const (
	streamMagic = "SKT2"
	// minTableBytes is the size below which the syncs of tables cost more than they save.
	minTableBytes = 4 << 20
	// partBytes is the size of a part without a base.
	partBytes = 16 << 20

	keepaliveInterval = 500 * time.Millisecond
	// linkTimeout is long, because a rebuild has no other route to take.
	linkTimeout = 2 * time.Minute
	// A table is sent again after a failed connection, so that this does not restart the rebuild.
	retryDelay, retryDuration = 10 * time.Millisecond, 10 * time.Second
)

// tableID is the header of a table in the transfer.
type tableID struct {
	Part    uint `json:"part"`
	IsDelta bool `json:"is_delta,omitzero"`
}

type sentTable struct {
	tableID
	transfer.Digest
}

// manifest lists the tables that the recipient holds durably.
type manifest struct {
	Tables []sentTable `json:"tables"`
	// Slots includes every slot that has keys in them.
	Slots slot.Set `json:"slots"`
}

// Snapshot implements replica.BulkSnapshot.
type Snapshot struct {
	*storage.Snapshot
	Endpoint *transport.Endpoint
	// Regulator, if set, paces the tables.
	Regulator *transfer.Regulator
	// MeasureRetainedLog is replica.Replica.MeasureRetainedLog. Regulator requires it.
	MeasureRetainedLog func(index uint64) (usedBytes, maxBytes int64)
}

// SendTo writes the stream that Restore reads on recipient, and returns the bytes of the stream and the tables.
func (s Snapshot) SendTo(ctx context.Context, recipient string, stream io.Writer, yieldLink func()) (int64, error) {
	if err := s.WaitUntilReadable(ctx); err != nil {
		return 0, err
	}
	if s.EstimateBytes() < minTableBytes {
		return s.WriteTo(stream)
	}
	name := "rebuild/" + rand.Text()
	if err := writeJSON(stream, streamMagic, name); err != nil {
		return 0, err
	}
	sent := manifest{Slots: s.ListStoredSlots()}
	err := runWithKeepalives(ctx, stream, func(ctx context.Context) (err error) {
		sent.Tables, err = s.sendTables(ctx, recipient, name, yieldLink)
		return err
	})
	if err == nil {
		err = writeJSON(stream, "", sent)
	}
	if err != nil {
		return 0, err
	}
	byteCount, err := s.WriteSlots(stream, slot.Set{})
	for _, table := range sent.Tables {
		byteCount += table.FileBytes
	}
	return byteCount, err
}

func writeJSON(stream io.Writer, prefix string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = stream.Write(append([]byte(prefix), encoded...))
	}
	return err
}

// runWithKeepalives keeps the recipient from timing out on stream, and cancels task once it has left.
func runWithKeepalives(ctx context.Context, stream io.Writer, task func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	result := make(chan error, 1)
	go func() {
		defer cancel(nil)
		result <- task(ctx)
	}()
	for clock.Sleep(ctx, keepaliveInterval) == nil {
		if _, err := io.WriteString(stream, " "); err != nil {
			cancel(err)
		}
	}
	return <-result
}

func (s Snapshot) sendTables(ctx context.Context, recipient, name string, yieldLink func()) (tables []sentTable, _ error) {
	var options transfer.FlowOptions
	if s.Regulator != nil {
		options.GetMinRate = s.newMinRateSource()
	}
	sender := tableSender{
		transfer.NewSender[tableID](s.Endpoint, name, linkTimeout), s.Regulator.NewFlow(options), recipient, yieldLink,
	}
	defer sender.Close()
	tasks := func(yield func(concurrent.Task[[]sentTable]) bool) {
		var partCount uint
		for part := range s.IterateParts(slot.NewFullSet(), storage.Cursor{}, partBytes) {
			number := partCount
			if partCount++; !yield(func(ctx context.Context) ([]sentTable, error) { return sender.sendPart(ctx, number, part) }) {
				return
			}
		}
	}
	err := concurrent.RunOrdered(ctx, tasks, sender.flow.GetConcurrency, func(sent []sentTable) error {
		tables = append(tables, sent...)
		return nil
	})
	return tables, err
}

type tableSender struct {
	*transfer.Sender[tableID]
	flow      *transfer.Flow
	recipient string
	yieldLink func()
}

// yieldingWriter calls yieldLink before each write.
type yieldingWriter struct {
	io.Writer
	yieldLink func()
}

func (w yieldingWriter) Write(data []byte) (int, error) {
	w.yieldLink()
	return w.Writer.Write(data)
}

func (s tableSender) sendPart(ctx context.Context, number uint, part storage.Part) (tables []sentTable, _ error) {
	for layer, writeTable := range []func(io.Writer) (storage.TableSummary, error){part.WriteBase, part.WriteDelta} {
		id := tableID{Part: number, IsDelta: layer > 0}
		digest, err := s.sendTable(ctx, id, func(writer io.Writer) error {
			_, err := writeTable(yieldingWriter{writer, s.yieldLink})
			return err
		})
		if err != nil {
			return nil, err
		} else if digest.FileBytes > 0 {
			tables = append(tables, sentTable{id, digest})
		}
	}
	return tables, nil
}

// sendTable also retries until the recipient has read the name of the transfer.
func (s tableSender) sendTable(ctx context.Context, id tableID, write func(io.Writer) error) (transfer.Digest, error) {
	for deadline := time.Now().Add(retryDuration); ; {
		digest, err := s.Send(ctx, s.flow, []string{s.recipient}, id, write)
		_, isLinkError := errors.AsType[*transfer.LinkError](err)
		if !isLinkError && !transport.HasCode(err, transport.CodeUnavailable) || time.Now().After(deadline) || clock.Sleep(ctx, retryDelay) != nil {
			return digest, err
		}
	}
}
