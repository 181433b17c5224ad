//go:build extended

package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// It waits for the scrubber's first pass.
func TestUnreadDamageIsRepairedOnceTheGroupCanSpareTheReplica(t *testing.T) {
	f, nodes, values := startShardWithTruncatedLogs(t)
	damagedDirectory := filepath.Join(f.GetDataDirectory(nodes[0]), "store.damaged")
	// A leader's record of reads would make its followers load the damaged block.
	f.Stop(nodes...)
	f.damageValue(nodes[0], values[0])
	f.Start(nodes[:2]...)
	clustertest.WaitUntil(t, "the status reports the damage", func() error {
		if status := clustertest.RunCommand(t, "status", "--seed", f.GetSeed()).Stdout; !strings.Contains(status, "has a damaged table") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	f.writeKeys(5, 100)
	result := clustertest.RunCommand(t, "ok-to-stop", nodes[2].ClientAddress, "--timeout", "0", "--seed", f.GetSeed())
	require.Contains(t, result.Stdout+result.Stderr, "has a damaged table")
	require.NoDirExists(t, damagedDirectory)

	f.Start(nodes[2])
	clustertest.WaitUntil(t, "the store is set aside", func() error {
		_, err := os.Stat(damagedDirectory)
		return err
	})
	f.requireRejoined(nodes[0])
}

func TestUnreadDamageOnAllReplicasIsRepaired(t *testing.T) {
	f, nodes, values := truncateLogs(startShard(t, clustertest.Options{MemoryBytes: 64 << 20, UsesProxies: true}))
	f.Stop(nodes...)
	// Without the partition, the first to find its damage would still take the others for intact.
	for i, node := range nodes {
		f.damageValue(node, values[i])
		f.Network.Partition([]string{node.PeerAddress}, []string{nodes[(i+1)%len(nodes)].PeerAddress})
	}
	f.Start(nodes...)
	for _, node := range nodes {
		clustertest.WaitUntil(t, "the scrubber has found the damage", func() error {
			_, err := os.Stat(filepath.Join(f.GetDataDirectory(node), "REBUILD"))
			if err != nil {
				_, err = os.Stat(filepath.Join(f.GetDataDirectory(node), "store.damaged")) // A compaction was faster.
			}
			return err
		})
	}
	f.Network.Heal()
	for _, node := range nodes {
		clustertest.WaitUntil(t, "the store is set aside", func() error {
			_, err := os.Stat(filepath.Join(f.GetDataDirectory(node), "store.damaged"))
			return err
		})
	}
	f.waitUntilHealthy()
	f.requireRejoined(nodes[0])
}
