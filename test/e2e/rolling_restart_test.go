package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRollingRestartLosesNoWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	session := runPlayersDuring(t, cluster, func(waitForWrites func()) {
		for _, process := range cluster.Processes {
			cluster.Stop(process)
			cluster.Start(process)
			waitForWrites()
		}
	})
	report, err := session.ReadBack(t.Context())
	require.NoError(t, err)
	t.Logf("longest write stall %.1f ms, %d failed operations", report.LongestWriteStallMillis, report.FailedCount)
	cluster.RunCLI("verify")
}
