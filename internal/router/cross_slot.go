package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/router/crossslot"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// crossSlotRequest is a command or a transaction on several slots. It has an entry in the queue of each, and
// runs once all of them are first. So it keeps the order of its connection, and delays no other slot.
type crossSlotRequest struct {
	plan *crossslot.Plan
	// main is the oldest entry, and gets the reply. The others are placeholders, whose reply is empty.
	main       *entry
	entryCount int
	// reached holds the entries that are first in their slots.
	reached []*entry
	// refusal is set once one slot has refused the request. Each other slot then refuses it too.
	refusal outcome.Error
}

// queueCrossSlotCommand takes a command whose keys are in several slots.
func (c *connection) queueCrossSlotCommand(cmd *command.Command, args [][]byte) error {
	if !crossslot.IsDivisible(cmd, false) {
		return crossslot.ErrDataFlow
	}
	plan, err := crossslot.PlanCommand(cmd, args)
	if err != nil {
		return err
	}
	if !c.hasMemoryFor(2 * measureArguments(args)) {
		for _, id := range plan.ListSlots() {
			c.barriers.Raise(id, outcome.Memory, c.work.now)
		}
		return membudget.ErrExhausted
	}
	var keys accessedKeys
	c.collectKeys(&keys, cmd, args)
	c.queuePlan(plan, plan.ListSlots(), request{mode: wire.ModeStep, payload: wire.AppendCommand(nil, args...)}, keys)
	return nil
}

// queueCrossSlotTransaction takes the EXEC of t, whose commands and watches are in several slots.
func (c *connection) queueCrossSlotTransaction(t *queuedTransaction) {
	var watches []wire.Watch
	if c.watches != nil {
		watches = c.watches.listWatches()
	}
	t.ObserveInput(&c.input)
	main := request{mode: wire.ModeTransaction, payload: t.payload, commandCount: t.CommandCount, form: t.Form, usesChannels: t.usesChannels}
	main.localReplies = t.localReplies
	plan, err := crossslot.PlanTransaction(decodeCommands(t.payload), watches)
	if err == nil {
		slots := plan.ListSlots()
		if t.usesChannels && !slices.Contains(slots, wire.ClusterChannelSlot) {
			slots = append(slots, wire.ClusterChannelSlot)
		}
		// The messages of a script must not pass those of earlier commands.
		main.usesChannels = main.usesChannels || plan.HasScript()
		c.queuePlan(plan, slots, main, t.keys)
		return
	}
	e := entryPool.Get().(*entry)
	e.Request = main
	c.work.chargeInput(&e.Request)
	c.work.queue.PushAnswered(e)
	c.setError(e, outcome.Classify(err))
}

func decodeCommands(payload []byte) (commands [][][]byte) {
	for len(payload) > 0 {
		commands = append(commands, decodeCommand(payload))
		_, payload = resp.PeekArguments(nil, payload)
	}
	return commands
}

func (c *connection) queuePlan(plan *crossslot.Plan, slots []slot.ID, main request, keys accessedKeys) {
	x := &crossSlotRequest{plan: plan, entryCount: len(slots)}
	main.invalidation = c.encodeCrossSlotInvalidation(keys)
	for _, id := range slots {
		e := entryPool.Get().(*entry)
		if x.main == nil {
			x.main, e.Request = e, main
		} else {
			e.Request.mode = wire.ModeStep
		}
		e.Slot, e.Request.crossSlot, e.Request.isWrite = id, x, plan.IsWrite()
		c.queueRequest(e)
		if e != x.main {
			e.Request.arrival = time.Time{} // Only the main entry enters the slow log.
		}
	}
	if r := &x.main.Request; c.timer.selectTimeout(anyShard, c.work.now, c.getRequestTimeout()) == 0 {
		r.deadline = r.arrival
	}
}

// encodeCrossSlotInvalidation returns the push that follows the reply of a request across slots, whose keys are not tracked.
func (c *connection) encodeCrossSlotInvalidation(keys accessedKeys) []byte {
	if keys.runsNestedCommands {
		session.WriteValue(&c.work.scratch, session.Push{"invalidate", nil})
		return c.work.takeScratch(nil)
	}
	return c.encodeInvalidation(slices.Concat(keys.read, keys.written))
}

// isPlaceholder reports whether e only holds the turn of a crossSlotRequest in its slot.
func isPlaceholder(e *entry) bool {
	return e.Request.mode == wire.ModeStep && len(e.Request.payload) == 0
}

// reachCrossSlot takes an entry of a crossSlotRequest that has become the first of its slot.
func (c *connection) reachCrossSlot(e *entry) {
	x := e.Request.crossSlot
	if x.refusal.Kind != 0 {
		c.refuseCrossSlotEntry(e)
		c.socket.Wake() // The round has sent its replies.
		return
	}
	x.reached = append(x.reached, e)
	if len(x.reached) == x.entryCount {
		c.submitCrossSlot(x)
	}
}

func (c *connection) refuseCrossSlotEntry(e *entry) {
	err := errEarlierRefusal
	if !isPlaceholder(e) {
		err = e.Request.crossSlot.refusal
	}
	c.refuseSlot(e, 1, &shardclient.Result{Err: err})
}

// spreadRefusal follows a refusal or an unknown outcome of e, so that no later command on any slot of its request passes it.
func (c *connection) spreadRefusal(e *entry, err outcome.Error) {
	x := e.Request.crossSlot
	if x.refusal.Kind != 0 {
		return
	}
	reached := x.reached
	x.refusal, x.reached = err, nil
	for _, other := range reached {
		if other != e {
			c.refuseCrossSlotEntry(other)
		}
	}
}

// finishCrossSlot follows applyResult for the batch of x.main.
func (c *connection) finishCrossSlot(x *crossSlotRequest, isDeferred bool) {
	x.reached = slices.DeleteFunc(x.reached, func(e *entry) bool { return e == x.main })
	if isDeferred {
		return
	}
	for _, placeholder := range x.reached {
		c.work.queue.FinishBatch(placeholder.Slot, 1)
	}
}

// crossSlotCall is the run of a crossSlotRequest, which stands in for the call of its batch.
type crossSlotCall struct {
	router  *Router
	request crossslot.Request
	// mutex guards the remaining fields. Parts that were cancelled may outlast the batch, which is then nil.
	mutex      sync.Mutex
	batch      *batch
	replyBytes int
	isDenied   bool
}

func (c *connection) submitCrossSlot(x *crossSlotRequest) {
	w, r, b := c.work, &x.main.Request, batchPool.Get().(*batch)
	b.connection, b.work, b.first, b.entryCount, b.isOldest, b.index = c, w, x.main, 1, w.queue.IsOldest(x.main), len(w.batches)
	b.sentAt, b.call.Request.IsWrite, b.call.BurstIndex = w.now, r.isWrite, 0
	b.memory.Budget, w.batches = &c.router.memory, append(w.batches, b)
	x.plan.SetWatchTokens(r.watches.getToken)
	call := &crossSlotCall{router: c.router, batch: b}
	call.request = crossslot.Request{Plan: x.plan, Template: c.newShardRequest(wire.ModeStep, nil), ExecutePart: call.executePart}
	call.request.Template.Deadline = c.computeBatchDeadline(x.main)
	ctx, cancel := context.WithCancel(context.Background())
	b.cancelCrossSlot = cancel
	go func() {
		defer cancel()
		call.runRequest(ctx)
	}()
}

func (call *crossSlotCall) runRequest(ctx context.Context) {
	response, err := call.router.coordinator.Run(ctx, &call.request)
	call.publishMessages(response.ListPublications())
	call.mutex.Lock()
	b := call.batch
	b.call.Result, call.batch = shardclient.Result{Err: outcome.Classify(err), IsDenied: call.isDenied}, nil
	call.mutex.Unlock()
	if err == nil {
		b.call.Result.Count, b.call.Result.Payload = 1, response.Reply
	}
	b.isDeferred = b.isDeferred && outcome.IsNotExecuted(err)
	b.HandleResult(&b.call)
}

func (call *crossSlotCall) executePart(ctx context.Context, part shardclient.Request) (shardclient.Result, error) {
	result, err := call.router.fetchResult(ctx, part)
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.isDenied, call.replyBytes = call.isDenied || result.IsDenied, call.replyBytes+len(result.Payload)
	// The reply of a decision, which names the other slots, comes too late for a refusal.
	if b := call.batch; err == nil && part.OtherSlots == nil && b != nil && (b.isDeferred || !b.AdmitReply(call.replyBytes)) {
		return shardclient.Result{}, membudget.ErrExhausted
	}
	return result, err
}

// publishMessages follows the commit of commands, and precedes its reply.
func (call *crossSlotCall) publishMessages(commands [][][]byte) {
	request := call.request.Template
	request.Mode, request.IsWrite, request.Deadline = wire.ModePipeline, true, time.Now().Add(shardclient.DefaultTimeout)
	for _, args := range commands {
		request.Slot, request.Payload = wire.ClusterChannelSlot, wire.AppendCommand(nil, args...)
		if command.IsKeyword(args[0], "spublish") {
			request.Slot = slot.HashKey(args[1])
		}
		_, err := call.router.fetchResult(context.Background(), request)
		if err != nil {
			call.router.config.Logger.Warn("a message of a committed transaction may be lost", "error", err)
		}
	}
}
