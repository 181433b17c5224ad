package command_test

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const tokenReused = "ERR ONCE token-key was already used with another command"

func TestOnceRunsACommandOncePerToken(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	runScript(executor, `
		once {t}token 10 incrby {t}coins 5 -> 5
		once {t}token 99 INCRBY {t}coins 5 -> 5
		once {t}token 10 incrby {t}coins 6 -> `+tokenReused+`
		once {t}token 10 incrby {t}coin s5 -> `+tokenReused+`
		once {t}other 10 incrby {t}coins 5 -> 10
		type {t}token -> once
		ttl {t}token -> 10
		get {t}token -> `+wrongType)
	executor.Context.NowMillis += 10_001
	executor.Require("once {t}token 10 incrby {t}coins 5", "15")
}

func TestOnceStoresNoTokenAfterAnError(t *testing.T) {
	runScript(commandtest.NewExecutor(t), `
		set {t}a text -> OK
		once {t}token 10 incr {t}a -> ERR value is not an integer or out of range
		once {t}token 0 get {t}a -> ERR invalid expire time in 'once' command
		once {t}token 10 get -> ERR wrong number of arguments for 'get' command
		once {t}token 10 get {other}a -> CROSSSLOT Keys in request don't hash to the same slot
		once {t}token 10 del {t}token -> ERR ONCE token-key must differ from the keys of the wrapped command
		once {t}token 10 flushall -> ERR ONCE cannot wrap 'flushall': only commands on the keys of one slot are allowed
		once {t}token 10 once {t}b 10 get {t}a -> ERR ONCE cannot wrap 'once': only commands on the keys of one slot are allowed
		once {t}a 10 incr {t}b -> `+wrongType+`
		dbsize -> 1`)
}

func TestOnceStoresTheReplyOfABlockingCommandOnlyWhenItPops(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	const pop = "once {t}token 10 blpop {t}queue 0"
	var blocked *command.BlockedError
	require.ErrorAs(t, executor.Execute(commandtest.ToArguments(strings.Fields(pop)...)), &blocked)
	require.Equal(t, commandtest.ToArguments("{t}queue", "{t}token"), blocked.Keys)
	runScript(executor, `
		rpush {t}queue a b -> 2
		`+pop+` -> [{t}queue a]
		`+pop+` -> [{t}queue a]
		llen {t}queue -> 1`)
}

func TestOnceConvertsTheReplyForAnotherProtocol(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("hset {t}h a 1", "1")
	run := func(protocol int, commandLine string) string {
		executor.Context.Reply.Protocol = protocol
		return string(executor.DoRaw(strings.Fields(commandLine)...))
	}
	require.Equal(t, "%1\r\n$1\r\na\r\n$1\r\n1\r\n", run(resp.Protocol3, "once {t}1 10 hgetall {t}h"))
	require.Equal(t, "*2\r\n$1\r\na\r\n$1\r\n1\r\n", run(resp.Protocol2, "once {t}1 10 hgetall {t}h"))
	require.Equal(t, "$-1\r\n", run(resp.Protocol2, "once {t}2 10 hget {t}h b"))
	require.Equal(t, "_\r\n", run(resp.Protocol3, "once {t}2 10 hget {t}h b"))
}

func TestOnceStoresALargeReplyOrRollsBack(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	value := strings.Repeat("x", 1<<20)
	executor.Do("set", "{t}a", value)
	for range 2 {
		require.True(t, value == executor.Do("once", "{t}1", "10", "getdel", "{t}a"))
	}
	runScript(executor, `
		setrange {t}a 9000000 x -> 9000001
		once {t}2 10 getdel {t}a -> ERR ONCE cannot store a reply above 8 MB; the command was rolled back
		exists {t}a {t}2 -> 1`)
}

func TestOnceTreatsEvalAndEvalshaAlike(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	const script = "return(redis.call('incr',KEYS[1]))"
	sha := fmt.Sprintf("%X", sha1.Sum([]byte(script)))
	require.Contains(t, executor.Do("once", "{t}token", "10", "evalsha", sha, "1", "{t}a"), "NOSCRIPT")
	runScript(executor, `
		exists {t}token -> 0
		once {t}token 10 eval `+script+` 1 {t}a -> 1
		script flush -> OK
		once {t}token 10 evalsha `+sha+` 1 {t}a -> 1
		once {t}token 10 evalsha `+sha+` 1 {t}b -> `+tokenReused+`
		once {t}keyless 10 eval return(7) 0 -> 7
		exists {t}keyless -> 1`)
}

func TestOnceStoresAReturnedErrorOnlyAfterAWrite(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("set {t}a 1 px 1", "OK")
	executor.Context.NowMillis += 2
	runScript(executor, `
		once {t}token 10 eval redis.call('get',KEYS[1]);return{err='REFUSED'} 1 {t}a -> REFUSED
		exists {t}token -> 0
		once {t}token 10 eval redis.call('incr',KEYS[1]);return{err='PARTIAL'} 1 {t}a -> PARTIAL
		once {t}token 10 eval redis.call('incr',KEYS[1]);return{err='PARTIAL'} 1 {t}a -> PARTIAL
		get {t}a -> 1`)
}

func TestOnceStoresNoTokenForABlockingCommandThatCannotWait(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Context.IsNested = true
	runScript(executor, `
		xgroup create {t}stream group 0 mkstream -> OK
		once {t}token 10 blpop {t}queue 0 -> nil
		once {t}token 10 blmove {t}queue {t}other left left 0 -> nil
		once {t}token 10 xread block 0 streams {t}stream 0 -> nil
		once {t}token 10 xreadgroup group group consumer block 0 streams {t}stream > -> nil
		exists {t}token -> 0
		once {t}script 10 eval redis.call('blpop',KEYS[1],0) 1 {t}queue -> nil
		once {t}plain 10 xreadgroup group group consumer streams {t}stream > -> nil
		exists {t}script {t}plain -> 2
		rpush {t}queue a b -> 2
		once {t}token 10 blpop {t}queue 0 -> [{t}queue a]
		once {t}token 10 blpop {t}queue 0 -> [{t}queue a]`)
}

func TestOnceEndsAnEndlessReplyAtItsOwnLimit(t *testing.T) {
	runScript(commandtest.NewExecutor(t), `
		sadd {t}set `+strings.Repeat("m", 500)+` -> 1
		once {t}token 10 srandmember {t}set -1000000000000 -> ERR ONCE cannot store a reply above 8 MB; the command was rolled back`)
}
