package clustertest

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMain(m *testing.M) { SimulateTests(m) }

// measureWriteRate returns the writes a second of 64 clients of node.
func measureWriteRate(t *testing.T, cluster *Cluster, node *Process, valueBytes int) (writeCount int) {
	deadline, value := time.Now().Add(time.Second), strings.Repeat("v", valueBytes)
	var clients sync.WaitGroup
	for index := range 64 {
		client := cluster.NewNodeClient(node)
		clients.Go(func() {
			for assert.NoError(t, client.Set(t.Context(), fmt.Sprint("key", index), value, 0).Err()) && time.Now().Before(deadline) {
				writeCount++
			}
		})
	}
	clients.Wait()
	t.Logf("%d writes of %d bytes a second", writeCount, valueBytes)
	return writeCount
}

func TestHostLimitsAShard(t *testing.T) {
	cluster := Start(t, Options{MachinesPerZone: 1, Hardware: &simulator.Hardware{Cores: 1, Costs: simulator.ScaleCosts(20)}})
	cluster.Restart(cluster.ListNodes()...)
	leader := cluster.FindLeader(0)
	host := cluster.GetHost(leader)
	fullRate := measureWriteRate(t, cluster, leader, 10)
	require.InDelta(t, 1300, fullRate, 200)

	host.StolenShare = 0.5
	require.InEpsilon(t, fullRate/2, measureWriteRate(t, cluster, leader, 10), 0.4)

	// The leader sends each value to both followers.
	host.StolenShare, host.LinkBytesPerSecond = 0, 2<<20
	require.InEpsilon(t, 256, measureWriteRate(t, cluster, leader, 4<<10), 0.3)
}
