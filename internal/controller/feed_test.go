package controller

import (
	"encoding/json"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/api"
)

func newTestFeed(deltaCount int) *feed {
	f := newFeed(nil)
	f.exportMap = func() api.MapUpdate { return api.MapUpdate{Version: f.version, IsComplete: true} }
	f.publish(api.MapUpdate{Version: 1, IsComplete: true})
	for range deltaCount {
		f.publish(api.MapUpdate{Version: f.version + 1})
	}
	return f
}

func TestFeedSendsDeltasOrTheWholeMap(t *testing.T) {
	f := newTestFeed(maxFeedLength + 10)
	for _, test := range []struct {
		version, expectedVersion uint64
		expectedCount            int
		expectedFirst            api.MapUpdate
	}{
		{f.version + 5, f.version + 5, 0, api.MapUpdate{}},
		{f.version, f.version, 0, api.MapUpdate{}},
		{f.version - 2, f.version, 2, api.MapUpdate{Version: f.version - 1}},
		{11, f.version, maxFeedLength, api.MapUpdate{Version: 12}},
		{10, f.version, 1, api.MapUpdate{Version: f.version, IsComplete: true}},
	} {
		lines, version, _ := f.readAfter(test.version)
		require.Len(t, lines, test.expectedCount)
		require.Equal(t, test.expectedVersion, version)
		if len(lines) > 0 {
			require.Equal(t, encodeUpdate(test.expectedFirst), lines[0])
		}
	}
}

func TestReplicaWithoutLeaderSendsItsMapAndDisconnects(t *testing.T) {
	client, server := net.Pipe()
	go func() {
		newTestFeed(0).serveWatcher(server, func() bool { return false })
		server.Close()
	}()
	_, err := client.Write([]byte(`{"version":0}`))
	require.NoError(t, err)
	var update api.MapUpdate
	decoder := json.NewDecoder(client)
	require.NoError(t, decoder.Decode(&update))
	require.Equal(t, api.MapUpdate{Version: 1, IsComplete: true}, update)
	require.EqualError(t, decoder.Decode(&update), "EOF")
}
