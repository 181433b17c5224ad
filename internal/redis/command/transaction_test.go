package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// runTransaction returns the formatted reply to an unwatched EXEC of lines, whose keys have the hash tag {t}.
func runTransaction(t *testing.T, executor *commandtest.Executor, lines ...string) string {
	c := executor.Context
	c.Reset()
	defer func() { c.Reply.Reset(); c.IsNested = false }()
	transaction := &command.Transaction{CommandCount: len(lines), Commands: func(yield func(*command.Command, [][]byte) bool) {
		for _, line := range lines {
			args := commandtest.ToArguments(strings.Fields(line)...)
			row, err := command.Lookup(args)
			require.NoError(t, err)
			if !yield(row, args) {
				return
			}
		}
	}}
	if err := executor.RunOnSlot(slot.HashKey([]byte("t")), func() error { return c.RunTransaction(transaction) }); err != nil {
		return err.Error()
	}
	reply, _, err := resp.ParseValue(c.Reply.Bytes())
	require.NoError(t, err)
	return commandtest.FormatReply(reply)
}

func TestTokenOfATransactionHasTheLimitOfKeyNames(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	require.Contains(t, runTransaction(t, executor, "once {t}"+strings.Repeat("x", 1<<16)+" 60", "incr {t}a"), "EXECABORT")
	executor.Require("dbsize", "0")
}

func TestExpirationsNeedNoWatch(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.RequiredWatchPattern = "*"
	executor.Require("set {t}a 1 px 10", "OK")
	executor.Require("set {t}b 1 px 10", "OK")
	executor.Require("hset {t}h kept 1", "1")
	executor.Require("hsetex {t}h px 10 fields 1 expiring 1", "1")
	executor.Context.NowMillis += 11
	require.Equal(t, "[nil [kept 1]]", runTransaction(t, executor, "get {t}a", "hgetall {t}h"))
	require.Equal(t, "nil", runTransaction(t, executor, "incr {t}b"))
	executor.Context.NowMillis -= 11
	executor.Require("exists {t}a {t}b", "0")
}

func TestOverwrittenWritesDoNotCountTowardsTheSizeLimit(t *testing.T) {
	const count = 40_000
	executor := commandtest.NewExecutor(t)
	executor.Context.ScriptTimeLimit = time.Hour
	lines := slices.Repeat([]string{"append {t}a 0123456789", "append {t}b 0123456789"}, count)
	require.True(t, strings.HasSuffix(runTransaction(t, executor, lines...), " 400000 400000]"))
	require.Less(t, len(executor.Context.ModifiedKeys), count)

	// The failed commands roll back across compactions.
	const script = `for i = 1, ARGV[1] do
		redis.call('append', KEYS[1], '0123456789')
		if i % 100 == 0 then redis.pcall('lpush', KEYS[1], 'x') end
	end`
	require.Equal(t, "nil", executor.Do("eval", script, "1", "{t}c", fmt.Sprint(count)))
	for _, key := range []string{"{t}a", "{t}b", "{t}c"} {
		require.True(t, executor.Do("get", key) == strings.Repeat("0123456789", count), key)
	}

	executor.Do("bitfield", "{t}a", "set", "u32", "0", "0")
	require.True(t, strings.HasSuffix(runTransaction(t, executor, "bitfield {t}a"+strings.Repeat(" incrby u32 0 1", count)), " 40000]]"))

	const rewriteScript = `local value = string.rep('x', 1e6) for i = 1, 100 do redis.call('set', KEYS[1] .. i % ARGV[1], value) end`
	require.Equal(t, "nil", executor.Do("eval", rewriteScript, "1", "{t}large", "2"))
	require.Contains(t, executor.Do("eval", rewriteScript, "1", "{t}large", "100"), "more than 64 MB")
}

func TestOnceWithADeadlineNeverAppliesTwice(t *testing.T) {
	const deadlineMillis = commandtest.StartMillis + 5000
	request := strings.Fields(fmt.Sprint("once {t}token pxat ", deadlineMillis, " incr {t}count"))
	for name, expireToken := range map[string]func(*commandtest.Executor){
		"sweep": func(executor *commandtest.Executor) { executor.Sweep("{t}", 10) },
		"scan":  func(executor *commandtest.Executor) { executor.Do("keys", "*") },
		"retry": func(executor *commandtest.Executor) { require.Contains(t, executor.Do(request...), "EXPIRED") },
	} {
		executor := commandtest.NewExecutor(t)
		require.Equal(t, "1", executor.Do(request...))
		executor.Context.NowMillis = deadlineMillis + 60_000
		require.Equal(t, "1", executor.Do(request...))
		executor.Context.NowMillis++
		expireToken(executor)

		executor.Context.NowMillis = commandtest.StartMillis
		require.Contains(t, executor.Do(request...), "EXPIRED", name)
		executor.Require(fmt.Sprint("once {t}later pxat ", deadlineMillis+1, " incr {t}count"), "2")
	}
}

func TestExpiryOfAClientOnlyLengthensATokenWithADeadline(t *testing.T) {
	const deadlineMillis = commandtest.StartMillis + 5000
	request := fmt.Sprint("once {t}token pxat ", deadlineMillis, " incr {t}count")
	for _, changes := range []string{
		"expire {t}token 1 -> 0", "pexpire {t}token 0 -> 0", "expire {t}token 1 lt -> 0", "expire {t}token 100 -> 1",
		"persist {t}token -> 1\nexpire {t}token 1 -> 0",
	} {
		executor := commandtest.NewExecutor(t)
		executor.Require(request, "1")
		runScript(executor, changes)
		executor.Context.NowMillis = deadlineMillis
		executor.Require(request, "1")

		executor.Context.NowMillis += 200_000
		executor.Sweep("{t}", 10)
		executor.Context.NowMillis = commandtest.StartMillis
		executor.Do(strings.Fields(request)...)
		executor.Require("get {t}count", "1")
	}
}

func TestRestoredTokenKeepsItsKindOfLifetime(t *testing.T) {
	deadline := fmt.Sprint("pxat ", commandtest.StartMillis+5000)
	for _, testCase := range []struct {
		lifetime            string
		expectedExpireReply string
	}{{deadline, "0"}, {"3600", "1"}} {
		executor := commandtest.NewExecutor(t)
		executor.Context.Reply.Protocol = resp.Protocol3
		request := strings.Fields("once {t}token " + testCase.lifetime + " zincrby {t}scores 1.5 member")
		require.Equal(t, ",1.5\r\n", string(executor.DoRaw(request...)))
		require.Equal(t, "OK", executor.Do("restore", "{t}token", "65000", executor.Do("dump", "{t}token"), "replace"))
		require.Equal(t, ",1.5\r\n", string(executor.DoRaw(request...)))
		executor.Require("expire {t}token 1", testCase.expectedExpireReply)
		require.Equal(t, "OK", executor.Do("restore", "{t}copy", "0", executor.Do("dump", "{t}token")))
		executor.Require("expire {t}copy 100", "1")
	}
}

func TestOnceRefusesAnInvalidDeadline(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for arguments, expected := range map[string]string{
		"pxat":                         "not an integer",
		"pxat incr {t}k":               "not an integer",
		"exat -1 incr {t}k":            "invalid expire time",
		"pxat 1700000005 incr {t}k":    "EXPIRED",
		"exat 1700000005000 incr {t}k": "days ahead",
	} {
		require.Contains(t, executor.Do(strings.Fields("once {t}token "+arguments)...), expected)
	}
	executor.Require("exists {t}k {t}token", "0")
}

func TestOverwrittenWritesAreRefundedToTheMemoryBudget(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Context.ScriptTimeLimit = time.Hour
	executor.SetMemoryBudget(&membudget.Budget{LimitBytes: 16 << 20})
	require.Equal(t, "nil", executor.Do("eval", "for i = 1, 20000 do redis.call('append', KEYS[1], '0123456789') end", "1", "k"))
}

// A write has no effect if a concurrent client has just made it, which is the conflict that a dropped WATCH hides.
func TestWriteWithoutEffectNeedsItsWatch(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.RequiredWatchPattern = "{t}guarded"
	for _, line := range []string{
		"hdel {t}guarded sword", "del {t}other {t}guarded", "set {t}guarded 1 xx", "smove {t}guarded {t}other sword",
		"lmove {t}other {t}guarded left left", "lmpop 2 {t}other {t}guarded left", "sunionstore {t}guarded {t}other",
		"copy {t}other {t}guarded", "sort {t}other store {t}guarded", "georadius {t}other 0 0 1 m store {t}guarded",
		"once {t}token 100 srem {t}guarded sword", "eval return(redis.call('del','{t}guarded')) 1 {t}other",
	} {
		require.Equal(t, "nil", runTransaction(t, executor, line, "incr {t}gold"), line)
	}
	executor.Require("exists {t}gold {t}token", "0")
}

func TestSourceKeyOfAWriteNeedsNoWatch(t *testing.T) {
	for _, line := range []string{
		"sunionstore {t}other {t}guarded", "zinterstore {t}other 1 {t}guarded", "zrangestore {t}other {t}guarded 0 -1",
		"bitop and {t}other {t}guarded", "pfmerge {t}other {t}guarded", "copy {t}guarded {t}other",
		"sort {t}guarded", "sort {t}guarded store {t}other", "georadius {t}guarded 0 0 1 m",
		"geosearchstore {t}other {t}guarded fromlonlat 0 0 byradius 1 m", "once {t}guarded 100 incr {t}other",
		"once {t}token 100 get {t}guarded", "eval return(redis.call('get',KEYS[1])) 1 {t}guarded",
		"eval redis.pcall('incrby',KEYS[1],'x') 1 {t}guarded",
	} {
		executor := commandtest.NewExecutor(t)
		executor.RequiredWatchPattern = "{t}guarded"
		require.Regexp(t, ` 1]$`, runTransaction(t, executor, line, "incr {t}gold"), line)
	}
}

func TestRepeatedBitFieldCommandsDoNotExceedTheSizeLimit(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("set {t}a "+strings.Repeat("x", 100_000), "OK")
	executor.Do("bitfield", "{t}a", "set", "u32", "0", "0")
	reply := runTransaction(t, executor, slices.Repeat([]string{"bitfield {t}a incrby u32 0 1"}, 40_000)...)
	require.True(t, strings.HasSuffix(reply, " [40000]]"), "%.200s", reply)
}

// Effects that name no key would commit between the parts of a COPY of that key.
func TestRefusedTransactionCollectsNoGarbage(t *testing.T) {
	for name, collection := range map[string]struct{ addFormat, removal string }{
		"sorted set": {"zadd {t}key %[1]d %[1]d", "zremrangebyrank {t}key 0 499"},
		"stream":     {"xadd {t}key %d-1 field value", "xtrim {t}key maxlen 500"},
	} {
		t.Run(name, func(t *testing.T) {
			executor := commandtest.NewExecutor(t)
			executor.RequiredWatchPattern = "*wallet"
			var additions []string
			for index := range 1064 {
				additions = append(additions, fmt.Sprintf(collection.addFormat, index))
			}
			runTransaction(t, executor, additions[:1000]...)
			executor.Require(collection.removal, "500")
			require.Equal(t, "nil", runTransaction(t, executor, append(additions[1000:], "incr {t}wallet")...))
			require.Empty(t, executor.LastEffects)
		})
	}
}

func TestCaughtFailureOfACommandModifiesNoKey(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	command.InjectFailure(t, "lpush")
	executor.Require("eval redis.call('set',KEYS[1],1);redis.pcall('lpush',KEYS[2],1) 2 {t}kept {t}list", "nil")
	require.Equal(t, commandtest.ToArguments("{t}kept"), executor.Context.ModifiedKeys)
	require.Equal(t, commandtest.ToArguments("{t}kept"), executor.Context.ReadyKeys)
}
