// Package sortedset tests large sorted sets and scripts on real processes.
package sortedset

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The second migration carries the garbage of the removal, and the storm moves the set during other steps.
func TestBigKeyStaysCorrectWhileItMoves(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	output := cluster.RunCLI("bench", "--players", "200", "--rate", "200", "--connections", "4", "--warmup", "0s", "--duration", "0s", "--timeout", "1m",
		"--big-key-members", "60000", "--big-key-shuffled", "--big-key-rate", "300", "--big-key-steps", "move,stream,remove,move,union,stream,delete",
		"--storm-clients", "20", "--storm-rounds", "1")
	require.Contains(t, output, "60000 members loaded")
	cluster.RunCLI("verify")
}

func TestScriptLoadedOnAFollowerSurvivesMigrationAndFailover(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	key, client := slot.MakeKey(0, ":board"), cluster.NewClient()
	sha, err := cluster.NewNodeClient(cluster.FindFollowers(0)[0]).ScriptLoad(t.Context(), "return redis.call('zincrby', KEYS[1], 1, 'player')").Result()
	require.NoError(t, err)
	requireScore := func(runner redis.Scripter, expected string) {
		score, err := runner.EvalSha(t.Context(), sha, []string{key}).Text()
		require.NoError(t, err)
		require.Equal(t, expected, score)
	}
	requireScore(client, "1")
	cluster.Migrate("0", 1)
	requireScore(client, "2")
	oldLeader := cluster.FindLeader(1)
	cluster.Kill(oldLeader)
	requireScore(cluster.NewNodeClient(cluster.FindLeader(1, oldLeader)), "3")
}
