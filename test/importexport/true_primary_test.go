package importexport

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// claimAllSlots makes s the only primary of a cluster that also has peerID. It needs the mutex.
func (s *scriptedSource) claimAllSlots(id, peerID string, configEpoch int) {
	s.clusterNodes = fmt.Sprintf("%s %s@1 myself,master - 0 0 %d connected 0-16383\n%s :0@0 slave,noaddr - 0 0 0 disconnected\n", id, s.address, configEpoch, peerID)
}

func TestImportTrustsOnlyThePrimaryWithTheHighestEpoch(t *testing.T) {
	t.Parallel()
	cluster, replaced, promoted := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t)
	replaced.runLocked(func() { replaced.claimAllSlots("replaced", "promoted", 1) })
	promoted.runLocked(func() { promoted.claimAllSlots("promoted", "replaced", 2) })
	promoted.setKey("purchase", "paid", 0)
	live := startImport(t, cluster, replaced.address, promoted.address)
	live.waitForKey("purchase")
	require.Contains(t, live.finish().Stderr, replaced.address+" does not list "+promoted.address)

	promoted.runLocked(func() { promoted.onCommand = func([]string) { promoted.closeConnections() } })
	require.Contains(t, live.finish().Stderr, promoted.address+" does not answer")
	live.args[slices.Index(live.args, "--source")+1] = replaced.address
	require.Contains(t, live.finish().Stderr, "config epoch 1, expected at least 2")

	promoted.runLocked(func() { promoted.onCommand = func([]string) {} })
	live.args[slices.Index(live.args, "--source")+1] = promoted.address
	live.requireFinish()
	require.Equal(t, "paid", live.destination.Get(t.Context(), "purchase").Val())
}

func TestImportRefusesNodesOfTwoClusters(t *testing.T) {
	t.Parallel()
	cluster, first, second := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t)
	first.runLocked(func() { first.claimAllSlots("a", "b", 1) })
	second.runLocked(func() { second.claimAllSlots("c", "d", 1) })
	clustertest.RequireFailure(t, "belong to different clusters",
		"import", "live", "--finish", "--seed", cluster.GetSeed(), "--source", first.address+","+second.address, "--dir", t.TempDir())
}

func TestRepairNeverReadsAReplica(t *testing.T) {
	t.Parallel()
	cluster, primary, replica := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t)
	replica.runLocked(func() { replica.extraInfo = "role:slave\r\n" })
	replica.setKey("balance", "100", 0)
	primary.setKey("balance", "70", 0)
	resetOnce := sync.OnceFunc(primary.closeConnections)
	primary.runLocked(func() {
		primary.onCommand = func(args []string) {
			if args[0] == "PEXPIRETIME" {
				resetOnce()
			}
		}
	})
	clustertest.RequireSuccess(t, "import", "live", "--finish", "--repair", "--seed", cluster.GetSeed(), "--source", primary.address+","+replica.address, "--dir", t.TempDir())
	require.Equal(t, "70", cluster.NewClient().Get(t.Context(), "balance").Val())
}

func TestFinishFailsIfAListedReplicaFollowsAnotherPrimary(t *testing.T) {
	t.Parallel()
	cluster, primary, replica := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t)
	replica.runLocked(func() {
		replica.extraInfo = "role:slave\r\nmaster_replid:promoted\r\nmaster_host:db3\r\nmaster_port:6379\r\n"
	})
	primary.setKey("balance", "100", 0)
	clustertest.RequireFailure(t, "replicates db3:6379",
		"import", "live", "--finish", "--seed", cluster.GetSeed(), "--source", primary.address+","+replica.address, "--dir", t.TempDir())
}

func TestFinishNeverConnectsToTheSuccessorOfThePausedPrimary(t *testing.T) {
	t.Parallel()
	cluster, primary, replica := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t)
	var linkCount atomic.Int64
	replica.runLocked(func() {
		replica.extraInfo = "role:slave\r\n"
		replica.onCommand = func(args []string) {
			if args[0] == "PSYNC" {
				linkCount.Add(1)
			}
		}
	})
	primary.setKey("balance", "100", 0)
	primary.runLocked(func() {
		primary.onCommand = func(args []string) {
			if args[0] == "SCAN" {
				primary.extraInfo = "role:slave\r\n"
				replica.runLocked(func() { replica.extraInfo, replica.stream = "min_slaves_good_slaves:0\r\n", primary.stream })
			}
		}
	})
	clustertest.RequireFailure(t, "pause the writes there",
		"import", "live", "--finish", "--seed", cluster.GetSeed(), "--source", primary.address+","+replica.address, "--dir", t.TempDir())
	require.Zero(t, linkCount.Load())
}

func TestReleaseNamesTheSlotsOfARestartedSource(t *testing.T) {
	t.Parallel()
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	live.waitForShardState("confirmed_at_seconds")
	source.runLocked(func() {
		source.extraInfo, source.psyncReply = "master_replid:restarted\r\n", "\n"
		source.closeConnections()
	})
	live.waitForShardState("has_other_history")
	live.kill()
	output := cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
	require.Contains(t, output, "slots 0-16383 lack all writes since their primary restarted")
	require.Contains(t, output, "when their primary last confirmed its offset")
}
