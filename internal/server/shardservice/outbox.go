package shardservice

import (
	"errors"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ErrNeedsSlot ends an operation without keys that publishes. It runs again on the slot of its request, whose message log it needs.
var ErrNeedsSlot = errors.New("ERR PUBLISH needs a slot")

// messageMemoryDivisor derives the largest stored message from client memory. A poll is charged for four copies of it, and may lease three quarters.
const messageMemoryDivisor = 6

// GetMaxMessageBytes returns the limit of the channel and payload of a stored message.
func GetMaxMessageBytes(clientMemory *membudget.Budget) int {
	return int(clientMemory.LimitBytes / messageMemoryDivisor)
}

// runOutboxRead returns the outbound messages of all users after a cursor.
func (x *execution) runOutboxRead() {
	var poll wire.Poll
	if err := poll.Decode(x.call.request.Payload); err != nil {
		x.setError(outcome.NewFailure("ERR " + err.Error()))
		return
	}
	if err := x.call.authorizeCommand("publish"); err != nil {
		x.setError(outcome.Classify(err))
		return
	}
	x.executeOnMessageLog(0, func(context *command.Context, log keyspace.MessageLog) (wire.MessageBatch, error) {
		// A slot stores its claimed ID as the one that it has forwarded to itself.
		source := x.call.request.Slot
		cursor := max(poll.Cursor, log.OutboxStart, context.GetForwardedID(source))
		if ids, positions := context.ListOutbox(cursor, log.OutboxEnd, maxReadMessageCount); len(ids) > 0 {
			last := writeMessages(context, positions, positions[len(positions)-1], func(*keyspace.Message) bool { return true })
			cursor = ids[slices.Index(positions, last)]
		} else {
			cursor = max(cursor, log.OutboxEnd)
		}
		if poll.IsClaim {
			context.SetForwardedID(source, cursor)
		}
		return wire.MessageBatch{LogEnd: log.OutboxEnd, Cursor: cursor}, nil
	})
}

func (c *call) checkForwarding() error {
	if c.request.Slot != wire.ClusterChannelSlot {
		return command.ErrCrossSlot
	}
	return c.authorizeCommand("publish")
}

// runForward publishes each outbound message that is newer than the last one of its slot, so a repetition has no effect.
func (x *execution) runForward() {
	c, forwarded := x.call, new(wire.MessageBatch)
	err := forwarded.Decode(c.request.Payload)
	if err == nil {
		err = c.checkForwarding()
	}
	if err != nil {
		x.setError(outcome.Classify(err))
		return
	}
	x.executeOnMessageLog(command.Write, func(context *command.Context, _ keyspace.MessageLog) (result wire.MessageBatch, _ error) {
		result.MaxMessageBytes = GetMaxMessageBytes(c.stream.service.config.ClientMemory)
		for _, message := range forwarded.Messages {
			switch last := context.GetForwardedID(message.Slot); {
			case message.Position == 0:
				result.Messages = append(result.Messages, wire.LogMessage{Slot: message.Slot, Position: last})
			case message.Position > last:
				context.SetForwardedID(message.Slot, message.Position)
				if err := publishForwarded(context, &message); err != nil {
					return result, err
				}
			}
		}
		return result, nil
	})
}

// publishForwarded runs PUBLISH without a reply.
func publishForwarded(context *command.Context, message *wire.LogMessage) error {
	if message.IsLost {
		err := wire.Topic{Kind: wire.ClusterChannel, Name: string(message.Channel)}.CheckName()
		if err == nil {
			context.AppendMessage(keyspace.Message{Kind: keyspace.ClusterMessage, Channel: message.Channel, IsLost: true})
		}
		return err
	}
	defer context.Reply.Truncate(context.Reply.GetMark())
	args := [][]byte{[]byte("publish"), message.Channel, message.Payload}
	return context.Run(command.FindByFullName(args[0]), args)
}

// ForwardsOutbox implements Origin.
func (c *call) ForwardsOutbox() bool { return c.request.ForwardsOutbox }
