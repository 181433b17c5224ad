package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// BenchmarkLargeCommands runs commands that read whole values of largeCount
// elements, before and after a checkpoint moves those from the cache to Pebble.
func BenchmarkLargeCommands(b *testing.B) {
	executor := commandtest.NewExecutor(b)
	members := makeMembers(0, largeCount)
	fill(executor, "hset", "{t}hash", members)
	fill(executor, "rpush", "{t}list", members)
	fill(executor, "sadd", "{t}a", members)
	fill(executor, "sadd", "{t}b", makeMembers(largeCount/2, largeCount))
	executor.Do("set", "{t}string", strings.Join(members, ""))
	for _, location := range []string{"cache", "pebble"} {
		for _, commandLine := range []string{
			"hgetall {t}hash", "hscan {t}hash 0 count 100", "lrange {t}list 0 -1", "lrange {t}list 0 99", "lpos {t}list x",
			"sintercard 2 {t}a {t}b", "sinter {t}a {t}b", "srandmember {t}a", "get {t}string", "bitcount {t}string", "bitpos {t}string 1",
		} {
			args := commandtest.ToArguments(strings.Fields(commandLine)...)
			b.Run(location+"/"+commandLine, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, executor.Execute(args))
					require.NoError(b, executor.Context.Reply.Drain(func([]byte) error { return nil }))
				}
			})
		}
		storagetest.Flush(b, executor.Store)
	}
}

// BenchmarkDrainSet pops a whole set, so that picks meet ever more tombstones.
func BenchmarkDrainSet(b *testing.B) {
	executor := commandtest.NewExecutor(b)
	pop := commandtest.ToArguments("spop", "s")
	var slowest time.Duration
	for b.Loop() {
		fill(executor, "sadd", "s", makeMembers(0, largeCount))
		for range largeCount {
			start := time.Now()
			require.NoError(b, executor.Execute(pop))
			slowest = max(slowest, time.Since(start))
			executor.Context.Reply.Reset()
		}
	}
	b.ReportMetric(float64(slowest.Microseconds()), "slowest-µs")
}

// BenchmarkChurnedSet lists a set of 100 members after every 100 replacements.
func BenchmarkChurnedSet(b *testing.B) {
	executor := commandtest.NewExecutor(b)
	for first := 0; b.Loop(); first += 100 {
		fill(executor, "sadd", "s", makeMembers(first+100, 100))
		fill(executor, "srem", "s", makeMembers(first, 100))
		executor.DoRaw("smembers", "s")
	}
}
