package shardclient

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// Call is a request in progress. The caller allocates it and may reuse it. From Submit until its handler is called, the
// call and the memory that its request refers to belong to the client.
type Call struct {
	Request Request
	Handler Handler
	Result  Result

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
	// overloadedSince is when the call first lacked credit or was refused as overload, or zero. overloadError is then its refusal.
	overloadedSince time.Time
	overloadError   outcome.Error
	// These are set while the call waits for credit, which it does in shardClient.queuedCalls.
	creditStream  *stream
	creditAccount *creditAccount
	creditWaiter  *retry.Waiter
	linkSample    linkSample
	// hasCreditTurn lets the call pass those that wait for credit.
	hasCreditTurn bool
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
	charge creditCharge
	// hasProgress is set once the node has reported that the command runs, or has exchanged a chunk.
	hasProgress bool
	// transfer is set for a payload of several frames.
	transfer *transfer
}

// iterateSlots yields the slots that the request may access.
func (r *Request) iterateSlots(yield func(slot.Range) bool) {
	switch r.Mode {
	case wire.ModeShard, wire.ModeMap, wire.ModePing:
	case wire.ModeSlotRange:
		yield(slot.Range{First: r.Slot, Last: r.LastSlot})
	default:
		hasMore := yield(slot.Range{First: r.Slot, Last: r.Slot})
		for index := 0; hasMore && index < len(r.OtherSlots); index++ {
			hasMore = yield(slot.Range{First: r.OtherSlots[index], Last: r.OtherSlots[index]})
		}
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
	c.leaveCreditQueue()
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
