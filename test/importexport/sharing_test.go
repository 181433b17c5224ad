//go:build extended

package importexport

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startSecondImporter shares the directory of l.
func (l *liveImport) startSecondImporter() *liveImport {
	second := &liveImport{t: l.t, args: l.args, logPath: filepath.Join(l.t.TempDir(), "log"), destination: l.destination}
	second.start()
	l.t.Cleanup(second.kill)
	return second
}

// waitUntilReady returns when the importer has printed that ranges of slots, at least expectedCount, are ready.
func (l *liveImport) waitUntilReady(expectedCount int) {
	l.t.Helper()
	start, pattern := len(l.readLog()), regexp.MustCompile(`slots ([-,\d]+): +\d+% following, ready to finish`)
	clustertest.WaitUntil(l.t, "the importer is ready", func() error {
		names := map[string]bool{}
		for _, match := range pattern.FindAllStringSubmatch(l.readLog()[start:], -1) {
			names[match[1]] = true
		}
		if len(names) < expectedCount {
			return fmt.Errorf("slots %v are ready, expected %d sets", names, expectedCount)
		}
		return nil
	})
}

func readAllContents(t *testing.T, primaries []*server) map[string]string {
	contents := map[string]string{}
	for _, primary := range primaries {
		maps.Copy(contents, readContents(t, primary.Client))
	}
	return contents
}

func (s *server) requireSnapshotCount(t *testing.T, expected int) {
	t.Helper()
	require.Contains(t, s.run(t, "info", "stats"), fmt.Sprintf("sync_full:%d\r", expected))
}

func TestImportersShareTheShardsAndTakeOverFromAKilledOne(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 2)
	loadEveryType(t, source)
	stopTraffic := startTraffic(t, source)
	first := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
	first.waitForWrites(source)
	second := first.startSecondImporter()
	first.waitForLog("handed over")
	second.waitForLog("following")
	first.kill()
	first.waitForWrites(source)

	// The importers continue after a --finish that fails.
	finishArgs := append(slices.Clone(first.args), "--finish")
	clustertest.RequireFailure(t, "the source accepted writes", finishArgs...)
	first.waitForWrites(source)
	stopTraffic()
	second.waitUntilReady(2)
	for _, primary := range primaries {
		primary.run(t, "config", "resetstat")
	}
	clustertest.RequireSuccess(t, finishArgs...)
	require.NoError(t, second.process.Wait(), second.readLog())
	for _, primary := range primaries {
		require.NotContains(t, primary.run(t, "info", "commandstats"), "cmdstat_scan:")
	}
	require.NotContains(t, first.readLog()+second.readLog(), "warning")
	requireSameContents(t, readAllContents(t, primaries), first.destination)
}

func TestFinishComparesOnlyTheElementsThatWereWritten(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	loadEveryType(t, source.Client)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitUntilReady(1)
	live.kill()
	// The destination has another value before each write, which the comparison of no other element shows.
	writesByChange := map[string]string{
		"hset hash10000 counter 5": "hincrby hash10000 counter 1", "zadd zset10000 5 player": "zincrby zset10000 1 player",
		"zadd zset100 -inf extra": "zremrangebyrank zset100 50 50", "set coins 5": "incr coins", "lset list10000 15000 x": "rpush list10000 y",
		"xclaim stream10000 workers other 0 1500-0": "xack stream10000 absent 1500-0", "hpersist expiring10000 fields 1 member-0": "hsetnx expiring10000 member-0 x",
	}
	for change, write := range writesByChange {
		live.writeFenced(change)
		source.run(t, toArguments(write)...)
	}
	source.run(t, toArguments("sadd set10000 added")...)
	source.run(t, toArguments("xadd stream100 * a 1")...)
	source.run(t, "config", "resetstat")
	output := live.finish().Stderr
	// The source does not replicate the last two writes, because they change nothing.
	require.Contains(t, output, "found 5 differences")
	for _, key := range []string{"hash10000", "zset10000", "zset100", "coins", "list10000"} {
		require.Contains(t, output, fmt.Sprintf("%q", key))
	}
	require.NotRegexp(t, `cmdstat_([hsz]?scan|zrange):`, source.run(t, "info", "commandstats"))
	require.Contains(t, live.finish("--compare-all").Stderr, "found 7 differences")
	live.requireFinish("--repair")
	requireSameContents(t, readContents(t, source.Client), live.destination)
}

func TestDifferenceIsReportedBeforeThePause(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitUntilReady(1)
	live.writeFenced("set coins 5")
	source.run(t, "incr", "coins")
	live.waitForLog(`different value; --finish will fail without --repair or --skip-unsupported: "coins"`)
	require.Contains(t, live.finish().Stderr, "found 1 differences")
}

// migrateKeys moves the keys of a slot as `valkey-cli --cluster reshard` does, without the last step.
func migrateKeys(t *testing.T, id slot.ID, owner, target *server) {
	target.run(t, "cluster", "setslot", int(id), "importing", owner.run(t, "cluster", "myid"))
	owner.run(t, "cluster", "setslot", int(id), "migrating", target.run(t, "cluster", "myid"))
	for keys := []string{""}; len(keys) > 0; {
		keys = owner.ClusterGetKeysInSlot(t.Context(), int(id), 100).Val()
		for _, key := range keys {
			owner.run(t, "migrate", "127.0.0.1", target.port, key, 0, clustertest.WaitTimeout.Milliseconds())
		}
	}
}

func moveSlotByKeys(t *testing.T, id slot.ID, owner, target *server) {
	migrateKeys(t, id, owner, target)
	for _, node := range []*server{target, owner} {
		node.run(t, "cluster", "setslot", int(id), "node", target.run(t, "cluster", "myid"))
	}
}

func moveSlotAtomically(t *testing.T, id slot.ID, owner, target *server) {
	if getExportFormat() == "redis" {
		target.run(t, "cluster", "migration", "import", int(id), int(id))
	} else {
		owner.run(t, "cluster", "migrateslots", "slotsrange", int(id), int(id), "node", target.run(t, "cluster", "myid"))
	}
	clustertest.WaitUntil(t, "the slot has moved", func() error {
		if keyCount := owner.ClusterCountKeysInSlot(t.Context(), int(id)).Val(); keyCount > 0 {
			return fmt.Errorf("the old owner has %d keys", keyCount)
		}
		return target.Exists(t.Context(), slot.MakeKey(id, "")).Err()
	})
}

func waitForSameSlotMaps(t *testing.T, primaries []*server) {
	readMap := func(node *server) string { return fmt.Sprint(node.run(t, "cluster", "slots")) }
	clustertest.WaitUntil(t, "the sources agree", func() error {
		for _, primary := range primaries {
			if expected, actual := readMap(primaries[0]), readMap(primary); actual != expected {
				return fmt.Errorf("%s has %s, expected %s", primary.address, actual, expected)
			}
		}
		return nil
	})
}

func TestOnlyTheSlotsThatTheSourceMovesAreCopiedAgain(t *testing.T) {
	t.Parallel()
	for name, moveSlot := range map[string]func(*testing.T, slot.ID, *server, *server){"by keys": moveSlotByKeys, "atomically": moveSlotAtomically} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primaries, source := startSourceCluster(t, 2)
			movedSlot, laterSlot := slot.HashKey([]byte("3")), slot.HashKey([]byte("7"))
			stopTraffic := startTraffic(t, source)
			live := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
			live.waitForWrites(source)
			readGeneration := func(id slot.ID) string {
				return strings.Fields(live.readFenced("get", slot.MakeKey(id, "slotkv-import")).Val().(string))[2]
			}
			generations := []string{readGeneration(0), readGeneration(slot.Count - 1)}
			moveSlot(t, movedSlot, primaries[0], primaries[1])
			live.waitForLog(fmt.Sprintf("the source has moved slots %d, which are copied again", movedSlot))
			live.waitUntilReady(3)
			require.NotContains(t, live.readLog(), "will fail")
			primaries[0].requireSnapshotCount(t, 1)
			primaries[1].requireSnapshotCount(t, 2)

			// No importer sees these moves, of which the last returns a slot.
			live.kill()
			moveSlot(t, laterSlot, primaries[0], primaries[1])
			moveSlot(t, movedSlot, primaries[1], primaries[0])
			moveSlot(t, laterSlot, primaries[1], primaries[0])
			stopTraffic()
			require.Equal(t, generations, []string{readGeneration(0), readGeneration(slot.Count - 1)})
			live.requireFinish()
			requireSameContents(t, readAllContents(t, primaries), live.destination)
		})
	}
}

func TestSnapshotDuringAnAtomicMigrationIsRepeated(t *testing.T) {
	t.Parallel()
	if getExportFormat() == "redis" {
		t.Skip("only Valkey marks such a snapshot")
	}
	primaries, source := startSourceCluster(t, 2)
	require.NoError(t, source.Set(t.Context(), "{b}order", "paid", 0).Err())
	const slotOfKey = 3300
	primaries[0].run(t, "debug", "slotmigration", "prevent-pause", 1)
	primaries[0].run(t, "cluster", "migrateslots", "slotsrange", slotOfKey, slotOfKey, "node", primaries[1].run(t, "cluster", "myid"))
	primaries[1].waitForText(t, "1", "cluster", "countkeysinslot", slotOfKey)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
	live.waitForLog("waiting for the end of a slot migration")
	primaries[0].run(t, "debug", "slotmigration", "prevent-pause", 0)
	live.waitForLog("the source has moved slots 3300")
	live.requireFinish()
	require.Equal(t, "paid", live.destination.Get(t.Context(), "{b}order").Val())
}

func TestKeysOfAnAbandonedMigrationFailTheFinish(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 2)
	require.NoError(t, source.Set(t.Context(), "{b}order", "paid", 0).Err())
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
	live.waitForWrites(source)
	const slotOfKey = 3300
	migrateKeys(t, slotOfKey, primaries[0], primaries[1])
	for _, primary := range primaries {
		primary.run(t, "cluster", "setslot", slotOfKey, "stable")
	}
	require.Contains(t, live.finish().Stderr, "has 1 keys of slot 3300, which it does not own")
	require.Contains(t, live.finish("--restart").Stderr, "has 1 keys of slot 3300, which it does not own")
}
