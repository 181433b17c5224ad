//go:build extended

package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// startMinIO returns the URL of a server on loopback that has the bucket "backups".
func startMinIO(t *testing.T, accessKeyID, secretAccessKey string) string {
	ports, err := localcluster.ReserveBasePort(localcluster.ReplicasPerShard)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address, directory := fmt.Sprint("127.0.0.1:", ports.BasePort), t.TempDir()
	server, err := process.Start(process.Spec{
		Args:        []string{"minio", "server", "--address", address, "--certs-dir", t.TempDir(), filepath.Join(directory, "data")},
		Environment: []string{"MINIO_ROOT_USER=" + accessKeyID, "MINIO_ROOT_PASSWORD=" + secretAccessKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off"},
		LogPath:     filepath.Join(directory, "minio.log"),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Kill(server)) })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, "")})
	require.NoError(t, err)
	clustertest.WaitUntil(t, "MinIO has the bucket", func() error {
		err := client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		if minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou {
			return nil
		}
		return err
	})
	return "http://" + address
}

// The test starts MinIO.
func init() { simulator.UseRealTime(TestIncrementalBackupInABucket) }

func TestIncrementalBackupInABucket(t *testing.T) {
	secretAccessKey := rand.Text()
	endpoint := startMinIO(t, "operator", secretAccessKey)
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	c := runIncrementalScenario(t, "s3://backups/game", "--s3-endpoint", endpoint)
	for _, member := range c.Processes {
		log, err := os.ReadFile(c.GetLogPath(member))
		require.NoError(t, err)
		require.NotContains(t, string(log), secretAccessKey)
	}
	startBackupChain(t, "s3://backups/chain", "--s3-endpoint", endpoint).runRetentionScenario()

	backUp := []string{"backup", "--seed", c.GetSeed(), "--dir"}
	clustertest.RequireFailure(t, "needs --s3-endpoint", append(backUp, "s3://backups/new")...)
	clustertest.RequireFailure(t, "bucket does not exist", append(backUp, "s3://absent/new", "--s3-endpoint", endpoint)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	clustertest.RequireFailure(t, "signature", append(backUp, "s3://backups/new", "--s3-endpoint", endpoint)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	clustertest.RequireFailure(t, "needs the environment variables", append(backUp, "s3://backups/new", "--s3-endpoint", endpoint)...)
}
