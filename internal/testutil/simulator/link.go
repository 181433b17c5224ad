package simulator

import (
	"cmp"
	"slices"
	"time"
)

const (
	defaultLinkQueue = 100 * time.Millisecond
	// A connection adds one segment to a full queue, so connections share a link equally.
	maxSegmentBytes = 16 << 10
	// maxSegmentsInFlight is the window of a connection.
	maxSegmentsInFlight = 512
	packetPayloadBytes  = 1448
	packetHeaderBytes   = 66
)

// LinkCounters are the totals of one direction of a link, with the headers of the packets.
type LinkCounters struct {
	ByteCount, PacketCount int
}

// linkQueue is one direction of a link. It sends in the order of arrival.
type linkQueue struct {
	counters LinkCounters
	emptyAt  time.Time
}

// segment is what a relay has read at once.
type segment struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// ReadLinkCounters returns the traffic with other hosts.
func (h *Host) ReadLinkCounters() (sent, received LinkCounters) {
	return h.egress.counters, h.ingress.counters
}

// enqueue returns when byteCount bytes have passed the link, and when its queue has room again.
func (h *Host) enqueue(queue *linkQueue, byteCount int, now time.Time) (transitTime, wait time.Duration) {
	packetCount := max((byteCount+packetPayloadBytes-1)/packetPayloadBytes, 1)
	byteCount += packetCount * packetHeaderBytes
	queue.counters.ByteCount += byteCount
	queue.counters.PacketCount += packetCount
	if h.LinkBytesPerSecond != 0 {
		transitTime = max(queue.emptyAt.Sub(now), 0) + time.Duration(byteCount)*time.Second/time.Duration(h.LinkBytesPerSecond)
	}
	queue.emptyAt = now.Add(transitTime)
	return transitTime, transitTime - cmp.Or(h.LinkQueue, defaultLinkQueue)
}

// hasHost reports whether an end of c runs on a Host.
func (c *connection) hasHost() bool {
	return c.processes[0].Machine.host != nil || c.processes[1].Machine.host != nil
}

// relayThroughLinks continues relay, with several segments in flight. data and err are the result of its last read.
func (n *Network) relayThroughLinks(c *connection, from, to int, data []byte, err error) {
	segments, isClosed := make(chan segment, maxSegmentsInFlight), false
	defer close(segments)
	go func() {
		for s := range segments {
			if !isClosed {
				time.Sleep(time.Until(s.arrivesAt))
				isClosed = !n.deliver(c, from, to, s.data, s.err)
			}
		}
	}()
	for ; !isClosed; data, err = n.readAvailable(c.sockets[from]) {
		if err != nil {
			segments <- segment{err: err, arrivesAt: time.Now().Add(n.chooseLatency())}
			return
		}
		c.processes[from].chargeForMessage(len(data))
		for part := range slices.Chunk(data, maxSegmentBytes) {
			arrivesAt, wait := n.transmit(c.processes[from].Machine.host, c.processes[to].Machine.host, len(part))
			segments <- segment{data: part, arrivesAt: arrivesAt}
			time.Sleep(wait)
		}
	}
}

// transmit passes byteCount bytes through the queues of both hosts at once. Either may be nil.
func (n *Network) transmit(sender, recipient *Host, byteCount int) (arrivesAt time.Time, wait time.Duration) {
	now, delay := time.Now(), n.chooseLatency()
	var transitTime time.Duration
	if sender != recipient && sender != nil {
		transitTime, wait = sender.enqueue(&sender.egress, byteCount, now)
		delay += sender.LinkDelay
	}
	if sender != recipient && recipient != nil {
		ingressTime, ingressWait := recipient.enqueue(&recipient.ingress, byteCount, now)
		transitTime, wait, delay = max(transitTime, ingressTime), max(wait, ingressWait), delay+recipient.LinkDelay
	}
	return now.Add(transitTime + delay), wait
}
