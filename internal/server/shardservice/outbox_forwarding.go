package shardservice

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// The leader of wire.ClusterChannelSlot reads the outboxes itself. A caller names only how far, so no user can skip or replace a message.

const (
	// These bound the peer connections of the reads. A shard that is down holds only its own permits.
	maxReadCountPerShard, maxTotalReadCount = 16, 256
	usualPageBytes                          = 256 << 10
	backlogPageBytes                        = 1 << 20
	// maxForwardedMessageBytes fits transport.MaxMessageBytes in base64.
	maxForwardedMessageBytes = transport.MaxMessageBytes * 2 / 3

	// forwardMethod is wire.ModeForward for the leader of an outbox.
	forwardMethod = transport.Method[[]outboxPosition, int]("shard.forward_outboxes")
)

// outboxPosition names the outbound messages of Slot up to ID.
type outboxPosition struct {
	Slot slot.ID `json:"slot"`
	ID   uint64  `json:"id"`
}

// pageLimits bounds one run of forwardPages, whose slots share byteCount.
type pageLimits struct {
	slotCount, byteCount int
	timeout              time.Duration
	// needsMessage is that of the first outboxQuery.
	needsMessage bool
}

var (
	usualPageLimits   = pageLimits{slotCount: 64, byteCount: usualPageBytes, timeout: time.Second}
	backlogPageLimits = pageLimits{slotCount: 16, byteCount: backlogPageBytes, timeout: 10 * time.Second, needsMessage: true}
)

// forwardingPermits limits the concurrent work of forwardOutboxes.
type forwardingPermits struct {
	backlog, reads *semaphore.Weighted
	// readsByShard maps an api.ShardID to its *semaphore.Weighted.
	readsByShard sync.Map
}

// runForward serves the routers of release 0.6.0, and those that have a result from a node of it. It runs on a suspended turn.
func (x *execution) runForward() {
	c, request := x.call, new(wire.MessageBatch)
	err := cmp.Or(request.Decode(c.request.Payload), c.authorizeCommand("publish"))
	if err == nil && c.request.Slot != wire.ClusterChannelSlot {
		err = command.ErrCrossSlot
	}
	count := 0
	if err == nil {
		var positions []outboxPosition
		for _, message := range request.Messages[:min(len(request.Messages), wire.MaxForwardedPositionCount)] {
			positions = append(positions, outboxPosition{message.Slot, message.Position})
		}
		count, err = c.stream.service.forwardOutboxes(positions)
	}
	switch status, isRefused := errors.AsType[statusError](err); {
	case isRefused:
		_ = x.setRefusal(shard.Status(status)) // Only the refusal of a command is counted.
	case err != nil:
		x.setError(outcome.Classify(err))
	default:
		x.output.WriteRaw((&wire.MessageBatch{Cursor: uint64(count)}).AppendPayload(nil))
		x.addResult(shard.CommitFuture{}, nil)
	}
}

// requestForwarding runs forwardOutboxes on the leader of wire.ClusterChannelSlot.
func (s *Service) requestForwarding(positions []outboxPosition) (completedCount int, _ error) {
	ctx, cancel := context.WithTimeout(s.config.Lifetime, usualPageLimits.timeout+backlogPageLimits.timeout)
	defer cancel()
	return callSlotLeader(ctx, s, wire.ClusterChannelSlot, forwardMethod, positions, s.serveForwarding)
}

// serveForwarding outlasts its caller, whose next attempt could otherwise never finish a large message either.
func (s *Service) serveForwarding(_ context.Context, positions []outboxPosition) (completedCount int, _ error) {
	completedCount, err := s.forwardOutboxes(positions)
	return completedCount, s.convertToPeerError(wire.ClusterChannelSlot, err)
}

// forwardOutboxes publishes some messages up to positions in their order, each at most once. It returns how many positions are complete.
func (s *Service) forwardOutboxes(positions []outboxPosition) (completedCount int, _ error) {
	completedCount, err := s.forwardPages(positions, usualPageLimits)
	if err != nil || completedCount > 0 || len(positions) == 0 {
		return completedCount, err
	}
	// The callers that share a backlog would otherwise each read all of it.
	ctx, cancel := context.WithTimeout(s.config.Lifetime, usualPageLimits.timeout)
	defer cancel()
	if s.forwardingPermits.backlog.Acquire(ctx, 1) != nil {
		return 0, outcome.NewRefusal(outcome.Timeout)
	}
	defer s.forwardingPermits.backlog.Release(1)
	return s.forwardPages(positions, backlogPageLimits)
}

// forwardPages also publishes the earlier messages of each slot, so that they keep their order.
func (s *Service) forwardPages(positions []outboxPosition, limits pageLimits) (completedCount int, _ error) {
	queries, err := s.planOutboxQueries(positions, limits)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(s.config.Lifetime, limits.timeout)
	defer cancel()
	pages, errs := make([]outboxPage, len(queries)), make([]error, len(queries))
	runConcurrently(len(queries), func(index int) { pages[index], errs[index] = s.readOutbox(ctx, queries[index]) })
	if len(errs) > 0 && errs[0] != nil {
		return 0, outcome.NewRefusal(outcome.Timeout).WithDetailf("read the outbox of slot %d: %v", queries[0].Slot, errs[0])
	}
	memory := membudget.Reservation{Budget: s.config.ClientMemory}
	defer memory.Release()
	for _, page := range pages {
		memory.Grow(page.ByteCount)
	}
	var messages []wire.LogMessage
	for _, p := range positions {
		index := slices.IndexFunc(queries, func(query outboxQuery) bool { return query.Slot == p.Slot })
		if index < 0 || errs[index] != nil || p.ID > queries[index].LastID {
			break
		}
		page := &pages[index]
		for ; len(page.Messages) > 0 && page.Messages[0].Position <= p.ID; page.Messages = page.Messages[1:] {
			messages = append(messages, page.Messages[0])
		}
		if page.ThroughID < p.ID {
			break
		}
		completedCount++
	}
	return completedCount, s.publishOutbound(messages)
}

// planOutboxQueries returns a query for each slot of the first positions, which starts after its last forwarded message.
func (s *Service) planOutboxQueries(positions []outboxPosition, limits pageLimits) (queries []outboxQuery, _ error) {
	for _, p := range positions {
		if index := slices.IndexFunc(queries, func(query outboxQuery) bool { return query.Slot == p.Slot }); index >= 0 {
			queries[index].LastID = max(queries[index].LastID, p.ID)
		} else if len(queries) < limits.slotCount {
			queries = append(queries, outboxQuery{Slot: p.Slot, LastID: p.ID})
		} else {
			break
		}
	}
	return queries, s.commitOnMessageLog(wire.ClusterChannelSlot, 0, func(context *command.Context, _ keyspace.MessageLog) error {
		for index := range queries {
			query := &queries[index]
			query.AfterID = context.GetForwardedID(query.Slot)
			query.MaxPageBytes, query.NeedsMessage = limits.byteCount/len(queries), limits.needsMessage && index == 0
			query.MaxMessageBytes = min(GetMaxMessageBytes(s.config.ClientMemory), maxForwardedMessageBytes)
		}
		return nil
	})
}

func (s *Service) readOutbox(ctx context.Context, query outboxQuery) (page outboxPage, _ error) {
	if query.AfterID >= query.LastID {
		return outboxPage{ThroughID: query.AfterID}, nil
	}
	owner, _ := s.config.View.GetOwner(query.Slot) // The call fails without an owner.
	shardReads, _ := s.forwardingPermits.readsByShard.LoadOrStore(owner.Shard, semaphore.NewWeighted(maxReadCountPerShard))
	for _, permits := range []*semaphore.Weighted{shardReads.(*semaphore.Weighted), s.forwardingPermits.reads} {
		if err := permits.Acquire(ctx, 1); err != nil {
			return page, err
		}
		defer permits.Release(1)
	}
	return callSlotLeader(ctx, s, query.Slot, readOutboxMethod, query, s.readLocalOutbox)
}

// publishOutbound publishes each message that is newer than the last one of its slot, so a repetition has no effect.
func (s *Service) publishOutbound(messages []wire.LogMessage) error {
	if len(messages) == 0 {
		return nil
	}
	return s.commitOnMessageLog(wire.ClusterChannelSlot, command.Write, func(context *command.Context, _ keyspace.MessageLog) error {
		for _, message := range messages {
			if message.Position > context.GetForwardedID(message.Slot) {
				context.SetForwardedID(message.Slot, message.Position)
				if err := publishForwarded(context, &message); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// publishForwarded runs PUBLISH without a reply.
func publishForwarded(context *command.Context, message *wire.LogMessage) error {
	if message.IsLost {
		context.AppendMessage(keyspace.Message{Kind: keyspace.ClusterMessage, Channel: message.Channel, IsLost: true})
		return nil
	}
	defer context.Reply.Truncate(context.Reply.GetMark())
	args := [][]byte{[]byte("publish"), message.Channel, message.Payload}
	return context.Run(command.FindByFullName(args[0]), args)
}
