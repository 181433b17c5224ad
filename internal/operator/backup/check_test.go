package backup

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestCheckAsksAFailedReplicaLast(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = resp.NewReplyReader(connection).ReadRaw()
			_, _ = connection.Write([]byte("$11\r\n\"no access\"\r\n"))
		}
	}()
	// An address without a port fails before anything is dialed.
	failing, answering := api.NodeStatus{Role: api.RoleFollower}, api.NodeStatus{Role: api.RoleLeader}
	failing.ClientAddress, answering.ClientAddress = "failing", listener.Addr().String()
	shard := api.ShardStatus{Slots: slot.NewFullSet(), Leader: answering.ClientAddress, Replicas: []api.NodeStatus{failing, answering}}
	s, err := newSession(admin.NewClient(shard.Leader), Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer s.client.Close()
	s.manifest = &archive.Manifest{ID: "id"}
	r := &restorer{session: s}
	r.status.Store(&api.ClusterStatus{Shards: []api.ShardStatus{shard}})
	require.Equal(t, []api.NodeStatus{failing, answering}, r.listCheckingReplicas(shard))
	_, _ = r.checkPart(t.Context(), Part{}, shard.Slots, func(int) {})
	require.Equal(t, []api.NodeStatus{answering, failing}, r.listCheckingReplicas(shard))
}
