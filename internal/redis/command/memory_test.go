package command_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func TestScriptsAndSortsDrawFromTheMemoryBudget(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fill(executor, "sadd", "{t}set", makeMembers(0, 50_000))
	budget := &membudget.Budget{LimitBytes: 64 << 20}
	executor.SetMemoryBudget(budget)
	others := membudget.Reservation{Budget: budget}
	for _, words := range [][]string{
		{"eval", "return #('x'):rep(6e6)", "0"},
		{"eval", "local t = {} for i = 1, 2000 do t[i] = ('x'):rep(10000) .. i end return 1", "0"},
		{"sort", "{t}set", "alpha"},
		{"sort", "{t}set", "alpha", "store", "{t}list"},
		{"zunion", "1", "{t}set"},
		{"zunionstore", "{t}sorted", "1", "{t}set"},
	} {
		others.Grow(63 << 20)
		require.Regexp(t, "^-OOM", string(executor.DoRaw(words...)[:4]), words)
		executor.Require("eval return(1) 0", "1")
		others.Release()
		require.NotEqual(t, byte('-'), executor.DoRaw(words...)[0], words)
		require.Zero(t, budget.GetUsedBytes(), words)
	}
}

func TestDecompressionOfRestoreDrawsFromTheMemoryBudget(t *testing.T) {
	// One literal and matches of 264 bytes make a string of zeros, which needs no effects beyond its record.
	const matchCount, length = 40_000, 1 + 264*40_000
	compressed := append([]byte{0, 0}, bytes.Repeat([]byte{0xe0, 0xff, 0}, matchCount)...)
	payload := binary.BigEndian.AppendUint32([]byte{0, 0xc3, 0x80}, uint32(len(compressed)))
	payload = append(binary.BigEndian.AppendUint32(append(payload, 0x80), length), compressed...)
	payload = append(payload, 11, 0)
	// The checksum of Redis is this CRC without its two inversions.
	payload = binary.LittleEndian.AppendUint64(payload, ^crc64.Update(math.MaxUint64, crc64.MakeTable(0x95ac9329ac4bc9b5), payload))

	executor := commandtest.NewExecutor(t)
	executor.SetMemoryBudget(&membudget.Budget{LimitBytes: 8 << 20})
	require.Regexp(t, "^-OOM", string(executor.DoRaw("restore", "k", "0", string(payload))))
	executor.SetMemoryBudget(&membudget.Budget{LimitBytes: 24 << 20})
	require.Equal(t, "+OK\r\n", string(executor.DoRaw("restore", "k", "0", string(payload))))
	executor.Require("strlen k", strconv.Itoa(length))
}

// heapProbe bounds the live heap of a command from above: it is at most the heap after the last
// collection plus all that was allocated since.
type heapProbe struct {
	baseBytes, liveBytes, allocationMark, peakBytes int64
}

func readMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func (p *heapProbe) collectGarbage() {
	runtime.GC()
	p.liveBytes, p.allocationMark = readMetric("/gc/heap/live:bytes"), readMetric("/gc/heap/allocs:bytes")
}

func (p *heapProbe) sampleHeap() {
	allocatedBytes := readMetric("/gc/heap/allocs:bytes") - p.allocationMark
	if p.peakBytes = max(p.peakBytes, p.liveBytes+allocatedBytes-p.baseBytes); allocatedBytes > 2<<20 {
		p.collectGarbage()
	}
}

// measurePeak returns the bound for the growth of the heap during run, which calls sampleHeap.
func (p *heapProbe) measurePeak(run func()) int64 {
	p.sampleHeap()
	p.baseBytes, p.peakBytes = p.liveBytes, 0
	run()
	p.sampleHeap()
	return p.peakBytes
}

// auditShapes are the arguments after a command's name. KEY stands for each stored key, N for the
// number of repetitions, and a word that ends in "..." is repeated that often.
var auditShapes = []string{
	"KEY", "KEY {t}new", "{t}new KEY", "KEY KEY", "KEY {t}string", "KEY...", "KEY... 0", "{t}new KEY...", "or {t}new KEY...", "not {t}new KEY",
	"N KEY...", "{t}new N KEY...", "1 KEY", "{t}new 1 KEY", "1 KEY left count 1000000", "1 KEY min count 1000000",
	"KEY 1000000", "KEY -1000000", "KEY -1000000 withvalues", "KEY -1000000 withscores", "KEY 0 -1", "KEY 1 -2", "{t}new KEY 0 -1",
	"KEY -inf +inf", "KEY - +", "KEY 0 count 1000000", "KEY 0 field", "KEY before field field", "KEY 60000000 x",
	"KEY field...", "KEY fields N field...", "KEY 100 fields N field...", "KEY alpha", "KEY alpha store {t}new", "KEY by nosort get {t}*",
	"KEY -180 -85 100 km", "KEY -180 -85 100 km count 1000000", "{t}new KEY fromlonlat -180 -85 byradius 100 km",
	"*", "0 count 1000000", "{t}new 0 PAYLOAD", "{t}new 60 get KEY", "SCRIPT 1 KEY",
}

// streamShapes replace auditShapes for the stream commands. The group "g" has all entries pending for the
// consumer NAME, and the group "new" has read none.
var streamShapes = []string{
	"KEY", "KEY - +", "KEY + -", "KEY * NAME NAME...", "KEY maxlen 0", "KEY 1...", "KEY g", "KEY g NAME", "KEY g 1...", "KEY g - + 1000000",
	"KEY g other 0 1...", "KEY g NAME 0 - count 1000000", "KEY full count 0", "streams KEY 0", "streams KEY... 0...",
	"group g NAME streams KEY 0", "group new NAME streams KEY >", "group new other streams KEY... >...",
}

// expandShape returns the arguments of shape, with the substitutions of words.
func expandShape(name []string, shape string, words map[string][]byte) [][]byte {
	const repetitionCount = 3000
	args := commandtest.ToArguments(name...)
	for word := range strings.FieldsSeq(strings.ReplaceAll(shape, "N ", fmt.Sprint(repetitionCount, " "))) {
		word, isRepeated := strings.CutSuffix(word, "...")
		argument, isSubstituted := words[word]
		if !isSubstituted {
			argument = []byte(word)
		}
		if args = append(args, argument); isRepeated {
			args = append(args, slices.Repeat([][]byte{argument}, repetitionCount-1)...)
		}
	}
	return args
}

var auditedName = strings.Repeat("x", 4000)

// storeAuditedValues returns keys whose contents, or whose repetitions, far exceed the audit's budget.
func storeAuditedValues(executor *commandtest.Executor) (keys []string) {
	executor.Do("setrange", "{t}string", "60000000", "x")
	executor.Do("set", "{t}packed-string", strings.Repeat("x", 16_000))
	executor.Do("hset", "{t}hash", "field", strings.Repeat("x", 100_000))
	fill(executor, "sadd", "{t}packed-set", makeMembers(0, 100))
	for index := range 6000 {
		member := fmt.Sprint(index, strings.Repeat("x", 4000))
		executor.Do("hset", "{t}hash", member, "1")
		executor.Do("sadd", "{t}set", member)
		executor.Do("rpush", "{t}list", member)
		executor.Do("zadd", "{t}zset", "0", member)
		executor.Do("set", "{t}"+member, "1")
	}
	fillStream(executor, "{t}stream", 6000, func(int) string { return auditedName })
	executor.Do("xgroup", "create", "{t}stream", "new", "0")
	executor.Do("xgroup", "create", "{t}stream", "g", "0")
	for executor.Do("xreadgroup", "group", "g", auditedName, "streams", "{t}stream", ">") != "nil" {
	}
	return []string{"{t}string", "{t}packed-string", "{t}hash", "{t}packed-set", "{t}set", "{t}list", "{t}zset", "{t}stream"}
}

func TestEveryCommandStaysWithinTheMemoryBudget(t *testing.T) {
	extended.Require(t)
	// The slack is the garbage between two samples.
	const budgetBytes, slackBytes = 2 << 20, 16 << 20
	executor := commandtest.NewExecutor(t)
	keys := storeAuditedValues(executor)
	words := map[string][]byte{
		"PAYLOAD": []byte(executor.Do("dump", "{t}packed-set")),
		"NAME":    []byte(auditedName),
		"SCRIPT":  []byte("for i = 1, 3000 do redis.call('set', KEYS[1] .. i, ('x'):rep(16000)) end"),
	}
	storagetest.Flush(t, executor.Store)
	var probe heapProbe
	dropBuffers := func() {
		executor = commandtest.NewExecutorOnStore(t, executor.Store)
		executor.SetMemoryBudget(&membudget.Budget{LimitBytes: budgetBytes})
		executor.OnProgressReport = probe.sampleHeap
		// A nested command neither streams nor commits in parts, so it needs the most memory.
		executor.Context.IsNested = true
		// Two collections empty every sync.Pool.
		runtime.GC()
		probe.collectGarbage()
	}
	dropBuffers()
	refusalCount := 0
	runAndDiscard := func(row *command.Command, args [][]byte) (err error) {
		c := executor.Context
		c.Reset()
		c.Meter.Start()
		defer c.Meter.Release()
		defer c.Meter.Stop()
		if row.Scope == command.ScopeShard {
			return c.Run(row, args)
		}
		return executor.RunOnSlot(slot.HashKey([]byte("t")), func() error { return cmp.Or(c.Run(row, args), errDiscarded) })
	}
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			if row.Handler == nil || row.Scope == command.ScopeShard && row.Has(command.Write) {
				continue
			}
			shapes, keys := auditShapes, keys
			if row.Group == "stream" {
				shapes, keys = streamShapes, []string{"{t}stream"}
			} else if row.Group != "generic" && row.Group != "server" {
				keys = keys[:len(keys)-1]
			}
			for _, shape := range shapes {
				for _, key := range keys {
					words["KEY"] = []byte(key)
					args := expandShape(strings.Split(row.FullName, "|"), shape, words)
					if _, err := command.Lookup(args); err != nil {
						break
					}
					run := func() {
						if errors.Is(runAndDiscard(row, args), membudget.ErrExhausted) {
							refusalCount++
						}
						executor.Context.Reply.Reset()
						executor.Context.Reply.Shrink(0)
					}
					peakBytes := probe.measurePeak(run)
					if peakBytes > budgetBytes+slackBytes {
						// The bound includes the allocations of the store's background work. Those of the command repeat, once its buffers are gone.
						dropBuffers()
						peakBytes = probe.measurePeak(run)
					}
					assert.LessOrEqual(t, peakBytes, int64(budgetBytes+slackBytes), "%s %s with KEY %s", row.FullName, shape, key)
				}
			}
		}
	}
	require.Greater(t, refusalCount, 50, "too few shapes reach the budget")
}

var errDiscarded = errors.New("the effects are discarded")
