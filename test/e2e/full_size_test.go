//go:build extended

package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench/compare"
)

func TestHundredCutoversAtTenThousandOperationsPerSecond(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	report := runCutovers(t, cluster, 100, "--cancel-every 5 --rate 10000 --moving-slots 0-1999 --duration 1s --cutover-interval 20ms")
	t.Logf("longest write stall %.1f ms; %s", report.LongestWriteStallMillis, report.Scenarios[0].Summary)
}

func TestMemoryStaysWithinBudgetWhileAFullSlotMoves(t *testing.T) {
	t.Parallel()
	const memoryBytes = 256 << 20
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, MemoryBytes: memoryBytes})
	runCutovers(t, cluster, 1, "--rate 2000 --load-rate 0 --players 2000 --slots 0-9,16000-16009 --moving-slots 0 --bulk 732MB --duration 0")
	for _, node := range cluster.ListNodes() {
		peakBytes, err := cluster.GetHandle(node).ReadPeakRSS()
		require.NoError(t, err)
		t.Logf("%s of shard %d: peak RSS %d MiB", node.Name, node.Shard, peakBytes>>20)
		assert.LessOrEqual(t, peakBytes, int64(memoryBytes), node.Name)
	}
}

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	clustertest.GetBinary(t)
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	output := strings.Join(strings.Fields(clustertest.RequireSuccess(t, "demo")), " ")
	require.Contains(t, output, "wrong answers: 0")
	require.Contains(t, output, "verified:")
	require.Contains(t, output, "after the event began")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCompareRunsSlotKVBesideValkey(t *testing.T) {
	output := clustertest.RequireSuccess(t, "bench", "compare", "--json", "--targets", "T1", "--systems", "slotkv,valkey",
		"--repeats", "1", "--cutovers", "2", "--server-cpus", "", "--client-cpus", "")
	table := decodeJSON[compare.Table](t, output)
	require.Empty(t, table.Failures)
	require.Len(t, table.Rows[0].Values, 2)
}
