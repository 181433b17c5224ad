package server

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// A batch is sent when it reaches either limit, which bounds its memory and
	// the delay of its first reply.
	maxBatchCommandCount = 1024
	maxBatchOutputBytes  = 64 << 10
	// maxSpareOutputBytes applies to a connection while the node has spare capacity, because each batch waits for a commit.
	// It does not to replies that are all large, whose copying would cost more.
	maxSpareOutputBytes = 2 << 20

	maxPooledOutputBytes = 16 << 10
	// maxBatchMemoryBytes of effects are enough to keep replication busy.
	maxBatchMemoryBytes = 4 << 20
	// maxUnchargedOutputBytes is part of the memory of a connection. It also limits a batch while client
	// memory is under pressure.
	maxUnchargedOutputBytes = 8 << 10
	// stalledStreamBytes estimates the piece of a stream. A batch whose write blocks counts as at least
	// stalledBatchBytes, because it has also filled the socket's buffer.
	stalledBatchBytes  = 256 << 10
	stalledStreamBytes = 384 << 10
)

// batch is the working memory of a connection between a read and the write of
// its replies. Idle connections hold none.
type batch struct {
	server *Server
	// routed is set if the batch belongs to no connection.
	routed *routedBatch

	// client is nil while the replies wait, and the rest of this group is then unused.
	client        *client
	turn          *scheduler.Turn
	args, keys    [][]byte
	lookaheadArgs [][]byte
	context       command.Context
	meter         membudget.Meter
	request       shard.Request
	// operation is what request.Run executes.
	operation operation

	output resp.Writer
	// memory accounts for the effects of large requests until their commit, and for the output until it is sent.
	memory membudget.Reservation
	// streamBytes is the part of memory that the streams of the output keep.
	streamBytes int
	pending     []pendingReply
	callbacks   []outcomeCallback
	// publications are those of the running operation.
	publications []*pubsub.Message
	// publicationRefusal is set if the current run has had one refused.
	publicationRefusal error
	// queuedEnd is the end of the last queuedCount consecutive QUEUED replies, or zero.
	queuedEnd   resp.Mark
	queuedCount int

	// arrival starts the deadline of holds.
	arrival time.Time
	// firstArrival starts the latency of all commands in the batch.
	firstArrival time.Time
	commandCount int
	timing       batchTiming
	trackedSlots trackedSlots
}

// pendingReply is a range of the output that may leave only if its commit future is confirmed.
type pendingReply struct {
	start, end resp.Mark
	future     shard.CommitFuture
	route      route
	// forwardable is set if the request must be forwarded instead of redirected.
	forwardable forwardableRequest
}

// route says where a command executes, and so how its refusal is reported.
type route struct {
	slot    slot.ID
	hasSlot bool
	kind    refusal.RequestKind
	// isWriteOnReplica is the result of client.isWriteOnReplica.
	isWriteOnReplica bool
	// watches are those of the connection when the command was submitted, or nil.
	watches *watchSet
	// queuedCount is the number of QUEUED replies directly before that of an EXEC, which its redirect replaces.
	queuedCount int
	// library selects the form of an error. It is zero for the commands whose errors are the same for all libraries.
	library compat.Profile
	// execLength is the number of queued commands if the request is an EXEC.
	execLength int
}

// outcomeCallback learns whether the reply at pendingIndex is confirmed.
type outcomeCallback struct {
	pendingIndex int
	run          func(isConfirmed bool)
}

var batchPool = sync.Pool{New: func() any { return newBatch() }}

func newBatch() *batch {
	b := new(batch)
	b.resetContext()
	b.request.Run = b.runRequest
	b.request.BeforeKeyWait = func() {
		b.turn.SuspendOutsideClass()
		if b.client != nil {
			b.client.getWaiter().MarkStalled()
			b.client.markClaimIdle()
		}
	}
	b.request.OnExecuted = b.enqueuePublications
	return b
}

// attachServer prepares an unused batch for replies in protocol.
func (b *batch) attachServer(server *Server, protocol int) {
	b.server, b.output.Protocol, b.memory.Budget, b.meter.Budget = server, protocol, &server.bufferBudget, &server.bufferBudget
}

// detachTurn drops every reference to the turn, the last operation and its input. It precedes the release of that input.
func (b *batch) detachTurn() {
	r := &b.request
	b.client, b.turn, b.operation = nil, nil, operation{}
	*r = shard.Request{
		Run: r.Run, BeforeKeyWait: r.BeforeKeyWait, OnExecuted: r.OnExecuted,
		Waits: r.Waits, HasProgress: r.HasProgress,
	}
}

// resetForPool follows the sending of the output.
func (b *batch) resetForPool() {
	b.detachTurn()
	b.request.Waits, b.request.HasProgress = shard.Waits{}, nil
	output := b.output.Bytes()
	invariants.PoisonBuffer(output[:cap(output)])
}

// markQueued begins a batch whose input has waited in the scheduler.
func (b *batch) markQueued(wait time.Duration) {
	b.arrival = time.Now().Add(-wait)
	b.firstArrival, b.timing.commandStart, b.timing.queueWait = b.arrival, wait, wait
}

// markArrival starts the deadline of holds for the commands that follow.
func (b *batch) markArrival() {
	if b.arrival = time.Now(); b.commandCount == 0 {
		b.firstArrival = b.arrival.Add(-b.timing.queueWait)
	}
	b.timing.commandStart = b.arrival.Sub(b.firstArrival)
}

func (b *batch) isFull() bool {
	return b.commandCount >= maxBatchCommandCount || b.output.HasStreams() ||
		b.output.Len() >= maxBatchOutputBytes && !b.mayUseSpareOutput() ||
		b.memory.GetBytes() >= maxBatchMemoryBytes || b.output.Len() > maxUnchargedOutputBytes && b.memory.Budget.IsUnderPressure()
}

func (b *batch) mayUseSpareOutput() bool {
	return b.routed == nil && b.output.Len() < min(maxSpareOutputBytes, (b.commandCount+1)*maxBatchOutputBytes) && b.server.hasSpareCapacity()
}

func (b *batch) resetContext() {
	b.context = command.Context{Reply: &b.output, Publisher: b, OnRead: b.trackKeys}
	b.context.Meter, b.output.Meter = &b.meter, &b.meter
}

// reserveOutputMemory precedes each wait of the replies.
func (b *batch) reserveOutputMemory() {
	if missingBytes := b.output.Cap() - b.memory.GetBytes(); b.output.Len() > maxUnchargedOutputBytes && missingBytes > 0 {
		b.memory.Grow(missingBytes)
	}
}

// countTrailingQueued returns the number of QUEUED replies at the end of the output.
func (b *batch) countTrailingQueued() int {
	if b.queuedEnd == (resp.Mark{}) || b.queuedEnd != b.output.GetMark() {
		return 0
	}
	return b.queuedCount
}

// addCallback registers run for the outcome of the current operation.
func (b *batch) addCallback(run func(isConfirmed bool)) {
	b.callbacks = append(b.callbacks, outcomeCallback{pendingIndex: len(b.pending), run: run})
}

// cancelCallbacks reports a failure to the callbacks of the current operation.
func (b *batch) cancelCallbacks() {
	b.publications = nil
	for last := len(b.callbacks) - 1; last >= 0 && b.callbacks[last].pendingIndex == len(b.pending); last-- {
		b.callbacks[last].run(false)
		b.callbacks = slices.Delete(b.callbacks, last, last+1)
	}
}

func (b *batch) hasPendingReplyOn(target route) bool {
	for index := range b.pending {
		if other := &b.pending[index].route; target.hasSlot && other.hasSlot && other.slot == target.slot {
			return true
		}
	}
	return false
}
