package command_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// newExpiredHash returns an executor whose hash {t}h has the expired fields e0, e1, ... and the unexpired
// fields u0, u1, ..., of which the odd ones expire later.
func newExpiredHash(t *testing.T, expiredCount, unexpiredCount int) *commandtest.Executor {
	executor := commandtest.NewExecutor(t)
	for index := range expiredCount {
		executor.Do("hsetex", "{t}h", "px", "10", "fields", "1", "e"+strconv.Itoa(index), "1")
	}
	for index := range unexpiredCount {
		name := "u" + strconv.Itoa(index)
		if executor.Do("hset", "{t}h", name, "1"); index%2 == 1 {
			executor.Do("hpexpire", "{t}h", "100", "fields", "1", name)
		}
	}
	executor.Require("expire {t}h 1000", "1")
	executor.Context.NowMillis = start + 11
	return executor
}

// countEffectBytes returns what run commits in all its log entries.
func countEffectBytes(executor *commandtest.Executor, run func()) (byteCount int) {
	executor.OnPartialCommit = func() error {
		byteCount += len(executor.LastEffects)
		return nil
	}
	run()
	return byteCount + len(executor.LastEffects)
}

func TestCommandsOnFewFieldsDeleteFewExpiredFields(t *testing.T) {
	executor := newExpiredHash(t, 3000, 3000)
	executor.Require("rpush {t}list h", "1")
	for commandLine, expected := range map[string]string{
		"hset {t}h e2900 2 u0 2": "1", "hsetnx {t}h e2901 2": "1", "hincrby {t}h e2902 5": "5", "hincrbyfloat {t}h e2903 5": "5",
		"hsetex {t}h fxx fields 1 e2904 2": "0", "hgetex {t}h persist fields 1 e2905": "[nil]", "sort {t}list by nosort get {t}*->e2906": "[nil]",
		"hscan {t}h 0 count 1 match e??": "",
	} {
		var reply string
		require.Less(t, countEffectBytes(executor, func() { reply = executor.Do(strings.Fields(commandLine)...) }), 1000, commandLine)
		require.True(t, strings.HasSuffix(reply, expected), "%s: %s", commandLine, reply)
	}
	require.True(t, strings.HasSuffix(executor.Do("hscan", "{t}h", "0", "count", "10000", "match", "e??"), " []]"))
	executor.Context.NowMillis = start
	executor.Require("hlen {t}h", "3004")
}

func TestMostlyExpiredHashIsRewritten(t *testing.T) {
	for _, unexpiredCount := range []int{0, 1, 10, 500} {
		executor := newExpiredHash(t, 10_000, unexpiredCount)
		byteCount := countEffectBytes(executor, func() { require.Len(t, fetchStrings(t, executor, "hkeys", "{t}h"), unexpiredCount) })
		require.Less(t, byteCount, 200+100*unexpiredCount)
		executor.Context.NowMillis = start
		executor.Require("hlen {t}h", strconv.Itoa(unexpiredCount))
		executor.Require("ttl {t}h", map[bool]string{true: "1000", false: "-2"}[unexpiredCount > 0])
		executor.Context.NowMillis = start + 101
		for executor.Sweep("{t}", 100) == start+101 {
		}
		executor.Require("hlen {t}h", strconv.Itoa((unexpiredCount+1)/2))
		executor.Do("del", "{t}h")
		requireNoData(t, executor, "{t}")
	}
}

func TestWriteAfterARewriteKeepsTheOtherFields(t *testing.T) {
	for _, unexpiredCount := range []int{0, 1, 4} {
		executor := newExpiredHash(t, 10_000, unexpiredCount)
		executor.Require("hset {t}h e1 2 new 3", "2")
		executor.Require("hlen {t}h", strconv.Itoa(unexpiredCount+2))
		executor.Require("hmget {t}h e1 e2 new", "[2 nil 3]")
		// A hash whose fields have all expired is gone, and its expiry with it.
		executor.Require("ttl {t}h", map[bool]string{true: "1000", false: "-1"}[unexpiredCount > 0])
	}
}

func TestRewriteOfAHashSpansLogEntries(t *testing.T) {
	executor := newExpiredHash(t, 30_000, 12_000)
	executor.MaxEffectBytes = 0
	require.Len(t, fetchStrings(t, executor, "hkeys", "{t}h"), 12_000)
	require.Less(t, executor.MaxEffectBytes, 300<<10)
	executor.Require("hpttl {t}h fields 3 e7 u11998 u11999", "[-2 -1 89]")
}

func TestRandomKeySkipsExpiredKeys(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for index := range 2000 {
		executor.Do("set", "{"+strconv.Itoa(index%10)+"}"+strconv.Itoa(index), "1", "px", "10")
	}
	executor.Do("set", "unexpired", "1")
	executor.Context.NowMillis = start + 11
	for range 20 {
		executor.Require("randomkey", "unexpired")
	}
	executor.Require("dbsize", "2001")
	executor.Do("del", "unexpired")
	executor.Require("randomkey", "nil")
	executor.Require("dbsize", "0")
}

// A restart at the first index entry of a millisecond would pass the tombstones of all earlier batches.
func TestDeletionOfFieldsWithOneExpiryResumesAtAName(t *testing.T) {
	executor := newExpiredHash(t, 1000, 1000)
	hasResumeName := func() (hasName bool) {
		require.NoError(t, executor.RunOnSlot(slot.HashKey([]byte("t")), func() error {
			hasName = len(executor.Context.Lookup([]byte("{t}h")).Payload) > 8
			return nil
		}))
		return hasName
	}
	require.False(t, hasResumeName(), "the record has the form that release 0.2.0 wrote")
	executor.Sweep("{t}", 100)
	require.True(t, hasResumeName())

	// Under a slower clock, a field can get the same expiry with a lower name.
	executor.Context.NowMillis = start
	executor.Require("hsetex {t}h px 10 fields 1 a 1", "1")
	executor.Context.NowMillis = start + 11
	for executor.Sweep("{t}", 100) <= start+11 {
	}
	executor.Context.NowMillis = start
	executor.Require("hlen {t}h", "1000")
}

func TestHashLengthCountsExpiredFieldsOnceAndDeletesNone(t *testing.T) {
	executor := newExpiredHash(t, 5000, 5000)
	require.Less(t, countEffectBytes(executor, func() { executor.Require("hlen {t}h", "5000") }), 200)
	require.NotZero(t, executor.ProgressReportCount)
	executor.ProgressReportCount = 0
	require.Zero(t, countEffectBytes(executor, func() { executor.Require("hlen {t}h", "5000") }))
	require.Zero(t, executor.ProgressReportCount, "the second call reads the index again")

	executor.Context.NowMillis = start
	executor.Require("hget {t}h e4000", "nil")
	executor.Require("hlen {t}h", "5000")
	require.Len(t, fetchStrings(t, executor, "hkeys", "{t}h"), 5000)
	executor.Require("hsetex {t}h px 5 fields 1 new 1", "1")
	executor.Require("hget {t}h new", "1")
}

func TestHashWithAnExpiryBacklogMatchesAModel(t *testing.T) {
	executor, random := commandtest.NewExecutor(t), rand.New(rand.NewPCG(1, 1))
	expiries := map[string]int64{} // 0 for none
	pickName := func() string { return "f" + strconv.Itoa(random.IntN(4000)) }
	for round := range 4000 {
		executor.Context.NowMillis += int64(random.IntN(2))
		nowMillis, name := executor.Context.NowMillis, pickName()
		maps.DeleteFunc(expiries, func(_ string, millis int64) bool { return millis != 0 && millis < nowMillis })
		_, exists := expiries[name]
		flag := map[bool]string{true: "1", false: "0"}
		switch choice := random.IntN(100); {
		case choice < 2:
			millis := nowMillis + 1 + random.Int64N(30)
			words := []string{"hsetex", "{t}h", "pxat", strconv.FormatInt(millis, 10), "fields", "1500"}
			for range 1500 {
				name = pickName()
				words, expiries[name] = append(words, name, "1"), millis
			}
			executor.Do(words...)
		case choice < 40:
			executor.Require("hset {t}h "+name+" 1", flag[!exists])
			expiries[name] = 0
		case choice < 55:
			executor.Require("hdel {t}h "+name, flag[exists])
			delete(expiries, name)
		case choice < 70:
			executor.Sweep("{t}", 20)
		case round%200 == 0:
			require.ElementsMatch(t, slices.Collect(maps.Keys(expiries)), fetchStrings(t, executor, "hkeys", "{t}h"))
		default:
			executor.Require("hlen {t}h", strconv.Itoa(len(expiries)))
		}
	}
	executor.Do("del", "{t}h")
	requireNoData(t, executor, "{t}")
}

func TestPayloadOfAnotherTypeIsNotDecodedAsAnExpiryBacklog(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Do("xadd", "stream", "1-1", "f", strings.Repeat("v", 1000))
	require.Contains(t, executor.Do("hlen", "stream"), "WRONGTYPE")
}

func TestSweepOfKeysWithOneExpiryResumesAtAKey(t *testing.T) {
	const keyCount = 20_000
	executor := commandtest.NewExecutor(t)
	for index := range keyCount {
		executor.Do("set", "{t}"+strconv.Itoa(index), "1", "px", "10")
	}
	executor.Do("set", "{t}later", "1", "px", "11")
	sweep, reportCount := executor.NewSweeper(slot.HashKey([]byte("t"))), 0
	for sweepCount, nextMillis := 0, int64(1); nextMillis != 0; sweepCount++ {
		require.Less(t, sweepCount, keyCount/50)
		if sweepCount == 10 {
			// Under a slower clock, a key can get the same expiry with a lower name.
			executor.Context.NowMillis = start
			executor.Require("set {t} 1 px 10", "OK")
		}
		executor.Context.NowMillis, executor.ProgressReportCount = start+20, 0
		nextMillis = sweep(100)
		reportCount += executor.ProgressReportCount
	}
	executor.Require("dbsize", "0")
	require.Less(t, reportCount, 100, "the sweeps pass the tombstones of earlier ones")
}

func TestPassingManyExpiredFieldsReleasesTheLocks(t *testing.T) {
	// HKEYS passes them twice: to count them, and to copy the others.
	for name, minReleaseCount := range map[string]int{"hlen": 4, "hkeys": 8} {
		executor, releaseCount := newExpiredHash(t, 10_000, 100), 0
		executor.OnPartialCommit = func() error {
			if releaseCount++; releaseCount == minReleaseCount {
				return errors.New("ERR interrupted")
			}
			return nil
		}
		require.Contains(t, executor.Do(name, "{t}h"), "interrupted", name)
		require.Len(t, fetchStrings(t, executor, "hkeys", "{t}h"), 100)
	}
}

func TestFirstPartOfARewriteSchedulesItsCleanup(t *testing.T) {
	executor := newExpiredHash(t, 10_000, 500)
	executor.MaxEffectBytes = 0
	executor.OnPartialCommit = func() error {
		if executor.MaxEffectBytes == 0 {
			return nil
		}
		require.Equal(t, executor.Context.NowMillis, executor.Context.SweepAtMillis)
		return errors.New("ERR interrupted")
	}
	require.Contains(t, executor.Do("hkeys", "{t}h"), "interrupted")
}
