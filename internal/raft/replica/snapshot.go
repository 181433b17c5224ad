package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/storage"
)

// A snapshot stream is a frame with the offer, the answer, frames of data, an empty frame, and
// the final answer. The data goes straight into StateMachine.Restore.
const (
	snapshotStream = "snapshot"

	snapshotChunkBytes = 256 << 10
	// A silent sender blocks the recipient's apply goroutine for at most snapshotReadTimeout.
	snapshotReadTimeout = 10 * time.Second
	// snapshotWriteTimeout also covers the recipient's pauses to flush or ingest files.
	snapshotWriteTimeout = 2 * time.Minute
	snapshotRetryDelay   = 200 * time.Millisecond

	answerSendData  = 1
	answerInstalled = 2
)

type snapshotOffer struct {
	Version     int                     `json:"version"`
	RecipientID uint64                  `json:"recipient_id"`
	Descriptor  core.SnapshotDescriptor `json:"descriptor"`
	// HasQuorumWithoutRecipient permits the recipient to give up its state if the snapshot needs the space.
	HasQuorumWithoutRecipient bool `json:"has_quorum_without_recipient,omitzero"`
	// IsUnverified keeps the recipient unverified.
	IsUnverified bool `json:"is_unverified,omitzero"`
}

func (h host) SendSnapshot(recipient core.Member) {
	var err error
	h.runDuringLeadership(func(ctx context.Context) {
		var isNeeded bool
		if isNeeded, err = h.requestAdmission(ctx, recipient); isNeeded {
			err = h.sendSnapshot(ctx, recipient.ID, recipient.Address)
		}
		if err != nil && ctx.Err() == nil {
			if !errors.Is(err, errNotAdmitted) {
				h.logger.Warn("cannot send a snapshot", "peer", recipient.Address, "error", err)
			}
			// Recipients that have refused each other ask again at different times.
			_ = clock.Sleep(ctx, snapshotRetryDelay/2+rand.N(snapshotRetryDelay)) // The end of ctx also skips the report.
		}
	}, func() { h.node.ReportSnapshot(recipient.ID, err == nil) })
}

// sendSnapshot outlasts leadership once the recipient has accepted the snapshot, which is valid in any term.
// Only the leader can spool entries, so a transfer that needs that ends with leadership.
func (r *Replica) sendSnapshot(leadership context.Context, recipientID uint64, address string) error {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	var startedSpooler atomic.Pointer[spoolSender]
	defer context.AfterFunc(leadership, func() {
		if spooler := startedSpooler.Load(); spooler == nil || spooler.hasSpooled.Load() {
			cancel()
		}
	})()
	socket, err := r.config.Endpoint.DialStream(ctx, address, formatName(r.config.Group, snapshotStream))
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()

	var snapshot Snapshot
	offer := snapshotOffer{Version: wireVersion, RecipientID: recipientID}
	if err := r.runOnApplier(ctx, func() (err error) {
		r.runStep(func() {
			offer.HasQuorumWithoutRecipient = r.node.HasQuorumWithout(recipientID)
			offer.IsUnverified = r.node.GetStatus().IsUnverified
			offer.Descriptor, err = r.node.DescribeSnapshot()
		})
		if err == nil {
			snapshot, err = r.config.StateMachine.TakeSnapshot()
		}
		return err
	}); err != nil {
		return err
	}
	closeSnapshot := sync.OnceFunc(snapshot.Close)
	defer closeSnapshot()
	if index := offer.Descriptor.Position.Index; snapshot.GetIndex() != index {
		return fmt.Errorf("the state machine's snapshot has index %d, expected %d", snapshot.GetIndex(), index)
	}

	encodedOffer, err := json.Marshal(offer)
	if err != nil {
		return err
	}
	startedAt, frames := time.Now(), frameWriter{socket}
	answer, err := frames.exchangeFrame(encodedOffer)
	if err != nil || answer == answerInstalled {
		return err
	}
	r.runStep(func() { r.node.RecordSnapshotStart(recipientID) })
	spooler := r.startSpoolSender(leadership, core.Member{ID: recipientID, Address: address}, snapshot.GetIndex())
	startedSpooler.Store(spooler)
	defer spooler.stopSending()
	byteCount, err := writeSnapshot(ctx, snapshot, address, frames, spooler.yieldLink)
	if err == nil {
		_, err = frames.exchangeFrame(nil)
	}
	if err == nil {
		r.logger.Info("sent a snapshot", "peer", address, "index", snapshot.GetIndex(), "bytes", byteCount, "duration", time.Since(startedAt))
		closeSnapshot()
		spooler.finishTransfer()
	}
	return err
}

func writeSnapshot(ctx context.Context, snapshot Snapshot, recipient string, stream io.Writer, yieldLink func()) (int64, error) {
	if bulk, isBulk := snapshot.(BulkSnapshot); isBulk {
		return bulk.SendTo(ctx, recipient, stream, yieldLink)
	}
	return snapshot.WriteTo(stream)
}

// frameWriter splits a byte stream into frames that are not empty.
type frameWriter struct{ socket net.Conn }

func (w frameWriter) Write(data []byte) (count int, err error) {
	for count < len(data) {
		chunk := data[count:min(len(data), count+snapshotChunkBytes)]
		if err := w.sendFrame(chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

func (w frameWriter) sendFrame(body []byte) error {
	if err := w.socket.SetDeadline(time.Now().Add(snapshotWriteTimeout)); err != nil {
		return err
	}
	return writeFrame(w.socket, body)
}

func (w frameWriter) exchangeFrame(body []byte) (answer byte, err error) {
	if err := w.sendFrame(body); err != nil {
		return 0, err
	}
	var buffer [1]byte
	if _, err := io.ReadFull(w.socket, buffer[:]); err != nil {
		return 0, fmt.Errorf("the peer did not accept the snapshot: %w", err)
	}
	return buffer[0], nil
}

// frameReader joins frames into a byte stream. It returns io.EOF only at the empty frame.
type frameReader struct {
	socket    net.Conn
	reader    *bufio.Reader
	maxBytes  int
	body      []byte
	remaining []byte
	err       error
}

func (f *frameReader) receiveFrame() ([]byte, error) {
	err := f.socket.SetReadDeadline(time.Now().Add(snapshotReadTimeout))
	if err == nil {
		f.body, err = readFrame(f.reader, f.body, f.maxBytes)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return f.body, err
}

func (f *frameReader) Read(buffer []byte) (int, error) {
	if len(f.remaining) == 0 && f.err == nil {
		if f.remaining, f.err = f.receiveFrame(); f.err == nil && len(f.remaining) == 0 {
			f.err = io.EOF
		}
	}
	if f.err != nil {
		return 0, f.err
	}
	count := copy(buffer, f.remaining)
	f.remaining = f.remaining[count:]
	return count, nil
}

func (h host) CancelRestore() {
	if h.cancelRestore != nil {
		h.cancelRestore()
	}
}

func (r *Replica) acceptSnapshot(socket net.Conn, senderAddress string) {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	frames := &frameReader{socket: socket, reader: bufio.NewReader(socket), maxBytes: snapshotChunkBytes}
	var offer snapshotOffer
	body, err := frames.receiveFrame()
	if err == nil {
		err = json.Unmarshal(body, &offer)
	}
	if err == nil {
		end := r.countSnapshot()
		err = r.runOnApplier(r.lifetime, func() error { return r.installSnapshot(offer, frames, cancel) })
		if err == nil {
			r.installedIndex.Store(offer.Descriptor.Position.Index)
		}
		end()
	}
	if err == nil {
		// Closing with unread data would reset the connection, and lose the answer.
		if _, err = socket.Write([]byte{answerInstalled}); err == nil {
			_, _ = io.Copy(io.Discard, frames)
		}
	}
	if err != nil && r.lifetime.Err() == nil {
		r.logger.Warn("cannot receive a snapshot", "peer", senderAddress, "error", err)
	}
}

// installSnapshot runs on the apply goroutine.
func (r *Replica) installSnapshot(offer snapshotOffer, frames *frameReader, cancel context.CancelFunc) (err error) {
	if offer.Version != wireVersion {
		return fmt.Errorf("unsupported snapshot version %d, expected %d", offer.Version, wireVersion)
	}
	descriptor := offer.Descriptor
	var metadata []byte
	r.runStep(func() {
		r.cancelRestore = cancel
		metadata, err = r.node.BeginRestore(offer.RecipientID, descriptor)
	})
	if metadata == nil {
		return err
	}
	return r.restoreStateMachine(metadata, descriptor.Position.Index, offer.HasQuorumWithoutRecipient, offer.IsUnverified, func() (io.Reader, error) {
		_, err := frames.socket.Write([]byte{answerSendData})
		return frames, err
	})
}

// restoreStateMachine follows BeginRestore or BeginSalvage on the apply goroutine.
func (r *Replica) restoreStateMachine(metadata []byte, index uint64, mayDiscardState, isUnverified bool, openStream func() (io.Reader, error)) error {
	defer r.runStep(r.node.EndRestore)
	if err := r.log.SaveMetadata(metadata); err != nil {
		r.stopFatally(err)
		return err
	}
	stream, err := openStream()
	if err != nil {
		return err
	}
	previousIndex := r.config.StateMachine.GetAppliedIndex()
	if isUnverified {
		err = r.config.RunUnverifiedRestore(func() error {
			r.runStep(func() { r.node.SetUnverified(true) })
			return r.config.StateMachine.Restore(index, stream)
		})
	} else {
		err = r.config.StateMachine.Restore(index, stream)
	}
	if err != nil && r.config.StateMachine.GetAppliedIndex() == previousIndex {
		if mayDiscardState && errors.Is(err, storage.ErrOldStateTooLarge) {
			r.stopFatally(err)
		}
		return err
	}
	if err == nil {
		err = r.executeTransition(core.MakeSnapshotTransition())
	}
	if err != nil {
		r.stopFatally(fmt.Errorf("install the snapshot at index %d: %w", index, err))
		return err
	}
	r.logger.Info("installed a snapshot", "index", index)
	return nil
}
