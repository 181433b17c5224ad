//go:build extended

package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
)

// luaGrammar generates Lua source; $name expands to one of the rule's alternatives.
// The first two alternatives of a rule must not recurse. Every program has the
// numbers a, b and c, the strings s and r, and the array t of three numbers.
var luaGrammar = map[string][]string{
	"variable": {"a", "b", "c"},
	"index":    {"1", "2", "3", "math.floor(math.abs($digit)) % 3 + 1"},
	"target":   {"a", "b", "c", "t[$index]", "u.x"},
	"digit":    {"0", "1", "2", "3", "7", "-1", "-4", "12"},
	"number": {
		"$variable", "$digit", "0.25", "t[$index]", "u.x", "#s", "#t", "ARGV[1] + $digit", "($number + $number) % 100", "($number - $number) % 100",
		"$number * $digit % 100", "-($number) + 0.5", "($condition and $number or $number)", "math.max($number, $number)", "bump()", "(swap($number, $number))",
		"bit.bxor($digit, bit.lshift($digit, $digit)) % 100", "select('#', swap($number, $number))", "(tonumber($string) or 5) % 100",
	},
	"condition": {
		"$variable > $digit", "$variable == $variable", "true", "nil", "$number <= $number", "($string ~= $string)", "not ($condition)",
		"($condition and $condition)", "($condition or $condition)",
	},
	"pattern": {"'%d+'", "'a'", "'(%a)(%d?)'", "'^.-b'", "'[^%s,]+'", "'()b*'", "'%b()'", "'%f[%w]%w'", "'(.)%1'", "'.$'", "''", "'[a-c%-]'"},
	"string": {
		"s", "r", "'ab (c) 12,aa'", "''", "'010'", "'\\200/\\0'", "($string .. $digit .. $string):sub(1, 20)", "(($number + 101) / 3 .. ''):sub(1, 20)",
		"($string):sub($digit, $digit)", "($string):upper()", "($string):reverse()", "tostring($condition)", "table.concat({$digit, $string}, '-')",
		"(($string):gsub($pattern, '<%0>', 2)):sub(1, 20)", "tostring((($string):match($pattern)))", "tostring((($string):find($pattern, $digit)))",
		"string.format('%3d|%-6.2f|%g', $digit, $number + 101, $number + 101)", "cjson.encode({$digit, {k = $string}}):sub(1, 30)",
	},
	"integerOption": {"b", "B", "h", "H", "i", "I", "l", "L", "T", "i1", "I3", "i5", "I7", "i8", "!4 h", ">i3", "<I2", "xi", "!l", "!2 >I", "f", "d"},
	"integer":       {"$digit", "300", "-70000", "2^40 + 5", "-2^33", "2^63", "1.9", "'12'"},
	"jsonSwitch":    {"true", "false", "nil", "'on'", "'off'", "'null'", "'x'"},
	"jsonSetting": {
		"encode_invalid_numbers, $jsonSwitch", "decode_invalid_numbers, $jsonSwitch", "encode_keep_buffer, $jsonSwitch", "encode_max_depth, $digit",
		"decode_max_depth, $digit", "encode_sparse_array, $jsonSwitch, $digit, $digit", "encode_number_precision, $digit", "encode_max_depth, 1, 2",
	},
	"jsonValue": {"1 / 3", "{[7] = 1}", "1 / 0", "-1 / 0", "0 / 0", "{[12] = 1}", "{$jsonValue}", "{{$jsonValue}, j.null}"},
	"jsonText":  {"-0.5", "0x10", "012", "-inf", "NaN", "+1", "1e3", "0", "[$jsonText]", `{"a":[$jsonText]}`},
	"value":     {"$number", "$string", "$condition", "nil", "{$number, $string}", "($value or $value)", "($value and $value)"},
	"statement": {
		"$target = $number", "s = $string", "r = $string", "$target, $target = $number, $number", "a, b, c = c, a, b", "s, r = r, s",
		"$target, $target = swap($number, $number)", "t = {t[3], $number, t[1]}", "u = {x = u.x + $digit}", "emit($value)", "emit($value, $value)",
		"local v = $value; v = $value and v or $value; emit(v)", "local v, w = $value; v, w = w, v; emit(v, w)", "local v = $value; v = {v, not v}; emit(v)",
		"local v = $value; v = v and $value; emit(v)", "local v = $value; v = $value or v; emit(v)", "u.y = $value; emit(u.y)",
		"if $condition then $block elseif $condition then $block else $block end", "for i = 1, ARGV[1] do $block; emit(i) end",
		"local n = 0; while n < 2 and $condition do n = n + 1; $block end", "local n = 0; repeat local m = n; n = n + 1; $block until m > 0 or $condition",
		"local f = {}; for i = 1, 3 do local n = i; f[i] = function() n = n + a; return n end; if $condition then break end end; emit(f[1](), f[#f]())",
		"local a = $number; $block", "emit((pcall(function() $block; error('x') end)))", "for m in ($string):gmatch($pattern) do emit(m) end",
		"table.sort(t, function(x, y) return x > y end)", "table.insert(t, $index, table.remove(t, $index))",
		"emit(cmsgpack.pack($value), (cmsgpack.unpack(cmsgpack.pack($value))))", "emit(cjson.decode(cjson.encode({$number, $string})))",
		"local f = '$integerOption $integerOption'; local p = struct.pack(f, $integer, $integer); emit(p, struct.size(f), table.concat({struct.unpack(f, p)}, ' '))",
		"emit(try(struct.pack, 'c2s>Hc0', $string, $string, 2, $string))", "emit(try(struct.size, 'b$integerOption c$digit !$digit h'))",
		"emit(try(struct.unpack, 'Bc0', '\\2' .. $string, $digit))", "emit(try(struct.unpack, '>Hsc2', $string))",
		"local j = cjson.new(); emit(try(j.$jsonSetting)); emit(try(j.$jsonSetting)); emit(try(j.encode, $jsonValue)); emit(try(j.encode, {(select(2, try(j.decode, '$jsonText')))}))",
		"emit(coroutine.wrap(function(x) $block; coroutine.yield(x + 1) end)($number))",
		"local co = coroutine.create(function(...) emit(...); do $yield end; $block; $yield end); " +
			"for _ = 1, 2 do emit(resume(co)); emit(resume(co, $values)); emit(coroutine.status(co), type(coroutine.running())) end",
		"local co = coroutine.wrap(function() do $yield end; $yield end); emit(try(co)); emit(try(co, $values)); emit(try(co, $values))",
	},
	"values": {"$digit", "nil, $digit", "$value", "$value, $value, $value", "unpack({})", "swap($number, $number)"},
	"yield": {
		"emit(coroutine.yield())", "return coroutine.yield($digit)", "local v, w = coroutine.yield($values); emit(type(v), type(w))",
		"if coroutine.yield($values) then emit(1) end", "local v, w = (function() return coroutine.yield($values) end)(); emit(v, w)",
		"local v = coroutine.yield(); error(v)", "emit((pcall(coroutine.yield, $values)))", "string.gsub('ab', '.', coroutine.yield)",
		"for _ in function() coroutine.yield() end do end", "emit(setmetatable({}, {__index = function() return coroutine.yield() end}).x)",
		"emit(resume(coroutine.running()))", "return (function(...) return coroutine.yield(...) end)($values)", "return math.max($number, $number)",
	},
	"block": {"do $statement end", "do $statement end", "do $statement end; $block"},
}

const luaProgramFormat = `local a, b, c, s, r, t, u, calls, output = 1, 2, 3, 'abc', '42', {4, 5, 6}, {x = 7}, 0, {}
local function bump() calls = calls + 1; return calls %% 100 end
local function swap(x, y) return y, x end
local function try(...) local results = {pcall(...)}; return unpack(results, 1, results[1] and #results or 1) end
local function resume(...) local results = {coroutine.resume(...)}; return unpack(results, 1, results[1] and 4 or 1) end
local function emit(...) for i = 1, select('#', ...) do output[#output + 1] = select(i, ...) or false end end
%s
return {a * 4, b * 4, c * 4, s, r, t, u.x * 4, calls, output}`

var luaRuleReference = regexp.MustCompile(`\$[a-zA-Z]+`)

func expandLua(random *rand.Rand, text string, depth int) string {
	const maxDepth = 6
	return luaRuleReference.ReplaceAllStringFunc(text, func(reference string) string {
		alternatives := luaGrammar[reference[1:]]
		if depth >= maxDepth {
			alternatives = alternatives[:2]
		}
		return expandLua(random, pickOne(random, alternatives), depth+1)
	})
}

func init() {
	const family = "script"
	placeholders["luaProgram"] = func(random *rand.Rand) string {
		return fmt.Sprintf(luaProgramFormat, expandLua(random, "$block; $block", 0))
	}
	// Scripts that raise an error are left out: slotkv rolls them back.
	addChoices("luaCall",
		"return redis.pcall(ARGV[1], KEYS[1], unpack(ARGV, 2))", "redis.setresp(3) return redis.pcall(ARGV[1], KEYS[1], unpack(ARGV, 2))",
		"return {pcall(redis.call, ARGV[1], KEYS[1], unpack(ARGV, 2))}")
	addFixedTemplates(family, nil,
		"eval <luaProgram> 0 2", "eval_ro <luaProgram> 1 <key> 1", "script load <luaProgram>",
		"eval|eval_ro <luaCall> 1 <string> get|strlen|incr|type|nothing", "eval <luaCall> 1 <string> set|append <value>",
		"eval <luaCall> 1 <zset> zincrby <score> <name>", "eval <luaCall> 1 <zset> zrange 0 <small> [ withscores ]", "eval <luaCall> 1 <zset> zscore <name>",
		"eval <luaCall> 1 <list> lrange 0 <small>", "eval <luaCall> 1 <hash> hmget <name> <name>", "eval|evalsha 0123456789012345678901234567890123456789 5|-1|x",
	)
}
