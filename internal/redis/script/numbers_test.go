package script

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// The expected values are those of Valkey 9.1. test/differential compares random arguments.
func TestMathIsRoundedToNearest(t *testing.T) {
	for expression, expected := range map[string]string{
		"100 * 64 ^ 1.5": "51200", "math.pow(400, 1.5)": "8000", "'8' ^ (1 / 3)": "2", "2 ^ -1074 * 2 ^ 1000 * 2 ^ 74": "1", "(-2) ^ 65": "-3.6893488147419103e+19",
		"1.1 ^ 50": "117.39085287969579", "math.log10(1e15)": "15", "math.log10(0.001)": "-3", "math.log(1000) / math.log(10)": "2.9999999999999996",
		"math.exp(1)": "2.7182818284590451", "math.sin(math.pi)": "1.2246467991473532e-16", "math.cos(math.pi / 2)": "6.123233995736766e-17",
		"math.tan(math.pi / 4)": "0.99999999999999989", "math.sin(1e22)": "-0.85220084976718879", "math.cos(-1e22)": "0.52321478539513899",
		"math.asin(0.5)": "0.52359877559829893", "math.acos(0.5)": "1.0471975511965979", "math.atan2(-1, -1)": "-2.3561944901923448",
		"math.sinh(1)": "1.1752011936438014", "math.cosh(1)": "1.5430806348152437", "math.tanh(0.5)": "0.46211715726000974",
		"math.deg(math.pi / 6)": "29.999999999999996", "math.mod(-7, 3)": "-1", "math.sqrt(-1)": "-nan", "select(2, math.modf(1 / 0))": "0",
		"tonumber('0') * -1": "-0", "1 / (0 / -5)": "-inf", "-tonumber('0') - tonumber('0')": "-0",
		"math.randomseed(42) or math.random(1000000)": "744526",
	} {
		source := "return {ok = string.format('%.17g', (" + expression + "))}"
		require.Equal(t, "+"+expected+"|", runSource(source, generousLimits, resp.Protocol2), expression)
	}
}

// The expected values are those of Valkey 9.1.
func TestLengthOfTableWithGaps(t *testing.T) {
	for source, expected := range map[string]string{
		"local t = {} t[1001] = 'a' table.insert(t, 'b') return #t .. t[1]":                                                 "1b",
		"local t = {1, 2, 3, [10] = 4} table.insert(t, 1, 0) return table.concat(t) .. t[10]":                               "01234",
		"local t = {1, 2, 3} t[10] = 4 return table.remove(t, 1) .. table.getn(t) .. t[10]":                                 "124",
		"local t = {3, 1, 2} rawset(t, 10, 0) table.sort(t) return table.concat({unpack(t)})":                               "123",
		"local t = {} for i = 100, 1, -1 do t[i] = i end return #t .. ''":                                                   "100",
		"local t = {} t[1], t[2] = 1, 2 t[4] = 4 return #t .. #{1, nil, 3} .. #{nil, nil, 3}":                               "433",
		"local t = {} table.insert(t, 5, 'a') table.insert(t, 0, 'b') return #t .. t[5] .. t[0]":                            "0ab",
		"local t = {[1] = 1, [2] = 2, [4] = 4} local u = {1, 2, 3} u[2] = nil u[4], u[5] = 4, 5 u[4] = nil return #t .. #u": "41",
		"local t = {unpack({1, 2, 3, 4, 5})} t[4] = nil return #t .. ''":                                                    "5",
		"ARGV[9] = 1 return #ARGV .. #setmetatable({1}, {__len = function() return 5 end}) .. #'abcde'":                     "215",
	} {
		require.Equal(t, "+"+expected+"|", runSource("return {ok = (function() "+source+" end)()}", generousLimits, resp.Protocol2), source)
	}
}

type realTimeScheduler struct{ start time.Time }

func (realTimeScheduler) Yield()                          {}
func (realTimeScheduler) IsAborted() bool                 { return false }
func (s realTimeScheduler) GetRunDuration() time.Duration { return time.Since(s.start) }

func TestClockAdvancesUnderScheduler(t *testing.T) {
	program, err := Compile([]byte("local start = os.clock() for i = 1, 1e5 do end return os.clock() > start and start < 1e6"))
	require.NoError(t, err)
	var reply resp.Writer
	require.NoError(t, newInterpreter().run(&Invocation{Program: program, Limits: generousLimits, Scheduler: realTimeScheduler{time.Now()}}, &reply))
	require.Equal(t, ":1\r\n", string(reply.Bytes()))
}
