package recovery

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startShardWithTruncatedLogs returns a shard whose keys are only in tables, so that no replay can repair a replica.
// Each of values is in another block.
func startShardWithTruncatedLogs(t *testing.T) (f *shardFixture, nodes []*clustertest.Process, values []string) {
	return truncateLogs(startShard(t, clustertest.Options{MemoryBytes: 64 << 20}))
}

func truncateLogs(f *shardFixture) (_ *shardFixture, nodes []*clustertest.Process, values []string) {
	for range 3 {
		values = append(values, f.writeKeys(10, 20<<10))
	}
	nodes = f.ListShardNodes(0)
	for _, node := range nodes {
		f.waitUntilHealthy()
		f.Stop(node)
		f.eraseDisk(node)
		f.Start(node)
		f.requireRejoined(node)
	}
	f.waitUntilHealthy()
	return f, nodes, values
}

// waitUntilHealthy starts stopped nodes, as a supervisor does, until all replicas vote and have equal data.
func (f *shardFixture) waitUntilHealthy() {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "all replicas are healthy", func() error {
		f.Start(f.ListStopped()...)
		commands := [][]string{{"verify", "--settle-timeout", "2s"}}
		for _, node := range f.ListShardNodes(0) {
			commands = append(commands, []string{"ok-to-stop", node.ClientAddress, "--timeout", "0", "--reserve", "0"})
		}
		for _, command := range commands {
			if result := clustertest.RunCommand(f.t, append(command, "--seed", f.GetSeed())...); result.ExitCode != 0 {
				return fmt.Errorf("%s: %s%s", command[0], result.Stdout, result.Stderr)
			}
		}
		return nil
	})
}

func (f *shardFixture) listTables(node *clustertest.Process) []string {
	return listLiveTables(f.t, filepath.Join(f.GetDataDirectory(node), "store"))
}

func (f *shardFixture) damageValue(node *clustertest.Process, value string) {
	require.True(f.t, flipBit(f.t, f.listTables(node), value))
}

func (f *shardFixture) requireRepairedWithItsLog(node *clustertest.Process) {
	require.DirExists(f.t, filepath.Join(f.GetDataDirectory(node), "store.damaged"))
	require.NoDirExists(f.t, filepath.Join(f.GetDataDirectory(node), "log.damaged"))
}

// stopWithLaggingNode stops all nodes. lagging misses the last writes, so it cannot lead.
func (f *shardFixture) stopWithLaggingNode(lagging *clustertest.Process) {
	f.Stop(lagging)
	f.writeKeys(5, 100)
	f.Stop(slices.DeleteFunc(f.ListShardNodes(0), func(node *clustertest.Process) bool { return node == lagging })...)
}

// The snapshot for the empty replica is the first read of the damaged block.
func TestDamagedLeaderDuringADiskReplacement(t *testing.T) {
	f, nodes, values := startShardWithTruncatedLogs(t)
	f.transferLeadership(nodes[0])
	f.stopWithLaggingNode(nodes[2])
	f.damageValue(nodes[0], values[0])
	f.eraseDisk(nodes[1])
	f.waitUntilHealthy()
	f.requireRepairedWithItsLog(nodes[0])
	f.requireRejoined(nodes[0])
}

func TestSameBlockIsDamagedOnTwoReplicas(t *testing.T) {
	f, nodes, values := startShardWithTruncatedLogs(t)
	f.stopWithLaggingNode(nodes[2])
	for _, node := range nodes[:2] {
		f.damageValue(node, values[0])
	}
	f.waitUntilHealthy()
	for _, node := range nodes[:2] {
		f.requireRepairedWithItsLog(node)
		f.requireRejoined(node)
	}
}

func TestDamagedReplicasRepairEachOther(t *testing.T) {
	t.Parallel()
	for name, loseThird := range map[string]func(f *shardFixture, node *clustertest.Process, value string){
		"the third is damaged too": (*shardFixture).damageValue,
		"the third has a new disk": func(f *shardFixture, node *clustertest.Process, _ string) { f.eraseDisk(node) },
	} {
		t.Run(name, func(t *testing.T) {
			f, nodes, values := startShardWithTruncatedLogs(t)
			f.stopWithLaggingNode(nodes[0])
			f.damageValue(nodes[0], values[0])
			f.damageValue(nodes[1], values[1])
			loseThird(f, nodes[2], values[2])
			f.waitUntilHealthy()
			require.True(t, slices.ContainsFunc(nodes, func(node *clustertest.Process) bool {
				log, err := os.ReadFile(f.GetLogPath(node))
				return err == nil && bytes.Contains(log, []byte("took a damaged key range from a peer"))
			}))
			f.requireRepairedWithItsLog(nodes[0])
			f.requireRejoined(nodes[0])
		})
	}
}

func TestDamagedFooterIsRepaired(t *testing.T) {
	const versionDistance = 12
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes[0])
	for _, path := range f.listTables(nodes[0]) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)-versionDistance] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	f.waitUntilHealthy()
	f.requireRepairedWithItsLog(nodes[0])
}
