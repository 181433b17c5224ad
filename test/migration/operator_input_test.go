package migration

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRepeatedSlotsFlagMovesAllSlots(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	var migrations []api.Migration
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("migrate", "--slots", "1-2", "--slots", "7", "--to", "1", "--json")), &migrations))
	require.Equal(t, "1-2,7", migrations[0].Slots.String())
}

func TestDrainWithoutAReachableDestinationIsRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	seed := cluster.FindLeader(sourceShard).ClientAddress
	cluster.Kill(cluster.ListShardNodes(destinationShard)...)
	clustertest.RequireFailure(t, "8192 of its slots have no destination", "shard", "drain", "0", "--seed", seed)
}
