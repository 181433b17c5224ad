package script

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// echoHost implements "raw <encoded reply>", "echo <text>" and "panic"; other commands fail.
type echoHost struct{}

func (echoHost) CallCommand(args [][]byte, reply *resp.Writer) error {
	switch string(args[0]) {
	case "raw":
		reply.WriteRaw(args[1])
	case "echo":
		reply.WriteBulk(args[1])
	case "panic":
		panic("defect in a command")
	default:
		return errors.New("WRONGTYPE failure")
	}
	return nil
}

// generousLimits keep a slow test machine from causing a timeout.
var generousLimits = Limits{Timeout: time.Minute, MemoryBytes: 8 << 20}

// runSource returns the reply with "|" for each line break, or "-" and the error.
func runSource(source string, limits Limits, protocol int) string {
	program, err := Compile([]byte(source))
	reply := resp.Writer{Protocol: protocol}
	if err == nil {
		arguments := [][]byte{[]byte("3"), []byte("010")}
		err = Run(Invocation{Program: program, Keys: [][]byte{[]byte("key")}, Arguments: arguments, Host: echoHost{}, Limits: limits}, &reply)
	}
	if err != nil {
		return "-" + err.Error()
	}
	return strings.ReplaceAll(string(reply.Bytes()), "\r\n", "|")
}

func TestNumericArgumentsHaveTheShortestDigits(t *testing.T) {
	for _, number := range []string{"7.898895", "-2416523473655951000000", "0.5", "1e-7", "1.5e+300"} {
		require.Equal(t, ":1|", runSource("return redis.call('echo', "+number+") == '"+number+"'", generousLimits, resp.Protocol2), number)
	}
}

func TestResultConversion(t *testing.T) {
	for _, test := range []struct{ source, resp2, resp3 string }{
		{"return", "$-1|", "_|"},
		{"return {1, 2.9, -2.9, 'a', true, false, nil, 7}", "*6|:1|:2|:-2|$1|a|:1|$-1|", "*6|:1|:2|:-2|$1|a|:1|_|"},
		{"redis.setresp(3) return {true, false}", "*2|:1|:0|", "*2|#t|#f|"},
		{"return {{ok='a\\r\\nb'}, {err='E x'}}", "*2|+a  b|-E x|", "*2|+a  b|-E x|"},
		{"return {double=1.5}", "$3|1.5|", ",1.5|"},
		{"return {map={a=1}}", "*2|$1|a|:1|", "%1|$1|a|:1|"},
		{"return {set={a=true}}", "*1|$1|a|", "~1|$1|a|"},
		{"return {big_number='12'}", "$2|12|", "(12|"},
		{"return {verbatim_string={format='md', string='a'}}", "$1|a|", "=5|md :a|"},
		{"return redis.error_reply('x')", "-ERR x|", "-ERR x|"},
		{"return redis.pcall('fail')", "-WRONGTYPE failure|", "-WRONGTYPE failure|"},
		{`return redis.call('raw', '*3\r\n+OK\r\n$-1\r\n:5\r\n')`, "*3|+OK|$-1|:5|", "*3|+OK|_|:5|"},
		{`redis.setresp(3) return redis.call('raw', '%1\r\n$1\r\na\r\n~1\r\n,1.5\r\n')`, "*2|$1|a|*1|$3|1.5|", "%1|$1|a|~1|,1.5|"},
	} {
		require.Equal(t, test.resp2, runSource(test.source, generousLimits, resp.Protocol2), test.source)
		require.Equal(t, test.resp3, runSource(test.source, generousLimits, resp.Protocol3), test.source)
	}
}

// The expected values are those of Valkey 9.1.
func TestLanguageAndLibraries(t *testing.T) {
	for source, expected := range map[string]string{
		"return 0.1+0.2, 1e15, 2^53, 1/0, 010, ARGV[2]+0, -ARGV[1], tonumber('1e2'), tonumber('ff', 16)":                            "0.3 1e+15 9.007199254741e+15 inf 10 10 -3 100 255",
		"return 'a' .. 1/3 .. KEYS[1], redis.call('echo', 1/3), redis.call('echo', 1e17)":                                           "a0.33333333333333key 0.3333333333333333 100000000000000000",
		"local t = setmetatable({}, {__concat = function(a, b) return 'm' end}) return 'a' .. 'b' .. t .. 'c' .. 'd'":               "abm",
		"local a = 1 a = (tostring(2) or 3) and a return a":                                                                         "1",
		"local x = 5 local x = function() return x end local function y() return y end return x(), y() == y":                        "5 true",
		"local t, sum = {1, 2, x = 5}, 0 for k, v in pairs(t) do sum = sum + v if k == 2 then table.remove(t) end end return sum":   "8",
		"return next(bit) ~= nil, unpack({1, 2, 3}, ARGV[1])":                                                                       "true 3",
		"local function two() return 1, 2 end return 'a' .. two()":                                                                  "a1",
		"local sum = 0 for i = 1, ARGV[1] do sum = sum + i end return sum":                                                          "6",
		"local t, i, j = {1, 2}, 1, 2 t[i], t[j] = t[j], t[i] i, j = j, i return t[1], t[2], i, j":                                  "2 1 2 1",
		"local n = 0 local function add() n = n + 1 end pcall(error, 'x') pcall(redis.call, 'fail') add() return n":                 "1",
		"return select(2, pcall(error, 'x')), select(2, pcall(function() error('y') end)), select(2, pcall(redis.call, 'fail'))":    "x user_script:1: y WRONGTYPE failure",
		"return xpcall(function() error({code = 7}) end, function(failure) return failure.code end)":                                "false 7",
		"local next = coroutine.wrap(function(a) return coroutine.yield(a + 1) * 2 end) return next(1), next(5), (pcall(next))":     "2 10 false",
		"return ('a,b,,c'):gsub(',', ';%0'), ('k=v'):match('^(%w+)=(%w+)$')":                                                        "a;,b;,;,c k v",
		"return ('x(a(b)c)y'):match('%b()'), ('THE (quick) fox'):find('%f[%a]%l+')":                                                 "(a(b)c) 6 10",
		"local all = '' for word in ('ab cd'):gmatch('%a*') do all = all .. '[' .. word .. ']' end return all":                      "[ab][][cd][]",
		"return string.format('%5s|%-3d|%05.1f|%g|%x|%q', 'a', '7', 2.55, 1e20, 255, 'a\"'), ('\\200a'):upper():byte(1, -1)":        `    a|7  |002.5|1e+20|ff|"a\"" 200 65`,
		"local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 0.5) return table.remove(t), table.concat(t, ',')":                    "3 0.5,1,2",
		"return cjson.encode({1, {a = '/\\1\\200'}, cjson.null, {}, 1e15})":                                                         "[1,{\"a\":\"\\/\\u0001\xc8\"},null,{},1e+15]",
		`local t = cjson.decode(' {"a": [1.5, true, null], "b": "\\ud83d\\ude00\\n"}') return t.a[1], t.a[3] == cjson.null, #t.b`:   "1.5 true 5",
		"return cmsgpack.pack({1, -200, 1.5, 'a', {k = false}}):byte(1, -1)":                                                        "149 1 209 255 56 202 63 192 0 0 161 97 129 161 107 194",
		"local t, n = cmsgpack.unpack(cmsgpack.pack({a = {0.1}}, 2^40)) return t.a[1], n, cmsgpack.unpack_one(cmsgpack.pack(7, 8))": "0.1 1099511627776 1 7",
		"return bit.band(0xff, 0x3c, 7), bit.lshift(1, 31), bit.arshift(-8, 1), bit.tohex(255, -4), bit.tobit(2^40 + 5)":            "4 -2147483648 -4 00FF 5",
		"return redis.sha1hex(''), loadstring('return 1 .. 2')(), math.floor('2.5'), math.huge":                                     "da39a3ee5e6b4b0d3255bfef95601890afd80709 12 2 inf",
	} {
		joined := "local values = {(function() " + source + " end)()} for i, v in ipairs(values) do values[i] = tostring(v) end return {ok = table.concat(values, ' ')}"
		require.Equal(t, "+"+expected+"|", runSource(joined, generousLimits, resp.Protocol2), source)
	}
}

func TestErrorsNameLineAndCommand(t *testing.T) {
	for source, expected := range map[string]string{
		"\n\nreturn redis.call('fail')": "-WRONGTYPE failure script: on @user_script:3. Command 'fail' failed and the script was rolled back.",
		"#!lua\nerror('100%d')":         "-ERR user_script:2: 100%d script: on @user_script:2. The script was rolled back.",
		"error({err = 'MY code'})":      "-MY code script: on @user_script:1. The script was rolled back.",
		"#!lua flags=x\nreturn":         "-ERR Unexpected flag in script shebang: x",
	} {
		require.Equal(t, expected, runSource(source, generousLimits, resp.Protocol2))
	}
}

func TestBadInputIsAnError(t *testing.T) {
	for source, expected := range map[string]string{
		"return 1 +": "Error compiling script",
		"return " + strings.Repeat("{", 100000) + strings.Repeat("}", 100000): "more than 250 registers",
		strings.Repeat(" ", MaxBodyBytes+1):                                   "exceeds the limit",
		"local function f() return 1 + f() end return f()":                    "stack overflow",
		"return unpack({}, 1, 1e9)":                                           "registry overflow",
		"local t = {} t[1] = t return t":                                      "reached lua stack limit",
		"local t = {} t[1] = t return cjson.encode(t)":                        "excessive nesting",
		"return cjson.decode(('['):rep(5000))":                                "too many nested",
		`return cjson.decode('{"a":}')`:                                       "Expected value but found T_OBJ_END at character 6",
		`return cmsgpack.unpack('\221\255\255\255\255')`:                      "Missing bytes in input",
		"return ('a'):match('[a')":                                            "malformed pattern",
		"return redis.call('echo', {})":                                       "must be strings or integers",
	} {
		require.Contains(t, runSource(source, generousLimits, resp.Protocol2), expected, source[:min(len(source), 80)])
	}
}

func TestSandboxHasNoAccessToTheProcess(t *testing.T) {
	for _, name := range []string{"io", "debug", "package", "require", "dofile", "loadfile", "print", "getfenv", "setfenv", "newproxy", "channel"} {
		require.Contains(t, runSource("return "+name, generousLimits, resp.Protocol2), "nonexistent global variable '"+name+"'")
	}
	require.Equal(t, "*0|", runSource("return {os.execute or os.getenv or os.exit or os.remove}", generousLimits, resp.Protocol2))
}

func TestRunsShareNoState(t *testing.T) {
	in := newInterpreter()
	run := func(source string) (string, error) {
		program, err := Compile([]byte(source))
		require.NoError(t, err)
		var reply resp.Writer
		defer in.clearRun()
		err = in.run(&Invocation{Program: program, Host: echoHost{}, Limits: generousLimits}, &reply)
		return string(reply.Bytes()), err
	}
	for _, source := range []string{
		"leak = 1", "tonumber = 1", "(function() tonumber = 1 end)()", "function leak() end", "KEYS = 1", "redis.call = nil", "_G.string.leak = 1", "rawset(_G, 'leak', 1)", "rawset(cjson, 'leak', 1)",
		"table.insert(math, 1)", "setmetatable(_G, nil)", "setmetatable('', {})", "setmetatable(1, {})", "setmetatable(cjson.null, {})",
		"getmetatable('').__index.leak = 1", "getmetatable(_G).__index.leak = 1", "rawget(_G, 'bit').leak = 1", "loadstring('leak = 1')()",
	} {
		_, err := run(source)
		require.Error(t, err, source)
	}
	_, err := run("redis.setresp(3) cjson.encode_number_precision(2) KEYS[1] = 'leak' KEYS[3] = 'leak' ARGV.leak = 1 local r = redis.call('raw', '+OK\\r\\n') r.ok = 'leak'")
	require.NoError(t, err)
	reply, err := run("return {#KEYS + (ARGV.leak or 0), cjson.encode(1.125), false, redis.call('raw', '+OK\\r\\n')}")
	require.NoError(t, err)
	require.Equal(t, "*4\r\n:0\r\n$5\r\n1.125\r\n$-1\r\n+OK\r\n", reply)
}

func TestTimeLimitEndsEveryLoop(t *testing.T) {
	for _, source := range []string{
		"while true do end",
		"while true do pcall(function() while true do end end) end",
		"while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
		"return xpcall(function() while true do end end, function() return 1 end)",
		"return ('a'):rep(100):find(('a*'):rep(50) .. 'b')",
		"while true do redis.pcall('fail') end",
		"local s, t = ('0'):rep(2^18), {} for i = 1, 3000 do t[i] = s end t[3001] = {} return math.max(unpack(t))",
		"local format = (' '):rep(2e7) while true do struct.size(format) end",
		"local s = {} s[100000] = 1 local e, r = {set = s}, {} for i = 1, 100000 do r[i] = e end return r",
		"return ('a'):rep(100000):find('[' .. ('b'):rep(2000000) .. ']')",
	} {
		require.Contains(t, runSource(source, Limits{Timeout: 20 * time.Millisecond, MemoryBytes: 1 << 30}, resp.Protocol2), "-ERR Script exceeded the time limit", source)
	}
}

func TestMemoryLimitCountsReachableValues(t *testing.T) {
	for _, source := range []string{
		"return pcall(string.rep, 'x', 1e9)",
		"local s = 'x' while true do s = s .. s end",
		"local t = {} while true do t = {next = t} end",
		"local t = {} for i = 1, 1e9 do t[i] = {[100000] = true} end",
		"local t = {} for i = 1, 1e9 do t['k' .. i] = true t['k' .. i] = nil end",
		"local f while true do local g, s = f, ('x'):rep(1000) f = function() return g, s end end",
		"local function hold(...) return 1 + hold(('x'):rep(1e6), ...) end return hold()",
		"local t = {} for i = 1, 1e9 do t[i] = coroutine.create(function() end) end",
		"local t = {1} for i = 1, 60 do t = {t, t} end return t",
		"local t = {1} for i = 1, 60 do t = {t, t} end return cjson.encode(t)",
		"local t = {} t[1] = t cjson.encode_max_depth(2^31 - 1) return cjson.encode(t)",
		"cjson.decode_max_depth(2^31 - 1) return cjson.decode(('['):rep(1e6))",
		"cjson.encode_sparse_array(false, 0) return cjson.encode({[2^30] = 1})",
		"local s = ('x'):rep(3e6) return struct.pack('ssssss', s, s, s, s, s, s)",
		"return (('x'):rep(1e5):gsub('.', ('%0'):rep(1000)))",
		"local s = ('x'):rep(1e6) local function f(c) if c == 'a' then return s end string.gsub('ab', '.', f) end f('b')",
	} {
		require.Contains(t, runSource(source, generousLimits, resp.Protocol2), "-ERR Script exceeded the memory limit", source)
	}
	garbageOnly := "local s = '' for i = 1, 10000 do s = s .. '0123456789' end return #s"
	require.Equal(t, ":100000|", runSource(garbageOnly, generousLimits, resp.Protocol2))
}

func TestSequenceLimitIsAnError(t *testing.T) {
	limits := Limits{Timeout: time.Minute, MemoryBytes: 1 << 30}
	require.Contains(t, runSource("local t = {} for i = 1, 2e6 do t[i] = true end", limits, resp.Protocol2), "more than 1048576 consecutive elements")
	require.Equal(t, ":1|", runSource("local t = {} t[4e7] = 1 return t[4e7]", generousLimits, resp.Protocol2))
}

func TestScriptCannotCatchCommandPanic(t *testing.T) {
	require.Panics(t, func() { runSource("pcall(redis.call, 'panic') return 1", generousLimits, resp.Protocol2) })
}

func TestCacheStaysWithinItsLimit(t *testing.T) {
	var cache Cache
	for index := range 64 {
		body := []byte("return 1" + strings.Repeat(" ", 100000+index))
		program, err := cache.Compile(body)
		require.NoError(t, err)
		require.Same(t, program, cache.Find(ComputeDigest(body)))
		require.LessOrEqual(t, cache.byteCount, maxCacheBytes)
	}
}

func FuzzRun(f *testing.F) {
	for _, source := range []string{
		"local a, b = 1, {2} a, b[1] = b[1], a return a .. b[1]", "return ('a(b)'):gsub('%f[%a](.)%b()', '%1')",
		`return cjson.encode(cjson.decode('{"a":["\\u00e9"]}'))`, `return cmsgpack.unpack('\146\1\129\161a\192')`,
		"return string.format('%5.2f%q', 1, 'a')", "return coroutine.wrap(function() return pcall(coroutine.yield, 1) end)()",
	} {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		require.NotEmpty(t, runSource(source, Limits{Timeout: 50 * time.Millisecond, MemoryBytes: 4 << 20}, resp.Protocol3))
		require.Equal(t, "*2|:1|$3|010|", runSource("return {#KEYS, ARGV[2]}", generousLimits, resp.Protocol2), "the next run is unaffected")
	})
}

func TestJSONSettingsEndWithTheirRunOrTable(t *testing.T) {
	const source = "local before = cjson.encode_max_depth() cjson.encode_max_depth(5) cjson.new().encode_max_depth(7) return {before, cjson.encode_max_depth()}"
	for range 2 {
		require.Equal(t, "*2|:1000|:5|", runSource(source, generousLimits, resp.Protocol2))
	}
}
