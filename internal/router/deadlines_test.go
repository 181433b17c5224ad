package router_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestOutageDoesNotMakeGoRedisResendAPipeline(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client := redis.NewClient(&redis.Options{Addr: r.address, ReadTimeout: 3 * time.Second})
	defer client.Close()
	// In real time, as under the race detector, the CPU time of a long pipeline would count too.
	windowCount := 2
	if simulator.IsActive() {
		windowCount = 20
	}
	largeValue := strings.Repeat("v", 100_000)
	for _, test := range []struct {
		name         string
		commandCount int
		buildCommand func(key string) []any
	}{
		{"many commands", windowCount * router.MaxQueuedCount, func(key string) []any { return []any{"EXISTS", key} }},
		{"many bytes", 200, func(key string) []any { return []any{"SET", key, largeValue} }},
		{"blocking commands", 40, func(key string) []any { return []any{"BLPOP", key + "list", "0.001"} }},
		{"cluster-wide commands", 20, func(string) []any { return []any{"SCAN", 0, "COUNT", 1} }},
	} {
		runPipeline := func(firstCount int64) (time.Duration, error) {
			pipeline := client.Pipeline()
			first := pipeline.Incr(t.Context(), "{a}"+test.name)
			for index := range test.commandCount {
				pipeline.Do(t.Context(), test.buildCommand(fmt.Sprint("key", index))...)
			}
			last, start := pipeline.Incr(t.Context(), "{a}"+test.name), time.Now()
			_, err := pipeline.Exec(t.Context())
			require.Equal(t, []int64{firstCount, firstCount + 1}, []int64{first.Val(), last.Val()}, test.name)
			return time.Since(start), err
		}
		healthyDuration, err := runPipeline(1)
		require.True(t, err == nil || errors.Is(err, redis.Nil), "%s: %v", test.name, err)
		resume := r.pauseShard()
		duration, err := runPipeline(3)
		resume()
		require.Error(t, err, test.name)
		requireVirtualDurationBelow(t, duration-healthyDuration, shardclient.DefaultTimeout*5/4, test.name)
	}
}

func TestBulkLoadMayOutlastTheRequestTimeout(t *testing.T) {
	client := startTwoShards(t, router.Config{}).connectClient()
	for commandCount, duration := 20_000, time.Duration(0); duration < 2*shardclient.DefaultTimeout; commandCount *= 2 {
		start := time.Now()
		client.requireExchange(slices.Repeat([]string{"SET {a}k v", "+OK"}, commandCount)...)
		duration = time.Since(start)
	}
}

func TestCommandBehindALongBlockOutlastsAFailover(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client, leader := r.connectClient(), r.cluster.FindLeader(0)
	client.sendCommands("INCR {b}k", "BLPOP {a}list 0", "INCR {b}k")
	time.Sleep(2 * shardclient.DefaultTimeout)
	r.cluster.Pause(leader)
	defer r.cluster.Resume(leader)
	r.connectClient().requireExchange("RPUSH {a}list v", ":1")
	client.requireReplies(":1", "*2...", ":2")
}
