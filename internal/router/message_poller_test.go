package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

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
