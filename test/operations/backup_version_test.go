package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRestoreRefusesABackupOfALaterClusterVersion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	client, ctx, directory := c.NewClient(), t.Context(), t.TempDir()
	require.NoError(t, client.Set(ctx, "key", "old", 0).Err())
	c.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Set(ctx, "key", "new", 0).Err())

	store, err := objectstore.Open(objectstore.Location{Path: directory})
	require.NoError(t, err)
	manifest, err := archive.ReadManifest(ctx, store, directory)
	require.NoError(t, err)
	require.Equal(t, clusterversion.Latest, manifest.ClusterVersion)
	manifest.ClusterVersion++
	require.NoError(t, os.Remove(directory+"/manifest.json"))
	require.NoError(t, archive.WriteManifest(ctx, store, manifest))

	arguments := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--replace"}
	clustertest.RequireFailure(t, "finish the upgrade first", arguments...)
	clustertest.RequireFailure(t, "finish the upgrade first", append(arguments, "--tag", "key")...)
	require.Equal(t, "new", client.Get(ctx, "key").Val())
}

func TestNodeRefusesABackupCommandThatIgnoresItsClusterVersion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	address := c.FindLeader(0).ClientAddress
	snapshot := callFirstShard(t, c, api.OpenSnapshot, api.OpenSnapshotRequest{IsOnAllReplicas: true})
	// Release 0.4.0 sends no SupportedVersion.
	request := api.WriteBackupRequest{SnapshotID: snapshot.SnapshotID, NamePrefix: archive.FormatNamePrefix(rand.Text(), 1)}
	jobID, err := admin.CallNode(t.Context(), c.Admin, address, api.StartBackupJob, api.BackupJobRequest{Write: &request})
	require.NoError(t, err)
	clustertest.WaitUntil(t, "the job ends", func() error {
		status, err := admin.CallNode(t.Context(), c.Admin, address, api.PollBackupJob, api.BackupJobPoll{JobID: jobID})
		require.NoError(t, err)
		if !status.IsDone {
			return fmt.Errorf("job %s is running", jobID)
		}
		require.Contains(t, status.Error, "the command is of an earlier release")
		return nil
	})
}
