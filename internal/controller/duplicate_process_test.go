package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func TestHeartbeatOfAnUnregisteredProcessAsksForARegistration(t *testing.T) {
	heartbeat := api.Heartbeat{PeerAddress: "a:1"}
	heartbeat.Process.StartedAt = time.Unix(100, 0)
	state := &clusterstate.State{Nodes: map[string]*clusterstate.Node{"a:1": {Process: heartbeat.Process.ProcessIdentity}}}
	_, err := interpretHeartbeat(state, heartbeat)
	require.NoError(t, err)
	heartbeat.Process.StartedAt = time.Unix(50, 0)
	_, err = interpretHeartbeat(state, heartbeat)
	require.True(t, transport.HasCode(err, api.CodeUnknownNode), "the error is %v", err)
}
