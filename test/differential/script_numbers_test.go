//go:build extended

package differential

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func newScriptRunner(t *testing.T) *runner {
	return newRunner(t, &executorServer{Executor: commandtest.NewExecutor(t), t: t}, resp.Protocol2)
}

// evaluateOnBoth runs a script that returns a string.
func (r *runner) evaluateOnBoth(source string, arguments ...string) (expected, actual string) {
	args := append([]string{"eval", source, "0"}, arguments...)
	valkeyReply, slotkvReply := r.parse(r.valkey.execute(args...)), r.parse(r.slotkv.execute(args...))
	require.Equal(r.t, resp.KindBulk, valkeyReply.Kind, "%q: %s", args, valkeyReply.Bytes)
	return string(valkeyReply.Bytes), string(slotkvReply.Bytes)
}

func drawMathArgument(random *rand.Rand) string {
	var number float64
	switch random.IntN(8) {
	case 0:
		return pickOne(random, []string{"0", "-0", "1", "-1", "inf", "-inf", "nan", "0.5", "1.5", "2", "10", "5e-324", "1e308", "710", "-745"})
	case 1, 2:
		number = float64(random.IntN(120) - 20)
	case 3:
		number = math.Pow(float64(random.IntN(30)), float64(random.IntN(12)))
	case 4:
		number = float64(random.IntN(24)-6) / float64(1+random.IntN(6))
	case 5:
		number = 2*random.Float64() - 1
	case 6:
		number = 1000 * random.Float64()
	default:
		number = math.Ldexp(random.NormFloat64(), random.IntN(80)-40)
	}
	return strconv.FormatFloat(number, 'g', -1, 64)
}

// Valkey's C library is not correctly rounded, so its last bit may differ. The bounds are its errors in glibc 2.36.
func TestLuaMathMatchesValkey(t *testing.T) {
	r := newScriptRunner(t)
	for expression, maxULPCount := range map[string]float64{
		"x ^ y": 1, "math.pow(x, y)": 1, "ARGV[1] ^ y": 1, "math.exp(x)": 1, "math.log(x)": 1, "math.log10(x)": 2,
		"math.sin(x)": 1, "math.cos(x)": 1, "math.tan(x)": 1, "math.asin(x)": 1, "math.acos(x)": 1, "math.atan(x)": 1, "math.atan2(x, y)": 1,
		"math.sinh(x)": 2, "math.cosh(x)": 2, "math.tanh(x)": 2,
		"math.sqrt(x)": 0, "math.deg(x)": 0, "math.rad(x)": 0, "math.abs(x)": 0, "math.floor(x)": 0, "math.ceil(x)": 0,
		"math.fmod(x, y)": 0, "math.mod(x, y)": 0, "math.max(x, y)": 0, "math.min(x, y)": 0, "math.ldexp(x, #ARGV[2] * 97 - 1000)": 0,
		"x + y": 0, "x - y": 0, "x * y": 0, "x / y": 0, "x % y": 0, "-x": 0, "ARGV[1] * y": 0,
		"math.modf(x)": 0, "select(2, math.modf(x))": 0, "math.frexp(x)": 0, "select(2, math.frexp(x))": 0,
		"math.randomseed(x) or math.random() + math.random(1000) + math.random(-5, 5)": 0,
	} {
		source := "local x, y = tonumber(ARGV[1]), tonumber(ARGV[2]) return string.format('%.17g', (" + expression + "))"
		differenceCount, inputCount := 0, *commandCountFlag/20
		for range inputCount {
			x, y := drawMathArgument(r.random), drawMathArgument(r.random)
			expectedText, actualText := r.evaluateOnBoth(source, x, y)
			if expectedText == actualText {
				continue
			}
			differenceCount++
			expected, _ := strconv.ParseFloat(expectedText, 64)
			actual, _ := strconv.ParseFloat(actualText, 64)
			ulp := math.Abs(math.Nextafter(expected, math.Copysign(math.Inf(1), expected)) - expected)
			isClose := expected != actual && math.Abs(expected-actual) <= maxULPCount*ulp
			// Only a number that is too large to have a fraction, or a limit of tanh, may truncate differently.
			truncatesAlike := math.Trunc(expected) == math.Trunc(actual) || math.Abs(expected) > 1<<40 || expression == "math.tanh(x)"
			if !assert.True(t, isClose && truncatesAlike, "%s with x = %s, y = %s is %s, expected %s", expression, x, y, actualText, expectedText) {
				break
			}
		}
		t.Logf("%s: %d of %d results differ", expression, differenceCount, inputCount)
	}
}

// The keys are sparse identifiers beside a sequence.
func TestLuaLengthMatchesValkey(t *testing.T) {
	r := newScriptRunner(t)
	for range *commandCountFlag / 20 {
		statements := []string{"local out, t = {}, " + pickOne(r.random, []string{"{}", "{}", "{1, 2, 3}", "{name = 1}", "{[500] = 1}", "{1, [900] = 1}"})}
		for range r.random.IntN(20) {
			statements = append(statements, pickOne(r.random, []string{
				fmt.Sprintf("t[%d] = 'a'", 100+r.random.IntN(2000)*2+1), fmt.Sprintf("rawset(t, %d, 'b')", 101+r.random.IntN(50)*2),
				"t[#t + 1] = 'c'", "table.insert(t, 'd')", "table.insert(t, 1, 'e')", "table.remove(t)", "table.remove(t, 1)", "t[#t] = nil", "t.x = 1",
			}), "out[#out + 1] = #t .. table.concat(t) .. select('#', unpack(t)) .. ':' .. table.maxn(t)")
		}
		source := strings.Join(append(statements, "return table.concat(out, ' ')"), "\n")
		expected, actual := r.evaluateOnBoth(source)
		require.Equal(t, expected, actual, source)
	}
}

func TestLuaLengthOfTablesWithGapsMatchesValkey(t *testing.T) {
	r := newScriptRunner(t)
	for range *commandCountFlag / 10 {
		statements := []string{"local out, t = {}, " + pickOne(r.random, []string{
			"{}", "{1, 2, 3}", "{1, nil, 3, nil}", "{a = 1, b = 2, c = 3}", "{[1] = 1, [2] = 2, [4] = 4}", "{1, 2, x = 1}", "ARGV",
			"{unpack({1, nil, 3, 4, nil}, 1, 5)}", "{x = 1, 1, unpack(ARGV)}", "{" + strings.Repeat("1, ", 17) + "}",
			"cjson.decode('[1,2,3,4,5]')", "cmsgpack.unpack(cmsgpack.pack({1, 2, 3, 4, 5}))", "setmetatable({}, {})",
		})}
		maxIndex := pickOne(r.random, []int{6, 12, 40})
		for range r.random.IntN(60) {
			statement := pickOne(r.random, []string{
				"t[I] = 1", "t[I] = 1", "t[I] = nil", "t[I] = nil", "rawset(t, I, 1)", "t[I], t[J] = 1, 2", "t[#t + 1] = 1", "t[-I] = t[J]", "t[I + 0.5] = t[J]",
				"table.insert(t, 1)", "table.insert(t, I, 1)", "table.remove(t)", "table.remove(t, I)", "t.kI = t[J]", "t[true] = t[J]",
				"setmetatable({}, {__newindex = t})[I] = 1",
			})
			indexes := strings.NewReplacer("I", strconv.Itoa(1+r.random.IntN(maxIndex)), "J", strconv.Itoa(1+r.random.IntN(maxIndex)))
			statements = append(statements, indexes.Replace(statement), "out[#out + 1] = #t")
		}
		source := strings.Join(append(statements, "return table.concat(out, ' ')"), "; ")
		expected, actual := r.evaluateOnBoth(source, "a", "b", "c", "d", "e")
		require.Equal(t, expected, actual, strings.ReplaceAll(source, " out[#out + 1] = #t;", ""))
	}
}

func TestDigitsOfScoresMatchValkey(t *testing.T) {
	r := newScriptRunner(t)
	for range *commandCountFlag {
		value := math.Ldexp(r.random.Float64()-0.5, pickOne(r.random, []int{r.random.IntN(2098) - 1074, r.random.IntN(120) - 30}))
		score := strconv.FormatFloat(value+0, 'g', pickOne(r.random, []int{-1, 1 + r.random.IntN(16)}), 64)
		r.check(nil, "eval", "redis.call('zadd', KEYS[1], ARGV[1], 'm') return redis.call('zscore', KEYS[1], 'm')", "1", "{t}scores", score)
	}
}
