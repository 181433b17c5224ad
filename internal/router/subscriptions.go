package router

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// listenerOverheadBytes estimates a subscription or a trackedKey with its call.
const listenerOverheadBytes = 1 << 10

var errListenerMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the router's memory for tracked keys and subscriptions is exhausted")

var topicKinds = map[string]wire.TopicKind{
	"ssubscribe": wire.ShardChannel, "subscribe": wire.ClusterChannel, "psubscribe": wire.ChannelPattern,
	"sunsubscribe": wire.ShardChannel, "unsubscribe": wire.ClusterChannel, "punsubscribe": wire.ChannelPattern,
}

func init() {
	subscribe, unsubscribe := commandEntry{handler: handleSubscribe, isExclusive: true}, commandEntry{handler: handleUnsubscribe, isExclusive: true}
	registerCommands(map[string]commandEntry{
		"ssubscribe": subscribe, "subscribe": subscribe, "psubscribe": subscribe,
		"sunsubscribe": unsubscribe, "unsubscribe": unsubscribe, "punsubscribe": unsubscribe,
		"ping": {handler: handlePing},
	})
}

type subscriptionPhase uint8

const (
	subscriptionJoining subscriptionPhase = iota
	subscriptionActive
	subscriptionEnded
)

// subscription is one connection's use of a topic.
type subscription struct {
	topic  wire.Topic
	pushes *pushQueue
	poller *messagePoller
	// version is the first of the poller's topics that includes the subscription.
	version uint64
	// isAdopted is set if the router's predecessor counts the subscription too.
	isAdopted bool
	// started receives one outcome, unless the subscription was resumed from a position.
	started chan outcome.Error
	memory  membudget.Reservation

	// The poller's mutex guards the remaining fields until the subscription has ended.
	state subscriptionPhase
	// position precedes the first message of the subscription. It is 0 until the leader has confirmed that.
	position uint64
	// seenEnds replaces that of the poller while the subscription is not active.
	seenEnds []wire.LogEnd
	isDenied bool
}

// handleEndedSubscription disconnects the client, which has no other way to learn that it misses messages.
func (c *connection) handleEndedSubscription(s *subscription) {
	if c.subscriptions[s.topic] == s && s.isDenied {
		c.handleDenial()
	}
	c.isDraining = c.isDraining || c.subscriptions[s.topic] == s
}

// handleSubscribe subscribes to all channels or to none.
func handleSubscribe(c *connection, cmd *command.Command, args [][]byte) error {
	kind := topicKinds[cmd.Name]
	var requested []subscriptionState
	for _, channel := range args[1:] {
		requested = append(requested, subscriptionState{Topic: wire.Topic{Kind: kind, Name: string(channel)}})
	}
	added, err := c.addSubscriptions(requested, false)
	if err != nil {
		return err
	}
	c.isSubscribing = true
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		err := waitForSubscriptions(ctx, added, c.computeTaskDeadline())
		return func() error {
			c.isSubscribing = false
			if err != nil {
				for _, s := range added {
					c.cancelSubscription(s)
				}
				return c.handleSubscriptionError(err)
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

// handleSubscriptionError closes the connection without a reply in an outage. SUBSCRIBE cannot fail that way in Valkey, so
// libraries repeat their subscriptions only after a disconnect.
func (c *connection) handleSubscriptionError(err error) error {
	switch cause := outcome.Classify(err); {
	case cause.Kind == outcome.Failed, cause.Cause == outcome.Memory:
		return err
	default:
		c.router.counters.countError(cause)
		c.isDraining = true
		return nil
	}
}

// addSubscriptions starts all new subscriptions or none.
func (c *connection) addSubscriptions(requested []subscriptionState, isAdopted bool) (added map[wire.Topic]*subscription, err error) {
	added = map[wire.Topic]*subscription{}
	var ordered []*subscription
	for _, state := range requested {
		if c.subscriptions[state.Topic] != nil || added[state.Topic] != nil {
			continue
		}
		s := &subscription{topic: state.Topic, position: state.Position, seenEnds: state.SeenEnds, pushes: c.acquirePushQueue(), started: make(chan outcome.Error, 1)}
		s.isAdopted = isAdopted
		s.memory.Budget, added[s.topic], ordered = &c.router.listenerMemory, s, append(ordered, s)
		if err = s.topic.CheckName(); err == nil && !s.memory.TryGrow(listenerOverheadBytes+3*len(s.topic.Name)) {
			err = errListenerMemory
		}
		if err != nil {
			for _, s := range ordered {
				s.memory.Release()
			}
			return nil, err
		}
	}
	c.router.startSubscriptions(c.principal, ordered)
	return added, nil
}

func waitForSubscriptions(ctx context.Context, added map[wire.Topic]*subscription, deadline time.Time) error {
	timedOut := time.After(time.Until(deadline))
	for _, s := range added {
		select {
		case err := <-s.started:
			if err.Kind != 0 {
				return err
			}
		case <-timedOut:
			return outcome.NewRefusal(outcome.Timeout)
		case <-ctx.Done():
			return outcome.NewRefusal(outcome.Disconnected)
		}
	}
	return nil
}

// exportSubscriptions returns for each subscription the position up to which the client has its messages.
func (c *connection) exportSubscriptions() (states []subscriptionState) {
	positions, seenEnds := map[*subscription]uint64{}, map[*subscription][]wire.LogEnd{}
	for _, s := range c.subscriptions {
		positions[s], seenEnds[s] = s.poller.getPosition(s)
	}
	// Each message up to those positions has been queued by now.
	for _, p := range c.pushes.listPushes() {
		if position, exists := positions[p.receiver]; exists {
			positions[p.receiver] = min(position, p.position-1)
		}
	}
	for s, position := range positions {
		states = append(states, subscriptionState{Topic: s.topic, Position: position, SeenEnds: seenEnds[s]})
	}
	return states
}

func (c *connection) restoreSubscriptions(states []subscriptionState, isAdopted bool) {
	added, err := c.addSubscriptions(states, isAdopted)
	c.isDraining = c.isDraining || err != nil
	for _, s := range added {
		c.confirmSubscription(s)
	}
}

// restartSubscriptions continues the subscriptions at their positions, with the connection's current principal.
func (c *connection) restartSubscriptions() {
	for _, s := range c.subscriptions {
		s.poller.removeSubscription(s)
	}
	for _, p := range c.pushes.listPushes() {
		if p.ended != nil {
			c.handleEndedSubscription(p.ended)
		}
	}
	states := c.exportSubscriptions()
	c.cancelSubscriptions()
	c.restoreSubscriptions(states, false)
}

func (c *connection) cancelSubscription(s *subscription) {
	s.poller.removeSubscription(s)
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

// handleUnsubscribe first delivers the messages that were published before it. If an outage prevents that, it disconnects the client.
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
	topics := map[*messagePoller]wire.Topic{}
	for _, channel := range channels {
		if s := c.subscriptions[wire.Topic{Kind: kind, Name: channel}]; s != nil {
			topics[s.poller] = s.topic
		}
	}
	if len(topics) == 0 {
		return c.unsubscribeFromChannels(cmd, args, channels)
	}
	pushes := c.pushes
	err := c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		isComplete := waitForEarlierMessages(ctx, topics, c.router.config.RequestTimeout)
		pushes.waitForDelivery(ctx)
		return func() error {
			if !isComplete {
				c.isDraining = true
				return nil
			}
			return c.unsubscribeFromChannels(cmd, args, channels)
		}
	})
	c.work.task.waitsForPushes = true
	return err
}

// unsubscribeFromChannels replies once the counts of subscribers omit the channels.
func (c *connection) unsubscribeFromChannels(cmd *command.Command, args [][]byte, channels []string) error {
	kind, versions := topicKinds[cmd.Name], pollerVersions{}
	for _, channel := range channels {
		if s := c.subscriptions[wire.Topic{Kind: kind, Name: channel}]; s != nil {
			c.cancelSubscription(s)
			versions[s.poller] = s.poller.getVersion()
		}
		session.WriteValue(&c.work.scratch, session.Push{cmd.Name, channel, c.countSubscriptions(kind)})
	}
	reply := c.work.takeScratch(nil)
	return c.startTask(args, func(ctx context.Context, _ [][]byte) taskResult {
		waitForRegistration(ctx, versions, unsubscribeTimeout)
		return func() error {
			c.work.scratch.WriteRaw(reply)
			return c.queueScratchReply()
		}
	})
}

func (c *connection) deliverMessage(s *subscription, channel string, payload []byte, charge *messageCharge) {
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
		e.Request.messageCharge = charge
		charge.addReference()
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
