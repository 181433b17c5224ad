//go:build extended

package operations

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The test starts MinIO.
func init() { simulator.UseRealTime(TestIncrementalBackupInABucket) }

func TestIncrementalBackupInABucket(t *testing.T) {
	secretAccessKey := rand.Text()
	endpoint := clustertest.StartMinIO(t, "operator", secretAccessKey)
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
