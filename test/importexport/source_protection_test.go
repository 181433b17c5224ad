package importexport

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// waitForState returns when isReached, which runs under the mutex, is true.
func (s *scriptedSource) waitForState(t *testing.T, description string, isReached func() bool) {
	t.Helper()
	clustertest.WaitUntil(t, description, func() (err error) {
		s.runLocked(func() {
			if !isReached() {
				err = fmt.Errorf("the source has %d replicas and offset %d", len(s.replicas), len(s.stream))
			}
		})
		return err
	})
}

func TestImporterAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	var heartbeatCount int
	var violations []string
	source.runLocked(func() {
		source.onCommand = func(args []string) {
			if !slices.Contains(args, "ACK") {
				return
			}
			heartbeatCount++
			// An offset above 1 covers a write, and the source's own offset makes FAILOVER elect the importer.
			offset, _ := strconv.Atoi(args[len(args)-1])
			if offset > 1 || offset == len(source.stream) || !strings.HasPrefix(strings.Join(args, " "), "REPLCONF version 7.2.0 ") {
				violations = append(violations, fmt.Sprint(args, " at offset ", len(source.stream)))
			}
		}
	})
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	source.waitForState(t, "the importer sends a heartbeat", func() bool { return heartbeatCount > 0 })
	source.setKey("payment", "1", 0)
	live.waitForLog("following")
	source.runLocked(func() { heartbeatCount = 0 })
	source.waitForState(t, "the importer sends further heartbeats", func() bool { return heartbeatCount >= 10 })
	live.requireFinish()
	source.runLocked(func() { require.Empty(t, violations) })
	require.Equal(t, "1", live.destination.Get(t.Context(), "payment").Val())
}

func TestImporterDisconnectsWhileTheSourceWouldCountOrAwaitIt(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	unrelated := startScriptedSource(t)
	replicaInfo := fmt.Sprintf("min_slaves_good_slaves:2\r\nslave0:port=0,state=online,lag=0\r\nslave1:ip=127.0.0.1,port=%d,state=online,lag=0\r\n", unrelated.port)
	for expectedReason, conflictingInfo := range map[string]string{
		"none of its replicas: " + unrelated.address + ": it does not replicate this primary": replicaInfo,
		"none is online":      "min_slaves_good_slaves:1\r\nslave0:port=0,state=online,lag=0\r\nslave1:port=3,state=wait_bgsave,lag=0\r\n",
		"it is shutting down": "shutdown_in_milliseconds:9000\r\n",
	} {
		source.runLocked(func() { source.extraInfo = "" })
		source.waitForState(t, "the importer connects", func() bool { return len(source.replicas) == 1 })
		source.runLocked(func() { source.extraInfo = conflictingInfo })
		live.waitForLog(expectedReason)
		source.waitForState(t, "the importer disconnects", func() bool { return len(source.replicas) == 0 })
	}
	source.runLocked(func() { source.extraInfo = replicaInfo })
	source.setKey("key", "1", 0)
	live.requireFinish()
}

func TestFailedSnapshotsAreRetriedWithBackoff(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	var requestTimes []time.Time
	source.runLocked(func() {
		source.onCommand = func(args []string) {
			if args[0] == "PSYNC" {
				requestTimes = append(requestTimes, time.Now())
				source.failsSnapshots = len(requestTimes) < 3
			}
		}
	})
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	source.waitForState(t, "the importer requests three snapshots", func() bool { return len(requestTimes) >= 3 })
	source.runLocked(func() { require.GreaterOrEqual(t, requestTimes[2].Sub(requestTimes[1]), 2*time.Second) })
	live.waitForLog("2 snapshots in a row")
	live.requireFinish()
}

func TestFailedForkIsRetriedAndShutdownEndsASnapshot(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	source.setKey("balance", "100", 0)
	source.runLocked(func() { source.psyncReply = "-ERR BGSAVE failed, replication can't continue\r\n" })
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForLog("2 snapshots in a row")

	live.kill()
	source.runLocked(func() { source.psyncReply = "+FULLRESYNC " + scriptedReplicationID + " 0\r\n" })
	live.start()
	clustertest.WaitUntil(t, "the importer awaits the snapshot", func() error {
		_, err := os.Stat(filepath.Join(live.getDirectory(), "shards", "0.rdb"))
		return err
	})
	source.runLocked(func() { source.extraInfo = "shutdown_in_milliseconds:9000\r\n" })
	source.waitForState(t, "the importer disconnects", func() bool {
		for _, replica := range source.replicas {
			_, _ = replica.Write([]byte("\n")) // It prevents the link's timeout.
		}
		return len(source.replicas) == 0
	})
	source.runLocked(func() { source.extraInfo, source.psyncReply = "", "" })
	live.waitForKey("balance")
}

func TestShutdownEndsTheWaitForTheReplyToPsync(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	source.setKey("balance", "100", 0)
	source.runLocked(func() { source.psyncReply = "\n" })
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	requireDisconnection := func(backlogInfo string) {
		source.waitForState(t, "the importer sends PSYNC", func() bool { return len(source.replicas) == 1 })
		source.runLocked(func() { source.extraInfo = "shutdown_in_milliseconds:9000\r\n" + backlogInfo })
		source.waitForState(t, "the importer disconnects", func() bool {
			for _, replica := range source.replicas {
				_, _ = replica.Write([]byte("\n")) // It prevents the link's timeout.
			}
			return len(source.replicas) == 0
		})
	}
	requireDisconnection("")
	source.runLocked(func() { source.extraInfo, source.psyncReply = "", "" })
	live.waitForKey("balance")

	// The backlog no longer has the offset of the next run.
	live.kill()
	source.waitForState(t, "the link closes", func() bool { return len(source.replicas) == 0 })
	source.setKey("log", strings.Repeat("x", 2000), 0)
	source.runLocked(func() { source.psyncReply = "\n" })
	live.start()
	requireDisconnection("repl_backlog_first_byte_offset:1000\r\n")
}

func TestImportOutlastsFailingAndAbsentReplicas(t *testing.T) {
	t.Parallel()
	primary, failing, healthy := startScriptedSource(t), startScriptedSource(t), startScriptedSource(t)
	const replicaInfo = "role:slave\r\nmaster_link_status:up\r\n"
	primaryInfo := fmt.Sprintf("min_slaves_good_slaves:2\r\nslave0:ip=127.0.0.1,port=%d,state=online\r\nslave1:ip=127.0.0.1,port=%d,state=online\r\n", failing.port, healthy.port)
	primary.runLocked(func() { primary.extraInfo = primaryInfo })
	failing.runLocked(func() { failing.extraInfo, failing.failsSnapshots = replicaInfo, true })
	healthy.runLocked(func() {
		healthy.extraInfo, healthy.psyncReply = replicaInfo, "-MASTERDOWN Link with MASTER is down\r\n"
	})
	healthy.setKey("balance", "100", 0)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primary.address)
	live.waitForLog("MASTERDOWN")
	healthy.runLocked(func() { healthy.psyncReply = "" })
	live.waitForKey("balance")
	live.waitForShardState("is_snapshot_of_replica")

	live.kill()
	live.args = slices.DeleteFunc(live.args, func(argument string) bool { return argument == "--follow-primary" })
	primary.runLocked(func() { primary.extraInfo = "connected_slaves:0\r\n" })
	live.start()
	live.waitForLog("none is online")
}
