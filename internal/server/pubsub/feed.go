package pubsub

import (
	"bufio"
	"context"
	"net"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

// A node that has subscribers of a shard that it does not lead receives all its messages through one stream from its leader.
const (
	heartbeatInterval = 250 * time.Millisecond
	streamTimeout     = 3 * time.Second
	// maxFeedCount streams make a leader refuse the nodes of other shards.
	maxFeedCount = 16
)

// feed holds the messages that a leader has not yet sent to one node.
type feed struct {
	conn    net.Conn
	queue   PushQueue[struct{}]
	wakeups chan struct{}
}

// enqueueMessage does not block.
func (f *feed) enqueueMessage(message *Message) {
	isOverflowing := f.queue.Add(Push[struct{}]{Message: message})
	if isOverflowing {
		f.queue.Close()
		go f.conn.Close() // It may wait for a TLS alert.
	}
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

func (b *Broker) addFeed(added *feed) (removeFeed func()) {
	b.publicationMutex.Lock()
	b.broadcastConfirmed()
	b.publicationMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.feeds = append(b.feeds, added)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.feeds = slices.DeleteFunc(b.feeds, func(other *feed) bool { return other == added })
	}
}

// CountFeeds returns the number of nodes that receive all messages.
func (b *Broker) CountFeeds() int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return len(b.feeds)
}

func (b *Broker) relayMessage(message *Message) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, feed := range b.feeds {
		feed.enqueueMessage(message)
	}
}

// HandleRelayStreams lets other nodes open streams while the result of getShard is a leader.
func (b *Broker) HandleRelayStreams(getShard func() *shard.Shard) {
	b.config.Endpoint.HandleStream(relayStreamName, func(conn net.Conn, sender string) {
		if local := getShard(); local != nil {
			b.serveFeed(conn, sender, local)
		}
	})
}

// serveFeed runs until the leader term ends.
func (b *Broker) serveFeed(conn net.Conn, sender string, local *shard.Shard) {
	view, leader := b.config.View, local.GetLeader()
	own, _ := view.GetShard(local.ID())
	if leader == nil || b.CountFeeds() >= maxFeedCount && !slices.Contains(own.Replicas, sender) || b.lifetime.Err() != nil {
		return
	}
	defer context.AfterFunc(b.lifetime, func() { _ = conn.Close() })()
	f := &feed{conn: conn, wakeups: make(chan struct{}, 1)}
	defer f.queue.Close()
	defer b.addFeed(f)()

	output, heartbeats := bufio.NewWriter(conn), time.Tick(heartbeatInterval)
	encode := newFrameEncoder(output)
	writeFrame := func(next frame) bool {
		return conn.SetWriteDeadline(time.Now().Add(streamTimeout)) == nil && encode(next) == nil
	}
	var mapChanged <-chan struct{}
	var ownership []api.Ownership
	writeHeartbeat := func() bool {
		mapChanged = view.GetChangeSignal()
		ownership = view.ListOwnership(local.ID())
		return writeFrame(frame{Ownership: ownership})
	}
	for isOpen := writeHeartbeat(); isOpen && output.Flush() == nil && local.GetLeader() == leader; {
		select {
		case <-heartbeats:
			isOpen = writeHeartbeat()
		case <-mapChanged:
			isOpen = writeHeartbeat()
		case <-f.wakeups:
			for _, push := range f.queue.TakeAll() {
				// The subscriptions of a slot that has left and returned end before its next message.
				if push.Message.Epoch > findChannelEpoch(ownership, push.Message.Channel) {
					isOpen = isOpen && writeHeartbeat()
				}
				isOpen = isOpen && writeFrame(frame{IsMessage: true, Channel: push.Message.Channel, Payload: push.Message.Payload})
				push.Message.Release()
			}
		case <-b.lifetime.Done():
			return
		}
	}
}
