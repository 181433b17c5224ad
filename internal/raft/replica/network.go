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

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	messageStream = "messages"

	readBufferBytes  = 64 << 10
	handshakeTimeout = time.Second
	minRedialDelay   = 5 * time.Millisecond
	maxRedialDelay   = 250 * time.Millisecond
	// A member that has not answered for inactiveTicks is inactive. After redialTicks its connection
	// is replaced, because TCP's retransmission backoff would outlast a healed partition.
	inactiveTicks = 10
	redialTicks   = 20
)

type networkState struct {
	// links and accepted are keyed by member ID. A sender need not be a known member yet.
	links    map[uint64]*link
	accepted map[uint64]*connection
	// unflushed is written to when the mutex is released.
	unflushed []*connection
}

// link keeps a connection to another member open, so an election never waits for a dial.
type link struct {
	cancel       context.CancelFunc
	redialSignal signal
	connection   *connection
	// unansweredTicks counts the ticks since the first request after the last response.
	unansweredTicks    int
	isAwaitingResponse bool
	// lastAppend was sent on connection, appendTicks ago.
	lastAppend  sentAppend
	appendTicks int
	condition   followerCondition
	// deferredAppend has no entries. The next append supersedes it, or the next tick sends it.
	deferredAppend *raftpb.Message
}

// followerCondition travels in the fields of a heartbeat response that Raft does not use.
type followerCondition struct {
	appliedIndex uint64
	isDiskFull   bool
}

func (c followerCondition) attachTo(response *raftpb.Message) {
	response.Commit, response.Reject = &c.appliedIndex, &c.isDiskFull
}

func readFollowerCondition(response *raftpb.Message) followerCondition {
	return followerCondition{appliedIndex: response.GetCommit(), isDiskFull: response.GetReject()}
}

type sentAppend struct{ term, previousIndex, lastIndex uint64 }

// updateLinks makes the links match the membership.
func (r *Replica) updateLinks() {
	n := &r.network
	if n.links == nil {
		n.links, n.accepted = map[uint64]*link{}, map[uint64]*connection{}
	}
	for id, l := range n.links {
		if r.metadata.Membership.findMember(id) == nil {
			l.cancel()
			delete(n.links, id)
		}
	}
	for _, peer := range r.metadata.Membership.Members {
		if ownID := r.metadata.MemberID; peer.ID != ownID && n.links[peer.ID] == nil {
			ctx, cancel := context.WithCancel(r.lifetime)
			l := &link{cancel: cancel, redialSignal: newSignal()}
			n.links[peer.ID] = l
			r.goroutines.Go(func() { r.runLink(ctx, l, ownID, peer) })
		}
	}
}

func (r *Replica) closeNetwork() {
	for _, l := range r.network.links {
		l.cancel()
		r.dropConnection(l.connection)
	}
	for _, c := range r.network.accepted {
		r.dropConnection(c)
	}
	r.network = networkState{}
}

// dropConnection guarantees that no further message of c, which may be nil, reaches the node.
func (r *Replica) dropConnection(c *connection) {
	if c == nil || c.isDropped {
		return
	}
	c.isDropped = true
	go c.stream.Close() // It waits for a read in progress.
	if r.network.accepted[c.memberID] == c {
		delete(r.network.accepted, c.memberID)
	}
	if l := r.network.links[c.memberID]; l != nil && l.connection == c {
		l.connection, l.deferredAppend, l.lastAppend = nil, nil, sentAppend{}
		if r.isLeader() {
			r.node.ReportUnreachable(c.memberID)
		}
	}
}

func (r *Replica) isMemberActive(id uint64) bool {
	l := r.network.links[id]
	return l != nil && l.connection != nil && l.unansweredTicks < inactiveTicks
}

func (r *Replica) tickLinks() {
	for _, l := range r.network.links {
		l.appendTicks++
		switch {
		case l.connection == nil:
		case l.connection.hasRead.Swap(false) || !r.isLeader() && r.softState.Lead != 0:
			l.unansweredTicks, l.isAwaitingResponse = 0, false
		case l.isAwaitingResponse:
			if l.unansweredTicks++; l.unansweredTicks >= redialTicks {
				r.dropConnection(l.connection)
			}
		}
	}
}

// sendMessage drops the message if there is no connection; Raft repeats what matters.
func (r *Replica) sendMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp {
		followerCondition{appliedIndex: r.appliedIndex, isDiskFull: r.isOwnDiskFull.Load()}.attachTo(message)
	}
	if isResponseType(message.GetType()) {
		r.enqueueMessage(r.network.accepted[message.GetTo()], message)
		return
	}
	l := r.network.links[message.GetTo()]
	if l == nil || l.connection == nil {
		return
	}
	if message.GetType() == raftpb.MsgApp && !l.admitAppend(message, r.config.AnnouncesCommits) {
		return
	}
	l.isAwaitingResponse = true
	r.enqueueMessage(l.connection, message)
}

// admitAppend filters the appends that the connection has in effect delivered already.
func (l *link) admitAppend(message *raftpb.Message, announcesCommits bool) bool {
	sent := sentAppend{message.GetTerm(), message.GetIndex(), message.GetIndex() + uint64(len(message.GetEntries()))}
	switch isEmpty := sent.lastIndex == sent.previousIndex; {
	case isEmpty && !announcesCommits && sent.term == l.lastAppend.term && sent.lastIndex == l.lastAppend.lastIndex:
		// Raft announces every commit in an append of its own, which would double the packets.
		l.deferredAppend = message
		return false
	case sent.term == l.lastAppend.term && sent.previousIndex == l.lastAppend.previousIndex && !isEmpty &&
		l.lastAppend.lastIndex > sent.previousIndex && l.appendTicks < inactiveTicks:
		// Raft repeats an unanswered probe after every heartbeat, and so with every read round.
		return false
	}
	l.lastAppend, l.appendTicks, l.deferredAppend = sent, 0, nil
	return true
}

func (r *Replica) sendDeferredAppends() {
	for _, l := range r.network.links {
		if l.deferredAppend != nil && l.deferredAppend.GetTerm() == r.state.Term {
			r.enqueueMessage(l.connection, l.deferredAppend)
		}
		l.deferredAppend = nil
	}
}

func (r *Replica) enqueueMessage(c *connection, message *raftpb.Message) {
	if c != nil && c.enqueue(message) {
		r.network.unflushed = append(r.network.unflushed, c)
	}
}

// handshake opens a message stream. The recipient answers with one byte, or closes the stream.
type handshake struct {
	Version, SenderID, RecipientID uint64
}

func (r *Replica) runLink(ctx context.Context, l *link, ownID uint64, peer member) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		if stream, err := r.config.Endpoint.DialMessageStream(ctx, peer.Address, formatName(r.config.Group, messageStream)); err == nil {
			stopClosing := context.AfterFunc(ctx, stream.Close)
			if sendHandshake(stream, handshake{wireVersion, ownID, peer.ID}) == nil {
				delay = minRedialDelay
				r.serveLink(ctx, l, &connection{replica: r, stream: stream, memberID: peer.ID, address: peer.Address}, ownID)
			}
			stopClosing()
			stream.Close()
		}
		select {
		case <-ctx.Done():
			return
		case <-l.redialSignal:
		case <-time.After(delay):
		}
	}
}

func sendHandshake(stream *transport.MessageStream, opening handshake) error {
	defer time.AfterFunc(handshakeTimeout, stream.Close).Stop()
	encoded, err := binary.Append(nil, binary.LittleEndian, opening)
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

func receiveHandshake(stream *transport.MessageStream) (opening handshake, isValid bool) {
	defer time.AfterFunc(handshakeTimeout, stream.Close).Stop()
	err := binary.Read(stream, binary.LittleEndian, &opening)
	return opening, err == nil && opening.Version == wireVersion && opening.SenderID != 0 && opening.SenderID != opening.RecipientID
}

func (r *Replica) serveLink(ctx context.Context, l *link, c *connection, ownID uint64) {
	r.mutex.Lock()
	if ctx.Err() != nil {
		r.mutex.Unlock()
		return
	}
	l.connection, l.unansweredTicks, l.isAwaitingResponse = c, 0, false
	if r.isLeader() {
		// The response restarts replication without waiting for the next tick.
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(c.memberID), Term: new(r.state.Term)})
	}
	r.processAndUnlock()
	r.readMessages(c, ownID, isResponseType)
	r.mutex.Lock()
	r.dropConnection(c)
	r.processAndUnlock()
}

func (r *Replica) acceptConnection(stream *transport.MessageStream, senderAddress string) {
	opening, isValid := receiveHandshake(stream)
	if !isValid {
		return
	}
	select {
	case <-r.fencing.firstCheckDone:
	case <-r.lifetime.Done():
		return
	}
	c := &connection{replica: r, stream: stream, memberID: opening.SenderID, address: senderAddress}
	c.isWriting = true // The answer to the handshake precedes all messages.
	if !r.adoptConnection(c, opening.RecipientID) {
		return
	}
	stream.Send([][]byte{{wireVersion}})
	c.writeUntilEmpty(nil)
	r.readMessages(c, opening.RecipientID, isRequestType)
	r.mutex.Lock()
	defer r.processAndUnlock()
	if !c.isDropped && c.memberID == r.softState.Lead {
		r.suspectLeader("its connection was closed")
	}
	r.dropConnection(c)
}

func (r *Replica) adoptConnection(c *connection, recipientID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.node == nil || recipientID != r.metadata.MemberID {
		return false
	}
	r.dropConnection(r.network.accepted[c.memberID])
	r.network.accepted[c.memberID] = c
	if l := r.network.links[c.memberID]; l != nil && l.connection == nil {
		l.redialSignal.notify()
	}
	return true
}

// readMessages steps the messages of each read together, until the connection ends.
func (r *Replica) readMessages(c *connection, ownID uint64, isExpectedType func(raftpb.MessageType) bool) {
	reader := bufio.NewReaderSize(c, readBufferBytes)
	var messages []*raftpb.Message
	for {
		message, err := readMessage(reader, c.memberID, ownID)
		if err == nil && !isExpectedType(message.GetType()) {
			err = fmt.Errorf("%w: unexpected message type %s", errMalformedFrame, message.GetType())
		}
		if errors.Is(err, errMalformedFrame) {
			r.logger.Error("closing a peer connection", "peer", c.address, "error", err)
		}
		if err != nil {
			return
		}
		if messages = append(messages, message); hasBufferedFrame(reader) {
			continue
		}
		r.mutex.Lock()
		if c.isDropped {
			r.mutex.Unlock()
			return
		}
		c.hasDelivered = true
		for _, message := range messages {
			r.receiveMessage(message)
		}
		r.adjustTick(c, message)
		work := r.processAndFlush()
		if work.needsAppend && isWorthAppendingInline(message) {
			r.drainAppendQueue()
			work.needsAppend = false
		}
		r.wakeWorkers(work)
		work.runCallbacks()
		clear(messages)
		messages = messages[:0]
	}
}

func readMessage(reader *bufio.Reader, senderID, recipientID uint64) (*raftpb.Message, error) {
	body, err := readFrame(reader, nil, maxFrameBytes)
	if err != nil {
		return nil, err
	}
	return decodeMessage(body, senderID, recipientID)
}
