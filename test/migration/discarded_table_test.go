package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// One follower has deleted the tables of an import, and the other still fetches them from the leader.
func TestShardSurvivesItsLeaderWhileAFollowerFetchesTables(t *testing.T) {
	t.Parallel()
	for name, hasLongestLog := range map[string]bool{"equal logs": false, "the fetching follower has the longest log": true} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			const id = 5
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
			hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 2500, valueBytes: 4096}
			hash.loadFields(t, cluster.NewClient())
			leader, followers := cluster.FindLeader(destinationShard), cluster.FindFollowers(destinationShard)
			complete, fetching := followers[0], followers[1]
			cluster.Kill(fetching)
			resend := enableFailpoint(t, cluster, leader, staging.StepResend, protocol.KindImportChunk)
			cluster.Migrate(fmt.Sprint(id), destinationShard)
			// A follower keeps the tables for a dead peer unless it lacks space. Its store has other links to the files.
			time.Sleep(5 * time.Second) // An idle replica checkpoints an import in its second sweep.
			paths := listStagedTables(t, cluster, complete)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			cluster.Start(fetching)
			resend.waitUntilReached()
			clustertest.WaitUntil(t, "ok-to-stop names the fetching follower", func() error {
				return checkOutput(clustertest.RunCommand(t, "ok-to-stop", leader.ClientAddress, "--timeout", "0", "--reserve", "0", "--seed", leader.ClientAddress), "is fetching imported tables")
			})

			lastKey := slot.MakeKey(slot.Count-1, "last")
			if hasLongestLog {
				cluster.Kill(complete)
			}
			require.NoError(t, cluster.ConnectNode(leader.ClientAddress).Set(t.Context(), lastKey, "value", 0).Err())
			cluster.Kill(leader)
			if hasLongestLog {
				cluster.Start(complete)
			}
			clustertest.WaitUntil(t, "the fetching follower has set its store aside", func() error {
				_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(fetching), "store.damaged"))
				return err
			})
			clustertest.WaitUntil(t, "the two followers commit a write", func() error {
				return cluster.ConnectNode(complete.ClientAddress).Append(t.Context(), lastKey, "").Err()
			})
			require.Equal(t, "value", cluster.NewClient().Get(t.Context(), lastKey).Val())
			hash.requireFields(t, cluster.NewClient())
			cluster.StartAll()
			clustertest.WaitUntil(t, "the follower is repaired", func() error {
				return checkOutput(clustertest.RunCommand(t, "ok-to-stop", complete.ClientAddress, "--timeout", "0", "--reserve", "0", "--seed", leader.ClientAddress), "ok to stop "+complete.ClientAddress)
			})
			verifyCluster(t, cluster)
		})
	}
}

func TestFollowerKeepsTheTablesThatAPeerFetches(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 2500, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	leader, followers := cluster.FindLeader(destinationShard), cluster.FindFollowers(destinationShard)
	complete, fetching := followers[0], followers[1]
	cluster.Kill(fetching)
	resends := []*enabledFailpoint{
		enableFailpoint(t, cluster, leader, staging.StepResend, protocol.KindImportChunk),
		enableFailpoint(t, cluster, complete, staging.StepResend, protocol.KindImportChunk),
	}
	hold := enableFailpoint(t, cluster, cluster.FindLeader(sourceShard), driver.StepHold, protocol.KindHandoff)
	started := cluster.StartMigration(fmt.Sprint(id), destinationShard)
	hold.waitUntilReached()
	cluster.Start(fetching)
	waitUntilAnyIsReached(t, resends)
	hold.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)

	// Without a fetching peer, an idle follower deletes them in its third sweep.
	require.Never(t, func() bool { return len(listStagedTables(t, cluster, complete)) == 0 }, 10*time.Second, 100*time.Millisecond)
	resends[1].disable()
	cluster.Kill(leader)
	clustertest.WaitUntil(t, "the follower has its tables", func() error {
		return checkOutput(clustertest.RunCommand(t, "ok-to-stop", leader.ClientAddress, "--timeout", "0", "--seed", complete.ClientAddress), "ok to stop "+leader.ClientAddress)
	})
	require.NoDirExists(t, filepath.Join(cluster.GetDataDirectory(fetching), "store.damaged"))
	cluster.StartAll()
	waitUntilTablesAreDeleted(t, cluster)
	verifyCluster(t, cluster)
}

func checkOutput(result clustertest.CommandResult, expected string) error {
	if output := result.Stdout + result.Stderr; !strings.Contains(output, expected) {
		return fmt.Errorf("the output is %q, expected %q", output, expected)
	}
	return nil
}

func TestReturningFollowerGetsItsTablesAfterTheLeaderHasFailed(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 2500, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	leader, absent := cluster.FindLeader(destinationShard), cluster.FindFollowers(destinationShard)[0]
	cluster.Kill(absent)
	cluster.Migrate(fmt.Sprint(id), destinationShard)
	time.Sleep(2 * staging.MaxStagedDuration)
	cluster.Kill(leader)
	cluster.Start(absent)
	cluster.FindLeader(destinationShard, leader)
	client := cluster.NewClient()
	clustertest.WaitUntil(t, "the client has the address of the new leader", func() error { return client.Exists(t.Context(), hash.key).Err() })
	hash.requireFields(t, client)
	cluster.StartAll()
	verifyCluster(t, cluster)
	log, err := os.ReadFile(cluster.GetLogPath(absent))
	require.NoError(t, err)
	require.NotContains(t, string(log), "installed a snapshot")
}
