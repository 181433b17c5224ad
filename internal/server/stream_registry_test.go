package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseStreamsDisconnectsOnlyStreamingClients(t *testing.T) {
	s := startTestShard(t, Config{})
	server, stalled, other := s.findLeader().server, s.connect(), s.connect()
	for range 32 {
		require.Contains(t, other.call("RPUSH {b}list"+strings.Repeat(" "+strings.Repeat("v", 1000), 1000)), ":")
	}
	require.Equal(t, "*32000 ", other.call("LRANGE {b}list 0 -1")[:7])
	other.requireExchange("PING", "+PONG")
	stalled.send("LRANGE {b}list 0 -1")
	waitUntil(t, "the reply is streamed", func() bool {
		server.streams.mutex.Lock()
		defer server.streams.mutex.Unlock()
		return len(server.streams.sent) == 1
	})
	server.CloseStreams()
	stalled.requireClosed()
	other.requireExchange("PING", "+PONG")
}
