//go:build extended

package security

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The test starts MinIO.
func init() { simulator.UseRealTime(TestEncryptedBucketKeepsItsCredentialsFromClients) }

func TestEncryptedBucketKeepsItsCredentialsFromClients(t *testing.T) {
	secretAccessKey := rand.Text()
	endpoint := clustertest.StartMinIO(t, "operator", secretAccessKey)
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	keyPath, _ := createKeyFile(t)
	runOnBucket := func(prefix string, args ...string) {
		cluster.RunCLI(slices.Concat(args, []string{"--dir", "s3://backups/" + prefix, "--s3-endpoint", endpoint, "--encryption-key-file", keyPath})...)
	}
	// The value of the restored slot lies between two others, so that its read needs the object's outline.
	client, values := cluster.NewClient(), make([]strings.Builder, 3)
	for id := range values {
		for range 20_000 {
			values[id].WriteString(rand.Text())
		}
		require.NoError(t, client.Set(ctx, slot.MakeKey(slot.ID(id), "k"), values[id].String(), 0).Err())
	}
	runOnBucket("log", "archive", "start")
	runOnBucket("first", "backup")
	require.NoError(t, client.Del(ctx, slot.MakeKey(1, "k")).Err())
	runOnBucket("first", "restore", "--slots", "1", "--replace")
	require.True(t, values[1].String() == client.Get(ctx, slot.MakeKey(1, "k")).Val())

	response, err := cluster.NewNodeClient(cluster.FindLeader(0)).Do(ctx, "SLOTKV", "CONTROLLER", "catalog.sync", "{}").Text()
	require.NoError(t, err)
	require.Contains(t, response, "s3://backups/log")
	require.NotContains(t, response, secretAccessKey)
	directory := t.TempDir()
	cluster.RunCLI("backup", "--dir", directory)
	require.Empty(t, listFilesWith(t, directory, secretAccessKey))
}
