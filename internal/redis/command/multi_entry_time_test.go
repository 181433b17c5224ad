package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

const partDelayMillis = 700

// delayParts makes each multi-entry write of executor take partDelayMillis.
func delayParts(executor *commandtest.Executor) {
	executor.OnPartialCommit = func() error {
		executor.Context.PartDelayMillis = partDelayMillis
		return nil
	}
}

func TestTTLOfAMultiEntryWriteCountsFromItsLastPart(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	delayParts(executor)
	value := strings.Repeat("x", 1<<20)
	executor.Do("set", "key", value)
	payload := executor.Do("dump", "key")
	absolute := fmt.Sprint(commandtest.StartMillis + 2000)
	for index, testCase := range []struct {
		args           []string
		expectedMillis int64
	}{
		{[]string{"set", "key", value, "px", "1000"}, 1000 + partDelayMillis},
		{[]string{"set", "key", value, "pxat", absolute}, 2000},
		{[]string{"set", "key", value, "keepttl"}, 2000},
		{[]string{"set", "key", value}, -1},
		{[]string{"setex", "key", "3", value}, 3000 + partDelayMillis},
		{[]string{"set", "key", "small", "px", "1000"}, 1000},
		{[]string{"restore", "key", "1000", payload, "replace"}, 1000 + partDelayMillis},
		{[]string{"restore", "key", absolute, payload, "replace", "absttl"}, 2000},
		{[]string{"restore", "key", "0", payload, "replace"}, -1},
	} {
		require.Equal(t, "OK", executor.Do(testCase.args...), index)
		require.Equal(t, fmt.Sprint(testCase.expectedMillis), executor.Do("pttl", "key"), index)
	}
	executor.Do("set", "key", value, "px", "1000")
	executor.Context.NowMillis += 1001
	executor.Sweep("key", 10)
	executor.Require("strlen key", "1048576")
	executor.Context.NowMillis += partDelayMillis
	executor.Sweep("key", 10)
	executor.Require("dbsize", "0")
}

func TestFieldTTLCountsFromTheLastPartThatDeletesExpiredFields(t *testing.T) {
	executor := newExpiredHash(t, 10_000, 0)
	delayParts(executor)
	args := []string{"hsetex", "{t}h", "px", "1000", "fields", "10000"}
	for index := range 10_000 {
		args = append(args, fmt.Sprint("new", index), "1")
	}
	require.Equal(t, "1", executor.Do(args...))
	executor.Require("hpttl {t}h fields 1 new0", fmt.Sprintf("[%d]", 1000+partDelayMillis))
}

func TestOnceRollsBackAMultiEntryWriteThatPassesItsDeadline(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	delayParts(executor)
	executor.Require("set {t}key old", "OK")
	setOnce := func(deadlineMillis int64) string {
		return executor.Do("once", "{t}token", "pxat", fmt.Sprint(deadlineMillis), "set", "{t}key", strings.Repeat("x", 1<<20))
	}
	require.Regexp(t, "^EXPIRED ", setOnce(commandtest.StartMillis+partDelayMillis-1))
	executor.Require("exists {t}token", "0")
	executor.Require("get {t}key", "old")
	executor.Sweep("{t}", 100)
	require.Zero(t, executor.CountStorageKeys("{t}")["m"], "the sweep drops the committed parts")

	require.Equal(t, "OK", setOnce(commandtest.StartMillis+partDelayMillis))
	executor.Require("strlen {t}key", "1048576")
}
