package command_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestScriptErrorRollsBackAndNamesTheCommand(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	reply := executor.Do("eval", "redis.call('set', KEYS[1], 'x') redis.call('incr', KEYS[1])", "1", "k")
	require.True(t, strings.HasPrefix(reply, "ERR value is not an integer or out of range script:"), reply)
	require.Contains(t, reply, "Command 'incr' failed")
	executor.Require("exists k", "0")

	require.Contains(t, executor.Do("eval", "redis.call('set', KEYS[1], 'x') return ('x'):rep(1e9)", "1", "k"), "memory limit")
	executor.Require("exists k", "0")
}

func TestHandledErrorKeepsOtherWrites(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	source := "redis.call('set', KEYS[1], 'x') redis.pcall('incr', KEYS[1]) redis.call('append', KEYS[1], 'y') return redis.error_reply('DECLINED no funds')"
	require.Equal(t, "DECLINED no funds", executor.Do("eval", source, "1", "k"))
	executor.Require("get k", "xy")
}

func TestScriptStaysInItsSlot(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	require.Equal(t, "OK", executor.Do("eval", "return redis.call('set', '{a}undeclared', 1)", "1", "{a}"))
	require.Contains(t, executor.Do("eval", "return redis.call('get', '{b}')", "1", "{a}"), "do not hash to the same slot")
	require.Contains(t, executor.Do("eval", "return redis.call('get', '{a}')", "0"), "called without keys")
	require.Contains(t, executor.Do("eval", "return redis.call('flushall')", "1", "{a}"), "not allowed from script")
	require.Contains(t, executor.Do("eval", "return redis.call('eval', 'return 1', 0)", "0"), "not allowed from script")
	require.Contains(t, executor.Do("eval_ro", "return redis.call('del', KEYS[1])", "1", "{a}"), "Write commands are not allowed")
	require.Contains(t, executor.Do("eval", "#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])", "1", "{a}"), "Write commands are not allowed")
	require.Equal(t, "nil", executor.Do("eval", "return redis.call('bzpopmin', KEYS[1], 0)", "1", "{a}"))
}

func TestScriptCacheFollowsTheHost(t *testing.T) {
	const sha = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	executor := commandtest.NewExecutor(t)
	require.Equal(t, sha, executor.Do("script", "load", "return 1"))
	executor.Require("evalsha "+strings.ToUpper(sha)+" 0", "1")
	executor.Require("script exists "+sha+" other", "[1 0]")
	commandtest.NewExecutor(t).Require("evalsha "+sha+" 0", "NOSCRIPT No matching script.")
	executor.Require("script flush async", "OK")
	executor.Require("evalsha "+sha+" 0", "NOSCRIPT No matching script.")
	require.Equal(t, "1", executor.Do("eval", "return 1", "0"))
	executor.Require("evalsha_ro "+sha+" 0", "1")
}
