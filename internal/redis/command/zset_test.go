package command_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func formatPlayer(index int) string { return fmt.Sprintf("player:%043d", index) }

// loadPlayers adds the players [first, end), each with its index as the score.
func loadPlayers(executor *commandtest.Executor, key string, first, end int) {
	for ; first < end; first += 5000 {
		words := []string{"zadd", key}
		for index := first; index < min(first+5000, end); index++ {
			words = append(words, strconv.Itoa(index), formatPlayer(index))
		}
		executor.Do(words...)
	}
}

func sweepUntilIdle(executor *commandtest.Executor, key string) {
	for nextMillis := int64(1); nextMillis != 0; {
		nextMillis = executor.Sweep(key, 1000)
	}
}

func TestSortedSetReplies(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for _, step := range [][2]string{
		{"zadd {z}a 1 a 2 b 3 c -0 d", "4"},
		{"zadd {z}a gt ch 0 a 5 b", "1"},
		{"zadd {z}a nx incr 1 a", "nil"},
		{"zincrby {z}a 0.5 a", "1.5"},
		{"zrange {z}a 0 -1 withscores", "[d 0 a 1.5 c 3 b 5]"},
		{"zrange {z}a +inf (1.5 byscore rev limit 1 5", "[c]"},
		{"zrevrank {z}a c withscore", "[1 3]"},
		{"zmscore {z}a b x", "[5 nil]"},
		{"sadd {z}s a x", "2"},
		{"zunion 2 {z}a {z}s weights 2 10 withscores", "[d 0 c 6 b 10 x 10 a 13]"},
		{"zinterstore {z}b 2 {z}a {z}s aggregate min", "1"},
		{"zdiff 2 {z}a {z}b", "[d c b]"},
		{"zmpop 2 {z}none {z}a max count 2", "[{z}a [[b 5] [c 3]]]"},
		{"bzpopmin {z}a 0", "[{z}a d 0]"},
		{"zrangestore {z}a {z}a 5 9", "0"},
		{"exists {z}a", "0"},
		{"zadd {z}l 0 a 0 b 0 c", "3"},
		{"zremrangebylex {z}l (a [b", "1"},
		{"zscan {z}l 0", "[0 [a 0 c 0]]"},
		{"zadd {z}l inf i", "1"},
		{"zincrby {z}l -inf i", "ERR resulting score is not a number (NaN)"},
	} {
		executor.Require(step[0], step[1])
	}
}

// Removed members stay in storage until a sweep, and may be added again meanwhile.
func TestBulkRemovalInterleavesWithWritesAndSweeps(t *testing.T) {
	executor, random := commandtest.NewExecutor(t), rand.New(rand.NewPCG(1, 1))
	scores := map[string]int{}
	for round := range 60 {
		words := []string{"zadd", "{z}a"}
		for range 600 {
			member, score := formatPlayer(random.IntN(2000)), random.IntN(3)
			words, scores[member] = append(words, strconv.Itoa(score), member), score
		}
		executor.Do(words...)
		members := slices.SortedFunc(maps.Keys(scores), func(first, second string) int {
			return cmp.Or(scores[first]-scores[second], strings.Compare(first, second))
		})
		start := random.IntN(len(members) / 2)
		end := start + 1 + random.IntN(len(members)/2-1)
		executor.Require(fmt.Sprint("zremrangebyrank {z}a ", start, " ", end-1), strconv.Itoa(end-start))
		for _, member := range members[start:end] {
			delete(scores, member)
		}
		executor.Sweep("{z}a", 1+random.IntN(500))

		executor.Require("zscore {z}a "+members[start], "nil")
		members = slices.Delete(members, start, end)
		expected := "[" + strings.Join(members, " ") + "]"
		require.Equal(t, expected, executor.Do("zrange", "{z}a", "0", "-1"), "round %d", round)
		require.Equal(t, expected, executor.Do("zunion", "1", "{z}a"), "round %d", round)
		require.Equal(t, len(members), strings.Count(executor.Do("zscan", "{z}a", "0", "count", "9999"), "player"))
	}
	sweepUntilIdle(executor, "{z}a")
	for member, score := range scores {
		executor.Require("zscore {z}a "+member, strconv.Itoa(score))
	}
	executor.Require("del {z}a", "1")
	require.Zero(t, executor.CountStorageKeys("{z}a")["m"])
}

func TestBulkRemovalIsSmallAndReclaimsSpace(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	loadPlayers(executor, "z", 0, 50000)
	executor.Require("zremrangebyscore z 5 (49995", "49990")
	require.Less(t, len(executor.LastEffects), 8<<10)
	executor.Require("copy z {z}copy", "1")
	executor.Require("zrank {z}copy "+formatPlayer(49995), "5")
	sweepUntilIdle(executor, "z")
	require.Less(t, executor.CountStorageKeys("z")["m"], 60)
	require.Zero(t, executor.CountStorageKeys("z")["g"])
}

func TestIncrementWritesFewBytes(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	loadPlayers(executor, "z", 0, 50000)
	executor.Require("zincrby z 0.5 "+formatPlayer(25000), "25000.5")
	require.Less(t, len(executor.LastEffects), 640)
}

func TestStreamedRangeIgnoresLaterWrites(t *testing.T) {
	const memberCount = 20000
	for _, commandLine := range []string{"zrange z 0 -1", "zpopmin z 19999"} {
		executor := commandtest.NewExecutor(t)
		loadPlayers(executor, "z", 0, memberCount)
		require.NoError(t, executor.Execute(commandtest.ToArguments(strings.Fields(commandLine)...)))
		require.True(t, executor.Context.Reply.HasStreams())
		require.NoError(t, executor.Execute(commandtest.ToArguments("del", "z")))
		reply := string(executor.Context.Reply.Bytes())
		require.GreaterOrEqual(t, strings.Count(reply, "player"), memberCount-1)
		require.Contains(t, reply, formatPlayer(memberCount-2))
	}
}

func TestLargeUnionCommitsInPartsAndStaysAtomic(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	loadPlayers(executor, "{z}a", 0, 80000)
	loadPlayers(executor, "{z}b", 60000, 130000)
	storageKeyCount := executor.CountStorageKeys("{z}a")["m"]

	partialCommitCount := 0
	executor.OnPartialCommit = func() error {
		if partialCommitCount++; partialCommitCount == 10 {
			return errors.New("ERR interrupted")
		}
		return nil
	}
	executor.Require("zunionstore {z}a 2 {z}a {z}b", "ERR interrupted")
	executor.Require("zcard {z}a", "80000")
	sweepUntilIdle(executor, "{z}a")
	require.Equal(t, storageKeyCount, executor.CountStorageKeys("{z}a")["m"])

	executor.Require("zunionstore {z}a 2 {z}a {z}b", "130000")
	require.Less(t, len(executor.LastEffects), 4<<20)
	executor.Require("zrevrange {z}a 0 0 withscores", "["+formatPlayer(79999)+" 159998]")
	executor.Require("zcount {z}a 60000 (80000", "0")
	executor.Require("zrangestore {z}b {z}a 100 -101", "129800")
	executor.Require("zrank {z}b "+formatPlayer(100), "0")
	executor.Require("del {z}a {z}b", "2")
	require.Zero(t, executor.CountStorageKeys("{z}a")["m"])
}

func TestCombinationLimitsItsInputs(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	loadPlayers(executor, "z", 0, 30)
	executor.Require("zunionstore z 10000"+strings.Repeat(" z", 10000), "30")
	executor.Require("zscore z "+formatPlayer(29), "290000")
	executor.Require("zintercard 10001"+strings.Repeat(" z", 10001), "ERR numkeys is 10001, expected at most 10000")
}

func TestRandomMembersAreDistinctAndCoverTheSet(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	loadPlayers(executor, "z", 0, 100)
	seen := map[string]bool{}
	for range 50 {
		members := strings.Fields(strings.Trim(executor.Do("zrandmember", "z", "60"), "[]"))
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(members))), 60)
		for _, member := range members {
			seen[member] = true
		}
	}
	require.Len(t, seen, 100)
	require.Equal(t, 5000, strings.Count(executor.Do("zrandmember", "z", "-5000"), "player"))
}
