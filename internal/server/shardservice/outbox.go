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
	x.executeOnMessageLog(0, func(context *command.Context, log keyspace.MessageLog) (wire.MessageBatch, error) {
		var positions []uint64
		through := max(poll.Cursor, log.Start)
		for through < log.End && len(positions) < maxReadMessageCount {
			through++
			positions = append(positions, through)
		}
		return wire.MessageBatch{LogEnd: log.End, Cursor: writeMessages(context, positions, through, func(message *keyspace.Message) bool {
			return message.Kind == keyspace.OutboundMessage && string(message.User) == x.call.user.GetUserName()
		})}, nil
	})
}

func (c *call) checkForwardedMessages(messages []wire.Message) error {
	if c.request.Slot != wire.ClusterChannelSlot {
		return command.ErrCrossSlot
	}
	for _, message := range messages {
		err := wire.Topic{Kind: wire.ClusterChannel, Name: string(message.Channel)}.CheckName()
		if err == nil && message.Position != 0 {
			err = c.authorizeCommand([]byte("publish"), message.Channel, message.Payload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runForward publishes each outbound message that is newer than the last one of its slot and user, so a repetition has no effect.
func (x *execution) runForward() {
	c, forwarded := x.call, new(wire.MessageBatch)
	err := forwarded.Decode(c.request.Payload)
	if err == nil {
		err = c.checkForwardedMessages(forwarded.Messages)
	}
	if err != nil {
		x.setError(outcome.Classify(err))
		return
	}
	x.executeOnMessageLog(command.Write, func(context *command.Context, _ keyspace.MessageLog) (result wire.MessageBatch, _ error) {
		for _, message := range forwarded.Messages {
			switch last := context.GetForwardedPosition(message.Slot, c.user.GetUserName()); {
			case message.Position == 0:
				result.Messages = append(result.Messages, wire.Message{Slot: message.Slot, Position: last})
			case message.Position > last:
				context.SetForwardedPosition(message.Slot, c.user.GetUserName(), message.Position)
				context.AppendMessage(keyspace.Message{Kind: keyspace.ClusterMessage, Channel: message.Channel, Payload: message.Payload})
			}
		}
		return result, nil
	})
}
