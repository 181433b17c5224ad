package importexport

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFinishNoticesWritesAfterTheComparison(t *testing.T) {
	t.Parallel()
	source, proxy := startScriptedSource(t), startRecordingProxy(t)
	args := proxy.makeFinishArguments(source)
	source.setKey("voucher", "valid", 0)
	source.setKey("lock", "held", time.Now().Add(time.Hour).UnixMilli())
	for _, write := range [][]string{{"SET", "purchase", "paid"}, {"DEL", "voucher"}, {"UNLINK", "lock"}} {
		source.setKey(sessionKey, "token", time.Now().Add(time.Hour).UnixMilli())
		runWrite := sync.OnceFunc(func() {
			if delete(source.values, write[1]); write[0] == "SET" {
				source.values[write[1]] = scriptedValue{text: write[2]}
			}
			source.replicateCommand(write...)
		})
		proxy.setFilter(func(args []string) bool {
			if slices.Contains(args, "PEXPIREAT") {
				source.runLocked(runWrite)
			}
			return false
		})
		clustertest.RequireFailure(t, "the source accepted writes", args...)
	}

	// The deletion of an expired key is no write.
	source.setKey("expired", "token", 1)
	source.runLocked(func() {
		source.onCommand = func(args []string) {
			if args[0] == "SCAN" {
				delete(source.values, "expired")
				source.replicateCommand("DEL", "expired")
			}
		}
	})
	clustertest.RequireSuccess(t, args...)
	requireKeyCount(t, proxy.cluster.NewClient(), 2)
	require.NoError(t, proxy.connectLeader().FlushAll(t.Context()).Err())
	clustertest.RequireFailure(t, "has ended", args...)
}

func TestFinishChecksTheSourceAfterAPartialRelease(t *testing.T) {
	t.Parallel()
	for name, hasLaterWrite := range map[string]bool{"paused source": false, "later write": true} {
		t.Run(name, func(t *testing.T) {
			source, proxy := startScriptedSource(t), startRecordingProxy(t)
			args, client := proxy.makeFinishArguments(source), proxy.cluster.NewClient()
			source.setKey(sessionKey, "source", 0)
			proxy.setFilter(func(args []string) bool {
				return isImportStep(args, "release") && client.Set(t.Context(), sessionKey, "client", 0).Err() == nil
			})
			clustertest.RequireFailure(t, "REJECTED", args...)
			proxy.setFilter(nil)
			if hasLaterWrite {
				source.setKey(sessionKey, "later", 0)
				clustertest.RequireFailure(t, "the source has accepted writes that the destination lacks", args...)
				proxy.cluster.RunCLI("import", "release", "--accept-data-loss")
			} else {
				clustertest.RequireSuccess(t, append(args, "--repair")...)
			}
			require.Equal(t, "client", client.Get(t.Context(), sessionKey).Val())
			requireKeyCount(t, client, 1)
		})
	}
}

func TestFinishRefusesASourceThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	source, promoted, cluster := startScriptedSource(t), startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	promoted.runLocked(func() {
		promoted.onCommand = func([]string) { promoted.closeConnections() }
	})
	source.setKey("balance", "100", 0)
	live := startImport(t, cluster, source.address, promoted.address)
	live.waitForKey("balance")
	require.Contains(t, live.finish().Stderr, promoted.address+" does not answer as a replica")
}

func TestFinishSurvivesTheLossOfItsSeed(t *testing.T) {
	t.Parallel()
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	seed := cluster.FindLeader(0)
	source.setKey("balance", "100", 0)
	killSeed := sync.OnceFunc(func() { cluster.Kill(seed) })
	source.runLocked(func() {
		source.onCommand = func(args []string) {
			if args[0] == "SCAN" {
				killSeed()
			}
		}
	})
	clustertest.RequireSuccess(t, "import", "live", "--finish", "--seed", seed.ClientAddress, "--source", source.address, "--dir", t.TempDir())
	require.False(t, cluster.IsRunning(seed))
	require.Equal(t, "100", cluster.NewNodeClient(cluster.FindLeader(0, seed)).Get(t.Context(), "balance").Val())
}

func TestFinishNoticesASourceWithFewWrites(t *testing.T) {
	t.Parallel()
	source, proxy := startScriptedSource(t), startRecordingProxy(t)
	args := proxy.makeFinishArguments(source)
	source.setKey("voucher", "valid", 0)
	// The observation of 3 s starts after the last IMPORTSLOT BEGIN. From 2.9 s after that command on, the source writes at each
	// check, so a slow machine cannot move the writes out of the observation.
	var firstWriteTime time.Time
	isComparing := false
	proxy.setFilter(func(args []string) bool {
		source.runLocked(func() {
			if !isComparing && slices.Contains(args, "BEGIN") {
				firstWriteTime = time.Now().Add(2900 * time.Millisecond)
			}
		})
		return false
	})
	source.runLocked(func() {
		source.onCommand = func(args []string) {
			if isComparing = isComparing || args[0] == "SCAN"; isComparing && args[0] == "INFO" && time.Now().After(firstWriteTime) {
				source.values["purchase"] = scriptedValue{text: "paid"}
				source.replicateCommand("SET", "purchase", "paid")
			}
		}
	})
	clustertest.RequireFailure(t, "the source accepted writes", args...)
}
