package degradation

import (
	"encoding/binary"
	"slices"
	"time"
)

// Ping is what a member sends to each other member with every sample. The answer repeats it.
type Ping struct {
	// SentAt is a reading of the sender's monotonic clock.
	SentAt time.Duration
	// Levels are the higher ones of the sender's last two windows, which cover the recipient's window.
	Levels Levels
	// LeaderBaseline is what the sender uses as the leader while it is healthy. It is zero from a follower.
	LeaderBaseline Usage
	// Usage is that of the last window.
	Usage Usage
	// Segments were sent to the recipient since the previous ping.
	Segments SegmentCounts
	Fault    Fault
	// RequestsSamples keeps the recipient sampling. RequestsSync asks it for a log write in each window, and
	// RequestsBurst for enough pings to measure the loss on a link without traffic.
	RequestsSamples, RequestsSync, RequestsBurst bool
	// RepeatCount is the position in a burst. Only the first ping of one has other fields.
	RepeatCount uint8
	LinkReport
}

// LinkReport is the part of a Ping that needs cluster version 7.
type LinkReport struct {
	// Offset is the arrival time of the recipient's last ping less its SentAt, and Delay the time for which that ping has queued.
	Offset, Delay time.Duration
	// OwnDelay is the time for which a round trip queues on the sender's own link, and IngressDelay that of a leader's input.
	OwnDelay, IngressDelay time.Duration
	// Lateness is the highest of the sender's last samples. It may have waited as long to write the ping.
	Lateness  time.Duration
	HasOffset bool
	// PromisesPing means that the next ping is sent within maxSampleInterval.
	PromisesPing bool
	// HasLongRunQueue means that the sender's own work may delay its writes.
	HasLongRunQueue bool
	// Complains means that the sender finds its leader congested, and CanLead that it could serve at once.
	Complains, CanLead bool
	IsSlowerThanLeader bool
	// Pacing is the interval in which the sender wants the leader's writes.
	Pacing time.Duration
	// MaxLogRate, unless it is 0, is the bytes a second with which the sender's apply catches up.
	MaxLogRate int64
}

var linkReportBytes = binary.Size(LinkReport{})

// SegmentCounts counts TCP segments with data. Lost falls when a retransmission turns out to be spurious.
type SegmentCounts struct{ Sent, Lost int32 }

// AddCounts adds other to c.
func (c *SegmentCounts) AddCounts(other SegmentCounts) {
	c.Sent, c.Lost = c.Sent+other.Sent, c.Lost+other.Lost
}

// Encode returns the fields in order, little-endian.
func (p Ping) Encode(includesLinkReport bool) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, p) // Every field has a fixed size.
	if !includesLinkReport {
		return encoded[:len(encoded)-linkReportBytes]
	}
	return encoded
}

// DecodePing ignores the fields that a later release has appended. The LinkReport may be missing.
func DecodePing(encoded []byte) (ping Ping, isValid bool) {
	_, err := binary.Decode(slices.Concat(encoded, make([]byte, linkReportBytes)), binary.LittleEndian, &ping)
	return ping, err == nil && ping.Fault < faultCount
}
