package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	channelMatchTimeout    = 2 * time.Second
	errChannelMatchTimeout = command.Error("ERR matching the channels with the pattern exceeded the time limit of 2 s")
)

// resubscriptionDelay paces node-redis during a lost quorum. It repeats a subscription only after MOVED, at once and 16 times.
const resubscriptionDelay = 2 * time.Second

var unsubscribeRepeatDelays = []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second}

func init() {
	subscribe := markLinear("the channels", newCommand("ssubscribe", -2, command.PubSub|stateful, handleSubscribe,
		"Served by the slot's leader, and after READONLY by its followers. They push sunsubscribe after a cutover or failover."))
	unsubscribe := markLinear("the channels", newCommand("sunsubscribe", -1, command.PubSub|stateful, handleUnsubscribe, ""))
	publish := markLinear("the subscribers", newCommand("spublish", 3, command.PubSub|command.Fast, handlePublish,
		"A direct subscriber gets a message at most once."))
	subscribe.Keys, unsubscribe.Keys, publish.Keys = command.AllKeys, command.AllKeys, command.FirstKey
	command.RegisterGroup("pubsub", subscribe, unsubscribe, allowInScripts(publish, runPublish), newContainer("pubsub",
		newTopicQuery("shardchannels", -2, handleShardChannels, wire.ShardChannel, listChannels),
		newTopicQuery("shardnumsub", -2, nil, wire.ShardChannel, countSubscribers),
		newTopicQuery("channels", -2, requireRouter, wire.ClusterChannel, listChannels),
		newTopicQuery("numsub", -2, requireRouter, wire.ClusterChannel, countSubscribers),
		newTopicQuery("numpat", 2, requireRouter, wire.ChannelPattern, countTopics),
	))
	registerClusterChannelCommands()
}

// subscription lasts until the slot of its channel leaves this node.
type subscription struct {
	pubsub.Subscription
	client *client
	watch  keyRegistrations
}

// Notify implements shard.Watcher.
func (s *subscription) Notify([]byte) { s.client.enqueueEvent(pushEvent{ended: s}) }

func (c *client) isInSubscriberMode() bool {
	return len(c.subscriptions) > 0 && !c.batch.output.IsRESP3()
}

func handleSubscribe(c *client, args [][]byte) error {
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	added, status, err := watchChannels(c, id, args[1:])
	// go-redis ignores MOVED here, and keeps its map for up to a minute.
	isRelayed := status == shard.NotLeader && c.followerReads.isEnabled ||
		(status == shard.NotLeader || status == shard.NotOwner) && c.hasBehavior(compat.IgnoresSubscriptionRedirect)
	if isRelayed && c.server.config.Endpoint != nil {
		added, status, err = relayChannels(c, id, status, args[1:])
	}
	if c.hasBehavior(compat.ResubscribesOnlyAfterRedirect) &&
		(status == shard.Unavailable || status == shard.NotLeader && !c.replies.waitForLeader()) {
		c.batch.turn.Suspend()
		_ = clock.Sleep(c.server.lifetime, time.Until(c.batch.arrival.Add(resubscriptionDelay)))
		c.replies.writeRedirect(&c.batch.output, route{slot: id, hasSlot: true})
		return nil
	}
	if status != shard.Executed {
		c.disconnectIdleSubscriber()
		target := route{slot: id, hasSlot: true, kind: refusal.Subscription, watches: c.watches, library: c.replies.library}
		c.replies.writeRefusal(&c.batch.output, target, describeRefusal(shard.Result{Status: status, Err: err}))
		return nil
	}
	if err != nil {
		return err
	}
	if c.subscriptions == nil {
		c.subscriptions = map[string]*subscription{}
	}
	for _, channel := range args[1:] {
		if s := added[string(channel)]; s != nil {
			c.subscriptions[s.Channel] = s
			c.server.broker.AddSubscriber(s.Channel, c)
		}
		writeSubscriptionChange(c, "ssubscribe", string(channel))
	}
	return nil
}

// watchChannels registers a subscription for each new channel, with a quorum's confirmation, or none.
func watchChannels(c *client, id slot.ID, channels [][]byte) (added map[string]*subscription, status shard.Status, err error) {
	added = map[string]*subscription{}
	removeAdded := func() {
		for _, s := range added {
			s.watch.removeAll()
		}
		clear(added)
	}
	status, err = c.submitAndWait(&operation{route: route{slot: id, hasSlot: true, kind: refusal.Subscription}, run: func(c *client) error {
		// Those of an earlier run may have been notified.
		removeAdded()
		for _, channel := range channels {
			if c.subscriptions[string(channel)] != nil || added[string(channel)] != nil {
				continue
			}
			s := c.newSubscription(channel)
			added[s.Channel] = s
			if err := s.watch.add(c.batch, channel, s); err != nil {
				return err
			}
		}
		return nil
	}})
	if status != shard.Executed || err != nil {
		removeAdded()
	}
	return added, status, err
}

// relayChannels is watchChannels for a slot that another node leads. It returns localStatus if that fails.
func relayChannels(c *client, id slot.ID, localStatus shard.Status, channels [][]byte) (added map[string]*subscription, status shard.Status, err error) {
	added = map[string]*subscription{}
	for _, channel := range channels {
		if err == nil && c.subscriptions[string(channel)] == nil && added[string(channel)] == nil {
			s := c.newSubscription(channel)
			added[s.Channel], err = s, s.watch.reserveMemory(channel)
		}
	}
	var relayed []*pubsub.Subscription
	for _, s := range added {
		s.OnEnd = func() { s.Notify(nil) }
		relayed = append(relayed, &s.Subscription)
	}
	if err == nil && !c.server.broker.SubscribeThroughLeader(id, relayed) {
		status = localStatus
	}
	if status != shard.Executed || err != nil {
		for _, s := range added {
			s.watch.memory.Release()
		}
	}
	return added, status, err
}

func (c *client) newSubscription(channel []byte) *subscription {
	return &subscription{
		Subscription: pubsub.Subscription{Channel: string(channel)}, client: c, watch: c.server.newKeyRegistrations(shard.WatchOwnership),
	}
}

// disconnectIdleSubscriber follows the end or refusal of a subscription. go-redis subscribes again only on a new connection.
func (c *client) disconnectIdleSubscriber() {
	if len(c.subscriptions) == 0 && c.hasBehavior(compat.ResubscribesOnlyOnNewConnection) {
		c.replies.isClosing = true
	}
}

// endSubscription also runs if the slot has returned, because messages may have been published elsewhere.
func (c *client) endSubscription(s *subscription) {
	if c.subscriptions[s.Channel] != s {
		return
	}
	c.removeSubscription(s.Channel)
	writeSubscriptionChange(c, "sunsubscribe", s.Channel)
	c.disconnectIdleSubscriber()
	// ioredis reads the map once for each such push, from a node that may not know the new owner yet.
	if c.hasBehavior(compat.ReadsMapOnceAfterUnsubscribe) && time.Since(c.unsubscribeRepeatedAt) > unsubscribeRepeatDelays[0]/2 {
		c.unsubscribeRepeatedAt = time.Now()
		for _, delay := range unsubscribeRepeatDelays {
			time.AfterFunc(delay, func() { c.enqueueEvent(pushEvent{repeated: s}) })
		}
	}
}

func (c *client) repeatUnsubscribe(s *subscription) {
	if c.subscriptions[s.Channel] == nil && (c.batch.output.IsRESP3() || c.isInSubscriberMode()) {
		writeSubscriptionChange(c, "sunsubscribe", s.Channel)
	}
}

func handleUnsubscribe(c *client, args [][]byte) error {
	var channels []string
	for _, channel := range args[1:] {
		channels = append(channels, string(channel))
	}
	if channels == nil {
		channels = slices.Sorted(maps.Keys(c.subscriptions))
	}
	for _, channel := range channels {
		c.removeSubscription(channel)
		writeSubscriptionChange(c, "sunsubscribe", channel)
	}
	if len(channels) == 0 {
		return c.reply(push{"sunsubscribe", nil, 0})
	}
	return nil
}

func (c *client) removeSubscription(channel string) {
	if s := c.subscriptions[channel]; s != nil {
		s.watch.removeAll()
		if s.Relay != nil {
			s.Relay.RemoveSubscription(&s.Subscription)
			s.watch.memory.Release()
		}
		c.server.broker.RemoveSubscriber(channel, c)
		delete(c.subscriptions, channel)
	}
}

func writeSubscriptionChange(c *client, kind, channel string) {
	session.WriteValue(&c.batch.output, push{kind, channel, len(c.subscriptions)})
}

func handlePublish(c *client, args [][]byte) error {
	row := command.FindByFullName(args[0])
	if c.transaction.isOpen {
		return c.batch.context.Run(row, args)
	}
	c.executeOperation(&operation{route: route{slot: slot.HashKey(args[1]), hasSlot: true}, command: row, args: args, run: (*client).runCommand})
	return nil
}

func runPublish(c *command.Context) (err error) {
	subscriberCount := 0
	if c.Publisher != nil {
		subscriberCount, err = c.Publisher.PreparePublication(c.Args[1], c.Args[2])
	}
	if err == nil {
		c.PublicationCount++
		c.Reply.WriteInt(int64(subscriberCount))
	}
	return err
}

// DiscardPublications implements command.Publisher.
func (b *batch) DiscardPublications() { b.cancelCallbacks() }

// PreparePublication implements command.Publisher. It delivers nothing yet: a client resends a
// redirected SPUBLISH, and a transaction or script may still run again or roll back.
func (b *batch) PreparePublication(channel, payload []byte) (subscriberCount int, _ error) {
	polledCount, err := b.appendMessage(keyspace.Message{Kind: keyspace.ShardMessage, Channel: channel, Payload: payload})
	if err != nil {
		return 0, err
	}
	broker := b.server.broker
	message, err := broker.NewMessage(channel, payload)
	if err != nil {
		return 0, err
	}
	message.Epoch = broker.GetEpoch(b.operation.shard, b.operation.route.slot)
	b.publications = append(b.publications, message)
	b.addCallback(func(bool) {
		broker.BroadcastResolved(message)
		message.Release()
	})
	return polledCount + broker.CountSubscribers(message.Channel), nil
}

// enqueuePublications runs under the locks of the operation that has prepared the messages.
func (b *batch) enqueuePublications(future shard.CommitFuture) {
	if len(b.publications) > 0 {
		b.server.broker.EnqueuePublications(b.publications, future)
		b.publications = nil
	}
}

func handleShardChannels(c *client, args [][]byte) error {
	if len(args) > 3 {
		return command.NewArityError("pubsub|shardchannels")
	}
	if len(args) == 2 {
		return c.reply(c.server.listTopics(wire.ShardChannel))
	}
	// Matching can take quadratic time, so it gets one processor and no worker.
	c.batch.turn.SuspendOutsideClass()
	ctx, cancel := context.WithTimeout(c.server.lifetime, channelMatchTimeout)
	defer cancel()
	if c.server.channelMatching.Acquire(ctx, 1) != nil {
		return errChannelMatchTimeout
	}
	defer c.server.channelMatching.Release(1)
	channels := slices.DeleteFunc(c.server.listTopics(wire.ShardChannel), func(channel string) bool {
		return ctx.Err() != nil || !command.MatchGlobWhile(args[2], []byte(channel), func(int) bool { return ctx.Err() == nil })
	})
	if ctx.Err() != nil {
		return errChannelMatchTimeout
	}
	return c.reply(channels)
}
