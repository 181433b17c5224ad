package shardclient

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// lastMessageTimeout is how long a subscription stays with a former leader, which ends it after its last confirmed message.
const lastMessageTimeout = 500 * time.Millisecond

// Subscriber receives the events of a call of wire.ModeSubscribe before its result. Its methods run under a lock of the
// client, so they must neither block nor call the client.
type Subscriber interface {
	// HandleSubscribed is called at most once. Every message that is published from then until the call's result follows.
	HandleSubscribed()
	// HandleMessage may retain payload, which receiverCount subscribers share, but must not change it.
	HandleMessage(channel string, payload []byte, receiverCount int)
}

// startListening follows wire.StatusListening. A listener then has no deadline, and is never sent again: its caller must learn of a gap.
func (st *stream) startListening(x *exchange) error {
	call := x.call
	if call.Request.Mode == wire.ModeWait {
		if onQueued := call.Request.Wait.OnQueued; onQueued != nil {
			onQueued()
		}
		if call.retry.Phase == retry.Sent && !call.retry.IsStopping && st.shard.client.waitOrder.recordNode(call, st.replica.Address) {
			st.shard.dispatchQueuedCalls(time.Now())
		}
		return nil
	}
	if !call.Request.Mode.Listens() || call.isListening {
		return fmt.Errorf("call %d of mode %d cannot start to listen", x.callID, call.Request.Mode)
	}
	call.isListening, call.deadline, x.isWait = true, time.Time{}, true
	st.busyCount--
	st.shard.sentWaits.pushCall(call)
	if call.Request.Mode == wire.ModeSubscribe {
		x.topic = wire.Topic{Kind: call.Request.TopicKind, Name: string(call.Request.Watches[0].Key)}
		call.Request.ReplayAfter = st.reply.Position
		if st.subscriptions[x.topic] == nil {
			st.subscriptions[x.topic] = map[*exchange]Subscriber{}
		}
		st.subscriptions[x.topic][x] = call.Request.Subscriber
		call.Request.Subscriber.HandleSubscribed()
	}
	return nil
}

// removeSubscription does nothing for another kind of exchange.
func (st *stream) removeSubscription(x *exchange) {
	subscribers := st.subscriptions[x.topic]
	delete(subscribers, x)
	if len(subscribers) == 0 {
		delete(st.subscriptions, x.topic)
	}
}

func (st *stream) handleMessageFrame(body []byte) error {
	var part wire.Message
	err := part.Decode(body)
	st.message = append(st.message, part.Chunk...)
	if err != nil || !part.IsLast {
		return err
	}
	channel, payload := string(part.Channel), st.message
	st.message = nil
	switch {
	case part.NeedsForwarding:
		st.forwardPublication(&part, payload)
	case part.CallID != 0:
		if x := st.exchanges[part.CallID]; x != nil && x.call != nil && x.call.Request.Subscriber != nil {
			x.call.Request.ReplayAfter = part.Position
			x.call.Request.Subscriber.HandleMessage(channel, payload, 1)
		}
	default:
		subscribers := st.subscriptions[part.GetTopic()]
		for x, subscriber := range subscribers {
			if request := &x.call.Request; part.Position.IsAfter(request.ReplayAfter) {
				request.ReplayAfter = part.Position
			}
			subscriber.HandleMessage(channel, payload, len(subscribers))
		}
	}
	return nil
}

func (st *stream) forwardPublication(message *wire.Message, payload []byte) {
	var publisher *Principal
	for principal, index := range st.principals {
		if index == message.Principal {
			publisher = principal
		}
	}
	if onPublication := st.shard.client.config.OnPublication; onPublication != nil {
		onPublication(publisher, message.Channel, payload)
	}
}

// awaitsLastMessages follows a change of the leader, and reports whether the call is a subscription that must stay for now.
func (c *Call) awaitsLastMessages(now time.Time) bool {
	if !c.isListening || c.Request.Mode != wire.ModeSubscribe {
		return false
	}
	if c.leaderChangedAt.IsZero() {
		c.leaderChangedAt = now
	}
	return now.Sub(c.leaderChangedAt) < lastMessageTimeout
}
