package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	messageStream = "messages"

	readBufferBytes  = 64 << 10
	handshakeTimeout = time.Second
)

// redialDelays separate the starts of two dials. A peer that returns dials this member, which ends the delay.
var redialDelays = backoff.Exponential{Min: 5 * time.Millisecond, Max: 2 * time.Second}

// dialer implements core.Dialer.
type dialer struct {
	cancel       context.CancelFunc
	redialSignal signal
}

func (d dialer) Redial() { d.redialSignal.notify() }

func (d dialer) Stop() { d.cancel() }

func (h host) StartDialer(link *core.Link) core.Dialer {
	ctx, cancel := context.WithCancel(h.lifetime)
	d := dialer{cancel, newSignal()}
	h.goroutines.Go(func() { h.runDialer(ctx, link, d.redialSignal) })
	return d
}

// handshake opens a message stream. The recipient answers with one byte, or closes the stream.
type handshake struct {
	Version, SenderID, RecipientID uint64
}

// hasCountsFlag in handshake.Version means that core.ResumptionCounts follow.
const hasCountsFlag = 1 << 32

func (r *Replica) runDialer(ctx context.Context, link *core.Link, redialSignal signal) {
	for delays := redialDelays; ; {
		startedAt := time.Now()
		if stream, err := r.config.Endpoint.DialMessageStream(ctx, link.Peer.Address, formatName(r.config.Group, messageStream)); err == nil {
			stopClosing := context.AfterFunc(ctx, stream.Close)
			counts := queryNode(r, func() core.ResumptionCounts { return r.node.GetResumptionCounts(link) })
			if sendHandshake(stream, handshake{wireVersion, link.OwnID, link.Peer.ID}, counts) == nil {
				r.serveLink(link, counts, &connection{replica: r, stream: stream, peerAddress: link.Peer.Address})
				delays.Reset()
				startedAt = time.Now()
			}
			stopClosing()
			stream.Close()
		}
		select {
		case <-ctx.Done():
			return
		case <-redialSignal:
			delays.Reset()
		case <-time.After(delays.DrawDelay() - time.Since(startedAt)):
		}
	}
}

func sendHandshake(stream *transport.MessageStream, opening handshake, counts core.ResumptionCounts) error {
	defer time.AfterFunc(handshakeTimeout, stream.Close).Stop()
	if counts != (core.ResumptionCounts{}) {
		opening.Version |= hasCountsFlag
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, opening)
	if err == nil && opening.Version&hasCountsFlag != 0 {
		encoded, err = binary.Append(encoded, binary.LittleEndian, counts)
	}
	if err != nil {
		return err
	}
	stream.Send([][]byte{encoded})
	if err := stream.Flush(); err != nil {
		return err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}

func receiveHandshake(stream *transport.MessageStream) (opening handshake, counts core.ResumptionCounts, isValid bool) {
	defer time.AfterFunc(handshakeTimeout, stream.Close).Stop()
	err := binary.Read(stream, binary.LittleEndian, &opening)
	if err == nil && opening.Version&hasCountsFlag != 0 {
		err = binary.Read(stream, binary.LittleEndian, &counts)
	}
	return opening, counts, err == nil && opening.Version&^hasCountsFlag == wireVersion && opening.SenderID != 0 && opening.SenderID != opening.RecipientID
}

// serveLink refuses c if the counts have changed since the handshake sent handshakeCounts.
func (r *Replica) serveLink(link *core.Link, handshakeCounts core.ResumptionCounts, c *connection) {
	var adopted *core.Connection
	r.runStep(func() {
		if r.node.GetResumptionCounts(link) == handshakeCounts {
			adopted = r.node.ConnectLink(link, c)
		}
	})
	if adopted != nil {
		r.readMessages(c, adopted, link.Peer, link.OwnID, core.IsResponse)
	}
}

func (r *Replica) acceptConnection(stream *transport.MessageStream, senderAddress string) {
	opening, counts, isValid := receiveHandshake(stream)
	if !isValid {
		return
	}
	select {
	case <-r.firstCheckDone:
	case <-r.lifetime.Done():
		return
	}
	r.storeResumptionCount(opening.SenderID, counts.Sender)
	// The answer to the handshake precedes all messages.
	c := &connection{replica: r, stream: stream, isWriting: true}
	sender := core.Member{ID: opening.SenderID, Address: senderAddress}
	var adopted *core.Connection
	r.runStep(func() { adopted = r.node.AcceptConnection(sender, opening.RecipientID, counts, c) })
	if adopted == nil {
		return
	}
	stream.Send([][]byte{{wireVersion}})
	c.writeUntilEmpty(nil)
	r.readMessages(c, adopted, sender, opening.RecipientID, core.IsRequest)
}

// readMessages steps the messages of each read together, until the connection ends.
func (r *Replica) readMessages(c *connection, adopted *core.Connection, peer core.Member, ownID uint64, isExpectedType func(raftpb.MessageType) bool) {
	defer r.runStep(func() { r.node.Disconnect(adopted) })
	reader := bufio.NewReaderSize(c, readBufferBytes)
	var messages []*raftpb.Message
	for {
		message, err := readMessage(reader, peer.ID, ownID)
		if err == nil && !isExpectedType(message.GetType()) {
			err = fmt.Errorf("%w: unexpected message type %s", errMalformedFrame, message.GetType())
		}
		if errors.Is(err, errMalformedFrame) {
			r.logger.Error("closing a peer connection", "peer", peer.Address, "error", err)
		}
		if err != nil {
			return
		}
		c.observeTime(message, peer.Address)
		if messages = append(messages, message); hasBufferedFrame(reader) {
			continue
		}
		r.mutex.Lock()
		if !r.node.HasPeriodicTick() {
			r.pollSlowRead() // Each heartbeat would postpone the tick again, unless a read is slow.
		}
		if !r.node.Receive(adopted, messages) {
			r.mutex.Unlock()
			return
		}
		output := r.flushStep()
		// Behind a leader that commits without this follower, a sync for each read would let the input grow without bound.
		if output.NeedsAppend && isWorthAppendingInline(message) && !c.stream.HasUnreadBytes() {
			r.drainAppendQueue()
			output.NeedsAppend = false
		}
		r.finishOutput(output)
		clear(messages)
		messages = messages[:0]
	}
}
