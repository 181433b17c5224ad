package operations

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func TestInterruptedRestoreFencesEverySlotAndIsReported(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, directory := c.NewClient(), t.TempDir()
	loadPlayers(t, client)
	c.RunCLI("backup", "--dir", directory)

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := backup.Restore(ctx, c.Admin, backup.Options{Directory: directory, Concurrency: 1, ReplacesKeys: true, OnProgress: runOnce("restoring", interrupt)})
	require.ErrorContains(t, err, "partly restored")
	// The fences are durable and move with their slots.
	c.Restart(c.ListNodes()...)
	c.WaitUntilReady()
	c.Migrate("0-99", 1)
	for _, id := range []slot.ID{0, 8191, slot.Count - 1} {
		require.ErrorContains(t, client.Set(t.Context(), slot.MakeKey(id, ""), 1, 0).Err(), "being restored")
	}
	node := c.NewNodeClient(c.FindLeader(0))
	for _, arguments := range [][]any{{"DBSIZE"}, {"SCAN", 0}, {"KEYS", "*"}, {"RANDOMKEY"}} {
		require.ErrorContains(t, node.Do(t.Context(), arguments...).Err(), "being restored", arguments[0])
	}
	clustertest.RequireFailure(t, "verification failed", "verify", "--seed", c.GetSeed())
	secondDirectory := filepath.Join(t.TempDir(), "backup")
	clustertest.RequireFailure(t, "incomplete restore", "backup", "--seed", c.GetSeed(), "--dir", secondDirectory)
	clustertest.RequireFailure(t, "not a complete backup", "backup", "check", "--dir", secondDirectory)
	clustertest.RequireFailure(t, "incomplete restore", "restore", "--seed", c.GetSeed(), "--dir", directory)

	c.RunCLI("restore", "--dir", directory, "--replace")
	requirePlayers(t, client, make([]int64, playerCount))
	c.RunCLI("verify")
	c.RunCLI("backup", "--dir", t.TempDir())
}

// interruptRestore runs a restore with --replace until the first slots have committed step.
func interruptRestore(t *testing.T, c *clustertest.Cluster, directory string, step api.RestoreStep) error {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := backup.Restore(ctx, c.Admin, backup.Options{Directory: directory, ReplacesKeys: true, OnProgress: func(progress backup.Progress) {
		if progress.Phase == string(step) && progress.Fraction > 0 {
			interrupt()
		}
	}})
	return err
}

func waitForStatusOutput(t *testing.T, c *clustertest.Cluster, expectedExitCode int, expectedText string) {
	clustertest.WaitUntil(t, "the status shows the fences as they are", func() error {
		result := clustertest.RunCommand(t, "status", "--seed", c.GetSeed())
		if result.ExitCode != expectedExitCode || !strings.Contains(result.Stdout, expectedText) {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
}

func TestRestoreKeepsWritesWhenInterruptedBeforeOrAfterLoading(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
	client, directory, ctx := c.NewClient(), t.TempDir(), t.Context()
	firstKey, lastKey := slot.MakeKey(0, ""), slot.MakeKey(slot.Count-1, "")
	require.NoError(t, client.Set(ctx, lastKey, "saved", 0).Err())
	c.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Set(ctx, firstKey, "before", 0).Err())

	require.ErrorContains(t, interruptRestore(t, c, directory, api.RestoreStepFence), "no key was deleted")
	require.Equal(t, "before", client.Get(ctx, firstKey).Val())
	c.RunCLI("verify")

	require.ErrorContains(t, interruptRestore(t, c, directory, api.RestoreStepRelease), "all data is loaded")
	require.True(t, client.SetNX(ctx, firstKey, "after", 0).Val())
	require.ErrorContains(t, client.Get(ctx, lastKey).Err(), "being restored")
	waitForStatusOutput(t, c, 1, "a restore has fenced")
	c.RunCLI("restore", "--dir", directory, "--replace")
	waitForStatusOutput(t, c, 0, "")
	require.Equal(t, "after", client.Get(ctx, firstKey).Val())
	require.Equal(t, "saved", client.Get(ctx, lastKey).Val())
}

func TestBackupWithMoreScriptsThanOneShardAcceptsRestores(t *testing.T) {
	source := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	var hashes []string
	for shard := range 2 {
		node := source.NewNodeClient(source.FindLeader(shard))
		for index := range 20 {
			hash, err := node.ScriptLoad(t.Context(), fmt.Sprintf("return %d --%s", 20*shard+index, strings.Repeat("x", 1_000_000))).Result()
			require.NoError(t, err)
			hashes = append(hashes, hash)
		}
	}
	directory := t.TempDir()
	source.RunCLI("backup", "--dir", directory)
	source.Kill(source.ListNodes()...)

	target := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	target.RunCLI("restore", "--dir", directory, "--stall-timeout", "20s")
	client := target.NewClient()
	for index, hash := range hashes {
		require.EqualValues(t, index, client.EvalSha(t.Context(), hash, []string{"key"}).Val())
	}
}

func TestLongKeyNamesMigrateVerifyAndRestore(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	id, ctx := slot.HashKey([]byte("b")), t.Context()
	connectOwner := func() *redis.Client { return c.NewNodeClient(c.FindOwner(id)) }
	prefix, node := "{b}"+strings.Repeat("k", 26_000_000), connectOwner()
	const keyCount = 3
	// Only an import can create such names.
	marker, err := node.Do(ctx, "IMPORTSLOT", "OPEN", "{b}marker").Int64Slice()
	require.NoError(t, err)
	for index := range keyCount {
		require.NoError(t, node.Do(ctx, "IMPORTSLOT", "APPLY", "{b}marker", marker[0], index, index+1, 3, "SET", fmt.Sprint(prefix, index), index).Err())
	}
	c.Migrate(fmt.Sprint(id), 1)
	directory := t.TempDir()
	c.RunCLI("backup", "--dir", directory)
	c.RunCLI("restore", "--dir", directory, "--replace")
	c.RunCLI("verify")
	node = connectOwner()
	for index := range keyCount {
		require.Equal(t, fmt.Sprint(index), node.Get(ctx, fmt.Sprint(prefix, index)).Val())
	}
}

func TestRestoreSendsNoFurtherRequestToASilentLeader(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	c, directory := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	loadPlayers(t, c.NewClient())
	c.RunCLI("backup", "--dir", directory)
	client := admin.NewClient(c.FindFollowers(0)[0].ClientAddress)
	defer client.Close()
	var stepCount atomic.Int32
	silenceLeader := sync.OnceFunc(func() {
		leader := c.FindLeader(0)
		c.Kill(leader)
		listener, err := net.Listen("tcp", leader.ClientAddress)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				// Closing the connection stands for the timeout of a request.
				request := make([]byte, 1024)
				if length, _ := connection.Read(request); strings.Contains(string(request[:length]), api.RunRestoreStep.Name()) {
					stepCount.Add(1)
				}
				connection.Close()
			}
		}()
		c.FindLeader(0, leader)
	})
	_, err := backup.Restore(t.Context(), client, backup.Options{Directory: directory, ReplacesKeys: true, OnProgress: func(progress backup.Progress) {
		if progress.Phase == string(api.RestoreStepFence) {
			silenceLeader()
		}
	}})
	require.NoError(t, err)
	require.Less(t, stepCount.Load(), int32(8), "one step alone has 8 requests")
}
