//go:build extended

package migration

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard/rebuild"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// processFaults leave the process running and connected once the returned function has run.
var processFaults = map[string]func(*clustertest.Cluster, *clustertest.Process) (heal func()){
	"killed": func(c *clustertest.Cluster, p *clustertest.Process) func() {
		c.Kill(p)
		return func() { c.Start(p) }
	},
	"paused": func(c *clustertest.Cluster, p *clustertest.Process) func() {
		c.Pause(p)
		return func() { c.Resume(p) }
	},
	"isolated": func(c *clustertest.Cluster, p *clustertest.Process) func() {
		c.Isolate(p)
		return c.Network.Heal
	},
}

func TestMigrationCompletesWithoutItsSecondarySender(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 15_000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	// A clean shutdown writes the cache to tables, so the snapshot has several parts.
	cluster.Stop(cluster.ListShardNodes(0)...)
	cluster.StartAll()
	for name, inject := range processFaults {
		require.True(t, t.Run(name, func(t *testing.T) {
			traffic := startLedger(t, cluster, id)
			var points []*enabledFailpoint
			for _, node := range cluster.ListNodes() {
				points = append(points, enableFailpoint(t, cluster, node, driver.StepStageRange, protocol.KindImportChunk))
			}
			var started api.Migration
			var secondarySender *clustertest.Process
			// A follower that lags at the start of a migration is not its secondary sender.
			clustertest.WaitUntil(t, "a follower is the secondary sender", func() error {
				if started.ID == 0 || !isMigrationRunning(t, cluster, started) {
					started = cluster.StartMigration(fmt.Sprint(id), 1-cluster.FindOwner(id).Shard)
				}
				var err error
				secondarySender, err = findReachedNode(t, points)
				return err
			})
			heal := inject(cluster, secondarySender)
			final := cluster.WaitForMigration(started)
			require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			heal()
			for _, point := range points {
				point.disable()
			}
			cluster.WaitUntilReady()
			traffic.finish()
			hash.requireFields(t, cluster.NewClient())
			verifyCluster(t, cluster)
		}), "the remaining cases need a healthy cluster")
	}
}

func isMigrationRunning(t *testing.T, cluster *clustertest.Cluster, migration api.Migration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := cluster.Admin.WaitForMigrations(ctx, []api.Migration{migration}, nil)
	return err != nil
}

func TestRebuildSurvivesACrashOfEitherEnd(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 3000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	// The log discards its entries after an import, so an empty replica needs a snapshot.
	cluster.Migrate(fmt.Sprint(id), destinationShard)
	waitUntilTablesAreDeleted(t, cluster)
	for _, subject := range []string{rebuild.SubjectTable, rebuild.SubjectManifest} {
		for _, isRecipientKilled := range []bool{true, false} {
			recipient := cluster.FindFollowers(destinationShard)[0]
			cluster.Kill(recipient)
			require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(recipient)))
			for _, peer := range cluster.ListShardNodes(destinationShard) {
				bothDirections.inject(cluster, recipient, peer)
			}
			cluster.Start(recipient)
			point := enableFailpoint(t, cluster, recipient, rebuild.Step, protocol.Kind(subject))
			cluster.Network.Heal()
			point.waitUntilReached()
			if isRecipientKilled {
				cluster.Restart(recipient)
			} else {
				cluster.Restart(cluster.FindLeader(destinationShard))
				point.disable()
			}
			cluster.WaitUntilReady()
			waitUntilReplicasAreReady(t, cluster)
			verifyCluster(t, cluster)
			remainingPaths, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(recipient), "store", "restore-*"))
			require.NoError(t, err)
			require.Empty(t, remainingPaths)
		}
	}
	hash.requireFields(t, cluster.NewClient())
}

func waitUntilReplicasAreReady(t *testing.T, cluster *clustertest.Cluster) {
	for _, node := range cluster.ListShardNodes(destinationShard) {
		clustertest.WaitUntil(t, node.Name+" is ready", func() error {
			response, err := http.Get("http://" + node.HTTPAddress + "/readyz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return errors.New(response.Status)
			}
			return nil
		})
	}
}
