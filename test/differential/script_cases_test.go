//go:build extended

package differential

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// luaEdgeCases are function bodies that the grammar does not generate.
var luaEdgeCases = []string{
	"local seen = {} for id = 1048570, 1048580 do seen[id] = true end return seen[1048577], #seen",
	"local seen = {} for id = 1048580, 1048570, -1 do seen[id] = true end return seen[1048576], #seen",
	"--[= comment\nreturn 1",
	"--[==\n--[=[ \n --[= ]=] return '--[=', [[--[=]], \"\\\"--[=\" --[=",
	"return select('2', 'a', 'b'), select('#x', 1), select('-1', 'c'), (pcall(select, 0)), (pcall(select, 'x'))",
	"return string.format('%x %X %o %u %x %x %x', 2^64 - 2048, 2^63, 2^63, 2^63 + 2048, -1, 2^64, 1 / 0)",
	"return (pcall(next, {a = 1}, 'b')), (pcall(next, {1}, 5)), (pcall(next, {}, 1.5))",
	"local t = {} t.a = nil return (pcall(next, t, 'b')), next(t, 'a')",
	"local all = {} for _, key in ipairs{'x', 'y', 'z', 'w', true, 0.5, -1} do local t = {} t.a, t.b, t.c, t.d, t.e = 1, 2, 3, 4, 5 " +
		"t[key] = nil all[#all + 1] = format(next(t, key)) end return unpack(all)",
	"local t = {a = 1, b = 2, 3} for k in pairs(t) do t[k] = nil end return next(t)",
	"return type(select(2, pcall(error, 5))), type(select(2, pcall(error, 5, 0)))",
	"return (xpcall(error, function() error('again') end)), (xpcall(error, nil))",
	"return select(2, xpcall(error, function() error('again') end))",
	"return select(2, pcall(assert, false, '100%d')), select(2, pcall(assert, nil, 5)), (pcall(assert))",
	"return type(getmetatable('')), getmetatable('').__index.rep('a', 2), getmetatable('').__index == string",
	"return (pcall(function() getmetatable('').__index = nil end)), (pcall(rawset, getmetatable(''), 'x', 1))",
	"local all = {} for n = 0, 70 do local t = {} for i = 1, n do t[i] = i * 37 % 101 end " +
		"table.sort(t, function(a, b) return a % 4 < b % 4 end) all[#all + 1] = table.concat(t, ',') end return redis.sha1hex(table.concat(all, ' '))",
	"local t = {} for i = 1, 20 do t[i] = 1 end return (pcall(table.sort, t, function() return true end))",
	"return select(2, xpcall(error, function() end)), select(2, pcall(function() assert(false) end))",
}

func TestLuaEdgeCasesMatchValkey(t *testing.T) {
	const format = "local function format(...) local t = {} for i = 1, select('#', ...) do t[i] = tostring((select(i, ...))) end return table.concat(t, ' ') end "
	valkey, executor := startValkey(t, resp.Protocol2), commandtest.NewExecutor(t)
	executor.Context.ScriptTimeLimit = time.Minute // A case that fills a large array must not depend on the available CPU.
	for _, body := range luaEdgeCases {
		source := format + "return format((function() " + body + "\nend)())"
		assert.Equal(t, string(valkey.execute("eval", source, "0")), string(executor.DoRaw("eval", source, "0")), body)
	}
}

func TestPositionsOfExtremeScoresMatchValkey(t *testing.T) {
	valkey, executor := startValkey(t, resp.Protocol2), commandtest.NewExecutor(t)
	for _, score := range []string{"inf", "-inf", "1e30", "-1e30", "1.5e19", "9.3e18", "-5"} {
		for _, args := range [][]string{{"zadd", "key", score, "member"}, {"geopos", "key", "member"}} {
			assert.Equal(t, string(valkey.execute(args...)), string(executor.DoRaw(args...)), score)
		}
	}
}
