package command_test

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// largeCount makes a collection of several log entries and reply parts.
const largeCount = 50_000

func newLargeCollections(t *testing.T) *commandtest.Executor {
	executor := commandtest.NewExecutor(t)
	members := makeMembers(0, largeCount)
	fill(executor, "hset", "{t}hash", members)
	fill(executor, "sadd", "{t}set", members)
	storagetest.Flush(t, executor.Store)
	fill(executor, "rpush", "{t}list", members)
	executor.Require("set {t}string "+strings.Join(members, ""), "OK")
	return executor
}

var largeKeys = []string{"{t}hash", "{t}set", "{t}list", "{t}string"}

func TestRemovingALargeValueTakesConstantEffects(t *testing.T) {
	for _, removal := range []string{"del KEY", "set KEY 1", "rename {t}small KEY", "pexpireat KEY 1"} {
		executor := newLargeCollections(t)
		for _, key := range largeKeys {
			executor.Require("set {t}small 1", "OK")
			executor.Do(strings.Fields(strings.Replace(removal, "KEY", key, 1))...)
			require.LessOrEqual(t, countOperations(executor), 4, "%s of %s", removal, key)
		}
		require.Zero(t, executor.CountStorageKeys("{t}")["m"])
	}
}

func TestLargeReplyIsStreamedFromAFrozenView(t *testing.T) {
	executor := newLargeCollections(t)
	reply := executor.Context.Reply
	for _, commandLine := range []string{"hgetall {t}hash", "sunion {t}set {t}missing", "lrange {t}list 0 -1", "get {t}string"} {
		args := strings.Fields(commandLine)
		executor.Context.IsNested = true
		expected := executor.DoRaw(args...)
		executor.Context.IsNested = false

		require.NoError(t, executor.Execute(commandtest.ToArguments(args...)))
		require.True(t, reply.HasStreams())
		require.Less(t, reply.Len(), 1<<20+8<<10)
		require.NoError(t, executor.Execute(commandtest.ToArguments("del", args[1])))
		storagetest.Flush(t, executor.Store)
		require.True(t, string(expected)+":1\r\n" == string(reply.Bytes()), commandLine)
		reply.Reset()
	}
}

func TestLargeMultiEntryWriteIsAtomic(t *testing.T) {
	pivot := makeMembers(largeCount/2, 1)[0]
	for commandLine, expected := range map[string]string{
		"sunionstore {t}hash {t}set":             strconv.Itoa(largeCount),
		"copy {t}hash {t}set replace":            "1",
		"bitop not {t}string {t}string":          strconv.Itoa(40 * largeCount),
		"linsert {t}list before " + pivot + " x": strconv.Itoa(largeCount + 1),
		"lrem {t}list 0 " + pivot:                "1",
	} {
		executor := newLargeCollections(t)
		readAll := func() string {
			return string(slices.Concat(executor.DoRaw("hgetall", "{t}hash"), executor.DoRaw("smembers", "{t}set"),
				executor.DoRaw("lrange", "{t}list", "0", "-1"), executor.DoRaw("get", "{t}string")))
		}
		data, storageKeys := readAll(), executor.CountStorageKeys("{t}")

		// A failed partial commit stands for a lost leadership: earlier entries stay committed.
		executor.OnPartialCommit = func() error { return errors.New("ERR partial commit failed") }
		executor.Require(commandLine, "ERR partial commit failed")
		require.NotZero(t, executor.Context.SweepAtMillis)
		require.True(t, data == readAll(), commandLine)
		require.Greater(t, executor.CountStorageKeys("{t}")["m"], storageKeys["m"])
		require.Zero(t, executor.Sweep("{t}", 10))
		require.Equal(t, storageKeys, executor.CountStorageKeys("{t}"))

		executor.OnPartialCommit = nil
		executor.Require(commandLine, expected)
		require.Less(t, len(executor.LastEffects), 2<<20)
		data = readAll()
		executor.Sweep("{t}", 10)
		require.True(t, data == readAll(), commandLine)
		executor.Do(append([]string{"del"}, largeKeys...)...)
		requireNoData(t, executor, "{t}")
	}
}

func TestRebuiltListKeepsOrderAndExpiry(t *testing.T) {
	executor := newLargeCollections(t)
	members := makeMembers(0, largeCount)
	executor.Require("expire {t}list 100", "1")
	executor.Do("linsert", "{t}list", "after", members[largeCount/2], "x")
	require.Equal(t, slices.Insert(members, largeCount/2+1, "x"), fetchStrings(t, executor, "lrange", "{t}list", "0", "-1"))
	executor.Require("ttl {t}list", "100")
}

func TestPoppingMostOfALargeSetPartitionsIt(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	members := makeMembers(0, 100_000)
	fill(executor, "sadd", "s", members)
	executor.Require("expire s 100", "1")
	var popped []string
	for _, count := range []int{100, 70_000, 10_000} {
		batch := fetchStrings(t, executor, "spop", "s", strconv.Itoa(count))
		require.Len(t, batch, count)
		popped = append(popped, batch...)
	}
	executor.Require("scard s", "19900")
	executor.Require("ttl s", "100")
	require.Equal(t, members, slices.Sorted(slices.Values(append(popped, fetchStrings(t, executor, "smembers", "s")...))))
}

func TestRandomPicksReachEveryMember(t *testing.T) {
	for _, memberCount := range []int{10, 200} {
		executor := commandtest.NewExecutor(t)
		members := makeMembers(0, memberCount)
		fill(executor, "sadd", "s", members)
		pickCounts := map[string]int{}
		for _, member := range fetchStrings(t, executor, "srandmember", "s", strconv.Itoa(-200*memberCount)) {
			pickCounts[member]++
		}
		require.Equal(t, members, slices.Sorted(maps.Keys(pickCounts)))
		require.Less(t, slices.Max(slices.Collect(maps.Values(pickCounts))), 3*200)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(fetchStrings(t, executor, "srandmember", "s", "9")))), 9)
	}
}

func TestOversizedTransactionAppliesNothing(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	value := strings.Repeat("x", 22<<20)
	require.Equal(t, "ERR transaction writes more than 64 MB", executor.Do("mset", "{t}a", value, "{t}b", value, "{t}c", value))
	requireNoData(t, executor, "{t}")
}

func TestScanReturnsEachStableElementOnce(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	members := makeMembers(0, 600)
	keys := make([]string, len(members))
	for index, member := range members {
		keys[index] = "{" + strconv.Itoa(index%5) + "}" + member
		executor.Require("set "+keys[index]+" 1", "OK")
	}
	fill(executor, "sadd", "set", members)
	for _, testCase := range []struct{ prefix, expected []string }{{[]string{"scan"}, keys}, {[]string{"sscan", "set"}, members}} {
		var found []string
		for cursor := "0"; len(found) == 0 || cursor != "0"; {
			page := parseReply(t, executor.DoRaw(append(testCase.prefix, cursor, "match", "*member*")...))
			cursor, found = string(page.Elements[0].Bytes), append(found, listStrings(page.Elements[1])...)
			value, err := strconv.ParseUint(cursor, 10, 64)
			require.NoError(t, err)
			require.Less(t, value, uint64(1)<<53)
			executor.Do("sadd", "set", cursor)
			executor.Do("set", "{1}"+cursor, "1")
		}
		require.ElementsMatch(t, testCase.expected, found)
	}
}

func TestRestoreRecreatesADumpedValue(t *testing.T) {
	executor := newLargeCollections(t)
	executor.Require("zadd {t}zset 1.5 a -inf b", "2")
	executor.Do("hpexpire", "{t}hash", "500", "fields", "1", makeMembers(0, 1)[0])
	for _, key := range append(largeKeys, "{t}zset") {
		payload := executor.Do("dump", key)
		require.Equal(t, "ERR DUMP payload version or checksum are wrong", executor.Do("restore", "copy", "0", "x"+payload[1:], "replace"))
		require.Equal(t, "OK", executor.Do("restore", "copy", "7000", payload, "replace"))
		require.Less(t, len(executor.LastEffects), 3<<20)
		require.True(t, payload == executor.Do("dump", "copy"), key)
		executor.Require("pttl copy", "7000")
	}
}

func TestCompactionKeepsFieldsAndExpiries(t *testing.T) {
	for _, keptCount := range []int{1, 100} {
		executor := commandtest.NewExecutor(t)
		kept, removed := makeMembers(0, keptCount), makeMembers(keptCount, 1000)
		fill(executor, "hset", "h", slices.Concat(kept, removed))
		executor.Require("hpexpire h 500 fields 1 "+kept[0], "[1]")
		executor.Require("pexpire h 900", "1")
		for _, name := range removed {
			executor.Require("hdel h "+name, "1")
		}
		require.ElementsMatch(t, kept, fetchStrings(t, executor, "hvals", "h"))
		executor.Require("hpttl h fields 1 "+kept[0], "[500]")
		executor.Require("pttl h", "900")
		require.Equal(t, keptCount+1, executor.CountStorageKeys("h")["m"])

		executor.Context.NowMillis += 501
		executor.Sweep("h", 10)
		require.Equal(t, keptCount-1, executor.CountStorageKeys("h")["m"])
	}
}

func TestDrainedSetIsPackedAgain(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fill(executor, "sadd", "s", makeMembers(0, 1000))
	executor.Require("object encoding s", "hashtable")
	fill(executor, "srem", "s", makeMembers(2, 998))
	executor.Require("object encoding s", "listpack")
	require.ElementsMatch(t, makeMembers(0, 2), fetchStrings(t, executor, "smembers", "s"))
	require.Zero(t, executor.CountStorageKeys("s")["m"])
}

func TestScanWithAFixedTagReadsOnlyThatTag(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for index := range 300 {
		executor.Require("set "+slot.MakeKey(slot.ID(index), "")+" 1", "OK")
	}
	runScript(executor, `
		set a{player}1 1 -> OK
		set b{player}2 1 -> OK
		scan 0 match a{player}* count 3 -> [0 [a{player}1]]
		scan 0 match b{player}2 count 3 -> [0 [b{player}2]]
		keys ?{player}1 -> [a{player}1]
		keys b{pl*}2 -> [b{player}2]`)
}

func TestHugeNamesAreStoredAndDeleted(t *testing.T) {
	executor := newLongKeyExecutor(t)
	name := strings.Repeat("n", 12<<20)
	for index := range 6 {
		require.Equal(t, "1", executor.Do("sadd", name, name+strconv.Itoa(index)))
	}
	storagetest.Flush(t, executor.Store)
	require.Equal(t, "1", executor.Do("sismember", name, name+"5"))
	require.Equal(t, "1", executor.Do("del", name))
	requireNoData(t, executor, name)
}
