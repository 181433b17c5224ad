//go:build extended

package clients

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const initialBalance, changedBalance = "100", "1100"

var watchPrograms = map[string][]string{
	"ioredis": {"node", "node/watch.js", "ioredis"}, "redis-py": {getPython(), "python/watch.py"}, "phpredis": {"php", "php/watch.php"},
}

func setBalance(t *testing.T, client redis.Cmdable, key, balance string) {
	clustertest.WaitUntil(t, "the balance is set", func() error { return client.Set(t.Context(), key, balance, 0).Err() })
}

func requireBalance(t *testing.T, client redis.Cmdable, key, expected string) {
	var balance string
	clustertest.WaitUntil(t, "the balance is read", func() (err error) {
		balance, err = client.Get(t.Context(), key).Result()
		return err
	})
	require.Equal(t, expected, balance, key)
}

// startWatching returns a program that has watched and read key. No refusal may read as a missing key.
func startWatching(t *testing.T, program []string, seed, key string) *processDriver {
	d := startProcessDriver(t, program[0], slices.Concat(program[1:], []string{seed, key})...)
	// The end of the test's context has killed the process.
	t.Cleanup(func() { _ = d.stop() })
	clustertest.WaitUntil(t, "the key is watched", func() error {
		if reply := d.exchangeLine("watch"); reply != "failed" {
			require.Equal(t, initialBalance, reply, key)
			return nil
		}
		return fmt.Errorf("WATCH or GET of %s failed", key)
	})
	return d
}

func TestNoReplyMakesAClientDropItsWatch(t *testing.T) {
	t.Parallel()
	installNodePackages(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	observer := cluster.NewClient()
	requireConflict := func(name string, prepare, interfere func()) {
		drivers := map[string]*processDriver{}
		for library := range watchPrograms {
			setBalance(t, observer, slot.MakeKey(0, library), initialBalance)
		}
		prepare()
		for library, program := range watchPrograms {
			key := slot.MakeKey(0, library)
			drivers[key] = startWatching(t, program, cluster.FindLeader(0).ClientAddress, key)
		}
		interfere()
		for key, d := range drivers {
			setBalance(t, observer, key, changedBalance)
			require.Contains(t, []string{"aborted", "failed"}, d.exchangeLine("commit"), "%s after %s", key, name)
			requireBalance(t, observer, key, changedBalance)
		}
	}
	var stopOverload func()
	requireConflict("an overload", func() { stopOverload = startOverload(t, cluster, slot.MakeKey(0, "")) }, func() { stopOverload() })
	requireConflict("a handover", cluster.WaitUntilReady, func() { cluster.RunCLI("shard", "transfer-leadership", "0") })
	requireConflict("a restart", cluster.WaitUntilReady, func() { cluster.Restart(cluster.FindFollowers(1)[0]) })
	requireConflict("a migration", cluster.WaitUntilReady, func() { cluster.Migrate(movingSlots, 1) })
}

func TestNodeRedisKeepsItsWatchOnAPausedLeader(t *testing.T) {
	t.Parallel()
	installNodePackages(t)
	cluster, key := clustertest.Start(t, clustertest.Options{ShardCount: 2}), slot.MakeKey(0, "wallet")
	observer := cluster.NewClient()
	setBalance(t, observer, key, initialBalance)
	leader := cluster.FindLeader(0)
	d := startWatching(t, []string{"node", "node/watch.js", "node-redis"}, leader.ClientAddress, key)
	setBalance(t, observer, key, changedBalance)
	cluster.Pause(leader)
	successor := cluster.FindLeader(0, leader)
	cluster.Resume(leader)
	require.Contains(t, []string{"aborted", "failed"}, d.exchangeLine("commit"))
	requireBalance(t, cluster.NewNodeClient(successor), key, changedBalance)
}

// startValkeyCluster returns a client of one Valkey node that owns all slots.
func startValkeyCluster(t *testing.T) *redis.Client {
	var ports []string
	for _, listener := range []net.Listener{listenOnLoopback(t), listenOnLoopback(t)} {
		ports = append(ports, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
		require.NoError(t, listener.Close())
	}
	server := exec.CommandContext(t.Context(), "valkey-server", "--bind", valkeyHost, "--cluster-announce-ip", valkeyHost,
		"--port", ports[0], "--cluster-port", ports[1], "--dir", t.TempDir(), "--cluster-enabled", "yes", "--save", "")
	require.NoError(t, server.Start())
	client := redis.NewClient(&redis.Options{Addr: net.JoinHostPort(valkeyHost, ports[0])})
	t.Cleanup(func() { _, _ = client.Close(), server.Wait() })
	clustertest.WaitUntil(t, "Valkey has all slots", func() error { return client.ClusterAddSlotsRange(t.Context(), 0, slot.Count-1).Err() })
	return client
}

// valkeyHost is used by no other test and by no outgoing connection, so its free ports stay free.
const valkeyHost = "127.0.77.1"

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", valkeyHost+":0")
	require.NoError(t, err)
	return listener
}

// No server can prevent this, so docs/clients.md tells the users of these clients to use scripts.
func TestIoredisAndRedisPyDropWatchAfterADisconnectFromValkey(t *testing.T) {
	t.Parallel()
	installNodePackages(t)
	valkey := startValkeyCluster(t)
	for _, library := range []string{"ioredis", "redis-py"} {
		setBalance(t, valkey, library, initialBalance)
		d := startWatching(t, watchPrograms[library], valkey.Options().Addr, library)
		require.NoError(t, valkey.ClientKillByFilter(t.Context(), "TYPE", "normal").Err())
		setBalance(t, valkey, library, changedBalance)
		require.Equal(t, "committed", d.exchangeLine("commit"), library)
		requireBalance(t, valkey, library, "70")
	}
}
