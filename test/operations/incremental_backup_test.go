package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// runIncrementalScenario takes two backups under parent, and restores the second in each way.
func runIncrementalScenario(t *testing.T, parent string, flags ...string) *clustertest.Cluster {
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, ctx := c.NewClient(), t.Context()
	run := func(args ...string) (summary backup.Summary) {
		require.NoError(t, json.Unmarshal([]byte(c.RunCLI(append(append(args, "--json"), flags...)...)), &summary))
		require.Empty(t, summary.RelayReason)
		return summary
	}
	loadPlayers(t, client)
	large := makeRandomText(10 * mebibyte)
	require.NoError(t, client.Set(ctx, "large", large, 0).Err())
	full := run("backup", "--dir", parent+"/monday")

	// Another shard and other replicas write the second backup.
	c.Migrate("0-8191", 1)
	wallet := formatPlayerKeys(0)[0]
	require.NoError(t, client.Set(ctx, wallet, "tuesday", 0).Err())
	incremental := run("backup", "--dir", parent+"/tuesday", "--base", parent+"/monday")
	require.Equal(t, []string{"monday"}, incremental.Dependencies)
	require.Equal(t, full.KeyCount, incremental.KeyCount)
	// A backup without changes has only its index, whose size follows the uncompressed records.
	unchanged := run("backup", "--dir", parent+"/wednesday", "--base", parent+"/tuesday")
	require.Less(t, incremental.FileBytes, full.RecordBytes/100)
	require.InDelta(t, unchanged.FileBytes, incremental.FileBytes, 1000, "only the chunk of the wallet is copied")
	clustertest.RequireSuccess(t, append([]string{"backup", "check", "--dir", parent + "/tuesday"}, flags...)...)
	clustertest.RequireFailure(t, "is not empty", append([]string{"backup", "--seed", c.GetSeed(), "--dir", parent + "/monday"}, flags...)...)
	clustertest.RequireFailure(t, "not a complete backup", append([]string{"backup", "check", "--dir", parent + "/mon"}, flags...)...)

	require.NoError(t, client.Del(ctx, "large").Err())
	require.NoError(t, client.Del(ctx, wallet).Err())
	run("restore", "--dir", parent+"/tuesday", "--replace")
	require.Equal(t, "tuesday", client.Get(ctx, wallet).Val())
	require.True(t, large == client.Get(ctx, "large").Val(), "the large value is restored")
	run("restore", "--dir", parent+"/monday", "--tag", "p0", "--replace")
	requirePlayers(t, client, make([]int64, playerCount))
	c.RunCLI("verify")
	return c
}

func TestIncrementalBackupInADirectory(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	c := runIncrementalScenario(t, parent)
	clustertest.RequireFailure(t, "same parent directory", "backup", "--seed", c.GetSeed(), "--dir", t.TempDir(), "--base", parent+"/monday")
	require.NoError(t, os.RemoveAll(parent+"/monday"))
	clustertest.RequireFailure(t, "the backup is incomplete", "restore", "--seed", c.GetSeed(), "--dir", parent+"/tuesday", "--replace")
	requirePlayers(t, c.NewClient(), make([]int64, playerCount))
}

// Simulated processes share one working directory.
func init() { simulator.UseRealTime(TestDirectoryThatNodesCannotSeeIsRelayed) }

func TestDirectoryThatNodesCannotSeeIsRelayed(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
	client, ctx := c.NewClient(), t.Context()
	loadPlayers(t, client)
	// This path names another directory in each process, as a local path does on each machine.
	const parent = "/proc/self/cwd"
	t.Chdir(t.TempDir())
	_, err := backup.Create(ctx, c.Admin, backup.Options{Directory: parent + "/first"})
	require.NoError(t, err)
	options := backup.Options{Directory: parent + "/second", BaseDirectory: parent + "/first", ReplacesKeys: true}
	summary, err := backup.Create(ctx, c.Admin, options)
	require.NoError(t, err)
	require.Contains(t, summary.RelayReason, "cannot read the backup")
	require.Equal(t, []string{"first"}, summary.Dependencies)
	require.NoError(t, client.Del(ctx, "leaderboard").Err())
	_, err = backup.Restore(ctx, c.Admin, options)
	require.NoError(t, err)
	requirePlayers(t, client, make([]int64, playerCount))
}

func TestNodeWritesOnlyIntoTheDirectoryOfTheBackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	parent, ctx := t.TempDir(), t.Context()
	directory := filepath.Join(parent, "backup")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "backup.id"), []byte("expected"), 0o600))
	address := c.FindLeader(0).ClientAddress
	for expectedError, request := range map[string]struct{ id, namePrefix string }{
		"holds another backup": {"other", "part"}, "is not a file name": {"expected", "../part"},
	} {
		jobID, err := admin.CallNode(ctx, c.Admin, address, api.StartBackupJob, api.BackupJobRequest{
			Location: &api.BackupLocation{Location: objectstore.Location{Path: directory}, ID: request.id},
			Write:    &api.WriteBackupRequest{NamePrefix: request.namePrefix},
		})
		require.NoError(t, err)
		clustertest.WaitUntil(t, "the job ends", func() error {
			status, err := admin.CallNode(ctx, c.Admin, address, api.PollBackupJob, api.BackupJobPoll{JobID: jobID})
			require.NoError(t, err)
			if !status.IsDone {
				return fmt.Errorf("job %s is running", jobID)
			}
			require.Contains(t, status.Error, expectedError)
			return nil
		})
	}
}
