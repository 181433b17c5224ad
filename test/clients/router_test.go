//go:build extended

package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	routerFaultCount = flag.Int("router-faults", 5, "leader faults in the test of a router, each of which follows two cutovers")
	routerTimeout    = flag.String("router-timeout", "30s", "--request-timeout of that router; the default asserts no timing")
	clientTimeout    = flag.Duration("client-timeout", 0, "the timeout of that router's clients; 0 keeps each library's default")
)

const (
	lastRoutedSlot = 99
	sharedTagCount = 8
	// pooledCallerCount goroutines share the connection pool of a Go client.
	pooledCallerCount = 4
)

// routedClient is one library on default options, except for clientTimeout. It runs these operations, and returns their results as text:
//
//   - increment: INCR of its own counter.
//   - pipeline: LLEN, RPUSH, LLEN and RPUSH of its own list, without waiting for a reply.
//   - purchase: WATCH and GET of a shared balance, and a transaction that sets it to one more. The result is "committed" or "aborted".
type routedClient struct {
	name, sharedTag string
	runOperation    func(name string) string
	roundCount      atomic.Int64
	purchaseCount   int
	maxDuration     time.Duration
}

func (c *routedClient) runRounds(ctx context.Context, t *testing.T) {
	run := func(name string) string {
		start := time.Now()
		result := c.runOperation(name)
		if c.roundCount.Load() > 0 {
			c.maxDuration = max(c.maxDuration, time.Since(start))
		}
		return result
	}
	for round := 0; ctx.Err() == nil && !t.Failed(); round = int(c.roundCount.Add(1)) {
		assert.Equal(t, fmt.Sprint(round+1), run("increment"), c.name)
		assert.Equal(t, fmt.Sprint(2*round, 2*round+1, 2*round+1, 2*round+2), run("pipeline"), c.name)
		if result := run("purchase"); result != "aborted" && assert.Equal(t, "committed", result, c.name) {
			c.purchaseCount++
		}
	}
}

func TestStockClientsSeeNoFaultThroughARouter(t *testing.T) {
	installNodePackages(t)
	t.Run("plaintext", func(t *testing.T) { runRoutedFaults(t, "") })
	t.Run("TLS", func(t *testing.T) {
		directory := t.TempDir()
		require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
		runRoutedFaults(t, filepath.Join(directory, auth.AuthorityFileName), "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"))
	})
}

// runRoutedFaults also replaces the router's process before and during each fault. authorityFile is empty without TLS.
func runRoutedFaults(t *testing.T, authorityFile string, routerArgs ...string) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	router := cluster.StartRouter(append(routerArgs, "--request-timeout", *routerTimeout)...)
	clients := startRoutedClients(t, router.ClientAddress, authorityFile)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, c := range clients {
		running.Go(func() { c.runRounds(ctx, t) })
	}
	waitForProgress := func() {
		for _, c := range clients {
			expectedCount := c.roundCount.Load() + 1
			clustertest.WaitUntil(t, c.name+" proceeds", func() error {
				if c.roundCount.Load() < expectedCount && !t.Failed() {
					return errors.New("its round has not ended")
				}
				return nil
			})
		}
	}

	type processAction = func(...*clustertest.Process)
	faults := []struct{ inject, heal processAction }{
		{func(...*clustertest.Process) { cluster.RunCLI("shard", "transfer-leadership", "0") }, func(...*clustertest.Process) {}},
		{cluster.Stop, cluster.Start},
		{cluster.Kill, cluster.Start},
		{cluster.Pause, cluster.Resume},
		{cluster.Isolate, func(...*clustertest.Process) { cluster.Network.Heal() }},
	}
	waitForProgress()
	for index := 0; index < *routerFaultCount && !t.Failed(); index++ {
		for _, destination := range []int{1, 0} {
			cluster.Migrate(fmt.Sprint("0-", lastRoutedSlot), destination)
		}
		fault, leader := faults[index%len(faults)], cluster.FindLeader(0)
		cluster.ReplaceRouter(router)
		fault.inject(leader)
		cluster.ReplaceRouter(router)
		waitForProgress()
		fault.heal(leader)
		cluster.WaitUntilReady()
	}
	stop()
	running.Wait()

	purchaseCounts := map[string]int{}
	for _, c := range clients {
		purchaseCounts[c.sharedTag] += c.purchaseCount
		assert.NotZero(t, c.purchaseCount, c.name)
		t.Logf("%s: %d rounds, %d purchases, longest operation %v", c.name, c.roundCount.Load(), c.purchaseCount, c.maxDuration)
	}
	for tag, count := range purchaseCounts {
		assert.Equal(t, fmt.Sprint(count), cluster.NewClient().Get(t.Context(), tag+"balance").Val())
	}
}

func findRoutedTag(prefix string) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%s:%d}", prefix, number); slot.HashKey([]byte(tag)) <= lastRoutedSlot {
			return tag
		}
	}
}

func startRoutedClients(t *testing.T, address, authorityFile string) (clients []*routedClient) {
	credentials, err := auth.ClientOptions{AuthorityFile: authorityFile}.Load()
	require.NoError(t, err)
	programs := map[string][]string{
		"ioredis": {"node", "node/routed.js", "ioredis"}, "node-redis": {"node", "node/routed.js", "node-redis"},
		"redis-py": {getPython(), "python/routed.py"}, "phpredis": {"php", "php/routed.php"},
	}
	for _, library := range []string{"go-redis", "valkey-go", "ioredis", "node-redis", "redis-py", "phpredis"} {
		for _, mode := range []string{"standalone", "cluster"} {
			var bindKeys func(ownTag, sharedTag string) func(string) string
			callerCount := pooledCallerCount
			switch library {
			case "go-redis":
				client := redis.NewUniversalClient(&redis.UniversalOptions{
					Addrs: []string{address}, IsClusterMode: mode == "cluster", TLSConfig: credentials.TLS,
					ReadTimeout: *clientTimeout, WriteTimeout: *clientTimeout,
				})
				t.Cleanup(func() { client.Close() })
				bindKeys = func(ownTag, sharedTag string) func(string) string {
					return bindRoutedGoRedis(t, client, ownTag, sharedTag)
				}
			case "valkey-go":
				client, err := valkey.NewClient(valkey.ClientOption{
					InitAddress: []string{address}, ForceSingleClient: mode != "cluster", TLSConfig: credentials.TLS, ConnWriteTimeout: *clientTimeout,
				})
				require.NoError(t, err)
				t.Cleanup(client.Close)
				bindKeys = func(ownTag, sharedTag string) func(string) string {
					return bindRoutedValkeyGo(t, client, ownTag, sharedTag)
				}
			default:
				callerCount, bindKeys = 1, func(ownTag, sharedTag string) func(string) string {
					args := []string{mode, address, ownTag, sharedTag, authorityFile, fmt.Sprint(clientTimeout.Seconds())}
					d := startProcessDriver(t, programs[library][0], append(programs[library][1:], args...)...)
					t.Cleanup(func() { _ = d.process.Wait() }) // The end of the test's context has killed it.
					return func(name string) string { return d.exchangeLine(name) }
				}
			}
			for index := range callerCount {
				sharedTag := findRoutedTag(fmt.Sprint("shared", len(clients)%sharedTagCount))
				c := &routedClient{name: fmt.Sprint(library, " ", mode, " ", index), sharedTag: sharedTag}
				c.runOperation, clients = bindKeys(findRoutedTag(fmt.Sprint(library, mode, index)), c.sharedTag), append(clients, c)
			}
		}
	}
	return clients
}

func formatRoutedResult(result any, err error) string {
	switch {
	case errors.Is(err, redis.TxFailedErr), valkey.IsValkeyNil(err):
		return "aborted"
	case err != nil:
		return "failed: " + err.Error()
	default:
		return strings.Trim(fmt.Sprint(result), "[]")
	}
}

func bindRoutedGoRedis(t *testing.T, client redis.UniversalClient, ownTag, sharedTag string) func(string) string {
	ctx, list, balance := t.Context(), ownTag+"list", sharedTag+"balance"
	return func(name string) string {
		switch name {
		case "increment":
			return formatRoutedResult(client.Incr(ctx, ownTag+"counter").Result())
		case "pipeline":
			p := client.Pipeline()
			replies := []*redis.IntCmd{p.LLen(ctx, list), p.RPush(ctx, list, "a"), p.LLen(ctx, list), p.RPush(ctx, list, "b")}
			_, err := p.Exec(ctx)
			return formatRoutedResult([]int64{replies[0].Val(), replies[1].Val(), replies[2].Val(), replies[3].Val()}, err)
		}
		return formatRoutedResult("committed", client.Watch(ctx, func(tx *redis.Tx) error {
			value, err := tx.Get(ctx, balance).Int()
			if err == nil || errors.Is(err, redis.Nil) {
				_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, balance, value+1, 0).Err() })
			}
			return err
		}, balance))
	}
}

func bindRoutedValkeyGo(t *testing.T, client valkey.Client, ownTag, sharedTag string) func(string) string {
	ctx, list, balance, b := t.Context(), ownTag+"list", sharedTag+"balance", client.B()
	return func(name string) string {
		switch name {
		case "increment":
			return formatRoutedResult(client.Do(ctx, b.Incr().Key(ownTag+"counter").Build()).AsInt64())
		case "pipeline":
			var results []string
			for _, reply := range client.DoMulti(ctx, b.Llen().Key(list).Build(), b.Rpush().Key(list).Element("a").Build(),
				b.Llen().Key(list).Build(), b.Rpush().Key(list).Element("b").Build()) {
				results = append(results, formatRoutedResult(reply.AsInt64()))
			}
			return strings.Join(results, " ")
		}
		return formatRoutedResult("committed", client.Dedicated(func(watcher valkey.DedicatedClient) error {
			err := watcher.Do(ctx, b.Watch().Key(balance).Build()).Error()
			if err != nil {
				return err
			}
			value, err := watcher.Do(ctx, b.Get().Key(balance).Build()).AsInt64()
			if err != nil && !valkey.IsValkeyNil(err) {
				return err
			}
			return watcher.DoMulti(ctx, b.Multi().Build(), b.Set().Key(balance).Value(fmt.Sprint(value+1)).Build(), b.Exec().Build())[2].Error()
		}))
	}
}
