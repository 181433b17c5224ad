package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestOnlyTheFirstReportOfAShardShowsAReusedID(t *testing.T) {
	l, _ := startControllers(t)
	l.machine.read(func(state *clusterstate.State) {
		state.FinishedMigrations = []api.Migration{{MigrationSpec: api.MigrationSpec{ID: 2, Source: 2, Destination: 3}}}
	})
	reportEpoch := func(shard api.ShardID) error {
		l.checkHighestEpoch(api.Heartbeat{Replica: &api.ReplicaReport{Shard: shard, Leadership: &api.LeaderReport{HighestEpoch: 2}}})
		return l.staleness.Load().newError()
	}
	l.reportedShards.Store(api.ShardID(0), nil)
	require.NoError(t, reportEpoch(0))
	require.ErrorContains(t, reportEpoch(1), "shard 1 had seen another migration with the ID 2")
}
