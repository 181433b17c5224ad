package commands

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// A build of several log entries races a migration of its slot and then the
// death of its leader. Either may win; the destination is never partial.
func TestLargeBuildIsAtomicAcrossMigrationAndFailover(t *testing.T) {
	const memberCount, batchSize = 100_000, 5000
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, client, id := context.Background(), cluster.NewClient(), slot.HashKey([]byte("{t}"))
	for first := 0; first < memberCount; first += batchSize {
		members := make([]any, batchSize)
		for index := range members {
			members[index] = fmt.Sprintf("%0100d", first+index)
		}
		require.NoError(t, client.SAdd(ctx, "{t}source", members...).Err())
	}

	for _, disturb := range []func(owner *clustertest.Process){
		func(owner *clustertest.Process) { cluster.Migrate(strconv.Itoa(int(id)), 1-owner.Shard) },
		func(owner *clustertest.Process) { cluster.Restart(owner) },
	} {
		owner := cluster.FindOwner(id)
		node := cluster.NewNodeClient(owner)
		require.NoError(t, node.Del(ctx, "{t}copy").Err())
		require.NoError(t, node.SAdd(ctx, "{t}copy", "old").Err())
		getLogIndex := func() string { return node.InfoMap(ctx, "replication").Item("Replication", "master_repl_offset") }
		indexBefore := getLogIndex()
		require.NotEmpty(t, indexBefore)
		result := make(chan error, 1)
		go func() { result <- node.SUnionStore(ctx, "{t}copy", "{t}source").Err() }()
		clustertest.WaitUntil(t, "the build commits its first entry", func() error {
			if getLogIndex() == indexBefore {
				return errors.New("the log has not grown")
			}
			return nil
		})
		disturb(owner)
		buildErr := <-result

		t.Logf("the build ended with error %v", buildErr)
		cluster.WaitUntilReady()
		members, err := cluster.NewNodeClient(cluster.FindOwner(id)).SMembers(ctx, "{t}copy").Result()
		require.NoError(t, err)
		if buildErr == nil || len(members) != 1 {
			require.Equal(t, memberCount, len(members))
		} else {
			require.Equal(t, []string{"old"}, members)
		}
	}
	cluster.RunCLI("verify")
}
