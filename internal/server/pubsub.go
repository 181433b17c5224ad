package server

import (
	"bytes"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// messageOverheadBytes estimates the memory of a queued message besides its text.
const messageOverheadBytes = 128

func init() {
	subscribe := markLinear("the channels", newCommand("ssubscribe", -2, command.PubSub|stateful, (*connection).handleSubscribe,
		"Served by the slot's leader, which pushes sunsubscribe after a cutover or failover."))
	unsubscribe := markLinear("the channels", newCommand("sunsubscribe", -1, command.PubSub|stateful, (*connection).handleUnsubscribe, ""))
	publish := markLinear("the subscribers", newCommand("spublish", 3, command.PubSub|command.Fast, (*connection).handlePublish,
		"Messages are not stored, and are delivered at most once."))
	subscribe.Keys, unsubscribe.Keys, publish.Keys = command.AllKeys, command.AllKeys, command.FirstKey
	command.RegisterGroup("pubsub", subscribe, unsubscribe, publish, newContainer("pubsub",
		markLinear("the channels", newCommand("shardchannels", -2, command.PubSub, (*connection).handleShardChannels, "")),
		markLinear("the channels", newCommand("shardnumsub", -2, command.PubSub, (*connection).handleShardNumSub, "")),
	))
	for _, name := range []string{"publish", "subscribe", "unsubscribe", "psubscribe", "punsubscribe"} {
		command.RegisterGroup("unsupported", newCommand(name, -1, command.Unsupported, nil,
			"cluster-wide channels are not supported; use SPUBLISH and SSUBSCRIBE"))
	}
}

// subscription watches the key named like its channel, only to learn when the
// slot leaves this node.
type subscription struct {
	connection *connection
	channel    string
	watch      keyRegistrations
}

// Notify implements shard.Watcher.
func (s *subscription) Notify([]byte) { s.connection.enqueueMail(mail{unverified: s}) }

// publication is a message that is delivered if the reply at pendingIndex is confirmed.
type publication struct {
	pendingIndex int
	message      *channelMessage
}

func (c *connection) isInSubscriberMode() bool {
	return len(c.subscriptions) > 0 && !c.batch.output.IsRESP3()
}

func (c *connection) handleSubscribe(args [][]byte) error {
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	added := map[string]*subscription{}
	for _, channel := range args[1:] {
		if c.subscriptions[string(channel)] == nil {
			added[string(channel)] = &subscription{connection: c, channel: string(channel), watch: c.server.newKeyRegistrations()}
		}
	}
	status, err := c.watchChannels(id, slices.Collect(maps.Values(added))...)
	if status != shard.Executed {
		c.writeRefusal(&c.batch.output, route{slot: id, hasSlot: true}, status)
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
			c.subscriptions[s.channel] = s
			c.server.channels.add(s.channel, c)
		}
		c.writeSubscriptionChange("ssubscribe", string(channel))
	}
	return nil
}

// watchChannels registers all subscriptions, with a quorum's confirmation, or none.
func (c *connection) watchChannels(id slot.ID, subscriptions ...*subscription) (status shard.Status, err error) {
	status, err = c.submitAndWait(&operation{route: route{slot: id, hasSlot: true}, run: func(c *connection) error {
		for _, s := range subscriptions {
			s.watch.removeAll()
			if err := s.watch.add(c.batch, []byte(s.channel), s); err != nil {
				return err
			}
		}
		return nil
	}})
	if status != shard.Executed || err != nil {
		for _, s := range subscriptions {
			s.watch.removeAll()
		}
	}
	return status, err
}

func (c *connection) verifySubscription(s *subscription) {
	if c.subscriptions[s.channel] != s {
		return
	}
	if status, err := c.watchChannels(slot.HashKey([]byte(s.channel)), s); status != shard.Executed || err != nil {
		c.removeSubscription(s.channel)
		c.writeSubscriptionChange("sunsubscribe", s.channel)
	}
}

func (c *connection) handleUnsubscribe(args [][]byte) error {
	var channels []string
	for _, channel := range args[1:] {
		channels = append(channels, string(channel))
	}
	if channels == nil {
		channels = slices.Sorted(maps.Keys(c.subscriptions))
	}
	for _, channel := range channels {
		c.removeSubscription(channel)
		c.writeSubscriptionChange("sunsubscribe", channel)
	}
	if output := &c.batch.output; len(channels) == 0 {
		output.WritePushHeader(3)
		output.WriteBulkString("sunsubscribe")
		output.WriteNull()
		output.WriteInt(0)
	}
	return nil
}

func (c *connection) removeSubscription(channel string) {
	if s := c.subscriptions[channel]; s != nil {
		s.watch.removeAll()
		c.server.channels.remove(channel, c)
		delete(c.subscriptions, channel)
	}
}

func (c *connection) writeSubscriptionChange(kind, channel string) {
	output := &c.batch.output
	output.WritePushHeader(3)
	output.WriteBulkString(kind)
	output.WriteBulkString(channel)
	output.WriteInt(int64(len(c.subscriptions)))
}

func (c *connection) writeMessage(message *channelMessage) {
	if c.subscriptions[message.channel] == nil {
		return
	}
	output := &c.batch.output
	output.WritePushHeader(3)
	output.WriteBulkString("smessage")
	output.WriteBulkString(message.channel)
	output.WriteBulk(message.payload)
}

func (c *connection) handlePublish(args [][]byte) error {
	if c.transaction.isOpen {
		return c.preparePublication(args)
	}
	c.executeOperation(&operation{route: route{slot: slot.HashKey(args[1]), hasSlot: true}, args: args, run: func(c *connection) error {
		c.batch.dropUnrecordedPublications()
		return c.preparePublication(c.batch.operation.args)
	}})
	return nil
}

// preparePublication delivers nothing yet: a client resends a redirected
// SPUBLISH, and a transaction may still roll back.
func (c *connection) preparePublication(args [][]byte) error {
	b := c.batch
	subscriberCount := c.server.channels.countSubscribers(args[1])
	if subscriberCount > 0 {
		message := &channelMessage{memory: membudget.Reservation{Budget: &c.server.bufferBudget}}
		if !message.memory.TryGrow(len(args[1]) + len(args[2]) + messageOverheadBytes) {
			return membudget.ErrExhausted
		}
		message.channel, message.payload = string(args[1]), bytes.Clone(args[2])
		message.referenceCount.Store(1)
		b.publications = append(b.publications, publication{pendingIndex: len(b.pending), message: message})
	}
	b.output.WriteInt(int64(subscriberCount))
	return nil
}

// dropUnrecordedPublications discards the messages of the current operation.
func (b *batch) dropUnrecordedPublications() {
	for last := len(b.publications) - 1; last >= 0 && b.publications[last].pendingIndex == len(b.pending); last-- {
		b.publications[last].message.release()
		b.publications = slices.Delete(b.publications, last, last+1)
	}
}

func (c *connection) deliverPublications() {
	b := c.batch
	b.dropUnrecordedPublications()
	for _, item := range b.publications {
		if b.pending[item.pendingIndex].future.Wait() == shard.Confirmed {
			c.server.channels.broadcast(item.message)
		}
		item.message.release()
	}
	b.publications = nil
}

func (c *connection) handleShardChannels(args [][]byte) error {
	if len(args) > 3 {
		return command.NewArityError("pubsub|shardchannels")
	}
	channels := slices.DeleteFunc(c.server.channels.listChannels(), func(channel string) bool {
		return len(args) == 3 && !command.MatchGlob(args[2], []byte(channel))
	})
	writeStrings(&c.batch.output, channels)
	return nil
}

func (c *connection) handleShardNumSub(args [][]byte) error {
	output := &c.batch.output
	output.WriteArrayHeader(2 * len(args[2:]))
	for _, channel := range args[2:] {
		output.WriteBulk(channel)
		output.WriteInt(int64(c.server.channels.countSubscribers(channel)))
	}
	return nil
}
