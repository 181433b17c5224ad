package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// shardDiscoveryInterval is far below the time for which a new shard retains its events.
	shardDiscoveryInterval = 2 * time.Second
	// eventPollerBytes estimates the goroutine and the call for one shard.
	eventPollerBytes = 8 << 10
)

// eventCursor is a position in the events of one shard. LeaseID and IsDrained are as in wire.MessageBatch.
type eventCursor struct {
	Timestamp, LeaseID uint64
	IsDrained          bool
}

func newEventCursor(batch *wire.MessageBatch) eventCursor {
	return eventCursor{batch.Cursor, batch.LeaseID, batch.IsDrained}
}

// eventReader follows the key events of all shards for one connection. Each shard's next poll follows the delivery of the last.
// Only the owner of the connection uses cursors and memory.
type eventReader struct {
	router    *Router
	principal *shardclient.Principal
	pushes    *pushQueue
	topics    []wire.TopicCount
	// cursors holds the positions that the client has reached. A shard without one starts at startTimestamp.
	cursors        map[api.ShardID]eventCursor
	startTimestamp uint64
	cancel         context.CancelFunc
	memory         membudget.Reservation
	// answered is done once each shard that was known at the start has answered or failed.
	answered sync.WaitGroup
}

// eventBatch is the result of one poll. batch is nil after a failure, and if the shard has been removed.
type eventBatch struct {
	reader            *eventReader
	shard             api.ShardID
	batch             *wire.MessageBatch
	isFatal, isDenied bool
	isRemoved         bool
	// isInitial marks the first result of a shard that was known at the start.
	isInitial bool
	delivered chan struct{}
}

// startEventReader takes the cursors of a previous reader, or nil. It fails without memory.
func (c *connection) startEventReader(topics []wire.Topic, startTimestamp uint64, cursors map[api.ShardID]eventCursor) (*eventReader, error) {
	reader := &eventReader{router: c.router, principal: c.principal, pushes: c.acquirePushQueue(), startTimestamp: startTimestamp}
	shards, byteCount := c.router.shards.ListShardIDs(), eventPollerBytes
	for _, topic := range topics {
		reader.topics, byteCount = append(reader.topics, wire.TopicCount{Topic: topic}), byteCount+len(topic.Name)
	}
	if reader.memory.Budget = &c.router.listenerMemory; !reader.memory.TryGrow(byteCount * (len(shards) + 1)) {
		return nil, errListenerMemory
	}
	reader.cursors = map[api.ShardID]eventCursor{}
	maps.Copy(reader.cursors, cursors)
	ctx, cancel := context.WithCancel(c.router.callLifetime)
	reader.cancel = cancel
	reader.answered.Add(len(shards))
	go reader.followShards(ctx, shards, maps.Clone(cursors))
	return reader, nil
}

// stopReading accepts nil.
func (e *eventReader) stopReading() {
	if e != nil {
		e.cancel()
		e.memory.Release()
	}
}

func (e *eventReader) followShards(ctx context.Context, shards []api.ShardID, cursors map[api.ShardID]eventCursor) {
	pollers := map[api.ShardID]context.CancelFunc{}
	for shard := range cursors {
		if !slices.Contains(shards, shard) {
			e.reportRemoval(shard)
		}
	}
	for isInitial := true; ; isInitial, shards = false, e.router.listCurrentShards(ctx) {
		removed := maps.Clone(pollers)
		for _, shard := range shards {
			if delete(removed, shard); pollers[shard] == nil {
				cursor, exists := cursors[shard]
				if !exists {
					cursor.Timestamp = e.startTimestamp
				}
				shardCtx, cancel := context.WithCancel(ctx) //nolint:gosec // The end of ctx releases it too.
				pollers[shard] = cancel
				go e.followShard(shardCtx, shard, cursor, isInitial)
			}
		}
		for shard, cancel := range removed {
			cancel()
			delete(pollers, shard)
			e.reportRemoval(shard)
		}
		if clock.Sleep(ctx, shardDiscoveryInterval/2) != nil {
			return
		}
	}
}

func (e *eventReader) reportRemoval(shard api.ShardID) {
	e.pushes.addPush(push{events: &eventBatch{reader: e, shard: shard, isRemoved: true, delivered: make(chan struct{})}})
}

// listCurrentShards refreshes the map at most once in shardDiscoveryInterval for all readers.
func (r *Router) listCurrentShards(ctx context.Context) []api.ShardID {
	if last := r.discoveredAt.Load(); (last == nil || time.Since(*last) >= shardDiscoveryInterval) && r.discoveredAt.CompareAndSwap(last, new(time.Now())) {
		_ = r.shards.RefreshMap(ctx) // The next interval repeats it.
	}
	return r.shards.ListShardIDs()
}

func (e *eventReader) followShard(ctx context.Context, shard api.ShardID, cursor eventCursor, isInitial bool) {
	for hasFailed := false; ctx.Err() == nil || isInitial; {
		poll := wire.Poll{Cursor: cursor.Timestamp, Version: cursor.LeaseID, IsDrained: cursor.IsDrained, Topics: e.topics}
		batch, isDenied, err := e.router.exchangeMessages(ctx, shardclient.Request{
			Mode: wire.ModeEvents, Shard: shard, Principal: e.principal, Payload: poll.AppendPayload(nil),
		})
		if batch == nil && err == nil {
			continue
		}
		result := &eventBatch{reader: e, shard: shard, batch: batch, isDenied: isDenied, isInitial: isInitial, delivered: make(chan struct{})}
		result.isFatal = isDenied || err != nil && outcome.Classify(err).Kind == outcome.Failed
		isReported := err == nil || result.isFatal || !hasFailed
		if isReported {
			e.pushes.addPush(push{events: result})
		}
		if isInitial {
			e.answered.Done()
		}
		if isInitial, hasFailed = false, err != nil; hasFailed {
			_ = clock.Sleep(ctx, messageRetryDelay) // The loop checks ctx.
			continue
		}
		cursor = newEventCursor(batch)
		select {
		case <-result.delivered:
		case <-ctx.Done():
		}
	}
}

func (c *connection) deliverEvents(result *eventBatch) {
	defer close(result.delivered)
	reader := result.reader
	isBroadcast := c.tracking != nil && reader == c.tracking.broadcast
	switch {
	case !isBroadcast && reader != c.notifications:
		return
	case result.isDenied:
		c.handleDenial()
	case result.isFatal:
		c.isDraining = true
	case result.isRemoved && reader.cursors[result.shard].IsDrained:
	case isBroadcast:
		c.deliverBroadcast(result)
	case result.batch != nil:
		c.deliverNotifications(result.batch)
	case result.isRemoved:
		c.deliverNotifications(&wire.MessageBatch{HasGap: true})
	}
	if result.isRemoved {
		delete(reader.cursors, result.shard)
	} else if result.batch != nil {
		reader.cursors[result.shard] = newEventCursor(result.batch)
	}
}
