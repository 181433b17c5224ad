package wire

import "time"

const (
	// CreditLifetime is how long an Admission applies after its reply, unless a later one replaces it.
	CreditLifetime = time.Second
	// InitialByteCredit applies to a stream that has no Admission.
	InitialByteCredit = 4 * MaxChunkBytes
	// maxQueueDelay is the longest Admission.QueueDelay. A longer one is encoded as this one.
	maxQueueDelay = time.Minute
)

// Admission is what each final reply says about the node's load. It is zero in the replies of release 0.6.0.
//
// A credit limits the stream's open calls for which Mode.RunsClientCommands holds, and 0 means no limit. A stream without an open call may
// always send one, whatever its size. A node does not enforce a credit. It refuses what its queue cannot serve in time.
type Admission struct {
	// QueueDelay is the recent wait of a request for its turn, outside hot tags. It is rounded to microseconds.
	QueueDelay time.Duration
	// RequestCredit limits the number of open calls, except those of a tag that has a TagCredit.
	RequestCredit int
	// ByteCredit limits the sum of their payloads.
	ByteCredit int
	// TagCredit limits the open calls whose first key has the same hash tag as that of the answered request.
	TagCredit int
	// HasBusyCores means that further work on this node takes processor time from others, which may include its leader.
	HasBusyCores bool
}

func (a *Admission) appendFields(buffer []byte) []byte {
	buffer = appendUint(buffer, 11, uint64(a.RequestCredit))
	buffer = appendUint(buffer, 12, uint64(a.ByteCredit))
	buffer = appendUint(buffer, 13, uint64(a.TagCredit))
	buffer = appendBool(buffer, 28, a.HasBusyCores)
	return appendUint(buffer, 15, uint64(min(max(a.QueueDelay, 0), maxQueueDelay).Microseconds()))
}

// decodeField ignores any other field.
func (a *Admission) decodeField(fields *fieldReader) {
	switch fields.number {
	case 11:
		a.RequestCredit = fields.getInt()
	case 12:
		a.ByteCredit = fields.getInt()
	case 13:
		a.TagCredit = fields.getInt()
	case 15:
		a.QueueDelay = time.Duration(fields.getBounded(uint64(maxQueueDelay.Microseconds()))) * time.Microsecond
	case 28:
		a.HasBusyCores = fields.getBool()
	}
}
