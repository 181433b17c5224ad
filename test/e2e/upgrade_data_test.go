//go:build extended

package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (u *upgradeTest) runOldCommand(arguments ...string) (output string, _ error) {
	encoded, err := exec.CommandContext(u.t.Context(), u.oldBinary, append(arguments, "--seed", u.GetSeed())...).CombinedOutput()
	return string(encoded), err
}

// writeEveryType writes the packed and the per-member layout of each type to both shards, and returns the commands that read them.
func (u *upgradeTest) writeEveryType(hasStreams bool) (reads [][]any) {
	ctx, pipeline := u.t.Context(), u.client.Pipeline()
	scriptHash, err := u.client.ScriptLoad(ctx, "return 7").Result()
	require.NoError(u.t, err)
	for _, id := range []slot.ID{5, 16000} {
		for _, count := range []int{3, 600} {
			key := slot.MakeKey(id, fmt.Sprint(count))
			for index := range count {
				member := fmt.Sprintf("member-%020d", index)
				pipeline.Append(ctx, key+"text", member)
				pipeline.HSet(ctx, key+"hash", member, index)
				pipeline.RPush(ctx, key+"list", member)
				pipeline.SAdd(ctx, key+"set", member)
				pipeline.Do(ctx, "zadd", key+"zset", index, member)
				if hasStreams {
					pipeline.Do(ctx, "xadd", key+"stream", "*", "field", member)
				}
			}
			pipeline.Do(ctx, "expireat", key+"text", 4102444800)
			reads = append(reads, []any{"get", key + "text"}, []any{"expiretime", key + "text"}, []any{"hgetall", key + "hash"}, []any{"lrange", key + "list", 0, -1},
				[]any{"smembers", key + "set"}, []any{"zrange", key + "zset", 0, -1, "withscores"}, []any{"evalsha", scriptHash, 1, key})
			if hasStreams {
				reads = append(reads, []any{"xrange", key + "stream", "-", "+"})
			}
		}
	}
	_, err = pipeline.Exec(ctx)
	require.NoError(u.t, err)
	return reads
}

func (u *upgradeTest) readReplies(commands [][]any) (replies []any) {
	for _, command := range commands {
		clustertest.WaitUntil(u.t, "the read succeeds", func() error {
			reply, err := u.client.Do(u.t.Context(), command...).Result()
			if err == nil {
				replies = append(replies, reply)
			}
			return err
		})
	}
	return replies
}

func TestClustersAndBackupsOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{release010Commit, release020Commit, release030Commit, release040Commit, release050Commit, release060Commit} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			u, directory := startOldCluster(t, commit), t.TempDir()
			reads := u.writeEveryType(commit != release010Commit)
			expected := u.readReplies(reads)
			output, err := u.runOldCommand("backup", "--dir", directory)
			require.NoError(t, err, output)

			u.Kill(u.Processes...)
			u.StartAll()
			u.waitUntilUpgraded()
			require.Equal(t, expected, u.readReplies(reads))
			u.RunCLI("verify")

			for _, read := range reads {
				require.NoError(t, u.client.Del(t.Context(), read[1].(string)).Err())
			}
			require.NoError(t, u.client.ScriptFlush(t.Context()).Err())
			u.RunCLI("restore", "--dir", directory)
			require.Equal(t, expected, u.readReplies(reads))
			u.RunCLI("verify")
		})
	}
}

func TestShardsWithReplicasOfThePreviousReleaseKeepBackupsAndRestores(t *testing.T) {
	t.Parallel()
	u, directory := startOldCluster(t, release060Commit), t.TempDir()
	reads := u.writeEveryType(true)
	expected := u.readReplies(reads)
	u.upgrade(u.ListShardNodes(0)[0])
	u.makeLeader(u.ListShardNodes(0)[0])
	u.RunCLI("backup", "--dir", directory)
	restore := []string{"restore", "--dir", directory, "--replace"}
	for _, runRestore := range []func(){
		func() { u.RunCLI(restore...) },
		func() { u.RunCLI(append(restore, "--tag", upgradeKey)...) },
		func() { output, err := u.runOldCommand(restore...); require.NoError(t, err, output) },
	} {
		require.NoError(t, u.client.Del(t.Context(), reads[0][1].(string)).Err())
		runRestore()
		require.Equal(t, expected, u.readReplies(reads))
	}
}

func TestVerifyPassesAfterAMigrationDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	require.NoError(t, u.client.Set(t.Context(), upgradeKey, makeRandomValue(), 0).Err())
	u.upgrade(u.ListShardNodes(0)[0], u.ListShardNodes(1)[0])
	u.makeLeader(u.ListShardNodes(0)[0])
	u.Migrate("0-99", 1)
	u.RunCLI("verify")
	u.upgrade(u.Processes...)
	u.waitUntilUpgraded()
	u.RunCLI("verify")
}

func TestUpgradeFromRelease020KeepsStreamsBesideADeadReplica(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release020Commit)
	nodes := u.ListShardNodes(0)
	u.Kill(nodes[2])
	for round := range 2 {
		u.Stop(nodes[:2]...)
		u.Start(nodes[:2]...)
		clustertest.WaitUntil(t, "the shard accepts a new stream", func() error { return u.addStreamEntry(fmt.Sprint("events", round)) })
	}
}

func TestStatusWarnsOfAWholeShardOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for commit, warning := range map[string]string{
		release050Commit: "the process runs a release before 0.6.0; upgrade every process to 0.6.0 first", release060Commit: "an earlier release is running",
	} {
		u := startOldCluster(t, commit)
		upgraded, old := slices.Concat(u.ListControllers(), u.ListShardNodes(0)), u.ListShardNodes(1)
		u.Stop(upgraded...)
		u.Start(upgraded...)
		expected := fmt.Sprintf("on %s, %s, %s, %s", old[0].ClientAddress, old[1].ClientAddress, old[2].ClientAddress, warning)
		clustertest.WaitUntil(t, "the status names the nodes of shard 1", func() error {
			if status := clustertest.RunCommand(t, "status", "--seed", u.GetSeed()).Stdout; !strings.Contains(status, expected) {
				return fmt.Errorf("the status is %s", status)
			}
			return nil
		})
	}
}
