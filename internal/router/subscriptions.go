package router

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// listenerOverheadBytes estimates a subscription or a trackedKey with its call.
	listenerOverheadBytes = 1 << 10
	// resubscriptionDelay follows a refusal. After a cutover or a failover there is none.
	resubscriptionDelay = 100 * time.Millisecond
)

var errListenerMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the router's memory for tracked keys and subscriptions is exhausted")

func init() {
	registerCommands(map[string]commandEntry{
		"ssubscribe":   {handler: handleSubscribe, isExclusive: true},
		"sunsubscribe": {handler: handleUnsubscribe},
		"ping":         {handler: handlePing},
	})
}

// subscription is one connection's use of a channel. Its call follows the channel's slot, and the client does not notice.
type subscription struct {
	channel string
	pushes  *pushQueue
	call    shardclient.Call
	// started receives the outcome of the first call.
	started chan outcome.Error
	memory  membudget.Reservation
}

// HandleSubscribed implements shardclient.Subscriber.
func (s *subscription) HandleSubscribed() { s.reportStart(outcome.Error{}) }

// HandleMessage implements shardclient.Subscriber.
func (s *subscription) HandleMessage(payload []byte, receiverCount int) {
	s.pushes.addPush(push{receiver: s, payload: payload, sharedBytes: len(payload) / receiverCount})
}

// HandleResult implements shardclient.Handler.
func (s *subscription) HandleResult(call *shardclient.Call) {
	s.reportStart(call.Result.Err)
	if call.Result.Err.Kind == 0 {
		s.pushes.addPush(push{ended: s})
	} else {
		time.AfterFunc(resubscriptionDelay, func() { s.pushes.addPush(push{ended: s}) })
	}
}

func (s *subscription) reportStart(err outcome.Error) {
	select {
	case s.started <- err:
	default:
	}
}

func (c *connection) submitSubscription(s *subscription) {
	channel := []byte(s.channel)
	s.call.Handler, s.call.Request = s, shardclient.Request{
		Mode: wire.ModeSubscribe, Slot: slot.HashKey(channel), Watches: []wire.Watch{{Key: channel}}, Principal: c.principal, Subscriber: s,
	}
	c.router.shards.Submit(&s.call)
}

func (c *connection) renewSubscription(s *subscription) {
	switch {
	case c.subscriptions[s.channel] != s:
	case s.call.Result.IsDenied:
		c.handleDenial()
	case s.call.Result.Err.Kind == outcome.Failed:
		c.isDraining = true // The node has dropped a message.
	default:
		c.submitSubscription(s)
	}
}

// handleSubscribe subscribes to all channels or to none.
func handleSubscribe(c *connection, _ *command.Command, args [][]byte) error {
	added, err := c.addSubscriptions(args[1:])
	c.isSubscribing = true
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		if err == nil {
			err = waitForSubscriptions(ctx, added)
		}
		return func() error {
			c.isSubscribing = false
			if err != nil {
				for _, s := range added {
					c.cancelSubscription(s)
				}
				return err
			}
			if c.subscriptions == nil {
				c.subscriptions = map[string]*subscription{}
			}
			for _, channel := range args[1:] {
				if s := added[string(channel)]; s != nil {
					c.subscriptions[s.channel] = s
				}
				session.WriteValue(&c.work.scratch, session.Push{"ssubscribe", string(channel), len(c.subscriptions)})
			}
			return c.queueScratchReply()
		}
	})
}

// addSubscriptions starts a call for each new channel.
func (c *connection) addSubscriptions(channels [][]byte) (added map[string]*subscription, _ error) {
	added = map[string]*subscription{}
	for _, channel := range channels {
		if c.subscriptions[string(channel)] != nil || added[string(channel)] != nil {
			continue
		}
		s := &subscription{channel: string(channel), pushes: c.acquirePushQueue(), started: make(chan outcome.Error, 1)}
		s.memory.Budget = &c.router.listenerMemory
		if !s.memory.TryGrow(listenerOverheadBytes + 3*len(channel)) {
			return added, errListenerMemory
		}
		added[s.channel] = s
		c.submitSubscription(s)
	}
	return added, nil
}

func waitForSubscriptions(ctx context.Context, added map[string]*subscription) error {
	for _, s := range added {
		select {
		case err := <-s.started:
			if err.Kind != 0 {
				return err
			}
		case <-ctx.Done():
			return outcome.NewRefusal(outcome.Disconnected)
		}
	}
	return nil
}

func (c *connection) cancelSubscription(s *subscription) {
	c.router.shards.Cancel(&s.call)
	s.memory.Release()
	delete(c.subscriptions, s.channel)
}

func (c *connection) cancelSubscriptions() {
	for _, s := range c.subscriptions {
		c.cancelSubscription(s)
	}
}

func handleUnsubscribe(c *connection, _ *command.Command, args [][]byte) error {
	var channels []string
	for _, channel := range args[1:] {
		channels = append(channels, string(channel))
	}
	if channels == nil {
		channels = slices.Sorted(maps.Keys(c.subscriptions))
	}
	if len(channels) == 0 {
		return c.queueReply(session.Push{"sunsubscribe", nil, 0})
	}
	for _, channel := range channels {
		if s := c.subscriptions[channel]; s != nil {
			c.cancelSubscription(s)
		}
		session.WriteValue(&c.work.scratch, session.Push{"sunsubscribe", channel, len(c.subscriptions)})
	}
	return c.queueScratchReply()
}

func (c *connection) deliverMessage(s *subscription, payload []byte) {
	if c.subscriptions[s.channel] != s {
		return
	}
	e, scratch := entryPool.Get().(*entry), &c.work.scratch
	scratch.WritePushHeader(3)
	scratch.WriteBulkString("smessage")
	scratch.WriteBulkString(s.channel)
	if len(payload) <= maxWriteBytes {
		scratch.WriteBulk(payload)
	} else {
		scratch.WriteRaw(fmt.Appendf(nil, "$%d\r\n", len(payload)))
		e.Request.stream = io.NopCloser(io.MultiReader(bytes.NewReader(payload), strings.NewReader("\r\n")))
	}
	c.work.chargeInput(&e.Request)
	c.moveScratchReply(e)
	c.work.queue.PushAnswered(e)
}

func (c *connection) isInSubscriberMode() bool {
	return len(c.subscriptions) > 0 && c.protocol != resp.Protocol3
}

func handlePing(c *connection, cmd *command.Command, args [][]byte) error {
	if !c.isInSubscriberMode() || len(args) > 2 {
		return runStatelessCommand(c, cmd, args)
	}
	return c.queueReply([]any{"pong", bytes.Join(args[1:], nil)})
}
