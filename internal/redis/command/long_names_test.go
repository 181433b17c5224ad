package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// maxEntryBytes is below the limits of a log entry and of a migration's frame.
const maxEntryBytes = 70 << 20

func makeLongName(index, length int) string {
	return "{a}" + strings.Repeat("k", length) + fmt.Sprint(index)
}

// newLongKeyExecutor returns an executor that stores names as releases without keyspace.MaxKeyBytes did.
func newLongKeyExecutor(t *testing.T) *commandtest.Executor {
	e := commandtest.NewExecutor(t)
	e.Context.AllowsLongKeys = true
	return e
}

// sweepAt sweeps the slot of {a} at elapsedMillis until nothing is due, and checks the size of each entry.
func sweepAt(t *testing.T, e *commandtest.Executor, elapsedMillis int64) {
	e.Context.NowMillis = commandtest.StartMillis + elapsedMillis
	for sweepCount := 0; ; sweepCount++ {
		nextMillis := e.Sweep("{a}", 64)
		require.Less(t, e.MaxEffectBytes, maxEntryBytes)
		if nextMillis == 0 || nextMillis > e.Context.NowMillis {
			return
		}
		require.Less(t, sweepCount, 1000, "the sweep makes no progress")
	}
}

func requireNoKeyRecords(t *testing.T, e *commandtest.Executor) {
	counts := e.CountStorageKeys("{a}")
	require.Zero(t, counts["k"]+counts["e"]+counts["m"], "storage keys by prefix: %v", counts)
}

func TestManyLongKeysExpireTogether(t *testing.T) {
	e := newLongKeyExecutor(t)
	for index := range 64 {
		require.Equal(t, "OK", e.Do("SET", makeLongName(index, 700_000), "v", "PX", "10"))
	}
	sweepAt(t, e, 20)
	requireNoKeyRecords(t, e)
}

func TestManyLongFieldsExpireTogether(t *testing.T) {
	e := commandtest.NewExecutor(t)
	for index := range 64 {
		e.Do("HSET", "{a}", makeLongName(index, 700_000), "v")
		require.Equal(t, "[1]", e.Do("HPEXPIRE", "{a}", "10", "FIELDS", "1", makeLongName(index, 700_000)))
	}
	sweepAt(t, e, 20)
	requireNoKeyRecords(t, e)
}

func TestLongKeyWithAnExtendedExpiryIsIndexedAgain(t *testing.T) {
	e, key := newLongKeyExecutor(t), makeLongName(0, 25<<20)
	require.Equal(t, "OK", e.Do("SET", key, "v", "PX", "10"))
	require.Equal(t, "1", e.Do("PEXPIRE", key, "100"))
	sweepAt(t, e, 20)
	require.Equal(t, "v", e.Do("GET", key))
	require.Equal(t, 1, e.CountStorageKeys("{a}")["e"])
	sweepAt(t, e, 200)
	requireNoKeyRecords(t, e)
}

func TestLongFieldOfALongKeyExpires(t *testing.T) {
	e, name := newLongKeyExecutor(t), makeLongName(0, 25<<20)
	e.Do("HSET", "{a}", name, "v")
	require.Equal(t, "[1]", e.Do("HPEXPIRE", "{a}", "10", "FIELDS", "1", name))
	require.Equal(t, "OK", e.Do("RENAME", "{a}", name))
	sweepAt(t, e, 20)
	requireNoKeyRecords(t, e)
}

func TestRemovedLongMembersAreCollected(t *testing.T) {
	e := newLongKeyExecutor(t)
	for index := range 200 {
		length := 1
		if index >= 60 && index < 140 {
			length = 1400_000
		}
		require.Equal(t, "1", e.Do("ZADD", "{a}", fmt.Sprint(index), fmt.Sprint(index, makeLongName(0, length))))
	}
	e.Require("ZREMRANGEBYRANK {a} 1 -1", "199")
	sweepAt(t, e, 0)
	require.Zero(t, e.CountStorageKeys("{a}")["g"])
	e.Require("ZCARD {a}", "1")
}

func TestFailedCommandLogsOnlyTheExpirationsThatFit(t *testing.T) {
	e, arguments := newLongKeyExecutor(t), []string{"SINTER"}
	for index := range 4 {
		arguments = append(arguments, makeLongName(index, 10<<20))
		require.Equal(t, "OK", e.Do("SET", arguments[index+1], "v", "PX", "10"))
	}
	e.Require("SET {a} v", "OK")
	e.Context.NowMillis += 20
	require.Contains(t, e.Do(append(arguments, "{a}")...), "WRONGTYPE")
	require.Less(t, len(e.LastEffects), maxEntryBytes)
	e.Require("DEL {a}", "1")
	sweepAt(t, e, 20)
	requireNoKeyRecords(t, e)
}

func TestNoCommandCreatesAKeyWithALongName(t *testing.T) {
	e, key := commandtest.NewExecutor(t), makeLongName(0, keyspace.MaxKeyBytes-3)
	e.Require("RPUSH {a} 1 2", "2")
	for _, arguments := range [][]string{
		{"SET", key, "v"}, {"SET", key, strings.Repeat("v", 2<<20)}, {"MSET", "{a}short", "v", key, "v"}, {"HSET", key, "f", "v"},
		{"SADD", key, "m"}, {"ZADD", key, "1", "m"}, {"XADD", key, "*", "f", "v"}, {"RENAME", "{a}", key}, {"COPY", "{a}", key},
		{"LMOVE", "{a}", key, "LEFT", "LEFT"}, {"SORT", "{a}", "STORE", key}, {"ONCE", key, "10", "LPOP", "{a}"},
		{"EVAL", "return redis.call('SET', ARGV[1], 1)", "1", "{a}", key},
	} {
		require.Contains(t, e.Do(arguments...), keyspace.ErrKeyTooLong.Error(), arguments[0])
		e.Require("DBSIZE", "1")
		e.Require("LLEN {a}", "2")
	}
	require.Equal(t, "1", e.Do("EVAL", "redis.pcall('SET', ARGV[1], 1) return redis.call('DEL', KEYS[1])", "1", "{a}", key))
	require.Equal(t, "0", e.Do("DEL", key))
	require.Equal(t, "OK", e.Do("SET", key[:keyspace.MaxKeyBytes], "v"))
}

func TestNoCommandAddsALongMember(t *testing.T) {
	e, member := commandtest.NewExecutor(t), strings.Repeat("m", keyspace.MaxMemberBytes+1)
	for _, arguments := range [][]string{
		{"SADD", "{a}", "short", member}, {"ZADD", "{a}", "1", member}, {"ZINCRBY", "{a}", "1", member}, {"GEOADD", "{a}", "1", "1", member},
		{"HSET", "{a}", member, "v"}, {"HSETNX", "{a}", member, "v"}, {"HINCRBY", "{a}", member, "1"}, {"HINCRBYFLOAT", "{a}", member, "1"},
		{"HSETEX", "{a}", "EX", "10", "FIELDS", "1", member, "v"}, {"ONCE", "{a}token", "10", "SADD", "{a}", member},
		{"EVAL", "return redis.call('SADD', KEYS[1], ARGV[1])", "1", "{a}", member},
	} {
		require.Contains(t, e.Do(arguments...), keyspace.ErrMemberTooLong.Error(), arguments[0])
		e.Require("EXISTS {a}", "0")
	}
	require.Equal(t, "1", e.Do("EVAL", "redis.pcall('SADD', KEYS[1], ARGV[1]) return redis.call('SADD', KEYS[1], 'm')", "1", "{a}", member))
	require.Equal(t, "1", e.Do("SADD", "{a}", member[1:]))
	e.Require("SCARD {a}", "2")
}

func TestStoredLongMemberStaysUsable(t *testing.T) {
	e, member := newLongKeyExecutor(t), strings.Repeat("m", keyspace.MaxMemberBytes+1)
	require.Equal(t, "1", e.Do("SADD", "{a}set", member))
	require.Equal(t, "1", e.Do("ZADD", "{a}sorted", "1", member))
	require.Equal(t, "1", e.Do("HSET", "{a}hash", member, "1"))
	e.Context.AllowsLongKeys = false
	require.Equal(t, "0", e.Do("SADD", "{a}set", member))
	require.Equal(t, "1", e.Do("ZADD", "{a}sorted", "CH", "2", member))
	require.Equal(t, "2", e.Do("HINCRBY", "{a}hash", member, "1"))
	require.Equal(t, "[1]", e.Do("HEXPIRE", "{a}hash", "10", "FIELDS", "1", member))
	e.Require("SUNIONSTORE {a}copy {a}set", "1")
	e.Require("ZUNIONSTORE {a}copy 2 {a}set {a}sorted", "1")
	require.Equal(t, "1", e.Do("ZREM", "{a}sorted", member))
}

func TestStoredKeyWithALongNameStaysUsable(t *testing.T) {
	e, key := newLongKeyExecutor(t), makeLongName(0, 1<<20)
	require.Equal(t, "1", e.Do("INCR", key))
	e.Context.AllowsLongKeys = false
	require.Equal(t, "2", e.Do("INCR", key))
	require.Equal(t, "OK", e.Do("SET", key, "3"))
	require.Equal(t, "3", e.Do("GET", key))
	require.Equal(t, "1", e.Do("DEL", key))
}
