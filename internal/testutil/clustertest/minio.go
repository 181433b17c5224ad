package clustertest

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
)

// StartMinIO returns the URL of a server on loopback that has the bucket "backups".
func StartMinIO(t *testing.T, accessKeyID, secretAccessKey string) string {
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
	WaitUntil(t, "MinIO has the bucket", func() error {
		err := client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		if minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou {
			return nil
		}
		return err
	})
	return "http://" + address
}
