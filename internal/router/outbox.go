package router

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// A script or transaction commits the messages of its PUBLISH in the message log of its own slot, which serves as an outbox.
// The router holds its reply until wire.ClusterChannelSlot has fetched them at its request.

const (
	// minForwardDuration is the least time for which a reply waits for its messages.
	minForwardDuration = 150 * time.Millisecond
	// maxForwardingDelay of one message makes the router refuse further ones, unless an outage explains it.
	maxForwardingDelay = 5 * time.Second
	// maxHoldDuration bounds the wait of a message for the earlier commands of its connection. Soon after, its slot would forward it.
	maxHoldDuration = forwardingTimeout * 3 / 4
	// forwardingTimeout after its commit, or after an outage of slot 0, a message is left to its slot.
	forwardingTimeout = keyspace.MessageRetentionMillis * time.Millisecond
	// Beyond maxQueuedPositionCount, an outage does not extend forwardingTimeout. That bounds the memory of a long one.
	maxQueuedPositionCount = 1 << 16
)

var errEarlierMessagePending = outcome.NewRefusal(outcome.Overloaded).WithDetailf("an earlier message of the connection has yet to reach slot 0")

// outboxPosition is the last outbound message of one command.
type outboxPosition struct {
	slot     slot.ID
	position uint64
}

// forwarding is a forwardingJob, for which the replies of entries wait.
type forwarding struct {
	entries                []*entry
	isReleased, isFinished atomic.Bool
	// pipelineStart is the clientDeadline.start of entries.
	pipelineStart time.Time
}

// startHoldTimer forwards the messages of result after maxHoldDuration, unless advanceForwarding has begun that by then.
// It needs no turn of the connection, which may be waiting for its client.
func (b *batch) startHoldTimer(result *shardclient.Result) {
	var last uint64
	for index, payload := 0, result.Payload; index < result.Count; index++ {
		length := len(payload)
		if index < len(result.Lengths) {
			length = result.Lengths[index]
		}
		position, _ := wire.CutOutboxPrefix(payload[:length])
		last, payload = max(last, position), payload[length:]
	}
	if b.lastOutboxPosition = last; last != 0 {
		r, principal, positions := b.connection.router, b.call.Request.Principal, []outboxPosition{{b.call.Request.Slot, last}}
		b.holdTimer = time.AfterFunc(maxHoldDuration, func() { r.forwardWithRetries(newForwardingJob(principal, positions)) })
	}
}

// holdForOutbox removes the prefix of wire.AppendOutboxPrefix from the reply of e, which is part of b.
func (w *workspace) holdForOutbox(e *entry, b *batch) {
	r := &e.Request
	if r.outboxPosition, r.reply = wire.CutOutboxPrefix(r.reply); r.outboxPosition != 0 {
		e.IsHeld = true
		if w.heldCount++; r.outboxPosition == b.lastOutboxPosition {
			r.holdTimer = b.holdTimer
		}
	}
}

// advanceForwarding forwards the messages of the commands whose predecessors have all finished, in their order.
func (c *connection) advanceForwarding() {
	w := c.work
	if f := w.forwarding; f != nil && f.isReleased.Load() {
		for _, e := range f.entries {
			e.IsHeld = false
		}
		w.forwarding, w.heldCount = nil, w.heldCount-len(f.entries)
		if !f.isFinished.Load() {
			c.recordOverdueForwarding(f)
		}
	}
	if w.forwarding != nil || w.heldCount == 0 {
		return
	}
	// A closed connection never sends its remaining commands.
	entries := w.queue.ListHeld(c.isAborted)
	if len(entries) == 0 {
		return
	}
	positions := make([]outboxPosition, len(entries))
	for index, e := range entries {
		positions[index] = outboxPosition{e.Slot, e.Request.outboxPosition}
		if e.Request.holdTimer != nil {
			e.Request.holdTimer.Stop()
		}
	}
	f, job := &forwarding{entries: entries, pipelineStart: c.clientDeadline.start}, newForwardingJob(c.principal, positions)
	releaseReplies := func() {
		if !f.isReleased.Swap(true) {
			c.socket.Wake()
		}
	}
	w.forwarding = f
	holdDuration := max(c.computeBatchDeadline(entries[0]).Sub(w.now), minForwardDuration)
	if c.hasOverdueForwarding() {
		holdDuration = 0
	}
	timer := time.AfterFunc(holdDuration, releaseReplies)
	job.onFinished = func() {
		f.isFinished.Store(true)
		timer.Stop()
		releaseReplies()
	}
	c.router.queueForwarding(c, job)
}

func newForwardingJob(principal *shardclient.Principal, positions []outboxPosition) forwardingJob {
	return forwardingJob{principal: principal, positions: positions, deadline: time.Now().Add(forwardingTimeout)}
}

// wouldPassEarlierMessage reports whether e would publish directly while a message of an answered command is not yet forwarded.
func (c *connection) wouldPassEarlierMessage(e *entry) bool {
	return e.Request.usesChannels && e.Slot == wire.ClusterChannelSlot && c.hasLateMessage()
}

// hasLateMessage reports whether the router still retries a message of an answered command.
func (c *connection) hasLateMessage() bool {
	return c.lastOverdueForwarding != nil && !c.lastOverdueForwarding.isFinished.Load()
}

// waitForForwardings leaves the messages that are still late after timeout to their slots.
func (r *Router) waitForForwardings(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(r.callLifetime, timeout)
	go func() {
		defer cancel()
		r.forwardings.Wait()
	}()
	<-ctx.Done()
}

// hasOverdueForwarding reports whether the pipeline has waited in vain for messages that are still not forwarded.
// Its further replies then leave at once, so that the waits of an outage do not add up.
func (c *connection) hasOverdueForwarding() bool {
	f := c.overdueForwarding
	return f != nil && !f.isFinished.Load() && f.pipelineStart.Equal(c.clientDeadline.start)
}

// recordOverdueForwarding accounts for the wait like a timeout of slot 0. The requests behind it on other shards get their time back.
func (c *connection) recordOverdueForwarding(f *forwarding) {
	if f.entries, c.lastOverdueForwarding = nil, f; c.hasOverdueForwarding() {
		return
	}
	c.overdueForwarding, c.clientDeadline.isDelayed, c.work.resumedAt = f, true, c.work.now
	if shard, _ := c.router.shards.GetOwner(wire.ClusterChannelSlot); !c.router.shards.HasLeader(shard) {
		c.timer.recordTimeout(shard, c.work.now)
	}
}

func (r *Router) hasSlotLeader(id slot.ID) bool {
	shard, _ := r.shards.GetOwner(id)
	return r.shards.HasLeader(shard)
}

// forwardWithRetries gives up once the slots of the outboxes take over.
func (r *Router) forwardWithRetries(job forwardingJob) {
	principal, positions := job.principal, job.positions
	ctx, cancel := context.WithCancel(r.callLifetime)
	defer cancel()
	defer time.AfterFunc(maxForwardingDelay, func() {
		if r.hasSlotLeader(wire.ClusterChannelSlot) && !slices.ContainsFunc(positions, func(p outboxPosition) bool { return !r.hasSlotLeader(p.slot) }) {
			r.slowForwardingCount.Add(1)
			context.AfterFunc(ctx, func() { r.slowForwardingCount.Add(-1) })
		}
	}).Stop()
	for remaining := positions; ; {
		var err error
		attempt, cancelAttempt := context.WithDeadline(ctx, r.extendForwardingDeadline(job.deadline))
		remaining, err = r.forwardMessages(attempt, principal, remaining)
		cancelAttempt()
		if err == nil {
			return
		}
		if !r.hasSlotLeader(wire.ClusterChannelSlot) && r.queuedPositionCount.Load() <= maxQueuedPositionCount {
			r.channelOutageAt.Store(new(time.Now()))
		}
		isExpired := !time.Now().Before(r.extendForwardingDeadline(job.deadline))
		if isExpired || outcome.Classify(err).Kind == outcome.Failed || clock.Sleep(ctx, messageRetryDelay) != nil {
			r.config.Logger.Warn("messages of scripts or transactions are delayed", "command_count", len(positions), "error", err)
			return
		}
	}
}

// extendForwardingDeadline allows for the last outage of slot 0, in which the slots of the outboxes could not take over either.
func (r *Router) extendForwardingDeadline(deadline time.Time) time.Time {
	if outageAt := r.channelOutageAt.Load(); outageAt != nil && outageAt.Add(forwardingTimeout).After(deadline) {
		return outageAt.Add(forwardingTimeout)
	}
	return deadline
}

// forwardMessages may be repeated.
func (r *Router) forwardMessages(ctx context.Context, principal *shardclient.Principal, positions []outboxPosition) (remaining []outboxPosition, _ error) {
	for len(positions) > 0 {
		count, err := r.sendForward(ctx, principal, positions[:min(len(positions), wire.MaxForwardedPositionCount)])
		if err != nil {
			return positions, err
		}
		positions = positions[count:]
	}
	return nil, nil
}

func (r *Router) sendForward(ctx context.Context, principal *shardclient.Principal, positions []outboxPosition) (completedCount int, _ error) {
	var request wire.MessageBatch
	for _, p := range positions {
		request.Messages = append(request.Messages, wire.LogMessage{Slot: p.slot, Position: p.position})
	}
	result, _, err := r.exchangeMessages(ctx, shardclient.Request{
		Mode: wire.ModeForward, Slot: wire.ClusterChannelSlot, Principal: principal, Payload: request.AppendPayload(nil),
	})
	if err != nil {
		return 0, err
	} else if result == nil || result.Cursor > uint64(len(positions)) {
		return 0, errUnexpectedReply
	}
	return int(result.Cursor), nil
}
