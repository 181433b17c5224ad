package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/degradation"
)

// A member that has not answered for inactiveTicks is inactive. After redialTicks its connection is
// replaced, because TCP's retransmission backoff would outlast a healed partition.
const (
	inactiveTicks = 10
	redialTicks   = 20
)

// Stream is an ordered byte stream to a peer. No method may block or call the Node.
type Stream interface {
	// Send may drop an unsent message for which IsSuperseded holds.
	Send(message *raftpb.Message)
	// TakeActivity reports whether a byte has arrived since the last call, or the reader is too busy to tell.
	TakeActivity() bool
	// TakeSegmentCounts returns what this end has sent since the last call.
	TakeSegmentCounts() degradation.SegmentCounts
	degradation.Socket
	// SetPacing lets appends and heartbeats wait until interval after the previous write.
	SetPacing(interval time.Duration)
	Close()
}

// Dialer connects a Link. No method may block or call the Node.
type Dialer interface {
	// Redial skips the delay before the next attempt.
	Redial()
	Stop()
}

// Connection carries the requests of the member that dialed it, and their responses. So the traffic
// between a leader and a follower uses one socket, and TCP acknowledgements ride on data.
type Connection struct {
	stream       Stream
	memberID     uint64
	address      string
	isDropped    bool
	hasDelivered bool
}

type networkState struct {
	links []*Link
	// The sender of an accepted connection need not be a known member yet.
	accepted []*Connection
}

// Link keeps a connection to another member open, so an election never waits for a dial.
type Link struct {
	// OwnID and Peer never change.
	OwnID uint64
	Peer  Member

	dialer     Dialer
	connection *Connection
	// isSilent means that the last connection timed out. A process that has exited closes it instead.
	isSilent bool
	// unansweredTicks counts the ticks since the first request after the last response.
	unansweredTicks    int
	isAwaitingResponse bool
	// silentTicks counts the leader's ticks since the last byte, with or without a connection.
	silentTicks int
	// returnTicks counts down from routerReconnectTicks once the peer answers the leader again.
	returnTicks int
	// lastAppend was sent on connection, appendTicks ago.
	lastAppend  sentAppend
	appendTicks int
	condition   followerCondition
	// answeredTerm is the term of the last response to an append or a heartbeat.
	answeredTerm uint64
	// conditionTerm is the term in which the peer has reported its condition.
	conditionTerm uint64
	// inheritedIndex is Node.retainedIndex at the start of this leadership, or 0.
	inheritedIndex uint64
	// isUnverified means that no heartbeat response has arrived since the last JoinRequest.
	isUnverified bool
	// deferredAppend has no entries. The next append supersedes it, or the next tick sends it.
	deferredAppend *raftpb.Message
	measurements   degradation.Peer
}

type sentAppend struct{ term, previousIndex, lastIndex uint64 }

// followerCondition is part of the wire format of a heartbeat response. The library never sees it.
type followerCondition struct {
	appliedIndex uint64
	isDiskFull   bool
	isLogOnly    bool
	// isDelayed means that the follower has recently had a slow write, apply or tick itself.
	isDelayed  bool
	isStopping bool
}

// Bits of the reject hint of a heartbeat response.
const (
	// Earlier releases have used the first two.
	hintLogOnly = 4 << iota
	hintDelayed
	hintStopping
)

func attachCondition(response *raftpb.Message, condition followerCondition) {
	var hint uint64
	if condition.isLogOnly {
		hint |= hintLogOnly
	}
	if condition.isDelayed {
		hint |= hintDelayed
	}
	if condition.isStopping {
		hint |= hintStopping
	}
	response.Commit, response.Reject, response.RejectHint = &condition.appliedIndex, &condition.isDiskFull, &hint
}

func detachCondition(response *raftpb.Message) followerCondition {
	hint := response.GetRejectHint()
	condition := followerCondition{
		response.GetCommit(), response.GetReject(), hint&hintLogOnly != 0, hint&hintDelayed != 0, hint&hintStopping != 0,
	}
	response.Commit, response.Reject, response.RejectHint = nil, nil, nil
	return condition
}

// IsRequest reports whether the member that dialed a connection may send messageType.
func IsRequest(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp, msgPing:
		return true
	}
	return false
}

// IsResponse reports whether the member that accepted a connection may send messageType.
func IsResponse(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, msgPingResp:
		return true
	}
	return false
}

// IsSuperseded lets one acknowledgement stand for all appends of a group commit, and one heartbeat
// for all earlier read rounds.
func IsSuperseded(earlier, later *raftpb.Message) bool {
	if earlier.GetType() != later.GetType() || earlier.GetTerm() != later.GetTerm() {
		return false
	}
	return later.GetType() == raftpb.MsgHeartbeat && len(later.GetContext()) > 0 ||
		later.GetType() == raftpb.MsgAppResp && !earlier.GetReject() && !later.GetReject() && earlier.GetIndex() <= later.GetIndex()
}

func (n *Node) findLink(memberID uint64) *Link {
	for _, l := range n.network.links {
		if l.Peer.ID == memberID {
			return l
		}
	}
	return nil
}

func (n *Node) findAccepted(memberID uint64) *Connection {
	for _, c := range n.network.accepted {
		if c.memberID == memberID {
			return c
		}
	}
	return nil
}

// updateLinks makes the links match the membership.
func (n *Node) updateLinks() {
	n.network.links = slices.DeleteFunc(n.network.links, func(l *Link) bool {
		isRemoved := n.metadata.Membership.findMember(l.Peer.ID) == nil
		if isRemoved {
			l.dialer.Stop()
		}
		return isRemoved
	})
	for _, peer := range n.metadata.Membership.Members {
		if peer.ID != n.metadata.MemberID && n.findLink(peer.ID) == nil {
			l := &Link{OwnID: n.metadata.MemberID, Peer: peer}
			l.dialer = n.host.StartDialer(l)
			n.network.links = append(n.network.links, l)
		}
	}
}

func (n *Node) closeNetwork() {
	for _, l := range n.network.links {
		l.dialer.Stop()
		n.dropConnection(l.connection)
	}
	for len(n.network.accepted) > 0 {
		n.dropConnection(n.network.accepted[0])
	}
	n.network = networkState{}
}

// ConnectLink adopts a stream that the peer of l has accepted. It returns nil if l is obsolete.
func (n *Node) ConnectLink(l *Link, stream Stream) *Connection {
	if !slices.Contains(n.network.links, l) {
		return nil
	}
	l.connection = &Connection{stream: stream, memberID: l.Peer.ID, address: l.Peer.Address}
	l.unansweredTicks, l.isAwaitingResponse, l.isSilent = 0, false, false
	if n.isLeader() {
		// The response restarts replication without waiting for the next tick.
		n.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(l.Peer.ID), Term: new(n.state.Term)})
	}
	return l.connection
}

// AcceptConnection adopts a stream that sender has dialed, or returns nil to refuse it. counts is the
// sender's result of GetResumptionCounts.
func (n *Node) AcceptConnection(sender Member, recipientID uint64, counts ResumptionCounts, stream Stream) *Connection {
	if n.raft == nil || recipientID != n.metadata.MemberID || n.fencing.isFirstCheckPending || n.involvesFormerCopy(sender.ID, counts) {
		return nil
	}
	n.dropConnection(n.findAccepted(sender.ID))
	c := &Connection{stream: stream, memberID: sender.ID, address: sender.Address}
	n.network.accepted = append(n.network.accepted, c)
	if l := n.findLink(sender.ID); l != nil {
		l.measurements = degradation.Peer{} // A restarted member of an idle group would never withdraw its fault.
		if l.connection == nil {
			l.dialer.Redial()
		}
	}
	return c
}

// Receive steps the messages of one read from c. It returns false if the node has dropped c.
func (n *Node) Receive(c *Connection, messages []*raftpb.Message) bool {
	if c.isDropped {
		return false
	}
	c.hasDelivered = true
	for _, message := range messages {
		n.receiveMessage(message)
	}
	n.adjustTick(c, messages[len(messages)-1])
	return true
}

// Disconnect reports the end of the stream of c.
func (n *Node) Disconnect(c *Connection) {
	if c == n.findAccepted(n.softState.Lead) {
		n.suspectLeader(CauseConnectionClosed)
	}
	n.dropConnection(c)
}

// dropConnection guarantees that no further message of c, which may be nil, reaches Raft.
func (n *Node) dropConnection(c *Connection) {
	if c == nil || c.isDropped {
		return
	}
	c.isDropped = true
	c.stream.Close()
	n.network.accepted = slices.DeleteFunc(n.network.accepted, func(other *Connection) bool { return other == c })
	if l := n.findLink(c.memberID); l != nil && l.connection == c {
		// A member that has installed a snapshot closes its connections.
		l.connection, l.deferredAppend, l.lastAppend, l.condition.isLogOnly = nil, nil, sentAppend{}, false
		if n.isLeader() {
			n.raft.ReportUnreachable(c.memberID)
		}
	}
}

func (n *Node) isMemberActive(id uint64) bool {
	l := n.findLink(id)
	return l != nil && l.connection != nil && l.unansweredTicks < inactiveTicks
}

func (n *Node) tickLinks(elapsedTicks int) {
	for _, l := range n.network.links {
		l.appendTicks++
		l.silentTicks += elapsedTicks
		switch {
		case l.connection == nil:
		case l.connection.stream.TakeActivity() || !n.isLeader() && n.hasLeader():
			l.unansweredTicks, l.silentTicks, l.isAwaitingResponse = 0, 0, false
		case l.isAwaitingResponse:
			if l.unansweredTicks++; l.unansweredTicks >= redialTicks {
				l.isSilent = true
				n.dropConnection(l.connection)
			}
		}
	}
}

// sendMessage drops the message if there is no connection; Raft repeats what matters.
func (n *Node) sendMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgHeartbeatResp:
		attachCondition(message, followerCondition{
			n.applier.getReportedIndex(), n.isDiskFull, n.applier.isLogOnly, n.ticker.delayedTicks > 0, n.isStopping,
		})
	case raftpb.MsgHeartbeat:
		n.attachRetainedIndex(message)
		if n.successorID != 0 {
			message.LogTerm = new(n.successorID)
		}
	case raftpb.MsgPreVote, raftpb.MsgVoteResp:
		if n.claimsLeadership() && (message.GetType() == raftpb.MsgPreVote || n.election.hasShorterLog) {
			message.Context = []byte(successorClaim)
		}
	case raftpb.MsgTimeoutNow:
		message.Context = []byte(n.leadership.transferCause)
	}
	if IsResponse(message.GetType()) {
		if c := n.findAccepted(message.GetTo()); c != nil {
			c.stream.Send(message)
		}
		return
	}
	l := n.findLink(message.GetTo())
	if l == nil || l.connection == nil {
		return
	}
	if message.GetType() == raftpb.MsgApp && (n.isWithheldFromLearner(message) || !l.admitAppend(message, n.config.AnnouncesCommits)) {
		return
	}
	l.isAwaitingResponse = true
	l.connection.stream.Send(message)
}

// admitAppend filters the appends that the connection has in effect delivered already.
func (l *Link) admitAppend(message *raftpb.Message, announcesCommits bool) bool {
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

func (n *Node) sendDeferredAppends() {
	for _, l := range n.network.links {
		l.sendDeferredAppend(n.state.Term)
	}
}

func (l *Link) sendDeferredAppend(term uint64) {
	if l.deferredAppend != nil && l.deferredAppend.GetTerm() == term {
		l.connection.stream.Send(l.deferredAppend)
	}
	l.deferredAppend = nil
}
