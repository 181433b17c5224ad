package migration

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

// largeHash is a hash of incompressible fields, large enough to travel as several staged tables.
type largeHash struct {
	key                    string
	fieldCount, valueBytes int
}

func (h largeHash) formatField(index int) (name, value string) {
	raw := make([]byte, h.valueBytes*3/4)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)}).Read(raw) // It never fails.
	return fmt.Sprint("field", index), base64.RawStdEncoding.EncodeToString(raw)
}

// visitBatches calls visit with successive groups of fields.
func (h largeHash) visitBatches(visit func(names []string, values []any)) {
	batchLength := min(5000, 1<<20/h.valueBytes)
	for first := 0; first < h.fieldCount; first += batchLength {
		var names []string
		var values []any
		for index := first; index < min(first+batchLength, h.fieldCount); index++ {
			name, value := h.formatField(index)
			names, values = append(names, name), append(values, value)
		}
		visit(names, values)
	}
}

func (h largeHash) loadFields(t *testing.T, client *redis.ClusterClient) {
	h.visitBatches(func(names []string, values []any) {
		var pairs []any
		for index, name := range names {
			pairs = append(pairs, name, values[index])
		}
		require.NoError(t, client.HSet(t.Context(), h.key, pairs...).Err())
	})
}

func (h largeHash) requireFields(t *testing.T, client *redis.ClusterClient) {
	h.visitBatches(func(names []string, expected []any) {
		values, err := client.HMGet(t.Context(), h.key, names...).Result()
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, values), "a field from %s on differs", names[0])
	})
}

func listStagedTables(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Process) []string {
	paths, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(node), "staging", "*", "*.sst"))
	require.NoError(t, err)
	return paths
}

// TestStagedTables moves one large key back and forth, and interrupts each migration after its
// first table has committed.
func TestStagedTables(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	owner := 0
	for name, interrupt := range map[string]func(t *testing.T, source, destination int){
		"the source's followers die": func(_ *testing.T, source, _ int) { cluster.Restart(cluster.FindFollowers(source)...) },
		"the destination restarts":   func(_ *testing.T, _, destination int) { cluster.Restart(cluster.ListShardNodes(destination)...) },
		"a follower is down":         func(_ *testing.T, _, destination int) { cluster.Kill(cluster.FindFollowers(destination)[0]) },
		"a follower loses its disk": func(t *testing.T, _, destination int) {
			follower := cluster.FindFollowers(destination)[0]
			cluster.Kill(follower)
			require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(follower)))
			cluster.Start(follower)
		},
		"a follower loses its tables": func(t *testing.T, _, destination int) {
			follower := cluster.FindFollowers(destination)[0]
			cluster.Kill(follower)
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetDataDirectory(follower), "staging")))
			cluster.Start(follower)
		},
	} {
		isPassed := t.Run(name, func(t *testing.T) {
			traffic := startLedger(t, cluster, id)
			leader := cluster.FindLeader(1 - owner)
			point := enableFailpoint(t, cluster, leader, driver.StepAcknowledge, protocol.KindImportChunk)
			started := cluster.StartMigration(fmt.Sprint(id), 1-owner)
			point.waitUntilReached()
			clustertest.WaitUntil(t, "a table is staged", func() error {
				if !slices.ContainsFunc(listStagedTables(t, cluster, leader), func(path string) bool { return strings.Contains(path, fmt.Sprintf("-%d-%d/", started.ID, id)) }) {
					return fmt.Errorf("%s has no table of migration %d", leader.Name, started.ID)
				}
				return nil
			})
			interrupt(t, owner, 1-owner)
			point.disable()
			final := cluster.WaitForMigration(started)
			require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			owner = 1 - owner
			cluster.StartAll()
			traffic.finish()
			hash.requireFields(t, cluster.NewClient())
			verifyCluster(t, cluster)
		})
		require.True(t, isPassed, "the remaining cases need a healthy cluster")
	}
	waitUntilTablesAreDeleted(t, cluster)
}

func waitUntilTablesAreDeleted(t *testing.T, cluster *clustertest.Cluster) {
	for _, node := range cluster.ListNodes() {
		clustertest.WaitUntil(t, node.Name+" deletes its staged tables", func() error {
			if paths := listStagedTables(t, cluster, node); len(paths) > 0 {
				return fmt.Errorf("%d tables remain, such as %s", len(paths), paths[0])
			}
			return nil
		})
	}
}

func TestLowImportLimitMovesASlotThatIsOnDisk(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	// A clean shutdown writes the cache to tables.
	cluster.Stop(cluster.ListShardNodes(0)...)
	cluster.StartAll()
	cluster.RunCLI("import-limit", "--shard", "1", "--keys-per-second", "2000")
	cluster.Migrate(fmt.Sprint(id), 1)
	hash.requireFields(t, cluster.NewClient())
}

func TestReplicaStopsCleanlyWhileItFetchesATable(t *testing.T) {
	t.Parallel()
	runWithFetchingFollower(t, func(cluster *clustertest.Cluster, follower *clustertest.Process) { cluster.Stop(follower) })
}

// The agent may be waiting for the table, so the fetch must end first. Here, paused controllers delay the agent.
func TestFetchEndsBeforeTheAgentOfAStoppingNode(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 5
	runWithFetchingFollower(t, func(cluster *clustertest.Cluster, follower *clustertest.Process) {
		// The agent's delay is 1 s, which a busy machine can exceed.
		for attemptCount := 1; ; attemptCount++ {
			previousLog, err := os.ReadFile(cluster.GetLogPath(follower))
			require.NoError(t, err)
			cluster.Pause(cluster.ListControllers()...)
			cluster.Stop(follower)
			cluster.Resume(cluster.ListControllers()...)
			log, err := os.ReadFile(cluster.GetLogPath(follower))
			require.NoError(t, err)
			earlierLines, _, hasAgentWaited := strings.Cut(string(log[len(previousLog):]), "stopping without notice to the controller")
			if hasAgentWaited && strings.Contains(earlierLines, "waiting for a staged table") {
				return
			}
			require.Less(t, attemptCount, maxAttemptCount, "the fetch outlasted the agent:\n%s", log)
			cluster.Start(follower)
			clustertest.WaitUntil(t, "the follower fetches a table", func() error {
				health, err := admin.CallNode(t.Context(), cluster.Admin, follower.ClientAddress, api.GetMemberHealth, api.HealthRequest{})
				if err == nil && health.DataFault == "" {
					return errors.New("it lacks no data")
				}
				return err
			})
		}
	})
}

// runWithFetchingFollower calls stopFollower during a fetch that cannot complete, and then completes the migration.
func runWithFetchingFollower(t *testing.T, stopFollower func(*clustertest.Cluster, *clustertest.Process)) {
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	follower := cluster.FindFollowers(destinationShard)[0]
	cluster.Kill(follower)
	// The import stays open, so the peers keep its tables, and they send none of them.
	var resends, holds []*enabledFailpoint
	for _, node := range slices.DeleteFunc(cluster.ListShardNodes(destinationShard), func(node *clustertest.Process) bool { return node == follower }) {
		resends = append(resends, enableFailpoint(t, cluster, node, staging.StepResend, protocol.KindImportChunk))
	}
	for _, node := range cluster.ListShardNodes(sourceShard) {
		holds = append(holds, enableFailpoint(t, cluster, node, driver.StepHold, protocol.KindHandoff))
	}
	started := cluster.StartMigration(fmt.Sprint(id), destinationShard)
	waitUntilAnyIsReached(t, holds)
	cluster.Start(follower)
	waitUntilAnyIsReached(t, resends)

	stopFollower(cluster, follower)
	log, err := os.ReadFile(cluster.GetLogPath(follower))
	require.NoError(t, err)
	require.Contains(t, string(log), "the node has stopped")
	require.NotContains(t, string(log), "storage fault")

	for _, point := range slices.Concat(resends, holds) {
		point.disable()
	}
	cluster.Start(follower)
	final := cluster.WaitForMigration(started)
	require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	hash.requireFields(t, cluster.NewClient())
	verifyCluster(t, cluster)
}
