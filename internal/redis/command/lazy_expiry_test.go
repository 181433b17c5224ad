package command_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestFieldWrittenAfterTheClockStepsBackIsReadable(t *testing.T) {
	for _, test := range []struct{ write, name string }{
		{"hsetex hash ex 60 fields 1 new value -> 1", "new"},
		{"hexpire hash 60 fields 1 old -> [1]", "old"},
		{"hgetex hash ex 60 fields 1 old -> [value]", "old"},
	} {
		// The number of persistent fields decides whether the hash is rewritten or its expired fields are deleted.
		for _, persistentCount := range []int{1, 3000} {
			executor := commandtest.NewExecutor(t)
			fill(executor, "hset", "hash", makeMembers(0, 1000+persistentCount))
			executor.Require("hset hash old value", "1")
			executor.Do(slices.Concat(strings.Fields("hexpire hash 1800 fields 1000"), makeMembers(0, 1000))...)
			executor.Context.NowMillis += 3600_000
			executor.Require("hlen hash", strconv.Itoa(persistentCount+1))
			executor.Context.NowMillis -= 3600_000
			runScript(executor, test.write)
			executor.Require("hget hash "+test.name, "value")
			executor.Require("hget hash "+makeMembers(500, 1)[0], "nil")
			executor.Context.NowMillis += 60_001
			executor.Require("hget hash "+test.name, "nil")
		}
	}
}

func TestFailedCommandWithManyExpiredKeysKeepsTheKeyCount(t *testing.T) {
	executor := newLongKeyExecutor(t)
	executor.Require("set {t}kept 1", "OK")
	deletion := []string{"del"}
	for index := range 40 {
		deletion = append(deletion, "{t}"+strings.Repeat("k", 1<<20)+strconv.Itoa(index))
		executor.Do("set", deletion[index+1], "1", "px", "1")
	}
	executor.Context.NowMillis += 2
	require.Contains(t, executor.Do(deletion...), "more than 64 MB")
	for executor.Sweep("{t}", 100) != 0 {
	}
	executor.Require("dbsize", "1")
}

func TestFormerExpiryOfAFieldModifiesNoKey(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	runScript(executor, `
		hsetex hash px 10 fields 1 a 1 -> 1
		hpexpire hash 1000 fields 1 a -> [1]`)
	executor.Context.NowMillis += 11
	executor.Require("hlen hash", "1")
	require.Empty(t, executor.Context.ModifiedKeys)
	executor.Context.NowMillis += 1000
	executor.Require("hlen hash", "0")
	require.Equal(t, commandtest.ToArguments("hash"), executor.Context.ModifiedKeys)
}
