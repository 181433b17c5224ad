package command_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

const start = commandtest.StartMillis

func TestObservedExpiryIsNotUndoneByASlowerClock(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"get {t}a":         "nil",
		"randomkey":        "nil",
		"keys *":           "[]",
		"rename {t}a {t}b": "ERR no such key",
	} {
		executor := commandtest.NewExecutor(t)
		executor.Require("set {t}a 1 px 100", "OK")
		executor.Context.NowMillis = start + 100
		executor.Require("exists {t}a", "1")
		executor.Context.NowMillis = start + 101
		executor.Require(commandLine, expected)
		require.Equal(t, commandtest.ToArguments("{t}a"), executor.Context.ModifiedKeys)
		executor.Context.NowMillis = start
		executor.Require("exists {t}a", "0")
		requireNoData(t, executor, "{t}")
	}
}

func TestSweepDeletesExpiredKeysInBatches(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for index := range 10 {
		executor.Do("set", "{t}"+strconv.Itoa(index), "value", "px", strconv.Itoa(10*(index+1)))
		require.EqualValues(t, start+10*(index+1)+1, executor.Context.SweepAtMillis)
	}
	require.EqualValues(t, start+11, executor.Sweep("{t}", 100))
	require.Empty(t, executor.LastEffects)

	executor.Context.NowMillis = start + 55
	require.EqualValues(t, start+31, executor.Sweep("{t}", 2))
	require.EqualValues(t, start+61, executor.Sweep("{t}", 100))
	executor.Require("dbsize", "5")

	// An expiry before the last sweep, which a slower clock produces, is still found.
	executor.Context.NowMillis = start
	executor.Require("set {t}early 1 px 1", "OK")
	executor.Context.NowMillis = start + 1000
	require.Zero(t, executor.Sweep("{t}", 100))
	requireNoData(t, executor, "{t}")
}

func TestExtendingATTLWritesOnlyTheKeyRecord(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("set a 1 px 100", "OK")
	executor.Require("set a 2 px 500", "OK")
	require.Equal(t, 1, countOperations(executor))

	executor.Context.NowMillis = start + 200
	require.EqualValues(t, start+501, executor.Sweep("a", 10))
	require.Empty(t, executor.Context.ModifiedKeys)
	executor.Require("get a", "2")

	executor.Require("pexpire a 50", "1")
	require.EqualValues(t, start+251, executor.Sweep("a", 10))
	executor.Require("persist a", "1")
	require.Zero(t, executor.Sweep("a", 10))
}

func TestHashFieldsExpire(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	runScript(executor, `
		hset {t}h a 1 b 2 c 3 d 4 -> 4
		hpexpire {t}h 100 fields 3 a b z -> [1 1 -2]
		hpexpire {t}h 200 fields 1 c -> [1]
		hpexpire {t}h 300 fields 1 d -> [1]
		hset {t}h b 5 -> 0
		hincrby {t}h c 1 -> 4
		hpttl {t}h fields 3 a b c -> [100 -1 200]
		rename {t}h {t}g -> OK`)

	executor.Context.NowMillis = start + 101
	executor.Require("hincrby {t}g b 9223372036854775807", "ERR increment or decrement would overflow")
	executor.Context.NowMillis = start
	executor.Require("hmget {t}g a b", "[nil 5]")

	executor.Context.NowMillis = start + 201
	require.EqualValues(t, start+301, executor.Sweep("{t}", 10))
	executor.Context.NowMillis = start
	runScript(executor, `
		hlen {t}g -> 2
		hdel {t}g b -> 1`)

	executor.Context.NowMillis = start + 301
	require.Zero(t, executor.Sweep("{t}", 10))
	requireNoData(t, executor, "{t}")
}

func TestManyExpiredFieldsAreDeletedInBoundedEntries(t *testing.T) {
	const fieldCount = 30_000
	executor := commandtest.NewExecutor(t)
	members := makeMembers(0, fieldCount)
	fill(executor, "hset", "h", append(members, "kept"))
	executor.Do(slices.Concat([]string{"hpexpire", "h", "1", "fields", strconv.Itoa(fieldCount)}, members)...)
	// With few other fields, the hash would be rewritten instead.
	otherMembers := makeMembers(fieldCount, 3*fieldCount)
	fill(executor, "hset", "h", otherMembers)

	executor.Context.NowMillis = start + 2
	require.EqualValues(t, start+2, executor.Sweep("h", 100))
	require.LessOrEqual(t, countOperations(executor), 210)

	partialCommitCount := 0
	executor.OnPartialCommit = func() error { partialCommitCount++; return nil }
	require.Len(t, fetchStrings(t, executor, "hkeys", "h"), len(otherMembers)+1)
	require.Greater(t, partialCommitCount, 1)
	executor.Do(append([]string{"hdel", "h"}, otherMembers...)...)
	executor.Require("hgetall h", "[kept kept]")
	require.Zero(t, executor.CountStorageKeys("h")["m"], "the remaining field is packed again")
}

func TestReadOfAFieldDeletesNoOtherExpiredField(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("HSETEX h PX 10 FIELDS 4 a 1 b 2 c 3 d 4", "1")
	executor.Require("HSET h permanent 5", "1")
	executor.Context.NowMillis += 20
	executor.Require("HGET h permanent", "5")
	require.Empty(t, executor.LastEffects)
	executor.Require("HMGET h a permanent a", "[nil 5 nil]")
	executor.Require("HDEL h b", "0")
	executor.Require("HEXISTS h c", "0")
	// The fields that were found expired stay deleted under a slower clock.
	executor.Context.NowMillis -= 20
	executor.Require("HMGET h a b c d", "[nil nil nil 4]")
	executor.Context.NowMillis += 20
	executor.Require("HLEN h", "1")
}
