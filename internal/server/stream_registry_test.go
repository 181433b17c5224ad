package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseStreamsDisconnectsOnlyStreamingClients(t *testing.T) {
	requireOnlyStreamsClosed(t, (*Server).CloseStreams)
}

func TestCloseStreamsOlderThanKeepsYoungerStreams(t *testing.T) {
	requireOnlyStreamsClosed(t, func(server *Server) {
		require.Zero(t, server.CloseStreamsOlderThan(time.Hour))
		require.Equal(t, 1, server.CloseStreamsOlderThan(0))
	})
}

func requireOnlyStreamsClosed(t *testing.T, closeStreams func(*Server)) {
	s := startTestShard(t, Config{})
	server, stalled, other := s.findLeader().server, s.connect(), s.connect()
	for range 32 {
		require.Contains(t, other.call("RPUSH {b}list"+strings.Repeat(" "+strings.Repeat("v", 1000), 1000)), ":")
	}
	require.Equal(t, "*32000 ", other.call("LRANGE {b}list 0 -1")[:7])
	other.requireExchange("PING", "+PONG")
	stalled.send("LRANGE {b}list 0 -1")
	countStreams := func() int {
		server.streams.mutex.Lock()
		defer server.streams.mutex.Unlock()
		return len(server.streams.sent)
	}
	waitUntil(t, "the reply is streamed", func() bool { return countStreams() == 1 })
	closeStreams(server)
	// Only a write that blocks fails, so the client must not read yet.
	waitUntil(t, "the stream has ended", func() bool { return countStreams() == 0 })
	stalled.requireClosed()
	other.requireExchange("PING", "+PONG")
}
