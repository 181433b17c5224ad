package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	playerCount    = 300
	initialCoins   = 1_000_000
	memberCount    = 30_000
	purchaseScript = `redis.call('DECR', KEYS[1]) return redis.call('RPUSH', KEYS[2], 'receipt')`
)

func formatPlayerKeys(player int) []string {
	return []string{fmt.Sprintf("{p%d}wallet", player), fmt.Sprintf("{p%d}receipts", player)}
}

func makeRandomText(length int) string {
	text := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	return string(text)
}

func loadPlayers(t *testing.T, client *redis.ClusterClient) {
	ctx := t.Context()
	_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for player := range playerCount {
			pipeline.Set(ctx, formatPlayerKeys(player)[0], initialCoins, 0)
		}
		members := make([]redis.Z, memberCount)
		for i := range members {
			members[i] = redis.Z{Score: float64(i), Member: fmt.Sprintf("%0100d", i)}
		}
		pipeline.ZAdd(ctx, "leaderboard", members...)
		pipeline.Set(ctx, "session", "token", time.Hour)
		return nil
	})
	require.NoError(t, err)
}

// requirePlayers checks that no purchase is partly restored, and that those counted in minimums are.
func requirePlayers(t *testing.T, client *redis.ClusterClient, minimums []int64) {
	ctx := t.Context()
	for player, minimum := range minimums {
		keys := formatPlayerKeys(player)
		coins, err := client.Get(ctx, keys[0]).Int64()
		require.NoError(t, err)
		receiptCount := client.LLen(ctx, keys[1]).Val()
		require.EqualValues(t, initialCoins, coins+receiptCount, "player %d", player)
		require.GreaterOrEqual(t, receiptCount, minimum, "player %d", player)
	}
	require.EqualValues(t, memberCount-1, client.ZRank(ctx, "leaderboard", fmt.Sprintf("%0100d", memberCount-1)).Val())
	require.Positive(t, client.TTL(ctx, "session").Val())
}

// runOnce returns a progress callback that calls action at the first progress of phase.
func runOnce(phase string, action func()) func(backup.Progress) {
	once := sync.OnceFunc(action)
	return func(progress backup.Progress) {
		if progress.Phase == phase && progress.RecordBytes > 0 {
			once()
		}
	}
}

func TestBackupSurvivesMigrationAndFailoverAndRestoresToAnotherShardCount(t *testing.T) {
	forEachTransferPath(t, runFailoverScenario)
}

func runFailoverScenario(t *testing.T, path transferPath) {
	const valueCount = 14
	source := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := source.NewClient()
	loadPlayers(t, client)
	value := makeRandomText(valueCount * mebibyte)
	for index := range valueCount {
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(5, fmt.Sprint(index)), value[index*mebibyte:][:mebibyte], 0).Err())
	}
	sha, err := client.ScriptLoad(t.Context(), purchaseScript).Result()
	require.NoError(t, err)

	var acknowledged [playerCount]atomic.Int64
	var purchaseCount atomic.Int64
	ctx, stopTraffic := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stopTraffic()
	traffic.Go(func() {
		for ctx.Err() == nil {
			player := rand.IntN(playerCount)
			if receiptCount, err := client.EvalSha(ctx, sha, formatPlayerKeys(player)).Int64(); err == nil {
				acknowledged[player].Store(receiptCount)
				purchaseCount.Add(1)
			}
		}
	})
	require.Eventually(t, func() bool { return purchaseCount.Load() > 100 }, time.Minute, 10*time.Millisecond)
	minimums := make([]int64, playerCount)
	for player := range minimums {
		minimums[player] = acknowledged[player].Load()
	}

	// Shard 0 is being read when half of each shard's slots move, and its leader and the follower that reads it die.
	path.options.Concurrency = 1
	summary, err := backup.Create(t.Context(), source.Admin, path.interruptPhase("copying", func() {
		source.Migrate("0-4095", 1)
		source.Migrate("12288-16383", 0)
		source.Restart(source.ListShardNodes(0)...)
	}))
	require.NoError(t, err)
	path.requirePathTaken(summary)
	stopTraffic()
	source.Kill(source.ListNodes()...)

	target := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	restoreSummary, err := backup.Restore(t.Context(), target.Admin, path.interruptPhase("restoring", func() {
		target.Restart(target.FindLeader(0))
	}))
	require.NoError(t, err)
	path.requirePathTaken(restoreSummary)
	restored := target.NewClient()
	for index := range valueCount {
		require.True(t, value[index*mebibyte:][:mebibyte] == restored.Get(t.Context(), slot.MakeKey(5, fmt.Sprint(index))).Val(), "value %d differs", index)
	}
	requirePlayers(t, restored, minimums)
	require.Equal(t, summary.KeyCount, restored.DBSize(t.Context()).Val())
	require.NoError(t, restored.EvalSha(t.Context(), sha, formatPlayerKeys(0)).Err())
	target.RunCLI("verify")
}

func TestRestoreRefusesBadInputBeforeAnyChange(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, ctx := c.NewClient(), t.Context()
	loadPlayers(t, client)
	large := makeRandomText(26 << 20)
	require.NoError(t, client.Set(ctx, "large", large, 0).Err())
	directory := t.TempDir()
	require.Contains(t, c.RunCLI("backup", "--dir", directory), fmt.Sprint(playerCount+3, " keys"))
	clustertest.RequireFailure(t, "is not empty", "backup", "--seed", c.GetSeed(), "--dir", directory)
	clustertest.RequireSuccess(t, "backup", "check", "--dir", directory)
	require.NoError(t, client.Set(ctx, "later", 1, 0).Err())
	require.NoError(t, client.Del(ctx, "leaderboard").Err())
	require.NoError(t, client.Del(ctx, "large").Err())

	restore := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--replace"}
	clustertest.RequireFailure(t, "--replace deletes them", restore[:len(restore)-1]...)
	for _, damage := range []struct {
		name, expectedMessage string
		change                func(contents string) string // nil removes the file
	}{
		{"part-*-000002-0001-0000.pack", "is damaged", func(s string) string { return s[:len(s)/2] + string(s[len(s)/2]^1) + s[len(s)/2+1:] }},
		{"part-*-000002-0001-0000.pack", "is damaged", func(s string) string { return s[:len(s)-1] }},
		{"part-*-000001-0001-0000.pack", "is incomplete", nil},
		{"part-*-000001-0001.index", "is damaged", func(s string) string { return s[:len(s)-1] }},
		{"part-*-000001-0001.index", "is incomplete", nil},
		{"manifest.json", "not a complete backup", nil},
		{"manifest.json", "are in no part", func(s string) string { return strings.Replace(s, `"0-`, `"1-`, 1) }},
		{"manifest.json", "format version 5", func(s string) string { return strings.Replace(s, `"format_version": 4`, `"format_version": 5`, 1) }},
	} {
		paths, err := filepath.Glob(filepath.Join(directory, damage.name))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		path := paths[0]
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		if damage.change != nil {
			require.NoError(t, os.WriteFile(path, []byte(damage.change(string(original))), 0o600))
		}
		clustertest.RequireFailure(t, damage.expectedMessage, restore...)
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	require.EqualValues(t, playerCount+2, client.DBSize(ctx).Val())

	clustertest.RequireSuccess(t, restore...)
	requirePlayers(t, client, make([]int64, playerCount))
	require.True(t, large == client.Get(ctx, "large").Val(), "the large value is restored")
	require.Zero(t, client.Exists(ctx, "later").Val())
	c.RunCLI("verify")
}
