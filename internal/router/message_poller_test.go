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
