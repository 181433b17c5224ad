package shardservice

import (
	"context"
	"errors"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shard/messageindex"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// One read of a message log ends after maxReadMessageCount positions, or with the message that reaches maxMessageBatchBytes.
	maxReadMessageCount  = 2048
	maxMessageBatchBytes = 256 << 10
	// maxParkedRequestBytes is what the memory of a filter includes for its waiting poll.
	maxParkedRequestBytes = 1 << 10
	// batchTrailerBytes covers the fields of a usual batch besides its messages.
	batchTrailerBytes = 256
)

// ErrCountsPending ends an operation whose reply would count too few subscribers. The router repeats it.
var ErrCountsPending = errors.New("ERR routers have yet to renew their subscriptions")

// awaitSubscriptions makes the router repeat x.operation, which is a subcommand of PUBSUB, until the counts are complete.
func (x *execution) awaitSubscriptions() {
	op := &x.operation
	op.Run = func(context *command.Context) error {
		if shard.AwaitsSubscriptions(context, messageindex.RecoveryTimeout) {
			return ErrCountsPending
		}
		return context.Run(op.Command, op.Args)
	}
}

var subscribeCommandNames = [...]string{wire.ShardChannel: "ssubscribe", wire.ClusterChannel: "subscribe", wire.ChannelPattern: "psubscribe"}

func (c *call) getFilterID(poll *wire.Poll) messageindex.FilterID {
	return messageindex.FilterID{Router: c.stream.routerID, User: c.user, Number: poll.FilterNumber}
}

// parkPoll reports whether a call of wire.ModePoll waits for a message. It then gets one further turn.
func (c *call) parkPoll() (isParked bool) {
	var poll wire.Poll
	if c.hasParked || c.request.PayloadBytes > 0 || c.measureRequest() > maxParkedRequestBytes || poll.Decode(c.request.Payload) != nil {
		return false
	}
	c.hasParked = true
	st := c.stream
	return c.shard.GetMessageIndex().WaitForMessages(c.request.Slot, c.getFilterID(&poll), &poll, func() {
		c.setBudgetBytes(0)
		st.unlockOutput((&wire.Reply{CallID: c.request.CallID, Status: wire.StatusListening}).AppendFrame(st.lockOutput(0)))
		if c.isParked.Store(true); c.isCancelled.Load() {
			c.resumePoll()
		}
	}, c.resumePoll)
}

// resumePoll does nothing unless the call is parked.
func (c *call) resumePoll() {
	if c.isParked.Swap(false) {
		c.queueTurn()
	}
}

// executeOnMessageLog runs an operation whose result is a wire.MessageBatch. run may write the first messages to the reply itself.
func (x *execution) executeOnMessageLog(flags command.Flags, run func(*command.Context, keyspace.MessageLog) (wire.MessageBatch, error)) {
	if err := x.call.authorizeCommand("subscribe"); err != nil {
		x.setError(outcome.Classify(err))
		return
	}
	x.executeInternalOperation(Operation{Slot: x.call.request.Slot, HasSlot: true, Key: keyspace.MessageLogKey, Flags: flags | command.PubSub,
		Run: func(context *command.Context) error {
			batch, err := run(context, context.OpenMessageLog())
			context.Reply.WriteRaw(batch.AppendPayload(nil))
			return err
		}})
	if x.reply.Status == wire.StatusOK {
		x.addResult(shard.CommitFuture{}, nil)
	}
}

// writeMessages writes the selected messages at positions to the reply. It returns through, or an earlier cursor if it has read enough.
func writeMessages(context *command.Context, positions []uint64, through uint64, isSelected func(*keyspace.Message) bool) (cursor uint64) {
	var header []byte
	readBytes := 0
	for _, position := range positions {
		message, exists := context.ReadMessage(position)
		if exists && isSelected(&message) {
			header = (&wire.LogMessage{
				Position: position, Kind: wire.TopicKind(message.Kind), Channel: message.Channel, Payload: message.Payload, IsLost: message.IsLost,
			}).AppendFieldHeader(header[:0])
			// The rest of the batch must not make the reply copy a large payload.
			context.Reply.Reserve(len(header) + len(message.Payload) + batchTrailerBytes)
			context.Reply.WriteRaw(header)
			context.Reply.WriteRaw(message.Payload)
		}
		if readBytes += len(message.Channel) + len(message.Payload); readBytes >= maxMessageBatchBytes {
			return position
		}
	}
	return through
}

func (c *call) checkTopic(topic wire.Topic) error {
	if topic.GetSlot() != c.request.Slot {
		return command.ErrCrossSlot
	}
	if err := topic.CheckName(); err != nil {
		return err
	}
	return c.authorizeCommand(subscribeCommandNames[topic.Kind])
}

// authorizeCommand fails unless the call's user may run the command that a request stands for.
func (c *call) authorizeCommand(name string) error {
	return c.stream.service.config.Host.CheckRole(c.user, c.role, command.FindByFullName([]byte(name)))
}

// runPoll updates the router's filter, and returns the messages after its cursor that match.
func (x *execution) runPoll() {
	c, poll := x.call, new(wire.Poll)
	if err := poll.Decode(c.request.Payload); err != nil {
		x.setError(outcome.NewFailure("ERR " + err.Error()))
		return
	}
	var denied []wire.TopicError
	for index, change := range poll.Topics {
		if err := c.checkTopic(change.Topic); err != nil && !change.IsRemoval() {
			poll.Topics[index] = wire.TopicCount{Topic: change.Topic}
			denied = append(denied, wire.TopicError{Topic: change.Topic, Err: outcome.Classify(err)})
		}
	}
	owner := &messageindex.Owner{
		ID: c.getFilterID(poll), Memory: c.stream.service.config.WatchMemory, ExcessMemory: c.stream.service.config.ClientMemory,
		Lifetimes: []context.Context{c.session, c.stream.lifetime},
	}
	x.executeOnMessageLog(0, func(context *command.Context, log keyspace.MessageLog) (wire.MessageBatch, error) {
		filter, refused := shard.UpdateMessageFilter(context, owner, poll, log)
		if filter == nil {
			return wire.MessageBatch{IsFilterUnknown: true}, nil
		}
		batch, cursor := wire.MessageBatch{LogStart: log.Start, LogEnd: log.End, Refused: slices.Concat(denied, refused)}, log.End
		batch.LogEndMillis = log.EndMillis
		batch.HasDiverged = slices.ContainsFunc(poll.SeenEnds, func(end wire.LogEnd) bool { return context.HasDiverged(log, end.Position, end.AppendedMillis) })
		if poll.Cursor != 0 {
			batch.Lost, cursor = filter.ListLostTopics(poll.Cursor, log), min(max(poll.Cursor, log.Start), log.End)
		}
		mark := context.Reply.GetMark()
		positions, through := filter.ListPositions(cursor, log, maxReadMessageCount)
		batch.Cursor = writeMessages(context, positions, through, filter.Matches)
		if filter.IsClosed() {
			context.Reply.Truncate(mark)
			return wire.MessageBatch{IsFilterUnknown: true, Refused: batch.Refused}, nil
		}
		return batch, nil
	})
}
