//go:build extended

package importexport

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	playerCountFlag = flag.Int("players", 100, "players of about 200 kB in TestSwitchOfPlayers")
	writeRateFlag   = flag.Int("write-rate", 5000, "writes a second at the source of TestSwitchOfPlayers")
)

const itemCount, sessionCount = 1200, 20

func makeItem(random *rand.Rand) string {
	return fmt.Sprintf(`{"id":"%016x%016x","kind":"weapon","level":%d,"bound":false,"durability":%d,"source":"auction"}`,
		random.Uint64(), random.Uint64(), random.IntN(100), random.IntN(1000))
}

func runForEachPlayer(t *testing.T, run func(tag string, random *rand.Rand) error) {
	var group errgroup.Group
	group.SetLimit(8)
	for player := range *playerCountFlag {
		group.Go(func() error { return run(fmt.Sprintf("{p%d}", player), rand.New(rand.NewPCG(uint64(player), 0))) })
	}
	require.NoError(t, group.Wait())
}

func loadPlayers(t *testing.T, client *redis.ClusterClient) {
	ctx := t.Context()
	runForEachPlayer(t, func(tag string, random *rand.Rand) error {
		pipeline, items := client.Pipeline(), make([]any, 0, 2*itemCount)
		for index := range itemCount {
			items = append(items, index, makeItem(random))
		}
		pipeline.HSet(ctx, tag+"items", items...)
		pipeline.RPush(ctx, tag+"mail", items[:100]...)
		for index := range sessionCount {
			pipeline.Set(ctx, fmt.Sprint(tag, "session", index), makeItem(random), 24*time.Hour)
			pipeline.ZAdd(ctx, "{global}leaderboard", redis.Z{Member: fmt.Sprint(tag, index), Score: random.Float64()})
			pipeline.XAdd(ctx, &redis.XAddArgs{Stream: "{global}events", Values: []any{"player", tag}})
		}
		_, err := pipeline.Exec(ctx)
		return err
	})
}

// startPlayerTraffic sends half of the writes to 1% of the players. stop returns the rate that it has reached.
func startPlayerTraffic(t *testing.T, client *redis.ClusterClient) (stop func() float64) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	var writeCount atomic.Int64
	startedAt := time.Now()
	group.Go(func() {
		const interval, writesPerPlayer = 20 * time.Millisecond, 10
		random, ticker := rand.New(rand.NewPCG(1, 1)), time.NewTicker(interval)
		for ; ctx.Err() == nil; <-ticker.C {
			pipeline := client.Pipeline()
			for range *writeRateFlag / int(time.Second/interval) / writesPerPlayer {
				tag := fmt.Sprintf("{p%d}", random.IntN([]int{*playerCountFlag, *playerCountFlag/100 + 1}[random.IntN(2)]))
				for range 3 {
					pipeline.HSet(ctx, tag+"items", random.IntN(itemCount), makeItem(random))
				}
				pipeline.HDel(ctx, tag+"items", strconv.Itoa(random.IntN(itemCount)))
				pipeline.Incr(ctx, tag+"coins")
				pipeline.RPush(ctx, tag+"mail", makeItem(random))
				pipeline.LPop(ctx, tag+"mail")
				pipeline.Expire(ctx, fmt.Sprint(tag, "session", random.IntN(sessionCount)), 24*time.Hour)
				pipeline.ZIncrBy(ctx, "{global}leaderboard", 1, fmt.Sprint(tag, random.IntN(sessionCount)))
				pipeline.XAdd(ctx, &redis.XAddArgs{Stream: "{global}events", Values: []any{"player", tag}})
			}
			commands, _ := pipeline.Exec(ctx) // The final state of the source is what the test expects.
			writeCount.Add(int64(len(commands)))
		}
	})
	t.Cleanup(func() { cancel(); group.Wait() })
	return func() float64 { cancel(); return float64(writeCount.Load()) / time.Since(startedAt).Seconds() }
}

// requireSamePlayers reads every key of both sides with a stock client.
func requireSamePlayers(t *testing.T, source, destination *redis.ClusterClient) {
	ctx := t.Context()
	compare := func(addReads func(redis.Pipeliner)) error {
		var replies [2][]string
		for side, client := range []*redis.ClusterClient{source, destination} {
			commands, _ := client.Pipelined(ctx, func(p redis.Pipeliner) error { addReads(p); return nil })
			for _, command := range commands {
				if err := command.Err(); err != nil && !errors.Is(err, redis.Nil) {
					return err
				}
				replies[side] = append(replies[side], command.String())
			}
		}
		if !slices.Equal(replies[0], replies[1]) {
			return fmt.Errorf("the replies differ in the pipeline that starts with %.100s", replies[0][0])
		}
		return nil
	}
	runForEachPlayer(t, func(tag string, _ *rand.Rand) error {
		return compare(func(p redis.Pipeliner) {
			p.HGetAll(ctx, tag+"items")
			p.LRange(ctx, tag+"mail", 0, -1)
			p.Get(ctx, tag+"coins")
			for index := range sessionCount {
				p.Get(ctx, fmt.Sprint(tag, "session", index))
				p.Do(ctx, "pexpiretime", fmt.Sprint(tag, "session", index))
			}
		})
	})
	const pageLength = 10_000
	for first := int64(0); first < source.ZCard(ctx, "{global}leaderboard").Val()+pageLength; first += pageLength {
		require.NoError(t, compare(func(p redis.Pipeliner) { p.ZRangeWithScores(ctx, "{global}leaderboard", first, first+pageLength-1) }))
	}
	for start := "-"; ; {
		require.NoError(t, compare(func(p redis.Pipeliner) { p.XRangeN(ctx, "{global}events", start, "+", pageLength) }))
		page := source.XRangeN(ctx, "{global}events", start, "+", pageLength).Val()
		if len(page) == 0 {
			break
		}
		start = "(" + page[len(page)-1].ID
	}
	requireKeyCount(t, destination, source.DBSize(ctx).Val())
}

// TestSwitchOfPlayers imports four shards under writes with two importers, kills one while it loads, and logs the write pause.
func TestSwitchOfPlayers(t *testing.T) {
	t.Parallel()
	const shardCount, timeout = 4, time.Hour
	primaries, source := startSourceCluster(t, shardCount)
	loadPlayers(t, source)
	var sourceBytes int64
	for _, primary := range primaries {
		usedBytes, err := strconv.ParseInt(primary.InfoMap(t.Context(), "memory").Item("Memory", "used_memory"), 10, 64)
		require.NoError(t, err)
		sourceBytes += usedBytes
	}
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: shardCount})
	stopTraffic, startedAt := startPlayerTraffic(t, source), time.Now()
	killed := startImport(t, cluster, primaries[0].address)
	live := killed.startSecondImporter()
	waitUntil := func(importer *liveImport, pattern string, slotSetCount int) {
		t.Helper()
		require.NoError(t, clock.Retry(t.Context(), timeout, 100*time.Millisecond, func() error {
			linesByName := map[string]string{}
			for line := range strings.Lines(importer.readLog()) {
				name, rest, _ := strings.Cut(line, ":")
				linesByName[name] = rest
			}
			matchCount := 0
			for _, line := range linesByName {
				if regexp.MustCompile(pattern).MatchString(line) {
					matchCount++
				}
			}
			if matchCount < slotSetCount {
				return fmt.Errorf("the last lines are %q, expected %d with %q", linesByName, slotSetCount, pattern)
			}
			return nil
		}))
	}
	waitUntil(killed, `[3-9]\d% loading|following`, 1)
	waitUntil(live, "loading|following", 1)
	killed.kill()
	waitUntil(live, "ready to finish", shardCount)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", live.process.Process.Pid))
	require.NoError(t, err)
	t.Logf("%d MB in %d keys were ready after %s, with %s", sourceBytes/1e6, source.DBSize(t.Context()).Val(), time.Since(startedAt).Round(time.Second), regexp.MustCompile(`VmHWM:.*`).Find(status))

	pausedAt := time.Now()
	for _, primary := range primaries {
		primary.run(t, "client", "pause", timeout.Milliseconds(), "write")
	}
	writeRate := stopTraffic()
	result := clustertest.RunCommand(t, append(slices.Clone(live.args), "--finish")...)
	t.Logf("the pause took %s after %.0f writes a second; %s", time.Since(pausedAt).Round(10*time.Millisecond), writeRate, result.Stdout)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NoError(t, live.process.Wait())
	require.NotContains(t, killed.readLog()+live.readLog(), "warning")
	requireSamePlayers(t, source, live.destination)
	for _, primary := range primaries {
		primary.kill() // The last pipeline of the traffic is still paused.
	}
}
