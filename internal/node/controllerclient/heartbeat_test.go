package controllerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestFollowerThatAnswersReadsReportsAsOftenAsALeader(t *testing.T) {
	heartbeat := api.Heartbeat{PeerAddress: "follower", Replica: &api.ReplicaReport{Leader: "leader"}}
	require.Equal(t, api.FollowerHeartbeatInterval, selectInterval(heartbeat))
	heartbeat.Replica.FollowerLoad.OperationsPerSecond = 1
	require.Equal(t, api.HeartbeatInterval, selectInterval(heartbeat))
}
