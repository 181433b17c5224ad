package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/stream"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// fillStream adds the entries 1-0 to count-0, whose value is that of getValue.
func fillStream(executor *commandtest.Executor, key string, count int, getValue func(number int) string) {
	const batchLength = 1000
	args := []string{"importslot", "stream", key}
	for number := 1; number <= count; number++ {
		item := stream.Item{Kind: stream.ItemEntry, ID: stream.ID{Millis: uint64(number)}}
		item.Fields = stream.AppendFields(nil, commandtest.ToArguments("f", getValue(number)))
		if args = append(args, string(item.AppendEncoded(nil))); number%batchLength == 0 || number == count {
			executor.Do(args...)
			args = args[:3]
		}
	}
}

// getMixedValue makes every tenth entry too large to share a leaf.
func getMixedValue(number int) string {
	if number%10 == 0 {
		return fmt.Sprintf("%0500d", number)
	}
	return fmt.Sprint(number)
}

func sweepAll(executor *commandtest.Executor, key string) {
	for executor.Sweep(key, 100) != 0 {
		executor.Context.NowMillis++
	}
}

func TestStreamCommandsFollowTheClock(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	runScript(executor, `
		xadd s * a 1 -> 1700000000000-0
		xadd s * b 2 -> 1700000000000-1
		xgroup create s g 0 -> OK
		xreadgroup group g first count 1 streams s > -> [[s [[1700000000000-0 [a 1]]]]]`)
	executor.Context.NowMillis += 500
	runScript(executor, `
		xreadgroup group g second streams s > -> [[s [[1700000000000-1 [b 2]]]]]
		xpending s g idle 500 - + 10 -> [[1700000000000-0 first 500 1]]
		xclaim s g third 501 1700000000000-0 -> []
		xautoclaim s g third 500 - -> [0-0 [[1700000000000-0 [a 1]]] []]
		xpending s g - + 10 third -> [[1700000000000-0 third 0 2]]
		xadd s * c 3 -> 1700000000500-0`)
	executor.Context.NowMillis -= 100 // The next leader's clock is behind.
	runScript(executor, `
		xadd s * d 4 -> 1700000000500-1
		xinfo consumers s g -> [[name first pending 0 idle 400 inactive 400] [name second pending 1 idle 0 inactive 0] [name third pending 1 idle 0 inactive 0]]
		type s -> stream
		object encoding s -> stream
		scan 0 type stream -> [0 [s]]
		command getkeys xreadgroup group streams streams count 1 streams a b 0 0 -> [a b]
		pexpire s 10 -> 1`)
	executor.Context.NowMillis += 11
	executor.Require("xlen s", "0")
	requireNoData(t, executor, "s")
}

func TestEmptyReadWritesItsSeenTimeRarely(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("xgroup create s g $ mkstream", "OK")
	for _, step := range []struct {
		delayMillis int64
		writes      bool
	}{{0, true}, {99, false}, {1, true}} {
		executor.Context.NowMillis += step.delayMillis
		executor.Require("xreadgroup group g c streams s >", "nil")
		require.Equal(t, step.writes, len(executor.LastEffects) > 0, step)
	}
}

func TestApproximateTrimming(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fillStream(executor, "small", 12_000, func(int) string { return "v" })
	fillStream(executor, "large", 20, func(int) string { return strings.Repeat("v", 300) })
	runScript(executor, `
		xtrim small maxlen ~ 11901 -> 0
		xadd small maxlen ~ 11901 12001-0 f v -> 12001-0
		xlen small -> 11901
		xtrim small maxlen ~ 0 limit 250 -> 200
		xtrim small minid ~ 20000 -> 10000
		xtrim small minid ~ 11950 limit 0 -> 1600
		xrange small - + count 1 -> [[11901-0 [f v]]]
		xtrim small maxlen ~ 0 -> 101
		xtrim large maxlen ~ 17 -> 3`)
}

func TestStreamNamesAreLimited(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	longest := strings.Repeat("\x00", stream.MaxNameBytes)
	require.Equal(t, "OK", executor.Do("xgroup", "create", "s", longest, "0", "mkstream"))
	require.Equal(t, "ERR group name of 4097 bytes exceeds the limit of 4096", executor.Do("xgroup", "create", "s", longest+"x", "0"))
	for _, args := range [][]string{
		{"xgroup", "createconsumer", "s", longest, longest + "x"}, {"xreadgroup", "group", longest, longest + "x", "streams", "s", ">"},
		{"xclaim", "s", longest, longest + "x", "0", "1-0"}, {"xautoclaim", "s", longest, longest + "x", "0", "-"},
	} {
		require.Equal(t, "ERR consumer name of 4097 bytes exceeds the limit of 4096", executor.Do(args...))
	}
}

func TestLargeStreamChangesInFewWrites(t *testing.T) {
	const entryCount, maxEffectBytes = 70_000, 16 << 10
	executor := commandtest.NewExecutor(t)
	fillStream(executor, "s", entryCount, getMixedValue)
	executor.Require("xgroup create s g 0", "OK")
	// One call delivers a bounded part, and the next continues without a gap.
	deliveredCount := len(parseReply(t, executor.DoRaw("xreadgroup", "group", "g", "c", "streams", "s", ">")).Elements[0].Elements[1].Elements)
	require.Equal(t, 63_550, deliveredCount)
	require.Less(t, len(executor.LastEffects), 4<<20)
	storagetest.Flush(t, executor.Store)
	for _, step := range [][2]string{
		{"xreadgroup group g d count 1 streams s >", "[[s [[63551-0 [f 63551]]]]]"},
		{"xadd s 70001-0 f v", "70001-0"},
		{"xack s g 30000", "1"},
		{"xdel s 60000", "1"},
		{"xpending s g", "[63550 1-0 63551-0 [[c 63549] [d 1]]]"},
		{"xtrim s minid 50000", "49999"},
		{"xautoclaim s g d 0 49999 count 2 justid", "[50001-0 [50000-0] [49999-0]]"},
		{"xgroup destroy s g", "1"},
		{"xrevrange s 60001 - count 2", "[[60001-0 [f 60001]] [59999-0 [f 59999]]]"},
	} {
		executor.Require(step[0], step[1])
		require.Less(t, len(executor.LastEffects), maxEffectBytes, step[0])
	}

	// The sweeper reclaims the trimmed entries and the group, also after a rename.
	executor.Require("rename s {s}renamed", "OK")
	executor.Require("xtrim {s}renamed maxlen 10", "19991")
	sweepAll(executor, "s")
	require.Less(t, executor.CountStorageKeys("s")["m"], 20)
	executor.Require("xtrim {s}renamed maxlen 0", "10")
	require.Zero(t, executor.CountStorageKeys("s")["m"])
	executor.Require("xadd {s}renamed 70001-* f v", "70001-1")
}

func TestLargeStreamIsCopiedAndRestoredInParts(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fillStream(executor, "{t}s", 30_000, getMixedValue)
	for _, line := range []string{
		"xgroup create {t}s g 0", "xgroup create {t}s idle $", "xreadgroup group g a count 9000 streams {t}s >", "xreadgroup group g b count 9000 streams {t}s >",
		"xtrim {t}s minid 500", "xdel {t}s 10000",
	} {
		executor.Do(strings.Fields(line)...)
	}
	describe := func(key string) string { return executor.Do("xinfo", "stream", key, "full", "count", "0") }
	expected, payload := describe("{t}s"), executor.Do("dump", "{t}s")
	executor.MaxEffectBytes = 0
	executor.Require("copy {t}s {t}copy", "1")
	require.Equal(t, "OK", executor.Do("restore", "{t}restored", "0", payload))
	require.Less(t, executor.MaxEffectBytes, 1<<20)
	executor.Require("xgroup delconsumer {t}s g a", "9000")
	executor.Require("xpending {t}s g", "[9000 9001-0 18000-0 [[b 9000]]]")
	executor.Require("del {t}s", "1")
	sweepAll(executor, "{t}")
	require.True(t, expected == describe("{t}copy") && expected == describe("{t}restored"))
	executor.Require("del {t}copy {t}restored", "2")
	sweepAll(executor, "{t}")
	requireNoData(t, executor, "{t}")
}

func TestStreamedRangeIgnoresLaterChanges(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fillStream(executor, "s", 30_000, getMixedValue)
	expected := executor.DoRaw("xrange", "s", "-", "+")
	require.NoError(t, executor.Execute(commandtest.ToArguments("xrange", "s", "-", "+")))
	require.True(t, executor.Context.Reply.HasStreams())
	require.NoError(t, executor.Execute(commandtest.ToArguments("xtrim", "s", "maxlen", "1")))
	sweepAll(executor, "s")
	require.True(t, string(expected)+":29999\r\n" == string(executor.Context.Reply.Bytes()))
}

func TestImportRefusesItemsThatBreakAStream(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	runScript(executor, `
		xadd s 5-0 f v -> 5-0
		xgroup create s g 0 -> OK
		xreadgroup group g c streams s > -> [[s [[5-0 [f v]]]]]`)
	id, group := stream.ID{Millis: 5}, []byte("g")
	for _, item := range []stream.Item{
		{Kind: stream.ItemEntry, ID: id, Fields: stream.AppendFields(nil, commandtest.ToArguments("f", "v"))},
		{Kind: stream.ItemEntry, ID: stream.MaxID, Fields: stream.Fields("\x02\x01f\x09v")},
		{Kind: stream.ItemSummary, Count: 1},
		{Kind: stream.ItemGroup, Group: group},
		{Kind: stream.ItemPending, Group: group, ID: id},
		{Kind: stream.ItemConsumer, Group: []byte("missing")},
		{Kind: stream.ItemOwner, Group: group, ID: id, Consumer: []byte("c")},
		{Kind: 200, Group: group},
	} {
		require.Contains(t, executor.Do("importslot", "stream", "s", string(item.AppendEncoded(nil))), "ERR stream item 0", item)
	}
}

// BenchmarkStreamCommands reports the time and the replicated bytes of each group of commands, for entries of 100 bytes.
func BenchmarkStreamCommands(b *testing.B) {
	value := strings.Repeat("v", 100)
	for _, length := range []int{1000, 1_000_000} {
		for _, step := range [][2]string{
			{"add", "xadd s * f " + value},
			{"add with exact trim", fmt.Sprintf("xadd s maxlen %d * f %s", length, value)},
			{"add with approximate trim", fmt.Sprintf("xadd s maxlen ~ %d * f %s", length, value)},
			{"range of 1", "xrange s 500 + count 1"},
			{"range of 100", "xrange s 500 + count 100"},
			{"deliver and acknowledge", "xgroup setid s g 499;xreadgroup group g c count 1 streams s >;xack s g 500"},
		} {
			b.Run(fmt.Sprint(length, "/", step[0]), func(b *testing.B) {
				executor := commandtest.NewExecutor(b)
				fillStream(executor, "s", length, func(int) string { return value })
				executor.Do("xgroup", "create", "s", "g", "0")
				var commands [][][]byte
				for line := range strings.SplitSeq(step[1], ";") {
					commands = append(commands, commandtest.ToArguments(strings.Fields(line)...))
				}
				effectBytes := 0
				b.ReportAllocs()
				for b.Loop() {
					for _, args := range commands {
						require.NoError(b, executor.Execute(args))
						effectBytes += len(executor.LastEffects)
					}
					executor.Context.Reply.Reset()
				}
				b.ReportMetric(float64(effectBytes)/float64(b.N), "effect-B/op")
			})
		}
	}
}
