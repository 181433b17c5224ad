package command_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func addSketchElements(executor *commandtest.Executor, key string, count int) {
	words := []string{"pfadd", key}
	for index := range count {
		words = append(words, strconv.Itoa(index))
	}
	executor.Do(words...)
}

func TestSmallChangeOfAStringReplicatesOneSmallChunk(t *testing.T) {
	const maxEffectBytes = 600
	executor := commandtest.NewExecutor(t)
	addSketchElements(executor, "sketch", 5000)
	executor.Do("set", "text", strings.Repeat("x", 12_000))
	for index := range 200 {
		number := strconv.Itoa(index * 53)
		for _, words := range [][]string{
			{"pfadd", "sketch", "user:" + number}, {"setbit", "text", number, "1"}, {"setrange", "text", number, "y"},
			{"bitfield", "text", "incrby", "u8", "#" + number, "1"}, {"append", "text", "z"},
		} {
			// The first changes convert the values.
			if executor.Do(words...); index >= 10 {
				require.LessOrEqual(t, len(executor.LastEffects), maxEffectBytes, words)
			}
		}
	}
}

// repackScript gives its keys the form that release 0.2.0 wrote, which has no small chunks.
const repackScript = `for _, key in ipairs(KEYS) do
	local value = redis.call('get', key)
	if value then redis.call('set', key, value, 'keepttl') end
end`

func TestStringsBehaveAlikeWithAndWithoutSmallChunks(t *testing.T) {
	chunked, packed := commandtest.NewExecutor(t), commandtest.NewExecutor(t)
	run := func(words ...string) {
		require.Equal(t, packed.Do(words...), chunked.Do(words...), words[0])
		packed.Do("eval", repackScript, "4", "{t}a", "{t}b", "{t}sketch", "{t}other")
	}
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(limit int) string { return strconv.Itoa(random.IntN(limit)) }
	for _, executor := range []*commandtest.Executor{chunked, packed} {
		addSketchElements(executor, "{t}sketch", 5000)
	}
	for range 100 {
		run("pfadd", "{t}sketch", pick(1e9), pick(1e9))
		run("pfadd", "{t}other", pick(1e9))
		run("pfmerge", "{t}sketch", "{t}other")
		run("get", "{t}sketch")
		require.Equal(t, packed.Do("pfcount", "{t}sketch", "{t}absent"), chunked.Do("pfcount", "{t}sketch"))
	}
	require.Zero(t, packed.CountStorageKeys("{t}")["m"])
	require.NotZero(t, chunked.CountStorageKeys("{t}")["m"])

	run("set", "{t}a", "1."+strings.Repeat("0", 4500))
	run("append", "{t}a", "0")
	run("incr", "{t}a")
	run("incrbyfloat", "{t}a", "1")
	for range 2000 {
		commands := [][]string{
			{"set", "{t}a", strings.Repeat("s", random.IntN(17_000))}, {"setrange", "{t}a", pick(18_000), strings.Repeat("r", random.IntN(1500))},
			{"append", "{t}a", strings.Repeat("a", random.IntN(3000))}, {"setbit", "{t}a", pick(140_000), "1"}, {"getrange", "{t}a", pick(9000), pick(18_000)},
			{"bitcount", "{t}a", pick(9000), "-1"}, {"bitop", "xor", "{t}b", "{t}a", "{t}b"}, {"copy", "{t}a", "{t}b", "replace"},
			{"rename", "{t}b", "{t}a"}, {"expire", "{t}a", "100"}, {"dump", "{t}a"}, {"getdel", "{t}a"},
		}
		run(commands[random.IntN(len(commands))]...)
		run("mget", "{t}a", "{t}b")
	}
	run("del", "{t}a", "{t}b", "{t}sketch", "{t}other")
	require.Zero(t, chunked.CountStorageKeys("{t}")["m"])
}
