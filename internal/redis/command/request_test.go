package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
)

const requestDeadline = commandtest.StartMillis + 5000

func formatRequest(identity, mode, line string) string {
	return fmt.Sprint("request ", identity, " ", requestDeadline, " ", mode, " ", line)
}

func sendLine(executor *commandtest.Executor, line string) string {
	return executor.Do(strings.Fields(line)...)
}

func TestResentPipelineChangesNothing(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("set {t}text a", "OK")
	steps := [][2]string{
		{"del {t}list", "0"}, {"lpop {t}list", "nil"}, {"rpush {t}list a b", "2"}, {"spop {t}set", "nil"}, {"sadd {t}set a", "1"},
		{"incr {t}text", command.ErrNotInteger.Error()}, {"del {t}text", "1"}, {"eval return(redis.call('incr',KEYS[1])) 1 {t}count", "1"},
		{"xgroup create {t}stream group 0 mkstream", "OK"}, {"blpop {t}list 0", "[{t}list a]"}, {"eval return(1) 0", "1"},
	}
	for range 2 {
		for index, step := range steps {
			executor.Require(formatRequest(fmt.Sprint(index), "run", step[0]), step[1])
		}
		executor.Require("lrange {t}list 0 -1", "[b]")
		executor.Require("exists {t}text {t}set", "1")
		executor.Require("dbsize", "4")
	}
	executor.Require("flushall", "OK")
	executor.Require(formatRequest("2", "run", steps[2][0]), "2")
	executor.Require("dbsize", "0")
}

func TestRequestHasTheKeysAndFlagsOfItsCommand(t *testing.T) {
	for _, line := range []string{
		"del a b", "mset a 1 b 2", "blpop a b 0", "eval script 2 a b c", "zunionstore a 1 b weights 2", "sort a store b", "msetex 2 a 1 b 2 ex 1",
		"xreadgroup group g c streams a b > >", "xgroup create a g 0", "bitop and a b",
	} {
		args, requestArgs := commandtest.ToArguments(strings.Fields(line)...), commandtest.ToArguments(strings.Fields(formatRequest("i", "run", line))...)
		row, err := command.Lookup(args)
		require.NoError(t, err)
		requestRow, err := command.Lookup(requestArgs)
		require.NoError(t, err)
		require.Equal(t, row.AppendKeys(nil, args), requestRow.AppendKeys(nil, requestArgs), line)
		require.Equal(t, row.FullName, requestRow.FullName, "the name in statistics")
		require.Equal(t, row.Flags|command.NoScript, requestRow.Flags, line)
		require.Equal(t, command.GuessFirstKey(args), command.GuessFirstKey(requestArgs), line)
	}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for line, expected := range map[string]string{
		formatRequest("i", "run", "get a"):                              "cannot wrap 'get'",
		formatRequest("i", "run", "flushall"):                           "cannot wrap 'flushall'",
		formatRequest("i", "run", "incr"):                               "wrong number of arguments for 'incr'",
		formatRequest("i", "run", formatRequest("j", "run", "incr a")):  "cannot wrap another REQUEST",
		formatRequest("i", "skip", "incr a"):                            "expected RUN, WATCHED or RESOLVE",
		formatRequest(strings.Repeat("i", 65), "run", "incr a"):         "65 bytes, expected 1 to 64",
		"once {a}token 5 " + formatRequest("i", "run", "incr a"):        "ONCE cannot wrap 'request'",
		"request i -1 run incr a":                                       "expected a time in Unix milliseconds",
		"request i 9223372036854775807 run incr a":                      "more than an hour",
		"eval return(redis.call('request','i',1,'run','incr','a')) 1 a": "not allowed from script",
	} {
		require.Contains(t, sendLine(executor, line), expected, line)
	}
	executor.ClusterVersion = clusterversion.Release060
	require.Contains(t, sendLine(executor, formatRequest("i", "run", "incr a")), "needs cluster version 7")
	require.Empty(t, executor.CountStorageKeys("a"))
}

func TestCanceledOrExpiredRequestNeverRuns(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require(formatRequest("done", "run", "incr a"), "1")
	executor.Require(formatRequest("done", "resolve", "incr a"), "1")
	require.Regexp(t, "^CANCELED", sendLine(executor, formatRequest("canceled", "resolve", "incr a")))
	require.Regexp(t, "^CANCELED", sendLine(executor, formatRequest("canceled", "run", "incr a")))
	executor.Context.NowMillis = requestDeadline + 1
	executor.Require(formatRequest("done", "run", "incr a"), "1")
	require.Regexp(t, "^EXPIRED", sendLine(executor, formatRequest("late", "run", "incr a")))
	executor.Context.NowMillis = commandtest.StartMillis
	require.Regexp(t, "^EXPIRED", sendLine(executor, formatRequest("late", "run", "incr a")))
	executor.Require("get a", "1")
}

func TestResultsExpireInGenerations(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for index := range 1000 {
		executor.Require(formatRequest(fmt.Sprint(index), "run", "incr a"), fmt.Sprint(index+1))
	}
	executor.Context.NowMillis = requestDeadline + keyspace.RequestRetentionMillis
	require.NotZero(t, executor.Sweep("a", 10))
	executor.Require(formatRequest("0", "run", "incr a"), "1")

	// A clock that is a year ahead deletes the results, and refuses only their generation.
	executor.Context.NowMillis += 365 * 24 * 3600_000
	require.Zero(t, executor.Sweep("a", 10))
	require.Less(t, len(executor.LastEffects), 100)
	require.Equal(t, 1, executor.CountStorageKeys("a")["q"])
	executor.Context.NowMillis = commandtest.StartMillis
	require.Regexp(t, "^UNKNOWNOUTCOME the result is lost", sendLine(executor, formatRequest("0", "run", "incr a")))
	executor.Require(fmt.Sprint("request new ", requestDeadline+keyspace.RequestGenerationMillis, " run incr a"), "1001")
}

// A client answers NOSCRIPT with the script's body under a new identity, and a delayed attempt then finds the script loaded.
func TestNoScriptIsTheResultOfEveryAttempt(t *testing.T) {
	executor, body := commandtest.NewExecutor(t), "return(redis.call('incr',KEYS[1]))"
	digest := script.ComputeDigest([]byte(body))
	byDigest := "evalsha " + string(digest[:]) + " 1 a"
	for range 2 {
		require.Regexp(t, "^NOSCRIPT", sendLine(executor, formatRequest("single", "run", byDigest)))
		require.Regexp(t, "^EXECABORT.*NOSCRIPT", runTransaction(t, executor, formatRequest("transaction", "run", byDigest)))
		executor.Require(formatRequest("fallback", "run", "eval "+body+" 1 a"), "1")
	}
	executor.Require(formatRequest("next", "run", byDigest), "2")
}

func TestDistantDeadlineDoesNotPostponeTheSweep(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("set a 0", "OK")
	require.Zero(t, executor.Sweep("a", 10))
	executor.Require(fmt.Sprint("request distant ", requestDeadline+3000_000, " run incr a"), "1")
	executor.Require(formatRequest("near", "run", "incr a"), "2")
	require.True(t, executor.Context.Counters.IsSweepDue(requestDeadline+3*keyspace.RequestGenerationMillis))
}

func TestRequestNeedsNoAgreedTime(t *testing.T) {
	executor, expiring := commandtest.NewExecutor(t), formatRequest("expiring", "run", "set a 1 ex 5")
	executor.Context.IsTimeDisputed = true
	executor.Require(formatRequest("plain", "run", "incr a"), "1")
	require.Regexp(t, "^UNAVAILABLE", sendLine(executor, expiring))
	executor.Context.IsTimeDisputed = false
	executor.Require(expiring, "OK")
}

func TestBlockingRequestOutlastsItsDeadline(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	pop := formatRequest("i", "run", "blpop a 0")
	require.Equal(t, "ERR command would block", sendLine(executor, pop))
	executor.Context.NowMillis = requestDeadline + 1
	executor.Require("rpush a first second", "2")
	executor.Require(pop, "[a first]")
	executor.Require(pop, "[a first]")
	executor.Context.NowMillis += 3600_000
	executor.Sweep("a", 10)
	executor.Require(formatRequest("j", "run", "blpop a 0"), "[a second]")
}

func TestLargeRepliesAreSentButNotStored(t *testing.T) {
	executor, value := commandtest.NewExecutor(t), strings.Repeat("v", 3<<20)
	executor.Require("set a "+value, "OK")
	read := formatRequest("read", "run", "eval return(redis.call('get',KEYS[1])or(redis.call('incr',KEYS[1]))) 1 a")
	for range 2 {
		require.Len(t, sendLine(executor, read), len(value))
		require.Less(t, len(executor.LastEffects), 200)
	}
	require.Len(t, sendLine(executor, formatRequest("take", "run", "getdel a")), len(value))
	require.Regexp(t, "^UNKNOWNOUTCOME the result is lost", sendLine(executor, formatRequest("take", "run", "getdel a")))
	require.Regexp(t, "^UNKNOWNOUTCOME the result is lost", sendLine(executor, read))
	executor.Require("exists a", "0")
}

func TestOnlyOneAttemptOfAMultiEntryWriteCounts(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	other, write := commandtest.NewExecutorOnStore(t, executor.Store), "set a "+strings.Repeat("v", 3<<20)
	executor.OnPartialCommit = func() error {
		require.Regexp(t, "^CANCELED", sendLine(other, formatRequest("i", "resolve", write)))
		return nil
	}
	require.Regexp(t, "^UNKNOWNOUTCOME another attempt", sendLine(executor, formatRequest("i", "run", write)))
	executor.Require("exists a", "0")
	require.Regexp(t, "^CANCELED", sendLine(executor, formatRequest("i", "run", write)))
}

func TestResultIsReplayedInEitherProtocol(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	args := strings.Fields(formatRequest("i", "run", "zincrby a 1.5 member"))
	executor.Context.Reply.Protocol = resp.Protocol3
	require.Equal(t, ",1.5\r\n", string(executor.DoRaw(args...)))
	executor.Context.Reply.Protocol = resp.Protocol2
	require.Equal(t, "$3\r\n1.5\r\n", string(executor.DoRaw(args...)))
}

func TestFirstIdentityCoversATransaction(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	send := func(identity, mode string) string {
		return runTransaction(t, executor, "get {t}a", formatRequest(identity, mode, "incr {t}a"), formatRequest("other", "run", "incr {t}a"))
	}
	for _, mode := range []string{"run", "run", "watched", "resolve"} {
		require.Equal(t, "[nil 1 2]", send("done", mode))
	}
	for _, mode := range []string{"watched", "resolve"} {
		require.Equal(t, "nil", send(mode, mode), "the connection has no watch")
		require.Equal(t, "nil", send(mode, "run"), "an earlier attempt arrives late")
	}
	failing := []string{formatRequest("failed", "run", "incr {t}a"), "lpush {t}a 1"}
	require.Regexp(t, "^EXECABORT", runTransaction(t, executor, failing...))
	executor.Require("getdel {t}a", "2")
	require.Regexp(t, "^EXECABORT.*WRONGTYPE", runTransaction(t, executor, formatRequest("failed", "run", "incr {t}a")))
	for _, identity := range []string{"first", "second"} {
		require.Equal(t, "[OK 1]", runTransaction(t, executor, "once {t}token 60", formatRequest(identity, "run", "incr {t}a")))
	}
}

func TestRequiredIdentityRefusesOtherWrites(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.IdentityPatterns = commandtest.ToArguments("*:wallet")
	script := "eval redis.call('incr',KEYS[1]);return(redis.call('incr','{t}:wallet')) 1 {t}count"
	for _, line := range []string{"incr {t}:wallet", "del {t}count {t}:wallet", "sunionstore {t}:wallet {t}set", script} {
		require.Contains(t, sendLine(executor, line), `NOIDENTITY key "{t}:wallet"`, line)
		require.Regexp(t, "^EXECABORT.*NOIDENTITY", runTransaction(t, executor, "incr {t}count", line))
	}
	executor.Require("dbsize", "0")
	executor.Require(formatRequest("i", "run", script), "1")
	executor.Require("once {t}token 60 incr {t}:wallet", "2")
	require.Equal(t, "[OK 3]", runTransaction(t, executor, "once {t}other 60", "incr {t}:wallet"))
	require.Equal(t, "[4 2]", runTransaction(t, executor, "incr {t}:wallet", formatRequest("j", "run", "incr {t}count")))
	executor.Require("copy {t}:wallet {t}copy", "1")
	require.Contains(t, sendLine(executor, "incr {t}:wallet"), "NOIDENTITY")
}
