package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/storage"
)

// A snapshot stream is a frame with the offer, the answer, frames of data, an empty frame, and
// the final answer. The data goes straight into StateMachine.Restore, and is never spooled.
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

// snapshotDescriptor says where a snapshot continues the log.
type snapshotDescriptor struct {
	Position   raftlog.Position `json:"position"`
	Membership membership       `json:"membership"`
}

type snapshotOffer struct {
	Version     int                `json:"version"`
	RecipientID uint64             `json:"recipient_id"`
	Descriptor  snapshotDescriptor `json:"descriptor"`
	// HasQuorumWithoutRecipient permits the recipient to give up its state if the snapshot needs the space.
	HasQuorumWithoutRecipient bool `json:"has_quorum_without_recipient,omitzero"`
}

func (r *Replica) startSendingSnapshot(recipientID uint64) {
	ctx, address := r.leadership.ctx, r.findMemberAddress(recipientID)
	if ctx == nil {
		return
	}
	r.goroutines.Go(func() {
		status := raft.SnapshotFinish
		if err := r.sendSnapshot(ctx, recipientID, address); err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot send a snapshot", "peer", address, "error", err)
			status = raft.SnapshotFailure
			select {
			case <-time.After(snapshotRetryDelay):
			case <-ctx.Done():
			}
		}
		r.mutex.Lock()
		defer r.processAndUnlock()
		if ctx.Err() == nil {
			r.node.ReportSnapshot(recipientID, status)
		}
	})
}

func (r *Replica) sendSnapshot(ctx context.Context, recipientID uint64, address string) error {
	socket, err := r.config.Endpoint.DialStream(ctx, address, formatName(r.config.Group, snapshotStream))
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()

	var snapshot Snapshot
	offer := snapshotOffer{Version: wireVersion, RecipientID: recipientID, HasQuorumWithoutRecipient: r.hasQuorumWithout(recipientID)}
	if err := r.runOnApplier(ctx, func() (err error) {
		offer.Descriptor.Membership, offer.Descriptor.Position.Index = r.metadata.Membership, r.appliedIndex
		if offer.Descriptor.Position.Term, err = r.log.Term(r.appliedIndex); err == nil {
			snapshot, err = r.config.StateMachine.TakeSnapshot()
		}
		return err
	}); err != nil {
		return err
	}
	defer snapshot.Close()
	if index := offer.Descriptor.Position.Index; snapshot.GetIndex() != index {
		return fmt.Errorf("the state machine's snapshot has index %d, expected %d", snapshot.GetIndex(), index)
	}

	startedAt, frames := time.Now(), frameWriter{socket}
	answer, err := frames.exchangeFrame(encodeJSON(offer))
	if err != nil || answer == answerInstalled {
		return err
	}
	buffered := bufio.NewWriterSize(frames, snapshotChunkBytes)
	byteCount, err := snapshot.WriteTo(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err == nil {
		_, err = frames.exchangeFrame(nil)
	}
	if err == nil {
		r.logger.Info("sent a snapshot", "peer", address, "index", snapshot.GetIndex(), "bytes", byteCount, "duration", time.Since(startedAt))
	}
	return err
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
	body      []byte
	remaining []byte
	err       error
}

func (f *frameReader) receiveFrame() ([]byte, error) {
	err := f.socket.SetReadDeadline(time.Now().Add(snapshotReadTimeout))
	if err == nil {
		f.body, err = readFrame(f.reader, f.body, snapshotChunkBytes)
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

func (r *Replica) acceptSnapshot(socket net.Conn, senderAddress string) {
	defer context.AfterFunc(r.lifetime, func() { _ = socket.Close() })()
	frames := &frameReader{socket: socket, reader: bufio.NewReader(socket)}
	var offer snapshotOffer
	body, err := frames.receiveFrame()
	if err == nil {
		err = json.Unmarshal(body, &offer)
	}
	if err == nil {
		err = r.runOnApplier(r.lifetime, func() error { return r.installSnapshot(offer, frames) })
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

// installSnapshot runs on the apply goroutine. A snapshot holds only committed state, so it is valid
// in any term, and the node keeps voting while it arrives.
func (r *Replica) installSnapshot(offer snapshotOffer, frames *frameReader) error {
	descriptor := offer.Descriptor
	r.mutex.Lock()
	isAcceptable := r.node != nil && !r.isLeader() && !r.recovery.isStale
	r.mutex.Unlock()
	if err := descriptor.Membership.validate(); err != nil {
		return err
	}
	if offer.Version != wireVersion || offer.RecipientID != r.metadata.MemberID || !isAcceptable {
		return fmt.Errorf("this replica does not accept a snapshot of version %d for member %d", offer.Version, offer.RecipientID)
	}
	if descriptor.Position.Index <= r.appliedIndex {
		return nil
	}

	r.setRestoring(true)
	defer r.setRestoring(false)
	updated := r.metadata
	updated.PendingSnapshot = &descriptor
	if err := r.saveMetadata(updated); err != nil {
		r.stopFatally(err)
		return err
	}
	if _, err := frames.socket.Write([]byte{answerSendData}); err != nil {
		return err
	}
	previousIndex := r.config.StateMachine.GetAppliedIndex()
	err := r.config.StateMachine.Restore(descriptor.Position.Index, frames)
	if err != nil && r.config.StateMachine.GetAppliedIndex() == previousIndex {
		if offer.HasQuorumWithoutRecipient && errors.Is(err, storage.ErrOldStateTooLarge) {
			r.stopFatally(err)
		}
		return err
	}
	if err == nil {
		r.stopNode()
		err = r.finishSnapshot()
	}
	if err == nil {
		r.mutex.Lock()
		voteFloor := r.recovery.voteFloor
		r.mutex.Unlock()
		err = r.startNode(voteFloor)
	}
	if err != nil {
		r.stopFatally(fmt.Errorf("install the snapshot at index %d: %w", descriptor.Position.Index, err))
		return err
	}
	r.logger.Info("installed a snapshot", "index", descriptor.Position.Index)
	return nil
}

func (r *Replica) setRestoring(isRestoring bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recovery.isRestoring = isRestoring
}

// finishSnapshot makes the log continue the restored state machine. The node must be stopped.
func (r *Replica) finishSnapshot() error {
	updated, descriptor := r.metadata, r.metadata.PendingSnapshot
	updated.PendingSnapshot = nil
	if descriptor.Membership.Index > updated.Membership.Index {
		updated.Membership = descriptor.Membership
	}
	if r.log.Contains(descriptor.Position) {
		// The entries after it may have been acknowledged.
		r.setAppliedIndex(descriptor.Position.Index)
		return r.saveMetadata(updated)
	}
	state := r.log.GetState()
	if state.Term < descriptor.Position.Term {
		state = raftlog.State{Term: descriptor.Position.Term}
	}
	state.Commit = descriptor.Position.Index
	return r.resetLog(descriptor.Position, state, updated)
}
