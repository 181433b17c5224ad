package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestQueuedMessageIsChargedAndDoesNotRetainItsPoll(t *testing.T) {
	c, memory := new(connection), &membudget.Budget{LimitBytes: 1 << 20}
	c.socket.Signal(clientconn.EventWoken) // The test owns the connection, so no goroutine serves it.
	queue := &pushQueue{connection: c, memory: membudget.Reservation{Budget: memory}}
	s := &subscription{topic: wire.Topic{Name: "channel"}, pushes: queue, state: subscriptionActive}
	poller := &messagePoller{topics: map[wire.Topic]map[*subscription]struct{}{s.topic: {s: {}}}}
	reply := []byte("first, second")
	poller.deliverMessage(&wire.LogMessage{Position: 1, Channel: []byte("channel"), Payload: reply[:5]})
	clear(reply)
	require.EqualValues(t, len("channel")+len("first")+pushOverheadBytes, memory.GetUsedBytes())
	require.Equal(t, "first", string(queue.takePush().payload))
}

func TestPollerLeavesTheRestOfALargeFanOutToItsNextPoll(t *testing.T) {
	const messageCount, deliveredCount = 100, 4
	topic, subscriptions := wire.Topic{Name: "c"}, map[*subscription]struct{}{}
	pushes := &pushQueue{connection: new(connection), memory: membudget.Reservation{Budget: &membudget.Budget{LimitBytes: 1 << 30}}}
	pushes.connection.socket.Signal(0) // The test owns the connection, so the pushes stay queued.
	for range maxPushesPerPoll / deliveredCount {
		subscriptions[&subscription{topic: topic, pushes: pushes, state: subscriptionActive, position: 1}] = struct{}{}
	}
	batch := &wire.MessageBatch{Cursor: 1 + messageCount, LogEnd: 1 + messageCount}
	for index := range uint64(messageCount) {
		batch.Messages = append(batch.Messages, wire.LogMessage{Position: 2 + index, Channel: []byte(topic.Name)})
	}
	p := &messagePoller{cursor: 1, topics: map[wire.Topic]map[*subscription]struct{}{topic: subscriptions}}
	p.applyBatch(&wire.Poll{Cursor: 1}, nil, batch)
	require.Len(t, pushes.listPushes(), maxPushesPerPoll)
	require.EqualValues(t, 1+deliveredCount, p.cursor)
}
