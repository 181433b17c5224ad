package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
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
