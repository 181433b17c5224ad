package command_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

const (
	largeBoardCount = 100_000
	boardKey        = "{t}board"
)

// buildScatteredAdd returns a ZADD of count players with random scores and indexes in [first, end).
func buildScatteredAdd(random *rand.Rand, count, first, end int) []string {
	words := []string{"zadd", boardKey}
	for range count {
		words = append(words, strconv.Itoa(random.IntN(largeBoardCount)), formatPlayer(first+random.IntN(end-first)))
	}
	return words
}

func TestFastScatteredLoadWritesFewPages(t *testing.T) {
	const batchCount, batchLength = 100, 500
	executor, random := commandtest.NewExecutor(t), rand.New(rand.NewPCG(1, 1))
	loadPlayers(executor, boardKey, 0, largeBoardCount)
	// measureLoad returns the storage operations for each member, of which its own key is one.
	measureLoad := func(batchCount int, intervalMillis int64) float64 {
		operationCount := 0
		for range batchCount {
			executor.Context.NowMillis += intervalMillis
			executor.Do(buildScatteredAdd(random, batchLength, largeBoardCount, 1e12)...)
			operationCount += countOperations(executor)
		}
		return float64(operationCount) / float64(batchCount*batchLength)
	}
	require.Greater(t, measureLoad(20, 200), 2.0)
	require.Zero(t, executor.CountStorageKeys(boardKey)["g"], "a slow load creates no run")
	measureLoad(45, 1)
	require.Less(t, measureLoad(batchCount, 1), 1.2)

	require.NotZero(t, executor.Sweep(boardKey, 1000))
	require.Empty(t, executor.LastEffects, "the sweeper waits for the end of the load")
	executor.Context.NowMillis += 5000
	sweepUntilIdle(executor, boardKey)
	require.Zero(t, executor.CountStorageKeys(boardKey)["g"])
}

// The reference is loaded too slowly for runs, so it has the form that release 0.2.0 wrote.
func TestSortedSetBehavesAlikeWithAndWithoutRuns(t *testing.T) {
	withRuns, reference, random := commandtest.NewExecutor(t), commandtest.NewExecutor(t), rand.New(rand.NewPCG(2, 2))
	run := func(words ...string) {
		reference.Context.NowMillis += 1000
		require.Equal(t, reference.DoRaw(words...), withRuns.DoRaw(words...), words[:min(len(words), 5)])
	}
	pick := func(limit int) string { return strconv.Itoa(random.IntN(limit)) }
	loadPlayers(withRuns, boardKey, 0, largeBoardCount)
	loadPlayers(reference, boardKey, 0, largeBoardCount)
	for round := range 300 {
		words := buildScatteredAdd(random, 400, 0, 20*largeBoardCount)
		if round%100 < 70 {
			run(append(words, pick(1000), words[3+2*random.IntN(300)])...) // One member is repeated.
		} else {
			withRuns.Context.NowMillis += 1000
		}
		if round == 50 {
			require.Zero(t, reference.CountStorageKeys(boardKey)["g"])
			require.NotZero(t, withRuns.CountStorageKeys(boardKey)["g"])
			run("copy", boardKey, "{t}copy")
			run("rename", "{t}copy", boardKey)
			run("zrange", boardKey, "50000", "70000", "rev") // The reply is streamed.
			run("zrangestore", "{t}copy", boardKey, "0", "-1")
			run("zdiff", "2", boardKey, "{t}copy")
		}
		rank, member := random.IntN(largeBoardCount), words[3]
		first, last := strconv.Itoa(rank), strconv.Itoa(rank+random.IntN(300))
		run("zrank", boardKey, member)
		run("zrange", boardKey, first, last, "rev", "withscores")
		run("zrangebyscore", boardKey, first, "+inf", "limit", pick(100), "5")
		run("zincrby", boardKey, pick(1000), member)
		run("zrem", boardKey, words[5])
		if run("zpopmax", boardKey, "3"); round > 50 && round%7 == 0 {
			run("zremrangebyrank", boardKey, first, last)
		}
		withRuns.Sweep(boardKey, 256)
	}
	sweepUntilIdle(withRuns, boardKey)
	sweepUntilIdle(reference, boardKey)
	for first := 0; first < 2*largeBoardCount; first += 4000 {
		run("zrange", boardKey, strconv.Itoa(first), strconv.Itoa(first+3999), "withscores")
	}
	run("del", boardKey, "{t}copy")
	requireNoData(t, withRuns, boardKey)
}
