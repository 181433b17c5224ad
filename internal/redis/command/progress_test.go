package command_test

import (
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// newExecutorWithSlowInputs holds small values on which some commands take milliseconds or hours.
func newExecutorWithSlowInputs(t *testing.T) *commandtest.Executor {
	e := commandtest.NewExecutor(t)
	members := []string{"SADD", "{b}set"}
	for member := range 5000 {
		members = append(members, strconv.Itoa(member))
	}
	e.Do(members...)
	e.Do("SADD", "{b}packed", "a", "b")
	e.Do("SADD", "{b}long", strings.Repeat("a", 20_000))
	e.Do("SET", "{b}text", strings.Repeat("a", 4000))
	e.Do("SETBIT", "{b}sparse", "100000000", "1")
	return e
}

func TestLongCommandsOfferToYield(t *testing.T) {
	e := newExecutorWithSlowInputs(t)
	for _, line := range []string{
		"SRANDMEMBER {b}packed -50000",
		"SRANDMEMBER {b}set -5000",
		"SSCAN {b}long 0 MATCH *" + strings.Repeat("?", 200) + "b",
		"LCS {b}text {b}text LEN",
		"BITCOUNT {b}sparse",
		"BITPOS {b}sparse 1",
		"BITOP AND {b}result {b}sparse {b}missing",
		"SORT {b}set",
		"ZUNION 2 {b}set {b}set",
	} {
		e.ProgressReportCount = 0
		require.NotContains(t, e.Do(strings.Fields(line)...), "ERR", line)
		require.GreaterOrEqual(t, e.ProgressReportCount, 10, line)
	}
}

// Without an interruption, each of these commands would outlast the test's timeout.
func TestTimeLimitEndsACommandInsideAScript(t *testing.T) {
	e := newExecutorWithSlowInputs(t)
	e.Context.AllowsLongKeys = true
	e.Do("SADD", "{b}longer", strings.Repeat("a", 4<<20))
	e.Context.ScriptTimeLimit = 20 * time.Millisecond
	for _, call := range []string{
		"'SSCAN', '{b}longer', 0, 'MATCH', '*' .. string.rep('?', 1000000) .. 'b'",
		"'SRANDMEMBER', '{b}set', -1e9",
	} {
		reply := e.Do("EVAL", "redis.call('SET', KEYS[1], 1) redis.pcall("+call+") return 1", "1", "{b}written")
		require.Contains(t, reply, "time limit of 20 ms", call)
		e.Require("EXISTS {b}written", "0")
	}
}

func TestGlobEqualsARegularExpression(t *testing.T) {
	tokens := [][2]string{{"a", "a"}, {"b", "b"}, {"*", ".*"}, {"?", "."}, {"[ab]", "[ab]"}, {"[^a]", "[^a]"}, {`\*`, `\*`}}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		pattern, expression, text := "", "", ""
		for range random.IntN(7) {
			token := tokens[random.IntN(len(tokens))]
			pattern, expression = pattern+token[0], expression+token[1]
		}
		for range random.IntN(8) {
			text += string("aab*"[random.IntN(4)])
		}
		require.Equal(t, regexp.MustCompile("^"+expression+"$").MatchString(text), command.MatchGlob([]byte(pattern), []byte(text)), "%q on %q", pattern, text)
	}
}
