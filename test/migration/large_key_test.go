//go:build extended

package migration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// Computation takes no virtual time, so it could not cause an election there.
func init() { simulator.UseRealTime(TestLargeKeyMovesWhileItIsUpdated) }

func listTerms(t *testing.T, cluster *clustertest.Cluster) (terms []uint64) {
	status, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	for _, shard := range status.Shards {
		terms = append(terms, shard.Term)
	}
	return terms
}

// TestLargeKeyMovesWhileItIsUpdated moves a hash of 300 MB and three million fields.
func TestLargeKeyMovesWhileItIsUpdated(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, hash := cluster.NewClient(), largeHash{key: slot.MakeKey(5, "large"), fieldCount: 3_000_000, valueBytes: 100}
	hash.loadFields(t, client)
	otherSlots, terms := startLedger(t, cluster, 6, slot.Count-1), listTerms(t, cluster)
	started, addedCount := cluster.StartMigration("5", 1), 0
	for status := started; !status.State.IsTerminal(); addedCount++ {
		require.EqualValues(t, 1, client.HSet(t.Context(), hash.key, fmt.Sprint("added", addedCount), addedCount).Val())
		current, err := cluster.Admin.ListMigrations(t.Context(), started.ID)
		require.NoError(t, err)
		status = current[0]
	}
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
	otherSlots.finish()
	require.NoError(t, otherSlots.getFailure())
	require.Equal(t, terms, listTerms(t, cluster), "the migration caused an election")
	require.EqualValues(t, hash.fieldCount+addedCount, client.HLen(t.Context(), hash.key).Val())
	for index := range addedCount {
		require.Equal(t, fmt.Sprint(index), client.HGet(t.Context(), hash.key, fmt.Sprint("added", index)).Val())
	}
	hash.requireFields(t, client)
	verifyCluster(t, cluster)
}
