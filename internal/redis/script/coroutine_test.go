package script

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// requireResults compares the space-separated results of each source with those of Valkey 9.1.
func requireResults(t *testing.T, expectedBySource map[string]string) {
	for source, expected := range expectedBySource {
		t.Run(source, func(t *testing.T) {
			const join = "local function join(...) local t = {} for i = 1, select('#', ...) do t[i] = tostring((select(i, ...))) end return {ok = table.concat(t, ' ')} end "
			require.Equal(t, "+"+expected+"|", runSource(join+"return join((function() "+source+" end)())", generousLimits, resp.Protocol2))
		})
	}
}

func TestResumeAdjustsTheResultsOfYield(t *testing.T) {
	const start = "local co = coroutine.wrap(function() "
	requireResults(t, map[string]string{
		start + "if coroutine.yield() then return 'yes' end return 'no' end) co() return co()":                "no",
		start + "local a, b = coroutine.yield() return a, type(b) end) co() return co(1)":                     "1 nil",
		start + "local a = coroutine.yield() local b return a, b end) co() return co(1, 2)":                   "1 nil",
		start + "return coroutine.yield(1) end) return co(), select(2, co(2, 3)), (pcall(co))":                "1 3 false",
		start + "local a, b = (function() return coroutine.yield() end)() return a, b end) co() return co(1)": "1 nil",
		start + "error(coroutine.yield()) end) co() return pcall(co)":                                         "false nil",
		"local a a = coroutine.create(function() return coroutine.wrap(function() return coroutine.wrap(function() " +
			"return coroutine.status(a) end)() end)() end) return coroutine.resume(a)": "true normal",
	})
	require.Contains(t, runSource(start+"local v = coroutine.yield() error(v) end) co() co()", generousLimits, resp.Protocol2), "rolled back")
}

func TestYieldCannotCrossANativeCall(t *testing.T) {
	for _, body := range []string{
		"string.gsub('ab', '.', coroutine.yield)",
		"table.sort({1, 2}, function() coroutine.yield() end)",
		"for _ in function() return coroutine.yield() end do end",
		"return setmetatable({}, {__index = function() coroutine.yield() end}).x",
		"error(select(2, pcall(coroutine.yield)), 0)",
	} {
		requireResults(t, map[string]string{
			"local _, ok, message = pcall(coroutine.resume, coroutine.create(function() " + body + " end)) " +
				"return ok, message, coroutine.running()": "false attempt to yield across metamethod/C-call boundary nil",
		})
	}
}

func TestStackOverflowInResumeExposesNoInternalThread(t *testing.T) {
	require.Equal(t, "*2|$5|false|$3|nil|", runSource(`
		local values = {}
		for i = 1, 40000 do values[i] = i end
		local function resume(...) local ok = coroutine.resume(coroutine.create(function() return unpack(values) end)) return ok end
		local ok = pcall(function() local ok = resume(unpack(values)) return ok end)
		return {tostring(ok), type(coroutine.running())}`, generousLimits, resp.Protocol2))
}

func TestInterpreterIsNotReusedAfterACoroutineOrALargeStack(t *testing.T) {
	for source, isReusable := range map[string]bool{
		"pcall(error, 'x')":                true,
		"coroutine.create(function() end)": false,
		"pcall(function() local count = select('#', unpack({}, 1, 30000)) end)": false,
	} {
		program, err := Compile([]byte(source))
		require.NoError(t, err)
		in := newInterpreter()
		require.NoError(t, in.run(&Invocation{Program: program, Limits: generousLimits}, &resp.Writer{}))
		require.Equal(t, isReusable, in.isReusable(), source)
	}
}
