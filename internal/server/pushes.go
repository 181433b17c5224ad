package server

import (
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/session"
)

// pushEvent is a push other than a message. Exactly one field is set. The budget of watched keys bounds their number.
type pushEvent struct {
	// invalidation is a tracked key that has changed.
	invalidation *invalidation
	// ended is a subscription whose slot has left this node.
	ended *subscription
	// repeated is an ended subscription whose push is sent again.
	repeated *subscription
}

// EnqueueMessage implements pubsub.Subscriber.
func (c *client) EnqueueMessage(message *pubsub.Message) {
	c.enqueuePush(pubsub.Push[pushEvent]{Message: message})
}

func (c *client) enqueueEvent(event pushEvent) { c.enqueuePush(pubsub.Push[pushEvent]{Event: event}) }

// enqueuePush does not block, so it may be called under the lock of a tag.
func (c *client) enqueuePush(item pubsub.Push[pushEvent]) {
	isOverflowing := c.pushes.Add(item)
	if isOverflowing {
		c.socket.Kill()
	} else {
		c.socket.Wake()
	}
}

// deliverPushes runs between commands, so a push never splits a reply.
func (c *client) deliverPushes() {
	items := c.pushes.TakeAll()
	for index, item := range items {
		// A waiter must stay able to run, so its connection makes no write that blocks.
		if c.getWaiter() != nil && (c.batch.isFull() || c.socket.HasUnsent()) {
			c.pushes.PutBack(items[index:])
			c.socket.Wake()
			return
		}
		items[index] = pubsub.Push[pushEvent]{}
		switch {
		case item.Message != nil:
			if s := c.subscriptions[item.Message.Channel]; s != nil && s.Relay == item.Message.Relay {
				session.WriteValue(&c.batch.output, push{"smessage", item.Message.Channel, item.Message.Payload})
			}
			item.Message.Release()
		case item.Event.invalidation != nil:
			c.writeInvalidation(item.Event.invalidation)
		case item.Event.repeated != nil:
			c.repeatUnsubscribe(item.Event.repeated)
		default:
			c.endSubscription(item.Event.ended)
		}
		if c.batch.isFull() && c.getWaiter() == nil {
			c.replies.flush()
		}
	}
}
