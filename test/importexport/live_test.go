//go:build extended

package importexport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// waitForWrites returns when the writes so far have reached a slot in each third of the key space.
func (l *liveImport) waitForWrites(source redis.UniversalClient) {
	l.t.Helper()
	l.probeCount++
	for _, id := range []slot.ID{0, slot.Count / 2, slot.Count - 1} {
		key := slot.MakeKey(id, "probe")
		clustertest.WaitUntil(l.t, "the source accepts a write", func() error { return source.Set(l.t.Context(), key, l.probeCount, 0).Err() })
		clustertest.WaitUntil(l.t, "the write is imported", func() error {
			if count, err := l.readFenced("get", key).Int(); count != l.probeCount {
				return fmt.Errorf("%s is %d, expected %d (error %w)", key, count, l.probeCount, err)
			}
			return nil
		})
	}
}

// writeFenced changes the destination without the importer's knowledge.
func (l *liveImport) writeFenced(line string) {
	args := toArguments(line)
	marker := slot.MakeKey(slot.HashKey([]byte(strings.Fields(line)[1])), "test-marker")
	require.NoError(l.t, l.loadFenced("begin", marker, 1, "shared"))
	require.NoError(l.t, l.loadFenced("apply", marker, append([]any{1, 0, 1, len(args)}, args...)...), line)
	require.NoError(l.t, l.runImportSlot("write", marker, l.readImportID(marker), "del", marker).Err())
}

// trafficLines are commands whose repetition or loss changes the result. # is the number of a player.
var trafficLines = []string{
	"xgroup create {#}orders g $ mkstream", "xadd {#}orders * a 1", "xadd {#}orders maxlen ~ 5 limit 200 * limit 2", "xadd {#}orders nomkstream * maxlen 3",
	"xreadgroup group g first count 2 streams {#}orders >", "xreadgroup group g first count 1 noack streams {#}orders >",
	"xautoclaim {#}orders g first 0 - count 2", "xtrim {#}orders minid ~ 1 limit 100", "xack stream10000 workers #-0", "xdel stream10000 1#-1",
	"incr {#}coins", "rpush {#}log a b", "lpop {#}log", "append {#}text x", "zincrby zset10000 1.5 member#", "hincrbyfloat {#}stats speed 0.1",
	"sadd {#}bag 1 2 3 4", "spop {#}bag", "set {#}session value ex 100000", "getex {#}session px 200000000", "expire {#}coins 300000 gt",
	"hset {#}buffs a 1 b 2", "hexpire {#}buffs 100000 fields 1 a", "setex {#}lease 100000 pxat", "sunionstore {#}copy {#}bag", "incrbyfloat {#}speed 0.3",
	"pfadd {#}friends #", "pfcount {#}friends", "pfadd sketch100 #", "pfmerge {#}known {#}friends", "geoadd {#}places # 1 home # 9 work",
	"geosearchstore {#}near {#}places frommember home byradius 500 km",
}

// startTraffic ignores errors, because the final state of the source is what the tests expect.
func startTraffic(t *testing.T, client redis.UniversalClient, extraLines ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			player := fmt.Sprint(round % 50)
			for _, line := range slices.Concat(trafficLines, extraLines) {
				client.Do(ctx, toArguments(strings.ReplaceAll(line, "#", player))...)
			}
			debit, credit := "{"+player+"}debit", "{"+player+"}credit"
			client.Eval(ctx, "redis.call('decr', KEYS[1]) return redis.call('incr', KEYS[2])", []string{debit, credit})
			client.RestoreReplace(ctx, "{"+player+"}restored", time.Hour, client.Dump(ctx, "{"+player+"}buffs").Val())
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestClusterImportSurvivesFailuresOfAllParties(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 3)
	replica := startClusterNode(t)
	for _, primary := range primaries {
		replica.meet(t, primary)
	}
	replica.run(t, "cluster", "replicate", primaries[1].run(t, "cluster", "myid"))
	replica.waitForText(t, "master_link_status:up", "info", "replication")
	loadEveryType(t, source)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 4})
	stopTraffic := startTraffic(t, source)
	live := startImport(t, cluster, primaries[0].address)
	clustertest.WaitUntil(t, "a snapshot is being loaded", func() error { return live.readFenced("get", "number").Err() })
	live.kill()
	live.start()
	for shard := range 2 {
		live.waitForWrites(source)
		leader := cluster.FindLeader(shard)
		cluster.Kill(leader)
		live.waitForWrites(source)
		live.kill()
		live.start()
		cluster.Start(leader)
		debit, credit := live.readBalances()
		require.Equal(t, -debit, credit, "a transaction was applied in part")
	}
	cluster.Migrate("0-500", 3)
	promoteReplica(t, primaries[1], replica)
	live.waitForWrites(source)
	require.NotContains(t, live.readLog(), "new snapshot", "every interruption allows a partial resynchronization")
	require.Contains(t, live.finish().Stderr, "the source accepted writes during the comparison")

	stopTraffic()
	live.requireFinish()
	expected := map[string]string{}
	for _, primary := range []*server{primaries[0], replica, primaries[2]} {
		for key, description := range readContents(t, primary.Client) {
			expected[key] = description
		}
	}
	requireSameContents(t, expected, cluster.NewClient())
	directory := t.TempDir()
	cluster.RunCLI("export", "live", "--output", filepath.Join(directory, "dump.rdb"), "--format", getExportFormat())
	requireSameContents(t, expected, startServer(t, directory).Client)
}

func (l *liveImport) readBalances() (debit, credit int) {
	clustertest.WaitUntil(l.t, "the balances are imported", func() error {
		values, err := l.readFenced("mget", "{0}debit", "{0}credit").Slice()
		if err == nil {
			_, err = fmt.Sscan(fmt.Sprint(values[0], " ", values[1]), &debit, &credit)
		}
		return err
	})
	return debit, credit
}

func TestKeyOutlivesItsExpiryWhileTheImportLags(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir(), "--repl-diskless-sync", "no"), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForWrites(source.Client)
	// The importer sees each short expiry only after its time, together with the command that removes it.
	require.NoError(t, live.process.Process.Signal(syscall.SIGSTOP))
	source.run(t, "eval", `
		redis.call('set', KEYS[1], 'value', 'px', 50) redis.call('persist', KEYS[1])
		redis.call('hset', KEYS[2], 'a', 1) redis.call('hpexpire', KEYS[2], 50, 'fields', 1, 'a') redis.call('hpersist', KEYS[2], 'fields', 1, 'a')
		return redis.call('set', KEYS[3], 'value', 'px', 50)`, 3, "string", "hash", "expired")
	source.waitForText(t, "0", "exists", "expired")
	require.NoError(t, live.process.Process.Signal(syscall.SIGCONT))
	source.run(t, toArguments("mset a 1 b 2 c 3")...)
	source.run(t, toArguments("del a b")...)
	// The source has not deleted these when they are compared.
	source.run(t, toArguments("debug set-active-expire 0")...)
	source.run(t, "eval", "redis.call('set', 'stale', 1, 'px', 1) redis.call('hset', 'fields', 'a', 1, 'b', 2) return redis.call('hpexpire', 'fields', 1, 'fields', 1, 'a')", 0)
	live.waitForWrites(source.Client)
	source.run(t, "client", "pause", clustertest.WaitTimeout.Milliseconds(), "write")
	live.requireFinish()
	require.Regexp(t, `transaction across slots.*"hash"`, live.readLog())
	require.EqualValues(t, 2, live.destination.Exists(t.Context(), "string").Val()+live.destination.Exists(t.Context(), "hash").Val())
	requireSameContents(t, readContents(t, source.Client), live.destination)
}

func TestWritesThatTheSourceLostAreRemoved(t *testing.T) {
	t.Parallel()
	primary, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	replica := startServer(t, t.TempDir(), "--replicaof", "127.0.0.1", fmt.Sprint(primary.port))
	primary.run(t, "set", "flushed", 1)
	live := startImport(t, cluster, primary.address, replica.address)
	live.waitForWrites(primary.Client)
	primary.run(t, "flushall")
	primary.run(t, "incr", "counter")
	replica.waitForText(t, "1", "exists", "counter")
	live.waitForWrites(primary.Client)

	// The importer stays with the old primary while there are two, and so gets a write that the new one lacks.
	replica.run(t, "replicaof", "no", "one")
	primary.run(t, "incr", "counter")
	primary.run(t, "set", "lost", 1)
	live.waitForWrites(primary.Client)
	replica.run(t, "set", "beyond-the-lost-offsets", strings.Repeat("x", 10_000))
	primary.kill()
	live.waitForWrites(replica.Client)
	require.Contains(t, live.finish().Stderr, "remove it from --source")
	live.args[slices.Index(live.args, "--source")+1] = replica.address
	live.requireFinish()
	requireSameContents(t, readContents(t, replica.Client), live.destination)
}

func TestComparisonFindsEachDifference(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	loadEveryType(t, source.Client)
	live := startImport(t, cluster, source.address)
	live.waitForWrites(source.Client)
	changes := []string{
		"set extra 1", "del number", "append compressible x", "persist string5", "lset list10000 15000 x", "lset list100 3 x", "sadd set10000 x",
		"srem intset10000 -5", "zincrby zset10000 1e-9 member-0", "zadd zset100 1 x", "hset hash10000 member-0 x", "hdel hash100 member-0",
		"hpersist expiring10000 fields 1 member-0", "hpersist expiring100 fields 1 member-0", "pfadd sketch100 x",
		"xclaim stream10000 workers other 0 1500-0", "xsetid stream1 9-0", "xdel stream100 30-0",
	}
	for _, line := range changes {
		live.writeFenced(line)
	}
	result := live.finish()
	require.Contains(t, result.Stderr, fmt.Sprint("found ", len(changes), " differences"))
	for _, line := range changes {
		require.Contains(t, result.Stderr, fmt.Sprintf("%q", strings.Fields(line)[1]))
	}

	source.run(t, "xgroup", "create", "events", strings.Repeat("g", 5000), "$", "mkstream")
	require.Contains(t, live.finish().Stderr, `unsupported: stream with a group or consumer name above 4 KB: "events"`)
	source.run(t, "move", "events", 3)
	require.Regexp(t, `database 3.*"events"`, live.requireFinish("--restart", "--skip-unsupported"))
	requireSameContents(t, readContents(t, source.Client), live.destination)
	clustertest.RequireFailure(t, "has passed its comparison", live.args...)
	clustertest.RequireFailure(t, "requires an empty cluster", live.makeArgsWithNewDirectory()...)
}

func TestReshardingStopsTheImport(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 2)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
	live.waitForWrites(source)
	for _, primary := range slices.Backward(primaries) {
		primary.run(t, "cluster", "setslot", 7, "node", primaries[1].run(t, "cluster", "myid"))
	}
	live.waitForLog("the source has moved slots")
	live.requireFinish("--restart")
	requireSameContents(t, readContents(t, source), live.destination)
}

func TestSourceUserNeedsOnlyTheDocumentedPermissions(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	source.run(t, "set", "key", "value", "pxat", farFutureMillis)
	expected := readContents(t, source.Client)
	source.run(t, toArguments("acl setuser importer on >secret ~* +psync +replconf +info +time +cluster|slots +cluster|nodes +@read")...)
	source.run(t, toArguments("config set requirepass other")...)
	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte("secret\n"), 0o600))
	args := []string{"import", "live", "--seed", cluster.GetSeed(), "--source", source.address, "--dir", t.TempDir(), "--finish"}
	clustertest.RequireFailure(t, "NOAUTH", args...)
	clustertest.RequireSuccess(t, append(args, "--source-user", "importer", "--source-password-file", passwordPath)...)
	requireSameContents(t, expected, cluster.NewClient())
}

func TestScriptsInUseAreImported(t *testing.T) {
	t.Parallel()
	ctx, source, cluster := t.Context(), startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{ShardCount: 2})
	const reloadedBody = "return 'é\\n\"' -- \t\r\n"
	called, reloaded := source.ScriptLoad(ctx, "return 'called'").Val(), source.ScriptLoad(ctx, reloadedBody).Val()
	source.ScriptLoad(ctx, "return 'unused'")
	live := startImport(t, cluster, source.address)
	// Redis cannot show a script, so it yields only those that a client sends.
	isRedis := getExportFormat() == "redis"
	owners := map[slot.ID]*redis.Client{0: cluster.NewNodeClient(cluster.FindLeader(0)), slot.Count - 1: cluster.NewNodeClient(cluster.FindLeader(1))}
	clustertest.WaitUntil(t, "the scripts are on both shards", func() (err error) {
		source.EvalSha(ctx, called, nil)
		source.ScriptLoad(ctx, reloadedBody)
		for _, id := range []slot.ID{0, slot.Count - 1} {
			exists := owners[id].ScriptExists(ctx, reloaded, called).Val()
			if len(exists) != 2 || !exists[0] || !exists[1] && !isRedis {
				err = errors.Join(err, fmt.Errorf("SCRIPT EXISTS answers %v at the owner of slot %d", exists, id))
			}
		}
		if state, _ := os.ReadFile(filepath.Join(live.args[len(live.args)-1], "scripts.json")); !strings.Contains(string(state), called) || !strings.Contains(string(state), reloaded) {
			err = errors.Join(err, errors.New("the importer has not saved both digests"))
		}
		return err
	})
	output := live.requireFinish()
	for id := range owners {
		require.NoError(t, live.destination.EvalSha(ctx, reloaded, []string{slot.MakeKey(id, "")}).Err())
	}
	require.Contains(t, output, "1 cached scripts of "+source.address)
	require.Equal(t, isRedis, strings.Contains(output, called), output)
}

func TestRepairCopiesTheKeysThatDiffer(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{ShardCount: 2})
	loadEveryType(t, source.Client)
	live := startImport(t, cluster, source.address)
	live.waitForWrites(source.Client)
	for _, line := range []string{"set extra 1", "del number", "persist string5", "hdel expiring10000 member-0", "xdel stream100 30-0", "set zset100 x"} {
		live.writeFenced(line)
	}
	// slotkv cannot apply the first command, and its results of the second may differ.
	source.run(t, toArguments("rename list10000 renamed")...)
	source.run(t, toArguments("geosearchstore {points10000}near points10000 fromlonlat 9 9 byradius 5000 km count 500 any storedist")...)
	require.Contains(t, live.finish("--skip-unsupported").Stderr, "--repair copies")
	require.Contains(t, live.requireFinish("--skip-unsupported", "--repair"), `"renamed"`)
	requireSameContents(t, readContents(t, source.Client), live.destination)
}

func TestEqualHyperLogLogWithALongNameIsNoDifference(t *testing.T) {
	t.Parallel()
	source, key := startServer(t, t.TempDir()), strings.Repeat("v", 70_000)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForWrites(source.Client)
	source.run(t, "pfadd", key, "player")
	source.run(t, "pfcount", key)
	live.waitForWrites(source.Client)
	live.requireFinish()
}
