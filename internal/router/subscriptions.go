package router

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server"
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

var topicKinds = map[string]wire.TopicKind{
	"ssubscribe": wire.ShardChannel, "subscribe": wire.ClusterChannel, "psubscribe": wire.ChannelPattern,
	"sunsubscribe": wire.ShardChannel, "unsubscribe": wire.ClusterChannel, "punsubscribe": wire.ChannelPattern,
}

func init() {
	subscribe, unsubscribe := commandEntry{handler: handleSubscribe, isExclusive: true}, commandEntry{handler: handleUnsubscribe}
	registerCommands(map[string]commandEntry{
		"ssubscribe": subscribe, "subscribe": subscribe, "psubscribe": subscribe,
		"sunsubscribe": unsubscribe, "unsubscribe": unsubscribe, "punsubscribe": unsubscribe,
		"ping": {handler: handlePing},
	})
}

// subscription is one connection's use of a channel. Its call follows the channel's slot, and the client does not notice.
type subscription struct {
	topic  wire.Topic
	pushes *pushQueue
	call   shardclient.Call
	// started receives the outcome of the first call.
	started chan outcome.Error
	memory  membudget.Reservation
	// deliveredPosition is that of the confirmation, and then of the last message that the client was sent.
	deliveredPosition atomic.Pointer[wire.Position]
}

// HandleSubscribed implements shardclient.Subscriber.
func (s *subscription) HandleSubscribed() {
	s.deliveredPosition.CompareAndSwap(nil, new(s.call.Request.ReplayAfter))
	s.reportStart(outcome.Error{})
}

// HandleMessage implements shardclient.Subscriber.
func (s *subscription) HandleMessage(channel string, payload []byte, receiverCount int) {
	s.pushes.addPush(push{
		receiver: s, channel: channel, payload: payload, sharedBytes: len(payload) / receiverCount, position: s.call.Request.ReplayAfter,
	})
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
	s.call.Handler, s.call.Request = s, shardclient.Request{
		Mode: wire.ModeSubscribe, Slot: slot.HashKey(s.topic.GetKey()), Watches: []wire.Watch{{Key: []byte(s.topic.Name)}},
		TopicKind: s.topic.Kind, ReplayAfter: s.call.Request.ReplayAfter, Principal: c.principal, Subscriber: s,
	}
	c.router.shards.Submit(&s.call)
}

func (c *connection) renewSubscription(s *subscription) {
	switch {
	case c.subscriptions[s.topic] != s:
	case s.call.Result.IsDenied:
		c.handleDenial()
	case s.call.Result.Err.Kind == outcome.Failed:
		c.isDraining = true // The node has dropped a message.
	default:
		c.submitSubscription(s)
	}
}

// handleSubscribe subscribes to all channels or to none.
func handleSubscribe(c *connection, cmd *command.Command, args [][]byte) error {
	kind := topicKinds[cmd.Name]
	added, err := c.addSubscriptions(kind, args[1:], nil)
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
			for _, channel := range args[1:] {
				if s := added[wire.Topic{Kind: kind, Name: string(channel)}]; s != nil {
					c.confirmSubscription(s)
				}
				session.WriteValue(&c.work.scratch, session.Push{cmd.Name, string(channel), c.countSubscriptions(kind)})
			}
			return c.queueScratchReply()
		}
	})
}

// addSubscriptions starts a call for each new channel. replayAfter may be nil.
func (c *connection) addSubscriptions(kind wire.TopicKind, channels [][]byte, replayAfter *wire.Position,
) (added map[wire.Topic]*subscription, _ error) {
	added = map[wire.Topic]*subscription{}
	for _, channel := range channels {
		if err := server.CheckTopicName(channel); err != nil && kind != wire.ShardChannel {
			return added, err
		}
		topic := wire.Topic{Kind: kind, Name: string(channel)}
		if c.subscriptions[topic] != nil || added[topic] != nil {
			continue
		}
		s := &subscription{topic: topic, pushes: c.acquirePushQueue(), started: make(chan outcome.Error, 1)}
		s.memory.Budget = &c.router.listenerMemory
		if !s.memory.TryGrow(listenerOverheadBytes + 3*len(channel)) {
			return added, errListenerMemory
		}
		if replayAfter != nil {
			s.call.Request.ReplayAfter = *replayAfter
			s.deliveredPosition.Store(replayAfter)
		}
		added[s.topic] = s
		c.submitSubscription(s)
	}
	return added, nil
}

func waitForSubscriptions(ctx context.Context, added map[wire.Topic]*subscription) error {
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
	if c.subscriptions[s.topic] == s && s.topic.Kind == wire.ShardChannel {
		c.shardChannelCount--
	}
	delete(c.subscriptions, s.topic)
}

// confirmSubscription is idempotent.
func (c *connection) confirmSubscription(s *subscription) {
	if c.subscriptions == nil {
		c.subscriptions = map[wire.Topic]*subscription{}
	}
	if c.subscriptions[s.topic] == nil && s.topic.Kind == wire.ShardChannel {
		c.shardChannelCount++
	}
	c.subscriptions[s.topic] = s
}

// countSubscriptions counts cluster-wide channels and patterns together, as Valkey does.
func (c *connection) countSubscriptions(kind wire.TopicKind) int {
	if kind == wire.ShardChannel {
		return c.shardChannelCount
	}
	return len(c.subscriptions) - c.shardChannelCount
}

func (c *connection) cancelSubscriptions() {
	for _, s := range c.subscriptions {
		c.cancelSubscription(s)
	}
}

func handleUnsubscribe(c *connection, cmd *command.Command, args [][]byte) error {
	kind := topicKinds[cmd.Name]
	var channels []string
	for _, channel := range args[1:] {
		channels = append(channels, string(channel))
	}
	if channels == nil {
		for topic := range c.subscriptions {
			if topic.Kind == kind {
				channels = append(channels, topic.Name)
			}
		}
		slices.Sort(channels)
	}
	if len(channels) == 0 {
		return c.queueReply(session.Push{cmd.Name, nil, c.countSubscriptions(kind)})
	}
	for _, channel := range channels {
		if s := c.subscriptions[wire.Topic{Kind: kind, Name: channel}]; s != nil {
			c.cancelSubscription(s)
		}
		session.WriteValue(&c.work.scratch, session.Push{cmd.Name, channel, c.countSubscriptions(kind)})
	}
	return c.queueScratchReply()
}

func (c *connection) deliverMessage(s *subscription, channel string, payload []byte) {
	if c.subscriptions[s.topic] != s {
		return
	}
	e, scratch := entryPool.Get().(*entry), &c.work.scratch
	switch s.topic.Kind {
	case wire.ShardChannel:
		scratch.WritePushHeader(3)
		scratch.WriteBulkString("smessage")
	case wire.ClusterChannel:
		scratch.WritePushHeader(3)
		scratch.WriteBulkString("message")
	case wire.ChannelPattern:
		scratch.WritePushHeader(4)
		scratch.WriteBulkString("pmessage")
		scratch.WriteBulkString(s.topic.Name)
	}
	scratch.WriteBulkString(channel)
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
