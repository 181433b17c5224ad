package command_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// benchmarkCommands cycles through commands on the slot of "{p}", discarding their effects.
func benchmarkCommands(b *testing.B, executor *commandtest.Executor, commands ...[][]byte) {
	storagetest.Flush(b, executor.Store)
	c, overlay, id := executor.Context, executor.Store.NewOverlay(), slot.HashKey([]byte("{p}"))
	c.Txn = &storage.Txn{Scheduler: executor}
	defer func() { c.Txn.End() }()
	row, err := command.Lookup(commands[0])
	require.NoError(b, err)
	effectBytes := 0
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		c.Reset()
		c.Reply.Reset()
		overlay.Begin(c.Txn, id)
		if err := c.Run(row, commands[index%len(commands)]); err != nil {
			b.Fatal(err)
		}
		effectBytes += len(c.Txn.GetEffects())
	}
	b.ReportMetric(float64(effectBytes)/float64(b.N), "effect-bytes/op")
}

func BenchmarkPurchaseScript(b *testing.B) {
	executor := commandtest.NewExecutor(b)
	executor.Do("hset", "{p}items", "coins", "1000000", "sword", "3", "shield", "1")
	sha := executor.Do("script", "load", `
		local price = tonumber(ARGV[1])
		if tonumber(redis.call('HGET', KEYS[1], 'coins')) < price then return -1 end
		local coins = redis.call('HINCRBY', KEYS[1], 'coins', '-' .. ARGV[1])
		redis.call('HINCRBY', KEYS[1], ARGV[2], 1)
		redis.call('SET', KEYS[2], ARGV[3])
		return coins`)
	benchmarkCommands(b, executor, commandtest.ToArguments("evalsha", sha, "2", "{p}items", "{p}receipt", "25", "sword", strings.Repeat("r", 256)))
}

func BenchmarkLeaderboard(b *testing.B) {
	const memberCount = 100_000
	random, executor := rand.New(rand.NewPCG(1, 1)), commandtest.NewExecutor(b)
	pickMember := func() string { return "player:" + strconv.Itoa(10_000_000+random.IntN(memberCount)) }
	for range 3 * memberCount / 1000 {
		words := []string{"zadd", "{p}"}
		for range 1000 {
			words = append(words, strconv.Itoa(random.IntN(100_000)), pickMember())
		}
		executor.Do(words...)
	}
	for _, template := range []string{"zincrby {p} 25 MEMBER", "zscore {p} MEMBER", "zrevrank {p} MEMBER", "zrevrange {p} 0 9 withscores"} {
		commands := make([][][]byte, 1000)
		for index := range commands {
			commands[index] = commandtest.ToArguments(strings.Fields(strings.Replace(template, "MEMBER", pickMember(), 1))...)
		}
		b.Run(strings.Fields(template)[0], func(b *testing.B) { benchmarkCommands(b, executor, commands...) })
	}
}
