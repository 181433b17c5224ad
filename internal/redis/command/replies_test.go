package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// These scripts cover each family without Valkey; test/differential covers the edge cases.
var scripts = map[string]string{
	"string": `
		get a -> nil
		SET a 10 NX -> OK
		set a 11 nx get -> 10
		set a 12 ifeq 10 -> OK
		incrby a 5 -> 17
		incrby a 9223372036854775807 -> ERR increment or decrement would overflow
		incrbyfloat a 0.1 -> 17.1
		incr a -> ERR value is not an integer or out of range
		append a xyz -> 7
		setrange a 1 AB -> 7
		getrange a 1 -2 -> AB1xy
		getdel a -> 1AB1xyz
		mset {t}a ohmytext {t}b mynewtext -> OK
		msetnx {t}a 1 {t}c 2 -> 0
		mget {t}a {t}c -> [ohmytext nil]
		mget a b -> CROSSSLOT Keys in request don't hash to the same slot
		lcs {t}a {t}b -> mytext
		lcs {t}a {t}b idx minmatchlen 4 -> [matches [[[4 7] [5 8]]] len 6]
		set a 1 ex 1 px 1 -> ERR syntax error`,
	"bitmap": `
		setbit {t}a 7 1 -> 0
		setbit {t}a 4294967295 1 -> 0
		strlen {t}a -> 536870912
		bitcount {t}a -> 2
		bitpos {t}a 1 1 -> 4294967295
		bitfield {t}b set u8 0 250 overflow sat incrby u8 0 10 overflow fail incrby u8 0 1 -> [0 255 nil]
		bitop not {t}c {t}b -> 1
		getbit {t}c 0 -> 0`,
	"hash": `
		hset h b 1 a 2 -> 2
		hincrby h b 4 -> 5
		hsetnx h a 9 -> 0
		hgetall h -> [b 5 a 2]
		hmget h a z -> [2 nil]
		hscan h 0 match a -> [0 [a 2]]
		get h -> ` + wrongType + `
		hdel h a b z -> 2
		exists h -> 0`,
	"list": `
		rpush {t}a 1 2 3 2 -> 4
		lpush {t}a 0 -> 5
		linsert {t}a after 3 x -> 6
		lpos {t}a 2 rank -1 -> 5
		lrem {t}a 1 2 -> 1
		lset {t}a -1 y -> OK
		lmove {t}a {t}b right left -> y
		ltrim {t}a 1 -1 -> OK
		lrange {t}a 0 -1 -> [1 3 x]
		lmpop 2 {t}c {t}a right count 2 -> [{t}a [x 3]]
		blpop {t}c {t}a 0 -> [{t}a 1]
		exists {t}a -> 0`,
	"set": `
		sadd {t}a 1 2 3 3 -> 3
		sadd {t}b 3 4 -> 2
		sinter {t}a {t}b -> [3]
		sdiff {t}b {t}a -> [4]
		sunionstore {t}a {t}a {t}b -> 4
		smove {t}b {t}c 4 -> 1
		smismember {t}b 3 4 -> [1 0]
		srandmember {t}c -3 -> [4 4 4]
		spop {t}c -> 4
		type {t}c -> none`,
	"keyspace": `
		set {t}a 1 ex 100 -> OK
		copy {t}a {t}b -> 1
		renamenx {t}a {t}b -> 0
		rename {t}a {t}c -> OK
		ttl {t}c -> 100
		expire {t}c 50 gt -> 0
		persist {t}c -> 1
		object encoding {t}c -> int
		memory usage {t}c -> 13
		keys *c -> [{t}c]
		dbsize -> 2
		del {t}a {t}b {t}b -> 1
		randomkey -> {t}c
		flushall -> OK
		randomkey -> nil`,
	"sort": `
		rpush {t}ids 2 10 1 -> 3
		sort {t}ids -> [1 2 10]
		sort {t}ids alpha desc limit 1 5 -> [10 1]
		mset {t}weight1 9 {t}weight2 -3 -> OK
		hset {t}item2 name sword -> 1
		sort {t}ids by {t}weight* get # get {t}item*->name -> [2 sword 10 nil 1 nil]
		sort {t}ids by weight* -> ERR BY option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots.
		sort {t}ids by nosort desc store {t}ids -> 3
		lrange {t}ids 0 -1 -> [1 10 2]`,
	"table": `
		get -> ERR wrong number of arguments for 'get' command
		object nothing -> ERR unknown subcommand 'nothing'. Try OBJECT HELP.
		MOVE k 1 -> ERR unsupported command 'move': a cluster has only database 0
		command getkeys blmpop 0 2 a b left -> [a b]
		command getkeys once t 1 mset a 1 b 2 -> [t a b]
		command list filterby pattern object|e* -> [object|encoding]
		command info move mset -> [nil [mset -3 [write] 1 -1 2 [@write @slow @string] [] ` +
		`[[flags [RW access update] begin_search [type index spec [index 1]] find_keys [type range spec [lastkey -1 keystep 2 limit 0]]]] []]]`,
}

func TestReplies(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { runScript(commandtest.NewExecutor(t), script) })
	}
}

func TestCommandRepliesAreWellFormed(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for _, protocol := range []int{resp.Protocol2, resp.Protocol3} {
		executor.Context.Reply.Protocol = protocol
		count := parseReply(t, executor.DoRaw("command", "count")).Integer
		require.Len(t, parseReply(t, executor.DoRaw("command")).Elements, int(count))
		require.Len(t, parseReply(t, executor.DoRaw("command", "docs")).Elements, 2*int(count))
	}
}

func TestBlockingCommandReportsKeysAndTimeout(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	var blocked *command.BlockedError
	require.ErrorAs(t, executor.Execute(commandtest.ToArguments("blpop", "{t}a", "{t}b", "1.5")), &blocked)
	require.Equal(t, &command.BlockedError{Keys: commandtest.ToArguments("{t}a", "{t}b"), Type: keyspace.TypeList, Timeout: 1500 * time.Millisecond}, blocked)

	executor.Context.IsNested = true
	require.Equal(t, "*-1\r\n", string(executor.DoRaw("blpop", "{t}a", "0")))
	require.Equal(t, "$-1\r\n", string(executor.DoRaw("brpoplpush", "{t}a", "{t}b", "0")))
}

func TestMatchGlob(t *testing.T) {
	for _, testCase := range []struct {
		pattern, text string
		isMatch       bool
	}{
		{"*", "", true}, {"a*c", "abbc", true}, {"a*c", "abcd", false}, {"?", "", false}, {"[^a-c]x", "dx", true},
		{"[c-a]", "b", true}, {`\*`, "*", true}, {`\*`, "a", false}, {"[ab", "b", true},
		{"a*a*a*a*a*a*a*a*a*a*a*a*a*b", "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", false},
	} {
		require.Equal(t, testCase.isMatch, command.MatchGlob([]byte(testCase.pattern), []byte(testCase.text)), "%+v", testCase)
	}
}
