package command_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

var hotCommands = []struct {
	commandLine    string
	operationCount int
}{
	{"get {player}profile", 0},
	{"set {player}profile " + strings.Repeat("x", 256), 1},
	{"set {player}login token ex 3600", 1},
	{"incrby {player}wallet 5", 1},
	{"hget {player}inventory item-15", 0},
	{"hincrby {player}inventory item-15 1", 1},
	{"hgetall {player}inventory", 0},
	{"hget {player}large " + makeMembers(7, 1)[0], 0},
	{"hset {player}large " + makeMembers(7, 1)[0] + " 1", 1},
	{"rpush {player}receipts " + strings.Repeat("x", 64), 2},
	{"ltrim {player}receipts -99 -1", 2},
	{"lindex {player}receipts 5", 0},
	{"sismember {player}friends 5", 0},
}

// newHotRunner returns a function that looks up and runs commandLine, and
// discards its effects, so that storage's apply path is not measured.
func newHotRunner(t testing.TB, commandLine string) (run func() effects.Effects) {
	executor := commandtest.NewExecutor(t)
	for _, item := range strings.Fields("0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19") {
		executor.Do("hset", "{player}inventory", "item-"+item, item)
		executor.Do("sadd", "{player}friends", item)
	}
	fill(executor, "hset", "{player}large", makeMembers(0, 100))
	fill(executor, "rpush", "{player}receipts", makeMembers(0, 100))
	executor.Do("mset", "{player}profile", strings.Repeat("x", 256), "{player}wallet", "1000")
	executor.Do("set", "{player}login", "token", "ex", "1800")

	c, overlay, args := executor.Context, executor.Store.NewOverlay(), commandtest.ToArguments(strings.Fields(commandLine)...)
	c.Txn = &storage.Txn{}
	t.Cleanup(c.Txn.End)
	return func() effects.Effects {
		var id slot.ID
		row, err := command.Lookup(args)
		if err == nil {
			id, _, err = row.FindSlot(args)
		}
		c.Reset()
		c.Reply.Reset()
		if overlay.Begin(c.Txn, id); err != nil || c.Run(row, args) != nil {
			t.Fatalf("%s failed", commandLine)
		}
		return c.Txn.GetEffects()
	}
}

func TestHotCommandsDoNotAllocateAndWriteFewKeys(t *testing.T) {
	for _, hot := range hotCommands {
		run := newHotRunner(t, hot.commandLine)
		operationCount := 0
		for range run().IterateOperations() {
			operationCount++
		}
		require.Equal(t, hot.operationCount, operationCount, hot.commandLine)
		// The count includes the store's background goroutines. An allocation of the command is in both measurements.
		countAllocations := func() float64 { return testing.AllocsPerRun(100, func() { run() }) }
		require.Zero(t, min(countAllocations(), countAllocations()), hot.commandLine)
	}
}

func BenchmarkHotCommands(b *testing.B) {
	for _, hot := range hotCommands {
		b.Run(strings.Join(strings.Fields(hot.commandLine)[:2], "_"), func(b *testing.B) {
			run := newHotRunner(b, hot.commandLine)
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
