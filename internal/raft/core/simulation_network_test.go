package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/degradation"
)

const (
	callTimeout         = time.Second
	retransmissionDelay = 100 * time.Millisecond
)

func (s *simulation) drawNetworkDelay() time.Duration {
	if s.lossPercent > 0 && s.drawChance(5) {
		return s.drawDuration(300 * time.Millisecond)
	}
	return s.drawDuration(s.networkDelay)
}

// blockTraffic delays everything from sender to recipient until duration has passed.
func (s *simulation) blockTraffic(sender, recipient *server, duration time.Duration) {
	sender.blockedUntil[recipient.address[0]-'a'] = s.now + duration
}

func (s *simulation) isolate(v *server, duration time.Duration) {
	for _, other := range s.servers {
		s.blockTraffic(v, other, duration)
		s.blockTraffic(other, v, duration)
	}
}

// transmit runs deliver in recipient once the path from sender is open.
func (s *simulation) transmit(sender *server, recipient *process, deliver func()) {
	var attempt func()
	attempt = func() {
		if s.now < sender.blockedUntil[recipient.address[0]-'a'] {
			recipient.schedule(retransmissionDelay/2+s.drawDuration(retransmissionDelay/2), attempt)
		} else {
			deliver()
		}
	}
	recipient.schedule(s.drawNetworkDelay()+sender.linkDelay+recipient.linkDelay, attempt)
}

// call runs handle in the process at address, possibly after the timeout. done runs once, in p.
func (p *process) call(address string, timeout time.Duration, handle func(callee *process, reply func()), done func(isAnswered bool)) {
	s, isDone := p.simulation, false
	finish := func(isAnswered bool) {
		if !isDone {
			isDone = true
			done(isAnswered)
		}
	}
	target := s.findServer(address)
	if callee := target.process; callee == nil {
		s.transmit(target, p, func() { finish(false) })
	} else if !target.dropsCalls && !s.drawChance(s.lossPercent) {
		s.transmit(p.server, callee, func() { handle(callee, func() { s.transmit(target, p, func() { finish(true) }) }) })
	}
	p.schedule(timeout, func() { finish(false) })
}

// simulatedStream is one end of a connection.
type simulatedStream struct {
	owner      *process
	memberID   uint64
	peer       *simulatedStream
	connection *Connection
	// inbox is on its way to this end, followed by the end of the stream if hasEnded.
	inbox                            []*raftpb.Message
	hasEnded, isDelivering, isClosed bool
	hasRead                          bool
	onEnd                            func()
	// isHalfOpen makes the stream lose all that it sends, without an error.
	isHalfOpen bool
	segments   degradation.SegmentCounts
	// receivedBytes have been read since countedAt.
	receivedBytes int
	countedAt     time.Duration
	// queuedCount messages are in the queue of a link, the last until dequeuedAt.
	queuedCount int
	dequeuedAt  time.Duration
}

func (p *process) openStream(memberID uint64) *simulatedStream {
	stream := &simulatedStream{owner: p, memberID: memberID}
	p.streams = append(slices.DeleteFunc(p.streams, func(other *simulatedStream) bool { return other.isClosed }), stream)
	return stream
}

func (c *simulatedStream) Send(message *raftpb.Message) {
	s, peer := c.owner.simulation, c.peer
	c.owner.checkDurability(message)
	c.countSegment()
	if c.isHalfOpen || s.drawChance(s.lossPercent) {
		return
	}
	message.From, message.To, message.Entries = &c.memberID, &peer.memberID, slices.Clone(message.GetEntries())
	delay := c.owner.egressDelay + peer.owner.ingressDelay
	if delay == 0 && c.queuedCount == 0 {
		peer.addToInbox(message)
		return
	}
	c.queuedCount, c.dequeuedAt = c.queuedCount+1, max(c.dequeuedAt, s.now+delay)
	s.schedule(nil, c.dequeuedAt-s.now, func() {
		if c.queuedCount--; !peer.hasEnded {
			peer.addToInbox(message)
		}
	})
}

func (c *simulatedStream) addToInbox(message *raftpb.Message) {
	if count := len(c.inbox); count > 0 && IsSuperseded(c.inbox[count-1], message) && c.owner.simulation.drawChance(50) {
		c.inbox = c.inbox[:count-1]
	}
	c.inbox = append(c.inbox, message)
	c.startDelivery()
}

// SetPacing has nothing to do, because the delivery of each message is delayed at random.
func (c *simulatedStream) SetPacing(time.Duration) {}

func (c *simulatedStream) TakeActivity() (hasRead bool) {
	hasRead, c.hasRead = c.hasRead || c.peer != nil && c.peer.owner.bulkBytesPerSecond > 0, false
	return hasRead
}

// Close lets the reader deliver what it has buffered, which the node must ignore.
func (c *simulatedStream) Close() {
	if c.isClosed {
		return
	}
	c.isClosed, c.hasEnded = true, true
	c.startDelivery()
	if c.peer != nil {
		c.peer.hasEnded = true
		c.peer.startDelivery()
	}
}

func (c *simulatedStream) startDelivery() {
	if c.isDelivering || c.connection == nil || len(c.inbox) == 0 && !c.hasEnded {
		return
	}
	c.isDelivering = true
	c.owner.simulation.transmit(c.peer.owner.server, c.owner, c.deliver)
}

func (c *simulatedStream) deliver() {
	s, node := c.owner.simulation, c.owner.node
	if s.now < c.owner.readStalledUntil {
		c.hasRead = len(c.inbox) > 0
		c.owner.schedule(TickInterval/2, c.deliver)
		return
	}
	c.isDelivering = false
	if count := len(c.inbox); count > 0 {
		if s.drawChance(20) {
			count = 1 + s.random.IntN(count)
		}
		messages := c.inbox[:count:count]
		c.inbox, c.hasRead, c.receivedBytes = c.inbox[count:], true, c.receivedBytes+64*count
		node.Receive(c.connection, messages)
		c.startDelivery()
	} else if c.hasEnded {
		connection := c.connection
		c.connection = nil
		node.Disconnect(connection)
		c.Close()
		if c.onEnd != nil {
			c.onEnd()
		}
	}
}

type simulatedDialer struct {
	owner             *process
	link              *Link
	stream            *simulatedStream
	delay             time.Duration
	isStopped, isBusy bool
}

func (p *process) StartDialer(link *Link) Dialer {
	d := &simulatedDialer{owner: p, link: link}
	d.Redial()
	return d
}

func (d *simulatedDialer) Redial() { d.owner.schedule(0, d.dial) }

func (d *simulatedDialer) Stop() {
	if d.isStopped = true; d.stream != nil {
		d.stream.Close()
	}
}

func (d *simulatedDialer) scheduleDial() {
	d.isBusy, d.delay = false, min(max(2*d.delay, 5*time.Millisecond), 250*time.Millisecond)
	d.owner.schedule(d.delay, d.dial)
}

func (d *simulatedDialer) dial() {
	if d.isStopped || d.isBusy {
		return
	}
	p, own := d.owner, d.owner.openStream(d.link.OwnID)
	d.isBusy, d.stream, own.onEnd = true, own, d.scheduleDial
	counts := p.node.GetResumptionCounts(d.link)
	p.call(d.link.Peer.Address, callTimeout, func(callee *process, reply func()) {
		callee.storeResumptionCount(d.link.OwnID, counts.Sender)
		accepted := callee.openStream(d.link.Peer.ID)
		accepted.peer, accepted.hasEnded = own, own.isClosed || !p.isRunning()
		if accepted.connection = callee.node.AcceptConnection(Member{ID: d.link.OwnID, Address: p.address}, d.link.Peer.ID, counts, accepted); accepted.connection != nil {
			own.peer = accepted
			accepted.startDelivery()
		} else {
			accepted.isClosed = true
		}
		reply()
	}, func(isAnswered bool) {
		if isAnswered && own.peer != nil && !own.isClosed {
			own.connection = p.node.ConnectLink(d.link, own)
		}
		if own.connection == nil {
			own.Close()
			d.scheduleDial()
			return
		}
		d.delay = 0
		own.startDelivery()
	})
}
