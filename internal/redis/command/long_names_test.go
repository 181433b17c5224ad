package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// maxEntryBytes is below the limits of a log entry and of a migration's frame.
const maxEntryBytes = 70 << 20

func makeLongName(index, length int) string {
	return "{a}" + strings.Repeat("k", length) + fmt.Sprint(index)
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
	e := commandtest.NewExecutor(t)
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
	e, key := commandtest.NewExecutor(t), makeLongName(0, 25<<20)
	require.Equal(t, "OK", e.Do("SET", key, "v", "PX", "10"))
	require.Equal(t, "1", e.Do("PEXPIRE", key, "100"))
	sweepAt(t, e, 20)
	require.Equal(t, "v", e.Do("GET", key))
	require.Equal(t, 1, e.CountStorageKeys("{a}")["e"])
	sweepAt(t, e, 200)
	requireNoKeyRecords(t, e)
}

func TestLongFieldOfALongKeyExpires(t *testing.T) {
	e, name := commandtest.NewExecutor(t), makeLongName(0, 25<<20)
	e.Do("HSET", "{a}", name, "v")
	require.Equal(t, "[1]", e.Do("HPEXPIRE", "{a}", "10", "FIELDS", "1", name))
	require.Equal(t, "OK", e.Do("RENAME", "{a}", name))
	sweepAt(t, e, 20)
	requireNoKeyRecords(t, e)
}

func TestRemovedLongMembersAreCollected(t *testing.T) {
	e := commandtest.NewExecutor(t)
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
	e, arguments := commandtest.NewExecutor(t), []string{"SINTER"}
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
