package script

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// joinNumbered joins count copies of template, with "@" replaced by the numbers from 1.
func joinNumbered(template string, count int, separator string) string {
	items := make([]string, count)
	for index := range items {
		items[index] = strings.ReplaceAll(template, "@", strconv.Itoa(index+1))
	}
	return strings.Join(items, separator)
}

// evaluateResults returns the results of source as one simple string, or the error.
func evaluateResults(source string) string {
	source = "local r = {(function() " + source + " end)()} for i = 1, #r do r[i] = tostring(r[i]) end return {ok = table.concat(r, ' ')}"
	reply := runSource(source, Limits{Timeout: time.Minute, MemoryBytes: 64 << 20}, resp.Protocol2)
	return strings.TrimSuffix(strings.TrimPrefix(reply, "+"), "|")
}

func buildUpvalueSum(count int) string {
	return joinNumbered("local a@ = @", count/2, " ") + " return (function() " + joinNumbered("local b@ = @", count/2, " ") +
		" return (function() return " + joinNumbered("a@ + b@", count/2, "+") + " end)() end)()"
}

func TestTableConstructorsOfEveryLength(t *testing.T) {
	// One instruction stores 50 elements, and its operand holds 511 such batches.
	for _, count := range []int{2, 49, 50, 51, 100, 25_550, 25_551, 30_000} {
		for suffix, addedCount := range map[string]int{"": 0, "x = tostring(0)": 0, "x = tostring(0), y = 0": 0, "two(@ + 1, @ + 2)": 2} {
			source := "local function two(...) return ... end local t = {" + joinNumbered("@", count, ",") + "," +
				strings.ReplaceAll(suffix, "@", strconv.Itoa(count)) + "} for i = 1, #t do assert(t[i] == i) end return #t"
			assert.Equal(t, strconv.Itoa(count+addedCount), evaluateResults(source), "%d elements, then %q", count, suffix)
		}
	}
}

func TestLargeProgramsWithinTheLimits(t *testing.T) {
	for name, test := range map[string]struct{ source, expected string }{
		"constants":   {"local t = {" + joinNumbered("k@ = @", 600, ",") + "} function t:m(a) return a + .5 end t.z = 3.5 return t.k600, t:m(1.25), t.z == 3.5", "600 1.75 true"},
		"locals":      {joinNumbered("local a@ = @", 200, " ") + " return a1 + a200", "201"},
		"upvalues":    {buildUpvalueSum(254), "16256"},
		"arguments":   {"return select('#', " + joinNumbered("@", 247, ",") + ")", "247"},
		"results":     {"return #{(function() return " + joinNumbered("@", 249, ",") + " end)()}", "249"},
		"parameters":  {"return (function(" + joinNumbered("a@", 200, ",") + ") return a200 end)(" + joinNumbered("@", 200, ",") + ")", "200"},
		"assignment":  {"local t = {} " + joinNumbered("t.a@", 190, ",") + " = " + joinNumbered("@", 190, ",") + " return t.a1, t.a190", "1 190"},
		"concatenate": {"return #(" + joinNumbered("'@'", 199, "..") + ")", "489"},
		"sum":         {"local a = 7 return " + joinNumbered("a", 9000, "+"), "63000"},
		"remainders":  {"local a = 7 return 3 % " + joinNumbered("a", 2000, "%"), "3"},
		"elseif":      {"local a = 2000 if a == 0 then " + joinNumbered("elseif a == @ then return @", 2000, " ") + " end", "2000"},
		"long loop":   {"local a = 0 for i = 1, 2 do " + strings.Repeat("a=a+1 ", 131_000) + "end return a", "262000"},
		"unpack":      {"return select('#', unpack({}, 1, 7900))", "7900"},
	} {
		assert.Equal(t, test.expected, evaluateResults(test.source), name)
	}
}

func TestProgramsBeyondTheLimitsAreRefused(t *testing.T) {
	longBody := strings.Repeat("a=a+1 ", 131_072)
	for source, expected := range map[string]string{
		joinNumbered("local a@", 201, " "):                                   "more than 200 local variables",
		buildUpvalueSum(256):                                                 "more than 255 upvalues",
		"return " + joinNumbered("@", 520, ","):                              "more than 250 registers",
		"return " + joinNumbered("'@'", 300, ".."):                           "more than 250 registers",
		"local a = 0 for i = 1, 2 do " + longBody + "end":                    "instructions in one control structure",
		"local a = 0 repeat " + longBody + "until a > 0":                     "instructions in one control structure",
		"return " + strings.Repeat("- ", 20_000) + "1":                       "more than 10000 syntax levels",
		strings.Repeat("f = function() ", 201) + strings.Repeat("end ", 201): "more than 200 nested functions",
		"local t = {} for i = 2^20 + 1, 1, -1 do t[i] = true end":            "more than 1048576 consecutive elements",
		"goto exit ::exit::":                                                 "Lua 5.1 has no goto",
	} {
		assert.Contains(t, evaluateResults(source), expected, source[:min(len(source), 80)])
	}
}

// The expected values are those of Valkey 9.1.
func TestControlFlowAndLargeNumbers(t *testing.T) {
	for source, expected := range map[string]string{
		"local n = 0 for k in next, {1, 2} do n = n + 1 end return n":                                                         "2",
		"local f for i = 1, 3 do do local x = i f = function() return x end break end end local a, b, c, d, e = 0 return f()": "1",
		"local t = {} repeat local x = #t t[x + 1] = function() return x end until x == 1 return t[1](), t[2]()":              "0 1",
		"local n = 0 repeat while false do end n = n + 1 until n == 3 return n":                                               "3",
		"local t, u = {}, {} local old = t t.x, t = 1, u return old.x, u.x == nil":                                            "1 true",
		"return (function(...) return arg.n end)(1, 2)":                                                                       "2",
		"return 2^60 % 1000000007, 123456789012345678 % 97, 5.5 % -2, '7' % 4":                                                "536396544 64 -0.5 3",
		"return 0xffffffffffffffffff, 1e999":                                                                                  "4.7223664828696e+21 inf",
		"return tonumber('ffffffffffffffffff', 16), tonumber('-ff', 16)":                                                      "1.844674407371e+19 1.844674407371e+19",
	} {
		assert.Equal(t, expected, evaluateResults(source), source)
	}
}
