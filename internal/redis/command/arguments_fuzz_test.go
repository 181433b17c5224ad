package command_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

var (
	fuzzKeys    = strings.Fields("{t}string {t}long {t}hash {t}table {t}list {t}queue {t}set {t}members {t}zset {t}ranking {t}stream {t}missing")
	fuzzNumbers = strings.Fields("0 1 1 2 2 3 -1 -2 100 70000 9223372036854775807 -9223372036854775807 -9223372036854775808 4611686018427387904 0.5 inf -inf nan")
	fuzzWords   = append(strings.Fields(`nx xx gt lt ch incr get set ex px pxat keepttl persist ifeq fnx fxx fields left right min max before
		count match type rank maxlen limit by store alpha desc withscores withvalues byscore bylex rev weights aggregate bit and not overflow
		sat incrby i64 u1 #1 idx replace absttl samples usage encoding getkeys info sort lpop
		minid ~ > $ force justid idle streams create setid destroy delconsumer stream groups consumers full ( [a + - * {t}* # a`), "", strings.Repeat("x", 2000))
)

// FuzzArguments checks that no arguments make a handler panic, write a malformed
// reply, or leave storage keys that deletion misses.
func FuzzArguments(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		executor, random := commandtest.NewExecutor(t), rand.New(rand.NewPCG(seed, 0))
		executor.Context.Reply.Protocol = resp.Protocol2 + int(seed%2)
		rows := command.ListCommands()
		for index := range 25_000 {
			if index%500 == 0 {
				resetFuzzKeys(executor)
			}
			if row := rows[random.IntN(len(rows))]; row.Handler != nil || len(row.Subcommands) > 0 && row.Group != "scripting" {
				executor.Context.NowMillis++
				args := generateArguments(random, row)
				if row.Has(command.ReadOnly) {
					runAsFollower(t, executor, args)
					runAsFollower(t, executor, append([]string{"eval_ro", "return redis.pcall(unpack(ARGV))", "1", "{t}"}, args...))
				}
				requireOneReply(t, executor, args)
			}
		}
		for _, key := range fetchStrings(t, executor, "keys", "*") {
			executor.Do("del", key)
		}
		for executor.Sweep("{t}", 1000) != 0 {
			executor.Context.NowMillis++
		}
		requireNoData(t, executor, "{t}")
	})
}

func resetFuzzKeys(executor *commandtest.Executor) {
	executor.Do(append([]string{"del"}, fuzzKeys...)...)
	executor.Do("mset", "{t}string", "7", "{t}long", strings.Repeat("x", 70_000))
	for name, keys := range map[string][2]string{"hset": {"{t}hash", "{t}table"}, "rpush": {"{t}list", "{t}queue"}, "sadd": {"{t}set", "{t}members"}} {
		fill(executor, name, keys[0], fuzzNumbers[:5])
		fill(executor, name, keys[1], append(makeMembers(0, 200), fuzzNumbers...))
	}
	executor.Do(append([]string{"hpexpire", "{t}table", "100", "fields", "190"}, makeMembers(0, 190)...)...)
	executor.Do("zadd", "{t}zset", "1", "a", "2", "1")
	executor.Do("zunionstore", "{t}ranking", "1", "{t}members")
	fillStream(executor, "{t}stream", 200, getMixedValue)
	executor.Do("xgroup", "create", "{t}stream", "1", "0")
	executor.Do("xreadgroup", "group", "1", "1", "count", "150", "streams", "{t}stream", ">")
}

func generateArguments(random *rand.Rand, row *command.Command) []string {
	args := []string{row.Name}
	for length := max(row.Arity, -row.Arity+random.IntN(5)); len(args) < length; {
		choices := [][]string{fuzzNumbers, fuzzNumbers, fuzzWords, fuzzWords, fuzzKeys}[random.IntN(5)]
		if keys := row.Keys; len(args) == keys.First || len(args) == keys.Last || keys.CountIndex != 0 && len(args) == keys.CountIndex+1 {
			choices = fuzzKeys
		}
		args = append(args, choices[random.IntN(len(choices))])
	}
	return args
}

// runAsFollower runs a read in a transaction that ends at its first write, which is the deletion of an expired field.
func runAsFollower(t *testing.T, executor *commandtest.Executor, args []string) {
	executor.SetReadOnly(true)
	defer executor.SetReadOnly(false)
	executor.LastEffects = nil
	requireOneReply(t, executor, args)
	require.Empty(t, executor.LastEffects, "%.40q", args)
}

func requireOneReply(t *testing.T, executor *commandtest.Executor, args []string) {
	if row, err := command.Lookup(commandtest.ToArguments(args...)); err != nil || row.Handler == nil {
		return
	}
	var err error
	var reply []byte
	errEndless := errors.New("the reply is endless")
	require.NotPanics(t, func() {
		if err = executor.Execute(commandtest.ToArguments(args...)); err == nil {
			err = executor.Context.Reply.Drain(func(part []byte) error {
				if reply = append(reply, part...); len(reply) > 1<<20 {
					return errEndless
				}
				return nil
			})
		}
	}, "%.40q", args)
	if err == nil {
		_, length, err := resp.ParseValue(reply)
		require.True(t, err == nil && length == len(reply), "%.40q: %.200q", args, reply)
	}
}
