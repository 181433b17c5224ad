package importexport

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestReleaseAppliesTheLastWritesOfALink(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	source.runLocked(func() {
		require.NoError(t, source.listener.Close())
		source.replicateCommand("SET", "purchase", "paid")
		require.NoError(t, source.replicas[0].(*net.TCPConn).CloseWrite())
	})
	live.waitForLog("disconnected")
	live.kill()
	require.NotContains(t, cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss"), "lack")
	require.Equal(t, "paid", live.destination.Get(t.Context(), "purchase").Val())
}

func TestReleaseNamesWritesThatWereNeverReceived(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	// The importer now needs a replica, and the source has none.
	source.runLocked(func() { source.extraInfo = "min_slaves_good_slaves:0\r\n" })
	source.waitForState(t, "the importer disconnects", func() bool { return len(source.replicas) == 0 })
	source.setKey("purchase", "paid", 0)
	live.waitForLog("lag 37 B")
	live.kill()
	output := cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
	require.Contains(t, output, "slots 0-16383 lack at least the last 37 bytes")
}

func TestReleaseNamesASlotThatTheSourceWasMoving(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	source.runLocked(func() { source.clusterNodes = "owner " + source.address + "@1 myself,master - 0 0 1 connected 0-16383" })
	source.setKey("{b}order", "paid", 0)
	live := startImport(t, cluster, source.address)
	live.waitForKey("{b}order")
	source.runLocked(func() {
		source.clusterNodes += " [3300->-target]"
		source.replicateCommand("DEL", "{b}order")
	})
	clustertest.WaitUntil(t, "the importer has seen the migration", func() error {
		if plan, err := os.ReadFile(filepath.Join(live.getDirectory(), "import.json")); !strings.Contains(string(plan), "moved_slots") {
			return fmt.Errorf("the plan is %s (error %w)", plan, err)
		}
		return nil
	})
	live.kill()
	require.Contains(t, cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss"), "slots 3300 were moved")
}

func TestReleaseNamesASlotWithADeletionAfterTheLastPoll(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	source.runLocked(func() { source.clusterNodes = "owner " + source.address + "@1 myself,master - 0 0 1 connected 0-16383" })
	source.setKey("{b}order", "paid", 0)
	live := startImport(t, cluster, source.address)
	live.waitForKey("{b}order")
	// Without the flag master, no later poll counts.
	source.runLocked(func() { source.clusterNodes = strings.Replace(source.clusterNodes, ",master", "", 1) })
	clustertest.WaitUntil(t, "the importer has recorded a deletion", func() error {
		source.runLocked(func() { source.replicateCommand("DEL", "{b}order") })
		state, err := os.ReadFile(filepath.Join(live.getDirectory(), "shards", "0.json"))
		if !strings.Contains(string(state), "unverified_slots") {
			return fmt.Errorf("the state is %s (error %w)", state, err)
		}
		return nil
	})
	live.kill()
	require.Contains(t, cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss"), "slots 3300 had deletions")
}

func TestKeyThatExpiresAfterAFailedFinishIsReloadedOrReported(t *testing.T) {
	for name, followsAgain := range map[string]bool{"reloaded": true, "reported": false} {
		t.Run(name, func(t *testing.T) {
			source, proxy := startScriptedSource(t), startRecordingProxy(t)
			source.setKey(sessionKey, "token", time.Now().Add(time.Hour).UnixMilli())
			live := startImport(t, proxy.cluster, source.address)
			live.waitForKey(sessionKey)
			live.kill()
			proxy.setFilter(func(args []string) bool { return isImportStep(args, "release") })
			clustertest.RequireFailure(t, "REJECTED", "import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory())

			// The key expires at the destination before the importer receives its PERSIST.
			require.NoError(t, live.runImportSlot("write", sessionKey, live.readImportID(sessionKey), "pexpireat", sessionKey, 1).Err())
			source.runLocked(func() {
				source.values[sessionKey] = scriptedValue{text: "token"}
				source.replicateCommand("PERSIST", sessionKey)
			})
			source.setKey(balanceKey, "100", 0)
			if followsAgain {
				live.start()
				live.waitForKey(balanceKey)
				live.kill()
			} else {
				require.Contains(t, live.finish().Stderr, "found 1 differences")
			}
			output := proxy.cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
			require.Equal(t, !followsAgain, strings.Contains(output, "may be missing"), output)
			require.Equal(t, followsAgain, live.destination.Get(t.Context(), sessionKey).Val() == "token")
		})
	}
}

func TestReleaseNamesTheSlotsThatDifferedAtAFailedFinish(t *testing.T) {
	t.Parallel()
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	source.runLocked(func() { source.values["{b}order"] = scriptedValue{text: "not replicated"} })
	require.Contains(t, live.finish().Stderr, "found 1 differences")
	require.Contains(t, cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss"), "slots 3300 had keys that differed")
}

func TestReleaseNamesTheSlotsOfWritesThatAnEarlierRunHasSkipped(t *testing.T) {
	t.Parallel()
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	source.setKey("{a}name", "text", 0)
	live := startImport(t, cluster, source.address)
	live.waitForKey("{a}name")
	live.kill()
	live.args = slices.Insert(live.args, len(live.args)-2, "--skip-unsupported")
	live.start()
	source.runLocked(func() { source.replicateCommands([]string{"UNKNOWN", "{b}order"}, []string{"INCR", "{a}name"}) })
	source.setKey("last", "value", 0)
	live.waitForKey("last")
	live.kill()
	output := cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss", "--skip-unsupported")
	require.Contains(t, output, "slots 3300,15495 may lack keys or writes")
}

func TestReleaseContinuesAfterAWriteToAKeyThatExpiredAtTheDestination(t *testing.T) {
	t.Parallel()
	source, proxy := startScriptedSource(t), startRecordingProxy(t)
	source.setKey("cart", "sword", time.Now().Add(time.Hour).UnixMilli())
	live := startImport(t, proxy.cluster, source.address)
	live.waitForKey("cart")
	live.kill()
	finish := []string{"import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory()}
	proxy.setFilter(func(args []string) bool { return slices.Contains(args, "PEXPIREAT") })
	clustertest.RequireFailure(t, "REJECTED", finish...)
	require.NoError(t, live.runImportSlot("write", "cart", live.readImportID("cart"), "del", "cart").Err())

	// The next --finish receives the writes, and applies none.
	source.runLocked(func() {
		source.replicateCommands([]string{"RENAME", "cart", "{cart}old"}, []string{"SET", "{cart}new", "shield"})
	})
	proxy.setFilter(func(args []string) bool { return slices.Contains(args, "APPLY") })
	clustertest.RequireFailure(t, "REJECTED", finish...)
	output := proxy.cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
	require.Contains(t, output, "possibly after the key has expired")
	require.Equal(t, "shield", live.destination.Get(t.Context(), "{cart}new").Val())
}
