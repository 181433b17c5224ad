package shardclient

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// Call is a request in progress. The caller allocates it and may reuse it. From Submit until its handler is called, the
// call and the memory that its request refers to belong to the client.
type Call struct {
	Request Request
	Handler Handler
	Result  Result
	// BurstIndex is the number of calls that the goroutine of the handler has delivered directly before this one.
	BurstIndex int

	// shard holds the call in one of its lists. It is nil while the call passes to another shard, and once it has finished.
	shard       atomic.Pointer[shardClient]
	isCancelled atomic.Bool
	callState
}

// callState is guarded by the mutex of Call.shard.
type callState struct {
	retry       retry.State
	submittedAt time.Time
	// id belongs to the latest attempt of a write until that is resolved.
	id wire.RequestID
	// attempt stays open beside fence, because whichever reply comes first resolves the call.
	attempt, fence exchange
	// deadline is zero for a wait without one. The last fenceMargin before it is left to a fence.
	deadline     time.Time
	fenceMargin  time.Duration
	work         workMeter
	hasSentChunk bool
	// retryAt delays the next message unless the shard's leader or the slot's owner changes.
	retryAt    time.Time
	retryCount int
	// excludedAt is when a congested stream first delayed the next attempt, or zero.
	excludedAt time.Time
	// needsLeader is also set once a follower has refused a read.
	needsLeader bool
	// needsOwnRequest is set once a shared request has not answered the call.
	needsOwnRequest bool
	// isListening is set by wire.StatusListening.
	isListening bool
	// waitRank is set once a wait has been sent.
	waitRank uint64
	// isInWaitOrder is set while Client.waitOrder holds the call.
	isInWaitOrder bool

	list           *callList
	previous, next *Call
}

// exchange is one request on a stream. The zero value is closed.
type exchange struct {
	// call is nil for the rest of a reply that its caller reads as a stream.
	call   *Call
	stream *stream
	callID uint64
	sentAt time.Time
	isWait bool
	// isInWindow is set if the exchange counts toward the window of its stream.
	isInWindow bool
	// hasProgress is set once the node has reported that the command runs, or has exchanged a chunk.
	hasProgress bool
	// transfer is set for a payload of several frames.
	transfer *transfer
}

// getSlots returns the slots that the request may access.
func (r *Request) getSlots() (slots slot.Range, hasSlots bool) {
	switch r.Mode {
	case wire.ModeShard, wire.ModeMap, wire.ModePing:
		return slot.Range{}, false
	case wire.ModeSlotRange:
		return slot.Range{First: r.Slot, Last: r.LastSlot}, true
	default:
		return slot.Range{First: r.Slot, Last: r.Slot}, true
	}
}

func (r *Request) needsLeader() bool {
	return r.IsWrite || r.ReportsReads || !r.AllowsFollower && r.Mode != wire.ModeMap && r.Mode != wire.ModePing
}

// callList is an intrusive list, so that a call needs no allocation. The zero value is empty.
type callList struct {
	first, last *Call
	length      int
}

// pushCall moves call from its list, if any, to the end of l.
func (l *callList) pushCall(call *Call) {
	call.leaveList()
	call.list, call.previous = l, l.last
	if l.last == nil {
		l.first = call
	} else {
		l.last.next = call
	}
	l.last = call
	l.length++
}

func (c *Call) leaveList() {
	l := c.list
	if l == nil {
		return
	}
	if c.previous == nil {
		l.first = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		l.last = c.previous
	} else {
		c.next.previous = c.previous
	}
	l.length--
	c.list, c.previous, c.next = nil, nil, nil
}

// iterateCalls yields the calls that l holds at its start. The loop's body may move the current call, and no other.
func (l *callList) iterateCalls(yield func(*Call) bool) {
	call := l.first
	for range l.length {
		next := call.next
		if !yield(call) {
			return
		}
		call = next
	}
}
