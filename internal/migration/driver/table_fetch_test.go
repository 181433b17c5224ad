package driver

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestStopFetchingStopsAReplicaThatLacksATable(t *testing.T) {
	endpoint, logger := transporttest.StartEndpoint(t), slog.New(slog.DiscardHandler)
	s := shard.New(shard.Config{Store: storagetest.NewStore(t), Endpoint: endpoint, Logger: logger})
	d := New(Config{
		Shard: s, Endpoint: endpoint, View: topology.NewView(api.NodeIdentity{PeerAddress: endpoint.GetAddress()}),
		Regulator: &transfer.Regulator{}, InitialSlots: slot.NewFullSet(), Directory: t.TempDir(), Logger: logger,
	})
	defer d.Close()
	require.NoError(t, s.Open(d, replica.Config{
		Directory: t.TempDir(), FS: vfs.NewMem(), Group: "test", Endpoint: endpoint, Peers: []string{endpoint.GetAddress()}, Logger: logger,
	}))
	defer s.Close()

	staged := d.startFetchIfMissing(importID{Epoch: 7}, stagedTable{Name: "ABC234"})
	require.NotNil(t, staged)
	require.Eventually(t, func() bool { return s.GetReplica().GetStatus().IsIncomplete }, time.Minute, time.Millisecond)
	require.False(t, s.GetReplica().IsStopped())
	d.StopFetching()
	require.Eventually(t, s.GetReplica().IsStopped, time.Minute, time.Millisecond)
}
