package router

import (
	"context"
	"math"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// updateNotifications follows a change of the subscriptions. cursors is nil unless another router has passed them on.
func (c *connection) updateNotifications(cursors map[api.ShardID]eventCursor) {
	if !c.hasChangedNotifications {
		return
	}
	var topics []wire.Topic
	startTimestamp := uint64(math.MaxUint64)
	c.notificationPatterns = nil
	for topic, s := range c.subscriptions {
		if topic.ReceivesNotifications() {
			topics, startTimestamp = append(topics, topic), min(startTimestamp, s.startTimestamp)
			if topic.Kind == wire.ChannelPattern {
				c.notificationPatterns = append(c.notificationPatterns, s)
			}
		}
	}
	if previous := c.notifications; previous != nil {
		previous.stopReading()
		cursors = previous.cursors
	}
	c.notifications, c.hasChangedNotifications = nil, false
	if topics != nil {
		var err error
		c.notifications, err = c.startEventReader(topics, startTimestamp, cursors)
		c.isDraining = c.isDraining || err != nil
	}
}

func (c *connection) deliverNotifications(batch *wire.MessageBatch) {
	if batch.HasGap {
		c.router.counters.endedSubscriptions.Add(1)
		c.isDraining = true
		return
	}
	for _, message := range batch.Messages {
		channel := string(message.Channel)
		if s := c.subscriptions[wire.Topic{Kind: wire.ClusterChannel, Name: channel}]; s != nil && message.Position > s.startTimestamp {
			c.deliverMessage(s, channel, message.Payload)
		}
		for _, s := range c.notificationPatterns {
			if message.Position > s.startTimestamp && command.MatchGlob([]byte(s.topic.Name), message.Channel[:min(len(channel), wire.MaxMatchedBytes)]) {
				c.deliverMessage(s, channel, message.Payload)
			}
		}
	}
}

// startBroadcast answers CLIENT TRACKING with BCAST once each shard records its changes, or has failed.
func (c *connection) startBroadcast(prefixes []string) error {
	t := c.tracking
	err := c.readBroadcast(prefixes, nil)
	if err != nil {
		c.stopTracking()
		return err
	}
	c.isSubscribing = true
	return c.startTask(nil, func(context.Context, [][]byte) taskResult {
		t.broadcast.answered.Wait()
		return func() error {
			c.isSubscribing = false
			return c.queueStatus("OK")
		}
	})
}

// readBroadcast adds prefixes to those of the connection.
func (c *connection) readBroadcast(prefixes []string, cursors map[api.ShardID]eventCursor) (err error) {
	t := c.tracking
	t.prefixes = append(t.prefixes, prefixes...)
	var topics []wire.Topic
	for _, prefix := range t.prefixes {
		topics = append(topics, wire.Topic{Kind: wire.KeyPrefix, Name: prefix})
	}
	t.broadcast.stopReading()
	t.broadcast, err = c.startEventReader(topics, 0, cursors)
	return err
}

// deliverBroadcast invalidates the whole cache if a shard's changes are unknown.
func (c *connection) deliverBroadcast(result *eventBatch) {
	switch batch := result.batch; {
	case c.protocol != resp.Protocol3:
	case batch == nil, batch.HasGap && (!result.isInitial || !c.tracking.isCacheEmpty):
		_ = c.queueReply(session.Push{"invalidate", nil}) // It cannot fail.
	case len(batch.Messages) > 0:
		var keys []string
		isListed := map[string]bool{}
		for _, message := range batch.Messages {
			if key := string(message.Payload); !isListed[key] {
				keys, isListed[key] = append(keys, key), true
			}
		}
		_ = c.queueReply(session.Push{"invalidate", keys})
	}
}
