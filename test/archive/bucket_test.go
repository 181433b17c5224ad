//go:build extended

package archive

import (
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The test starts MinIO.
func init() { simulator.UseRealTime(TestArchiveInABucket) }

func TestArchiveInABucket(t *testing.T) {
	secretAccessKey := rand.Text()
	endpoint := clustertest.StartMinIO(t, "operator", secretAccessKey)
	c := startCluster(t, clustertest.Options{ShardCount: 2})
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	c.locationArgs = []string{"--dir", "s3://backups/log", "--s3-endpoint", endpoint}
	c.startArchive("--retention", "1s")
	prunedAt := c.writeValues("pruned")
	clustertest.WaitUntil(t, "the time is pruned", func() error {
		if output := clustertest.RunCommand(t, c.makeRestoreArgs(prunedAt, "--dry-run")...).Stderr; !strings.Contains(output, "is before the start") {
			return errors.New(output)
		}
		return nil
	})
	c.startArchive("--retention", "1h", "--base-interval", "1h")
	runTagsScenario(c)
	events := c.RunCLI("events")
	require.Contains(t, events, "s3://backups/log")
	require.NotContains(t, events, "access_key")
	runContinuityScenario(c)
	for _, member := range c.Processes {
		log, err := os.ReadFile(c.GetLogPath(member))
		require.NoError(t, err)
		require.NotContains(t, string(log), secretAccessKey)
	}
}
