package shardclient

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// Subscriber receives the events of a call of wire.ModeSubscribe before its result. Its methods run under a lock of the
// client, so they must neither block nor call the client.
type Subscriber interface {
	// HandleSubscribed is called at most once. Every message that is published from then until the call's result follows.
	HandleSubscribed()
	// HandleMessage may retain payload, which receiverCount subscribers share, but must not change it.
	HandleMessage(payload []byte, receiverCount int)
}

// startListening follows wire.StatusListening. A listener then has no deadline, and is never sent again: its caller must learn of a gap.
func (st *stream) startListening(x *exchange) error {
	call := x.call
	if call.Request.Mode == wire.ModeWait {
		if onQueued := call.Request.Wait.OnQueued; onQueued != nil {
			onQueued()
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
		x.channel = string(call.Request.Watches[0].Key)
		if st.subscriptions[x.channel] == nil {
			st.subscriptions[x.channel] = map[*exchange]Subscriber{}
		}
		st.subscriptions[x.channel][x] = call.Request.Subscriber
		call.Request.Subscriber.HandleSubscribed()
	}
	return nil
}

// removeSubscription does nothing for another kind of exchange.
func (st *stream) removeSubscription(x *exchange) {
	subscribers := st.subscriptions[x.channel]
	delete(subscribers, x)
	if len(subscribers) == 0 {
		delete(st.subscriptions, x.channel)
	}
}

func (st *stream) handleMessageFrame(body []byte) error {
	var part wire.Message
	err := part.Decode(body)
	st.message = append(st.message, part.Chunk...)
	if err != nil || !part.IsLast {
		return err
	}
	subscribers := st.subscriptions[string(part.Channel)]
	for _, subscriber := range subscribers {
		subscriber.HandleMessage(st.message, len(subscribers))
	}
	st.message = nil
	return nil
}
