//go:build extended

package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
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
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	routerFaultCount = flag.Int("router-faults", 5, "leader faults in the test of a router, each of which follows two cutovers")
	routerTimeout    = flag.String("router-timeout", "30s", "--request-timeout of that router; the default asserts no timing")
)

const (
	lastRoutedSlot = 99
	sharedTagCount = 4
)

// routedClient is one library on default options. It runs these operations, and returns their results as text:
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
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	address := cluster.StartRouter("--request-timeout", *routerTimeout).ClientAddress
	clients := startRoutedClients(t, address)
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
		fault.inject(leader)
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
		assert.Equal(t, fmt.Sprint(count), cluster.ConnectNode(address).Get(t.Context(), tag+"balance").Val())
	}
}

func findRoutedTag(prefix string) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%s:%d}", prefix, number); slot.HashKey([]byte(tag)) <= lastRoutedSlot {
			return tag
		}
	}
}

func startRoutedClients(t *testing.T, address string) (clients []*routedClient) {
	programs := map[string][]string{
		"ioredis": {"node", "node/routed.js", "ioredis"}, "node-redis": {"node", "node/routed.js", "node-redis"},
		"redis-py": {getPython(), "python/routed.py"}, "phpredis": {"php", "php/routed.php"},
	}
	for _, library := range []string{"go-redis", "valkey-go", "ioredis", "node-redis", "redis-py", "phpredis"} {
		for _, mode := range []string{"standalone", "cluster"} {
			c := &routedClient{name: library + " " + mode, sharedTag: findRoutedTag(fmt.Sprint("shared", len(clients)%sharedTagCount))}
			switch ownTag := findRoutedTag(library + mode); library {
			case "go-redis":
				c.runOperation = connectRoutedGoRedis(t, mode == "cluster", address, ownTag, c.sharedTag)
			case "valkey-go":
				c.runOperation = connectRoutedValkeyGo(t, mode == "cluster", address, ownTag, c.sharedTag)
			default:
				d := startProcessDriver(t, programs[library][0], append(programs[library][1:], mode, address, ownTag, c.sharedTag)...)
				t.Cleanup(func() { _ = d.process.Wait() }) // The end of the test's context has killed it.
				c.runOperation = func(name string) string { return d.exchangeLine(name) }
			}
			clients = append(clients, c)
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

func connectRoutedGoRedis(t *testing.T, isCluster bool, address, ownTag, sharedTag string) func(string) string {
	client := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{address}, IsClusterMode: isCluster})
	t.Cleanup(func() { client.Close() })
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

func connectRoutedValkeyGo(t *testing.T, isCluster bool, address, ownTag, sharedTag string) func(string) string {
	client, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{address}, ForceSingleClient: !isCluster})
	require.NoError(t, err)
	t.Cleanup(client.Close)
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
