package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shard"
)

// publishRecoveryTimeout is far below messageindex.RecoveryTimeout, because a slow router would otherwise stall all publishers.
const publishRecoveryTimeout = 100 * time.Millisecond

var errOutboxCongested = outcome.NewRefusal(outcome.Overloaded).WithDetailf("the slot's message log is full until slot 0 accepts the messages of its scripts")

var errOutboxBacklog = outcome.NewRefusal(outcome.Overloaded).WithDetailf("slot 0 is behind with the messages of earlier scripts and transactions")

// appendMessage stores message for the subscribers of routers, and returns their number. A slot that has had none stores nothing.
func (b *batch) appendMessage(message keyspace.Message) (subscriberCount int, _ error) {
	context := &b.context
	if message.Kind != keyspace.OutboundMessage && !context.HasMessageLog() {
		return 0, nil
	} else if context.IsDiskFull {
		return 0, b.refusePublication(outcome.NewRefusal(outcome.DiskFull))
	}
	// Forwarded messages are exempt, because slot 0 has an outbox too.
	if (b.routed == nil || !b.routed.current.IsInternal) && context.IsOutboxCongested() {
		return 0, b.refusePublication(errOutboxCongested)
	}
	// admitOperation has checked only writes, and a direct SPUBLISH becomes one here.
	if op := &b.operation; !b.request.IsWrite && op.shard.IsThrottled(op.route.slot) {
		op.shard.RecordRefusal(op.route.slot)
		return 0, b.refusePublication(outcome.NewRefusal(outcome.Throttled))
	}
	// A message that no poll can read would hold up all later ones of the slot.
	if byteCount, limit := len(message.Channel)+len(message.Payload), shardservice.GetMaxMessageBytes(&b.server.bufferBudget); byteCount > limit {
		return 0, command.Errorf("ERR message size in bytes is %d, which exceeds the limit of %d for this node's --memory", byteCount, limit)
	}
	if b.reportsRoutedCounts() && message.Kind != keyspace.OutboundMessage && shard.AwaitsSubscriptions(context, publishRecoveryTimeout) {
		b.routed.repetitionCause = shardservice.ErrCountsPending
		return 0, shardservice.ErrCountsPending
	}
	context.AppendMessage(message)
	return b.operation.shard.GetMessageIndex().CountReceivers(b.operation.route.slot, message.Kind, message.Channel), context.CheckEffectSize()
}

func (b *batch) refusePublication(refusal error) error {
	b.publicationRefusal = refusal
	return refusal
}

// reportsRoutedCounts is false for a direct client, which cannot repeat its command, and for forwarded messages, which have no reply.
func (b *batch) reportsRoutedCounts() bool { return b.routed != nil && !b.routed.current.IsInternal }
