package shardservice

import (
	"errors"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ErrNeedsSlot ends an operation without keys that publishes. It runs again on the slot of its request, whose message log it needs.
var ErrNeedsSlot = errors.New("ERR PUBLISH needs a slot")

// runOutboxRead returns the outbound messages of the call's user after a cursor.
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
		var positions []uint64
		// A slot stores its claimed position as the one that it has forwarded to itself.
		id, user := x.call.request.Slot, x.call.user
		through := max(poll.Cursor, log.Start, context.GetForwardedPosition(id, user))
		for through < log.End && len(positions) < maxReadMessageCount {
			through++
			positions = append(positions, through)
		}
		cursor := writeMessages(context, positions, through, func(message *keyspace.Message) bool {
			return message.Kind == keyspace.OutboundMessage && string(message.User) == user
		})
		if poll.IsClaim {
			context.SetForwardedPosition(id, user, cursor)
		}
		return wire.MessageBatch{LogEnd: log.End, Cursor: cursor}, nil
	})
}

func (c *call) checkForwarding() error {
	if c.request.Slot != wire.ClusterChannelSlot {
		return command.ErrCrossSlot
	}
	return c.authorizeCommand("publish")
}

// runForward publishes each outbound message that is newer than the last one of its slot and user, so a repetition has no effect.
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
		for _, message := range forwarded.Messages {
			switch last := context.GetForwardedPosition(message.Slot, c.user); {
			case message.Position == 0:
				result.Messages = append(result.Messages, wire.LogMessage{Slot: message.Slot, Position: last})
			case message.Position > last:
				context.SetForwardedPosition(message.Slot, c.user, message.Position)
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
	defer context.Reply.Truncate(context.Reply.GetMark())
	args := [][]byte{[]byte("publish"), message.Channel, message.Payload}
	return context.Run(command.FindByFullName(args[0]), args)
}

// GetOutboxUser implements Origin.
func (c *call) GetOutboxUser() (user string, forwardsOutbox bool) {
	return c.user, c.request.ForwardsOutbox
}
