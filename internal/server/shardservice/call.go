package shardservice

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shard/deduplication"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// callOverheadBytes estimates the memory of a queued call besides its frame.
	callOverheadBytes   = 768
	goroutineBytes      = 4 << 10
	minPooledFrameBytes = 512
	decodedWatchBytes   = 48
	// maxClassifiedArguments reaches the first key of XREADGROUP with all options.
	maxClassifiedArguments = 11
)

// call is one request. One goroutine at a time advances it, and the last one calls finish. Other goroutines use only the request's
// CallID, Mode, Slot and Principal, and the last two groups of fields.
type call struct {
	stream *stream
	// request aliases frame, until releaseMemory.
	request wire.Request
	frame   []byte
	arrival time.Time
	user    string
	role    auth.Role
	session context.Context
	shard   *shard.Shard
	// budgetBytes is the call's part of the callBudget.
	budgetBytes int
	ticket      scheduler.Ticket
	barrier     shard.ReadBarrier
	// execution is set from the start of the commands until their reply is in the output.
	execution *execution
	fence     *shard.Fence

	// hasTransactions marks a request of wire.ModeMixedPipeline, whose Mode has become wire.ModePipeline.
	hasTransactions bool
	// spansSlots also marks wire.ModeShardPipeline.
	spansSlots bool
	credit     callCredit
	// hasParked is set once a poll has tried to wait, and isParked while it waits.
	hasParked bool

	isCancelled, isDrained, hasProgress, isParked atomic.Bool
	// isProducing is set while the call computes the next part of a reply that has begun.
	isProducing atomic.Bool
	// The stream's mutex guards these.
	transfer *transfer
	waiter   *waiter
	listener *listener
	hasReply bool
}

// handleRequest fails only if the stream must be closed.
func (st *stream) handleRequest(body []byte, arrival time.Time) error {
	c := &call{stream: st, arrival: arrival}
	c.ticket.Task = c
	if len(body) >= minPooledFrameBytes {
		c.frame = bytepool.Get(len(body))
	}
	c.frame = append(c.frame, body...)
	err := c.request.Decode(c.frame)
	if err != nil {
		return err
	}
	if c.spansSlots = c.request.Mode == wire.ModeShardPipeline; c.spansSlots && len(c.request.Watches) > 0 {
		return fmt.Errorf("call %d has watches, and commands of several slots", c.request.CallID)
	} else if c.spansSlots || c.request.Mode == wire.ModeMixedPipeline {
		c.request.Mode, c.hasTransactions = wire.ModePipeline, true
	}
	p := st.principals[c.request.Principal]
	if p == nil {
		return fmt.Errorf("call %d names the principal %d, which has no login", c.request.CallID, c.request.Principal)
	}
	err = st.addCall(c)
	if err != nil {
		return err
	}
	if refusal := c.checkAccess(p); refusal != nil {
		c.finish(refusal)
	} else {
		c.admit()
	}
	return nil
}

func (c *call) admit() {
	request, service, byteCount := &c.request, c.stream.service, c.measureRequest()+callOverheadBytes
	c.shard = service.config.Shard()
	if c.shard != nil && c.mayAdvanceClock() {
		c.shard.GetClock().ObserveRemote(request.Timestamp)
	}
	switch {
	case request.Mode == wire.ModePing:
		c.answerPing()
	case request.Mode == wire.ModeOverloadReport:
		c.answerOverloadReport()
	case c.stream.isDraining, request.Mode != wire.ModeMap && (c.shard == nil || c.shard.ID() != request.Shard):
		c.finish(&wire.Reply{Status: wire.StatusNotLeader})
	case request.Mode == wire.ModeFence && !c.stream.allowFence():
		c.finishWithError(outcome.NewRefusal(outcome.Overloaded))
	case request.Mode == wire.ModeFence:
		// A refusal would leave the router's write in doubt.
		c.setBudgetBytes(byteCount)
		c.queueTurn()
	case !service.callBudget.hasRoom(request.Slot, byteCount):
		c.finishWithError(outcome.NewRefusal(outcome.Overloaded))
	case request.PayloadBytes > 0:
		c.setBudgetBytes(byteCount + goroutineBytes)
		go c.receivePayload()
	default:
		c.setBudgetBytes(byteCount)
		c.schedule()
	}
}

// measureRequest returns the memory of the frame and of its decoded form.
func (c *call) measureRequest() int {
	return cap(c.frame) + cap(c.request.Watches)*decodedWatchBytes + cap(c.request.ScriptCopies)*decodedScriptCopyBytes
}

func (c *call) setBudgetBytes(byteCount int) {
	c.stream.service.callBudget.addBytes(c.request.Slot, byteCount-c.budgetBytes)
	c.stream.credit.budgetBytes.Add(int64(byteCount - c.budgetBytes))
	c.budgetBytes = byteCount
}

// schedule follows the arrival of the whole request. A read on a follower waits for its barrier without a worker.
func (c *call) schedule() {
	if !c.mayRunOnFollower() || !c.shard.OwnsSlot(c.request.Slot) {
		c.queueTurn()
		return
	}
	var done <-chan struct{}
	if st := c.stream; c.request.PayloadBytes > 0 {
		c.barrier, done = c.shard.RequestReadBarrier()
	} else {
		if st.barrierDone == nil {
			st.barrier, st.barrierDone = c.shard.RequestReadBarrier()
		}
		c.barrier, done = st.barrier, st.barrierDone
	}
	c.stream.service.barrierGroups.addCall(c, done)
}

func (c *call) mayRunOnFollower() bool {
	request := &c.request
	return request.AllowsFollower && request.ID.Sequence == 0 && len(request.Watches) == 0 && !request.ReportsReads &&
		(request.Mode == wire.ModePipeline || request.Mode == wire.ModeTransaction) && !c.shard.IsLeader()
}

func (c *call) queueTurn() {
	class := c.getClass()
	if c.request.Mode.RunsClientCommands() {
		c.ticket.Timeout = c.request.Timeout
		c.countOpenCall(class.Tag)
	}
	c.stream.service.config.Scheduler.Add(&c.ticket, class)
}

func (c *call) getClass() scheduler.Class {
	switch c.request.Mode {
	case wire.ModeFence, wire.ModeMap:
		return scheduler.Keyless
	case wire.ModeShard, wire.ModeSlotRange:
		return scheduler.ShardWide
	}
	var buffer [maxClassifiedArguments][]byte
	payload := c.request.Payload
	if c.hasTransactions {
		_, payload, _ = wire.CutTransactionHeader(payload)
	}
	args, _ := resp.PeekArguments(buffer[:0], payload)
	key := command.GuessFirstKey(args)
	if key == nil && len(c.request.Watches) > 0 {
		key = c.request.Watches[0].Key
	}
	return scheduler.Class{Slot: c.request.Slot, Tag: uint64(keyspace.ComputeTag(key))}
}

// RunTurn implements scheduler.Task.
func (c *call) RunTurn(turn *scheduler.Turn) {
	st, request := c.stream, &c.request
	switch {
	case request.Mode == wire.ModeMap:
		c.answerMapRequest(turn)
	case c.isCancelled.Load():
		c.finish(&wire.Reply{Status: c.getCancelledStatus()})
	case request.Mode == wire.ModeFence:
		c.startFence(turn)
	case request.Mode == wire.ModeWait:
		c.startWait(turn)
	case request.Mode == wire.ModePoll && c.parkPoll():
	case request.Mode == wire.ModeForward:
		turn.SuspendOutsideClass() // It waits for other shards.
		fallthrough
	default:
		if c.runCommands(turn) {
			return // The stream has nothing to send before the commit.
		}
	}
	turn.FlushLater(st)
}

func (c *call) getCancelledStatus() wire.Status {
	if c.request.Mode == wire.ModeWait && !c.isDrained.Load() {
		return wire.StatusBlocked
	}
	return wire.StatusNotLeader
}

func (c *call) getAttemptID() deduplication.AttemptID {
	id, router := c.request.ID, deduplication.RouterID(c.stream.routerID)
	binary.LittleEndian.PutUint32(router[:], binary.LittleEndian.Uint32(router[:])^id.Lane)
	return deduplication.AttemptID{
		Router: router, Sequence: id.Sequence, LowestUnresolved: id.LowestUnresolved, SincePosition: id.SinceIndex,
	}
}

// Kill implements Origin. It also keeps further commands from starting.
func (c *call) Kill() {
	c.isCancelled.Store(true)
	c.signal()
}

// drain ends a wait or a listener on a node that stops. Other calls end by themselves.
func (c *call) drain() {
	if c.request.Mode == wire.ModeWait || c.request.Mode.Listens() {
		c.isDrained.Store(true)
		c.Kill()
	}
}

// GetRemoteAddress implements Origin.
func (c *call) GetRemoteAddress() net.Addr { return c.stream.conn.RemoteAddr() }

func (c *call) finishWithError(err outcome.Error) {
	c.finish(&wire.Reply{Status: wire.StatusError, Err: err})
}

// finish ends the call with a reply that fits one frame. The caller wakes the stream.
func (c *call) finish(reply *wire.Reply) {
	c.prepareReply(reply)
	c.releaseMemory()
	output := c.stream.lockOutput(len(reply.Payload))
	if t := c.transfer; t != nil && c.stream.service.replyLimiter.isHeld(&t.replyShare) {
		t.replyShare.readyAt, c.stream.outputShares = time.Now(), append(c.stream.outputShares, &t.replyShare)
	}
	c.hasReply = true
	delete(c.stream.calls, c.request.CallID)
	c.stream.unlockOutput(reply.AppendFrame(output))
}

func (c *call) prepareReply(reply *wire.Reply) {
	reply.CallID, reply.Admission = c.request.CallID, c.finishAdmission()
	if c.shard != nil {
		reply.Timestamp = c.shard.GetClock().GetLatest()
	}
	if c.request.ID.Sequence != 0 && c.shard != nil && c.shard.ID() == c.request.Shard {
		reply.CommitIndex = c.shard.GetAttemptPosition()
	}
	if reply.Status == wire.StatusNotLeader {
		c.stream.service.states.publishState()
	}
}
