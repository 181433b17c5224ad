package router

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// A script or transaction commits the messages of its PUBLISH in the message log of its own slot, which serves as an outbox.
// The router holds its reply until it has forwarded them to wire.ClusterChannelSlot.

const (
	maxForwardBytes = 256 << 10
	// minForwardDuration is the least time for which a reply waits for its messages.
	minForwardDuration = 150 * time.Millisecond
	// maxHoldDuration bounds the wait of a message for the earlier commands of its connection, so that its outbox still has it.
	maxHoldDuration = keyspace.MessageRetentionMillis * time.Millisecond * 3 / 4
)

// outboxPosition is the last outbound message of one command.
type outboxPosition struct {
	slot     slot.ID
	position uint64
}

// forwarding is a run of forwardMessages, for which the replies of entries wait.
type forwarding struct {
	entries    []*entry
	isReleased atomic.Bool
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
		b.holdTimer = time.AfterFunc(maxHoldDuration, func() { r.forwardWithRetries(principal, positions) })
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
	f, principal := &forwarding{entries: entries}, c.principal
	releaseReplies := func() {
		if !f.isReleased.Swap(true) {
			c.socket.Wake()
		}
	}
	w.forwarding = f
	timer := time.AfterFunc(max(c.computeBatchDeadline(entries[0]).Sub(w.now), minForwardDuration), releaseReplies)
	c.router.forwardings.Go(func() {
		c.router.forwardWithRetries(principal, positions)
		timer.Stop()
		releaseReplies()
	})
}

// forwardWithRetries gives up once the outboxes may have dropped the messages.
func (r *Router) forwardWithRetries(principal *shardclient.Principal, positions []outboxPosition) {
	ctx, cancel := context.WithTimeout(r.callLifetime, keyspace.MessageRetentionMillis*time.Millisecond)
	defer cancel()
	for {
		err := r.forwardMessages(ctx, principal, positions)
		if wire.ModeForward.IsUnsupportedError(err) {
			err = r.suspendOutboxes(ctx, principal, positions)
		}
		if err == nil {
			return
		}
		if outcome.Classify(err).Kind == outcome.Failed || clock.Sleep(ctx, messageRetryDelay) != nil {
			r.config.Logger.Warn("messages of scripts or transactions were not forwarded", "command_count", len(positions), "error", err)
			return
		}
	}
}

// forwardMessages also forwards the earlier messages of each slot that other routers have not, so a slot's messages keep their order.
// It may be repeated.
func (r *Router) forwardMessages(ctx context.Context, principal *shardclient.Principal, positions []outboxPosition) error {
	positions, err := r.forwardPage(ctx, principal, positions)
	for err == nil && len(positions) > 0 {
		// Connections that share a backlog would otherwise each send all of it.
		if err = r.backlogForwarding.Acquire(ctx, 1); err == nil {
			positions, err = r.forwardPage(ctx, principal, positions)
			r.backlogForwarding.Release(1)
		}
	}
	return err
}

// forwardPage reads once from each outbox, and returns the positions from the first on that it has not reached.
func (r *Router) forwardPage(ctx context.Context, principal *shardclient.Principal, positions []outboxPosition) (remaining []outboxPosition, _ error) {
	lastPositions := map[slot.ID]uint64{}
	var queries []wire.LogMessage
	for _, p := range positions {
		if lastPositions[p.slot] == 0 {
			queries = append(queries, wire.LogMessage{Slot: p.slot})
		}
		lastPositions[p.slot] = max(lastPositions[p.slot], p.position)
	}
	forwarded, err := r.sendForward(ctx, principal, queries)
	if err != nil {
		return nil, err
	}
	pages := map[slot.ID]*outboxPage{}
	var reads errgroup.Group
	for _, last := range forwarded.Messages {
		page := new(outboxPage)
		pages[last.Slot] = page
		reads.Go(func() (err error) {
			*page, err = r.readOutbox(ctx, principal, last.Slot, wire.Poll{Cursor: last.Position}, lastPositions[last.Slot])
			return err
		})
	}
	if err = reads.Wait(); err != nil {
		return nil, err
	}
	var messages []wire.LogMessage
	for remaining = positions; len(remaining) > 0; remaining = remaining[1:] {
		page, position := pages[remaining[0].slot], remaining[0].position
		if page == nil {
			return nil, errUnexpectedReply
		}
		for ; len(page.messages) > 0 && page.messages[0].Position <= position; page.messages = page.messages[1:] {
			message := page.messages[0]
			if len(message.Channel)+len(message.Payload) > forwarded.MaxMessageBytes {
				message.Payload, message.IsLost = nil, true
			}
			messages = append(messages, message)
		}
		if page.through < position {
			break
		}
	}
	for len(messages) > 0 && err == nil {
		count := 0
		for byteCount := 0; count < len(messages) && byteCount < maxForwardBytes; count++ {
			byteCount += len(messages[count].Channel) + len(messages[count].Payload) + pushOverheadBytes
		}
		_, err = r.sendForward(ctx, principal, messages[:count])
		messages = messages[count:]
	}
	return remaining, err
}

func (r *Router) sendForward(ctx context.Context, principal *shardclient.Principal, messages []wire.LogMessage) (*wire.MessageBatch, error) {
	batch, _, err := r.exchangeMessages(ctx, shardclient.Request{
		Mode: wire.ModeForward, Slot: wire.ClusterChannelSlot, Principal: principal, Payload: (&wire.MessageBatch{Messages: messages}).AppendPayload(nil),
	})
	if err == nil && batch == nil {
		err = errUnexpectedReply
	}
	return batch, err
}

// outboxPage holds the retained outbound messages of a slot from a cursor up to the position through.
type outboxPage struct {
	messages []wire.LogMessage
	through  uint64
}

// readOutbox reads after poll.Cursor until it has a message, or has reached last.
func (r *Router) readOutbox(ctx context.Context, principal *shardclient.Principal, id slot.ID, poll wire.Poll, last uint64) (page outboxPage, _ error) {
	for page.through = poll.Cursor; page.through < last && len(page.messages) == 0; poll.Cursor = page.through {
		batch, _, err := r.exchangeMessages(ctx, shardclient.Request{
			Mode: wire.ModeReadOutbox, Slot: id, Principal: principal, Payload: poll.AppendPayload(nil),
		})
		if err != nil {
			return page, err
		} else if batch == nil {
			return page, errUnexpectedReply
		}
		for index := range batch.Messages {
			batch.Messages[index].Slot = id
		}
		if page.messages, page.through = batch.Messages, batch.Cursor; batch.Cursor >= batch.LogEnd {
			page.through = math.MaxUint64
		}
	}
	return page, nil
}
