//go:build extended

package migration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// A large snapshot uses links that a small one does not: those of the sending follower, and those
// between the destination's followers. Each fails after the first table has committed.
func TestStagedSnapshotSurvivesFailedLink(t *testing.T) {
	const id = 5
	type processes = []*clustertest.Process
	for name, selectEnds := range map[string]func(*clustertest.Cluster) (processes, *clustertest.Process){
		"follower and leader of the source": func(c *clustertest.Cluster) (processes, *clustertest.Process) {
			return c.FindFollowers(sourceShard)[:1], c.FindLeader(sourceShard)
		},
		// Either follower of the source may be the sender.
		"sender and destination's leader": func(c *clustertest.Cluster) (processes, *clustertest.Process) {
			return c.FindFollowers(sourceShard), c.FindLeader(destinationShard)
		},
		"destination's followers": func(c *clustertest.Cluster) (processes, *clustertest.Process) {
			followers := c.FindFollowers(destinationShard)
			return followers[:1], followers[1]
		},
		"destination's follower and leader": func(c *clustertest.Cluster) (processes, *clustertest.Process) {
			return c.FindFollowers(destinationShard)[1:], c.FindLeader(destinationShard)
		},
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
			hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
			hash.loadFields(t, cluster.NewClient())
			traffic := startLedger(t, cluster, id)
			point := enableFailpoint(t, cluster, cluster.FindLeader(destinationShard), driver.StepAcknowledge, protocol.KindImportChunk)
			started := cluster.StartMigration(fmt.Sprint(id), destinationShard)
			point.waitUntilReached()
			ends, peer := selectEnds(cluster)
			for _, process := range ends {
				bothDirections.inject(cluster, process, peer)
			}
			point.disable()

			final := cluster.WaitForMigration(started)
			require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			traffic.finish()
			cluster.Network.Heal()
			hash.requireFields(t, cluster.NewClient())
			verifyCluster(t, cluster)
		})
	}
}
