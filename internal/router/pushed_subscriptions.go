package router

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// pushedSubscription serves a subscription that began before its shard had clusterversion.MessageLogs. Its call follows the
// channel's slot, and each leader replays only its own last messages.
type pushedSubscription struct {
	*subscription
	call shardclient.Call
	// deliveredPosition is that of the confirmation, and then of the last message that the client was sent.
	deliveredPosition atomic.Pointer[wire.Position]
}

// newPushedSubscription takes the zero position for a new subscription.
func newPushedSubscription(owner *subscription, replayAfter wire.Position) *pushedSubscription {
	s := &pushedSubscription{subscription: owner}
	if s.call.Request.ReplayAfter = replayAfter; replayAfter != (wire.Position{}) {
		s.deliveredPosition.Store(&replayAfter)
	}
	return s
}

// HandleSubscribed implements shardclient.Subscriber.
func (s *pushedSubscription) HandleSubscribed() {
	s.deliveredPosition.CompareAndSwap(nil, new(s.call.Request.ReplayAfter))
	s.reportStart(outcome.Error{})
}

// HandleMessage implements shardclient.Subscriber.
func (s *pushedSubscription) HandleMessage(channel string, payload []byte, receiverCount int) {
	charge := newMessageCharge(s.pushes.memory.Budget, len(payload)/receiverCount)
	defer charge.dropReference()
	s.pushes.addPush(push{receiver: s.subscription, channel: channel, payload: payload, charge: charge, pushedPosition: s.call.Request.ReplayAfter})
}

// HandleResult implements shardclient.Handler.
func (s *pushedSubscription) HandleResult(call *shardclient.Call) {
	s.reportStart(call.Result.Err)
	if call.Result.Err.Kind == 0 {
		s.pushes.addPush(push{ended: s.subscription})
	} else {
		time.AfterFunc(messageRetryDelay, func() { s.pushes.addPush(push{ended: s.subscription}) })
	}
}

func (s *pushedSubscription) reportStart(err outcome.Error) {
	select {
	case s.started <- err:
	default:
	}
}

func (c *connection) submitSubscription(s *pushedSubscription) {
	s.call.Handler, s.call.Request = s, shardclient.Request{
		Mode: wire.ModeSubscribe, Slot: s.topic.GetSlot(), Watches: []wire.Watch{{Key: []byte(s.topic.Name)}},
		TopicKind: s.topic.Kind, ReplayAfter: s.call.Request.ReplayAfter, Principal: c.principal, Subscriber: s,
	}
	c.router.shards.Submit(&s.call)
}

func (c *connection) renewSubscription(s *pushedSubscription) {
	switch {
	case c.subscriptions[s.topic] != s.subscription:
	case s.call.Result.IsDenied:
		c.handleDenial()
	case s.call.Result.Err.Kind == outcome.Failed:
		c.isDraining = true // The node has dropped a message.
	default:
		c.submitSubscription(s)
	}
}
