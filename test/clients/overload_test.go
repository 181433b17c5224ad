package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"

	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	overloadedTag = "{overloaded}"
	// overloadConnectionCount scripts of 2 ms on average take about twice the time for which a request may be queued.
	overloadConnectionCount = 450
	pipelineLength          = 24
	busyScript              = `
local function get_micros() local now = redis.call('TIME') return now[1] * 1e6 + now[2] end
local deadline = get_micros() + ARGV[1]
while get_micros() < deadline do end
return 1`
)

// A pattern has E for each run of executed commands of a request, and R for each run of refused ones.
// A client that repeats a whole pipeline after ER would duplicate a write.
var requestKinds = map[string]struct {
	keyCount         int
	expectedPatterns []string
}{"command": {1, []string{"E", "R"}}, "pipeline": {pipelineLength, []string{"ER", "R"}}, "transaction": {2, []string{"E", "R"}}}

// incrementFunc increments keys in one request of the given kind, and returns the reply or the error for each.
type incrementFunc func(kind string, keys []string) []string

// startOverload keeps the tag of key locked by more scripts than the leader can run.
func startOverload(t *testing.T, cluster *clustertest.Cluster, key string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	pool, firstAddress := &respclient.Pool{}, cluster.FindLeader(0).ClientAddress
	var connections sync.WaitGroup
	for range overloadConnectionCount {
		connections.Go(func() {
			for address := firstAddress; ctx.Err() == nil; {
				err := pool.WithConnection(ctx, address, func(connection *respclient.Connection) error {
					_, err := connection.Do(ctx, "EVAL", busyScript, 1, key, 1000+rand.IntN(2000))
					return err
				})
				// A stall of the machine can change the leader.
				if movedTo, isMoved := resp.ParseMoved(fmt.Sprint(err)); isMoved {
					address = movedTo
				}
				// Without a random delay, the same positions in the queue would be served in every round.
				time.Sleep(rand.N(100 * time.Millisecond))
			}
		})
	}
	return func() {
		cancel()
		connections.Wait()
		pool.Close()
	}
}

// runOverloadScenario increments new keys with each kind of request until it has seen the expected patterns.
// Then each key must hold 1 if the client reported that, and must not exist otherwise.
func runOverloadScenario(t *testing.T, libraries map[string]func(t *testing.T, seed string) incrementFunc) {
	cluster := clustertest.Start(t, clustertest.Options{})
	stopOverload := startOverload(t, cluster, overloadedTag)
	defer stopOverload()
	var replyByKey sync.Map
	var subtests sync.WaitGroup
	for library, connect := range libraries {
		for kind, request := range requestKinds {
			subtests.Go(func() {
				t.Run(library+"/"+kind, func(t *testing.T) {
					increment, missing, round := connect(t, cluster.GetSeed()), slices.Clone(request.expectedPatterns), 0
					clustertest.WaitUntil(t, "all outcomes have occurred", func() error {
						round++
						var keys []string
						for index := range request.keyCount {
							keys = append(keys, fmt.Sprintf("%s:%s:%s:%d:%d", overloadedTag, library, kind, round, index))
						}
						if kind == "pipeline" && round%2 == 0 {
							keys[0] = "{idle}" + keys[0] // The pipeline then starts at once, and its rest is queued.
						}
						replies, pattern := increment(kind, keys), ""
						require.Len(t, replies, len(keys))
						for index, reply := range replies {
							replyByKey.Store(keys[index], reply)
							if reply == "1" {
								pattern += "E"
							} else {
								require.Contains(t, reply, "the shard is overloaded")
								pattern += "R"
							}
						}
						pattern = string(slices.Compact([]byte(pattern)))
						require.True(t, kind != "transaction" || len(pattern) == 1, "a transaction returned %q", replies)
						if missing = slices.DeleteFunc(missing, func(expected string) bool { return expected == pattern }); len(missing) > 0 {
							return fmt.Errorf("missing outcomes: %s", strings.Join(missing, ", "))
						}
						return nil
					})
				})
			})
		}
	}
	subtests.Wait()
	stopOverload()
	observer := cluster.NewClient()
	for key, reply := range replyByKey.Range {
		var values []any
		clustertest.WaitUntil(t, "the overload has ended", func() (err error) {
			values, err = observer.MGet(t.Context(), key.(string)).Result()
			return err
		})
		if reply == "1" {
			require.Equal(t, "1", values[0], "key %s", key)
		} else {
			require.Nil(t, values[0], "key %s after the reply %q", key, reply)
		}
	}
}

func formatReply(reply int64, err error) string {
	if err != nil {
		return err.Error()
	}
	return strconv.FormatInt(reply, 10)
}

func connectGoRedis(t *testing.T, seed string) incrementFunc {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed}})
	t.Cleanup(func() { _ = client.Close() })
	return func(kind string, keys []string) (replies []string) {
		if kind == "command" {
			return []string{formatReply(client.Incr(t.Context(), keys[0]).Result())}
		}
		pipeline := client.Pipeline()
		if kind == "transaction" {
			pipeline = client.TxPipeline()
		}
		for _, key := range keys {
			pipeline.Incr(t.Context(), key)
		}
		commands, _ := pipeline.Exec(t.Context()) // Each command has its own error.
		for _, command := range commands {
			replies = append(replies, formatReply(command.(*redis.IntCmd).Result()))
		}
		return replies
	}
}

func connectValkeyGo(t *testing.T, seed string) incrementFunc {
	client := newValkeyClient(t, seed)
	increment := func(key string) valkey.Completed { return client.B().Incr().Key(key).Build() }
	return func(kind string, keys []string) (replies []string) {
		switch kind {
		case "command":
			return []string{formatReply(client.Do(t.Context(), increment(keys[0])).AsInt64())}
		case "pipeline":
			var commands valkey.Commands
			for _, key := range keys {
				commands = append(commands, increment(key))
			}
			for _, result := range client.DoMulti(t.Context(), commands...) {
				replies = append(replies, formatReply(result.AsInt64()))
			}
			return replies
		}
		values, err := client.DoMulti(t.Context(), client.B().Multi().Build(), increment(keys[0]), increment(keys[1]), client.B().Exec().Build())[3].AsIntSlice()
		if err != nil {
			values = make([]int64, len(keys))
		}
		return []string{formatReply(values[0], err), formatReply(values[1], err)}
	}
}

func TestGoClientsDuplicateNoWriteUnderOverload(t *testing.T) {
	runOverloadScenario(t, map[string]func(*testing.T, string) incrementFunc{"go-redis": connectGoRedis, "valkey-go": connectValkeyGo})
}
