package controllerclient

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestOneHeartbeatReplyWithANewerVersionClosesASilentMapStream(t *testing.T) {
	controller, endpoint := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	var mapVersion atomic.Uint64
	api.SendHeartbeat.Handle(controller, func(context.Context, api.Heartbeat) (api.HeartbeatReply, error) {
		return api.HeartbeatReply{MapVersion: mapVersion.Load()}, nil
	})
	controller.HandleStream(api.WatchStream, func(connection net.Conn, _ string) {
		defer connection.Close()
		_ = json.NewEncoder(connection).Encode(api.MapUpdate{Version: 1, IsComplete: true})
		_, _ = io.Copy(io.Discard, connection)
	})
	a := &agent{controllers: endpoint.NewGroup([]string{controller.GetAddress()}), config: Config{
		Endpoint: endpoint, View: topology.NewView(api.NodeIdentity{PeerAddress: endpoint.GetAddress()}),
		DescribeProcess: func() api.ProcessReport { return api.ProcessReport{} },
	}}
	var isClosed atomic.Bool
	go func() { isClosed.Store(a.receiveUpdates(t.Context(), controller.GetAddress()) != nil) }()
	replicatest.WaitUntil(t, "the stream is established", func() bool {
		watch := a.watch.Load()
		return watch != nil && watch.isEstablished.Load()
	})

	mapVersion.Store(1)
	_, err := a.sendHeartbeat(t.Context())
	require.NoError(t, err)
	time.Sleep(2 * pushTimeout)
	require.False(t, isClosed.Load(), "the view has version 1")

	mapVersion.Store(2)
	_, err = a.sendHeartbeat(t.Context())
	require.NoError(t, err)
	// closeWhenSilent closes this stream after 2 * watchTimeout.
	require.Eventually(t, isClosed.Load, watchTimeout, 10*time.Millisecond)
}
