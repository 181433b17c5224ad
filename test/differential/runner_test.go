//go:build extended

package differential

import (
	"bytes"
	"encoding/binary"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

var (
	seedFlag         = flag.Uint64("seed", 1, "seed of the generated commands")
	commandCountFlag = flag.Int("commands", 40_000, "commands per test without a cluster; a test with one sends a quarter")
	familyFlag       = flag.String("family", "", "generate only this family of commands")
	keepGoingFlag    = flag.Bool("keep-going", false, "after a difference, delete all keys and continue")
)

// roundLength is the number of commands between two comparisons of all data.
// A round draws mostly from one family, so that its collections grow.
const roundLength = 250

// runner sends each command to both servers, and fails at the first difference.
type runner struct {
	t              *testing.T
	valkey, slotkv server
	random         *rand.Rand
	commandCount   int
}

func newRunner(t *testing.T, slotkv server, protocol int) *runner {
	return &runner{t: t, valkey: startValkey(t, protocol), slotkv: slotkv, random: rand.New(rand.NewPCG(*seedFlag, uint64(protocol)))}
}

// run sends commandCount commands. It calls startRound before a round's
// commands, and finishRound between them and the comparison of all data.
func (r *runner) run(commandCount int, startRound, finishRound func(round int)) {
	names := slices.Sorted(maps.Keys(families))
	if *familyFlag != "" {
		names = []string{*familyFlag}
	}
	for round := range commandCount / roundLength {
		startRound(round)
		for range roundLength {
			name := names[round%len(names)]
			if r.random.IntN(5) == 0 {
				name = pickOne(r.random, names)
			}
			selected := pickOne(r.random, families[name])
			r.commandCount++
			r.check(selected.compare, selected.generate(r.random)...)
		}
		finishRound(round)
		r.exchangeDumps(pickOne(r.random, listKeys()))
		r.compareAllData()
		// Otherwise renames would leave most keys with a type that their family rejects.
		r.check(nil, "del", pickOne(r.random, listKeys()), pickOne(r.random, listKeys()), pickOne(r.random, listKeys()))
	}
}

func (r *runner) parse(reply []byte) resp.Value {
	value, length, err := resp.ParseValue(reply)
	require.NoError(r.t, err)
	require.Equal(r.t, len(reply), length)
	return value
}

// check runs a command on both servers, and returns slotkv's reply.
func (r *runner) check(compare comparison, args ...string) resp.Value {
	r.t.Helper()
	if strings.EqualFold(args[0], "spop") && len(args) > 1 {
		// Valkey pops from a copy, and then removes the members that slotkv chose.
		scratchKey := keyPrefix + "scratch"
		r.valkey.execute("copy", args[1], scratchKey)
		expected := r.valkey.execute(slices.Concat(args[:1], []string{scratchKey}, args[2:])...)
		r.valkey.execute("del", scratchKey)
		popped := r.checkReply(compare, expected, args)
		for _, member := range append(popped.Elements, popped) {
			if member.Kind == resp.KindBulk {
				require.Equal(r.t, ":1\r\n", string(r.valkey.execute("srem", args[1], string(member.Bytes))), "%.80q", args)
			}
		}
		return popped
	}
	if args[0] == "memory" && len(args) > 2 {
		r.valkey.execute("exists", args[2]) // Valkey's MEMORY USAGE counts an expired key until it is deleted
	}
	return r.checkReply(compare, r.valkey.execute(args...), args)
}

func (r *runner) checkReply(compare comparison, expectedBytes []byte, args []string) resp.Value {
	r.t.Helper()
	actualBytes := r.slotkv.execute(args...)
	actual := r.parse(actualBytes)
	if bytes.Equal(expectedBytes, actualBytes) {
		return actual
	}
	expected := r.parse(expectedBytes)
	if differsOnlyInSignOfZeroScores(args, expected, actual) {
		return actual
	}
	isComparable := compare != nil && expected.Kind == actual.Kind && actual.Kind != resp.KindError && actual.Kind != resp.KindNull
	if isComparable && compare(expected, actual) {
		return actual
	}
	offset := 0
	for offset < min(len(expectedBytes), len(actualBytes)) && expectedBytes[offset] == actualBytes[offset] {
		offset++
	}
	offset = max(offset-100, 0)
	r.t.Errorf("seed %d, command %d: %.50q from byte %d\nValkey: %.300q\nslotkv: %.300q",
		*seedFlag, r.commandCount, args[:min(len(args), 16)], offset, expectedBytes[offset:], actualBytes[offset:])
	if !*keepGoingFlag {
		r.t.FailNow()
	}
	r.valkey.execute(append([]string{"del"}, listKeys()...)...)
	r.slotkv.execute(append([]string{"del"}, listKeys()...)...)
	return actual
}

// exchangeDumps restores each server's dump of key on the other.
func (r *runner) exchangeDumps(key string) {
	r.t.Helper()
	fromValkey, fromSlotkv := r.parse(r.valkey.execute("dump", key)), r.parse(r.slotkv.execute("dump", key))
	if fromValkey.Kind == resp.KindNull {
		return
	}
	require.Equal(r.t, resp.KindBulk, fromSlotkv.Kind, "DUMP %s: %.100q; that of Valkey has %d bytes", key, fromSlotkv.Bytes, len(fromValkey.Bytes))
	destination := pickOne(r.random, listKeys())
	// A stream that would crash Valkey is dumped with a version that Valkey refuses.
	const footerBytes = 10
	getVersion := func(dump []byte) uint16 { return binary.LittleEndian.Uint16(dump[len(dump)-footerBytes:]) }
	if fromSlotkv.Bytes[0] == byte(rdb.Stream) && getVersion(fromSlotkv.Bytes) > getVersion(fromValkey.Bytes) {
		entries := r.valkey.execute("xrange", key, "-", "+")
		require.True(r.t, hasAmbiguousString(r.parse(entries)), "DUMP %s has a private version without a string that needs it", key)
		fromSlotkv = fromValkey
	}
	expected := r.valkey.execute("restore", destination, "100000000", string(fromSlotkv.Bytes), "replace")
	require.Equal(r.t, "+OK\r\n", string(expected), "DUMP %s has %d bytes, and that of Valkey %d: %.200q", key, len(fromSlotkv.Bytes), len(fromValkey.Bytes), fromSlotkv.Bytes)
	r.checkReply(nil, expected, []string{"restore", destination, "100000000", string(fromValkey.Bytes), "replace"})
}

// hasAmbiguousString reports whether value has a string whose listpack entry differs between versions of Valkey.
func hasAmbiguousString(value resp.Value) bool {
	return len(value.Bytes) == 16_378 || len(value.Bytes) == 2_097_146 || slices.ContainsFunc(value.Elements, hasAmbiguousString)
}

func (r *runner) compareAllData() {
	r.t.Helper()
	for _, key := range listKeys() {
		r.check(compareTimes(1000), "pexpiretime", key)
		switch string(r.check(nil, "type", key).Bytes) {
		case "string":
			r.check(nil, "get", key)
		case "list":
			r.check(nil, "lrange", key, "0", "-1")
		case "hash":
			if names := listStrings(r.check(compareUnordered(1), "hkeys", key)); len(names) > 0 {
				r.check(compareTimes(1000), slices.Concat([]string{"hpexpiretime", key, "fields", strconv.Itoa(len(names))}, names)...)
			}
			r.compareScans(2, "hscan", key)
		case "set":
			r.compareScans(1, "sscan", key)
		case "zset":
			r.check(nil, "zrange", key, "0", "-1", "withscores")
			r.compareScans(2, "zscan", key)
		case "stream":
			r.check(compareStreamInfo, "xinfo", "stream", key, "full", "count", "0")
		}
	}
	r.check(nil, "dbsize")
	r.check(compareUnordered(1), "keys", keyPrefix+"[a-s]*")
	r.compareScans(1, "scan")
}

// compareScans compares complete iterations, with and without a pattern.
func (r *runner) compareScans(groupSize int, prefix ...string) {
	r.t.Helper()
	for _, options := range [][]string{{"count", "7"}, {"count", "100", "match", expandWord(r.random, "<pattern>")}} {
		expected, actual := r.scanAll(r.valkey, prefix, options), r.scanAll(r.slotkv, prefix, options)
		require.True(r.t, compareUnordered(groupSize)(expected, actual), "seed %d, command %d: %q %q\nValkey: %.30q\nslotkv: %.30q",
			*seedFlag, r.commandCount, prefix, options, listStrings(expected), listStrings(actual))
	}
}

func (r *runner) scanAll(target server, prefix, options []string) (all resp.Value) {
	for cursor := "0"; ; {
		page := r.parse(target.execute(slices.Concat(prefix, []string{cursor}, options)...))
		require.Len(r.t, page.Elements, 2, "%q: %s", prefix, page.Bytes)
		// The digits of a ZSCAN score depend on Valkey's encoding; its value does not.
		for index := 1; prefix[0] == "zscan" && index < len(page.Elements[1].Elements); index += 2 {
			score := &page.Elements[1].Elements[index]
			value, err := strconv.ParseFloat(string(score.Bytes), 64)
			require.NoError(r.t, err)
			score.Bytes = resp.AppendFloat(nil, value+0)
		}
		all.Elements = append(all.Elements, page.Elements[1].Elements...)
		if cursor = string(page.Elements[0].Bytes); cursor == "0" {
			return all
		}
	}
}

func listStrings(value resp.Value) (texts []string) {
	for _, element := range value.Elements {
		texts = append(texts, string(element.Bytes))
	}
	return texts
}
