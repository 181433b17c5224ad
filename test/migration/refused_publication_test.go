package migration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestPipelineEndsAtAPublicationThatAFullDiskRefuses(t *testing.T) {
	t.Parallel()
	cluster, ctx := startVolumeCluster(t), t.Context()
	nodes, router := cluster.ListShardNodes(1), cluster.StartRouter("--request-timeout", clustertest.WaitTimeout.String())
	order, archive := slot.MakeKey(destinationSlot, "order"), slot.MakeKey(destinationSlot, "archive")
	client := cluster.NewNodeClient(router)
	require.NoError(t, client.Set(ctx, order, "sword", 0).Err())
	cluster.setCapacity(smallVolumeBytes, nodes...)
	for _, node := range nodes {
		cluster.fillVolume(node, 8*mebibyte)
	}
	clustertest.WaitUntil(t, "shard 1 refuses a write", func() error {
		if client.Set(ctx, order, "sword", 0).Err() == nil {
			return errors.New("SET has succeeded")
		}
		return nil
	})
	for name, commands := range map[string][][]any{
		"transaction": {{"MULTI"}, {"PUBLISH", "events", "archived"}, {"RPUSH", archive, "sword"}, {"EXEC"}},
		"script":      {{"EVAL", "redis.call('PUBLISH', 'events', 'archived') return redis.call('RPUSH', KEYS[1], 'sword')", 1, archive}},
	} {
		pipeline := cluster.NewNodeClient(router).Pipeline()
		for _, command := range commands {
			pipeline.Do(ctx, command...)
		}
		deletion := pipeline.Del(ctx, order)
		_, err := pipeline.Exec(ctx)
		require.ErrorContains(t, err, "OOM", name)
		require.ErrorContains(t, deletion.Err(), "an earlier command", name)
	}
}
