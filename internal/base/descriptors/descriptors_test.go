package descriptors

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotaLeavesDescriptorsForTheLog(t *testing.T) {
	for _, limit := range []int{256, 1024, 4096, 20_000, 65_536, 1 << 20} {
		quota := computeQuota(limit)
		require.Positive(t, quota.HTTPConnections)
		require.LessOrEqual(t, quota.ClientConnections+quota.HTTPConnections+quota.NodePeerConnections+quota.StoreFiles, limit-40)
		require.LessOrEqual(t, quota.HTTPConnections+quota.ControllerPeerConnections, limit-40)
	}
}

type fakeConnection struct {
	net.Conn
	isClosed bool
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestLimiterClosesOnlyConnectionsWithoutRequests(t *testing.T) {
	limiter := ConnectionLimiter{MaxCount: 3}
	openConnection := func(states ...http.ConnState) *fakeConnection {
		connection := &fakeConnection{}
		limiter.TrackState(connection, http.StateNew)
		for _, state := range states {
			limiter.TrackState(connection, state)
		}
		return connection
	}
	stream := openConnection(http.StateActive, http.StateHijacked)
	idle, unused := openConnection(http.StateActive, http.StateIdle), openConnection()

	first := openConnection(http.StateActive)
	require.True(t, unused.isClosed)
	require.False(t, idle.isClosed)
	second := openConnection(http.StateActive)
	require.True(t, idle.isClosed)
	require.True(t, openConnection(http.StateActive).isClosed)

	limiter.Release(stream)
	limiter.TrackState(first, http.StateClosed)
	for _, connection := range []*fakeConnection{openConnection(), openConnection(), stream, first, second} {
		require.False(t, connection.isClosed)
	}
}
