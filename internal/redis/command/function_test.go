package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

const counterLibrary = "#!lua name=l\nlocal count = 0\nredis.register_function('f', function(keys) count = count + 1 return count end)"

func TestFunctionCallsShareNoState(t *testing.T) {
	e := commandtest.NewExecutor(t)
	for _, source := range []string{
		"local n = 0 local function f() n = n + 1 return n end",
		"local n = 0 local function g() return function() n = n + 1 return n end end local function f() return g()() end",
		"local t = {} local function g() t[#t + 1] = 1 return #t end local function f() return g() end",
		"local next = string.gmatch('123456', '.') local function f() return next() end",
		"local f = coroutine.wrap(function() for n = 1, 9 do coroutine.yield(n) end end)",
		"cjson.encode_number_precision(1) local function f() return cjson.encode(1.25) end",
		"math.randomseed(1) local function f() return math.random(1000) - 41 end",
		"redis.setresp(3) local function f(keys) return redis.call('get', keys[1]) == nil and 1 or 0 end",
		"local first = KEYS[1] or 1 local function f() return first end",
		"local n, call = 0, redis.call local function f(keys) return n + 1 + call('exists', keys[1]) end",
	} {
		require.Equal(t, "l", e.Do("function", "load", "replace", "#!lua name=l\n"+source+" redis.register_function('f', f)"))
		for range 5 {
			require.Equal(t, "1", e.Do("fcall", "f", "1", "k"), source)
		}
	}
}

func TestFailedFunctionIsRolledBack(t *testing.T) {
	e := commandtest.NewExecutor(t)
	e.Do("function", "load", "#!lua name=l\nredis.register_function('f', function(keys)\nredis.call('set', keys[1], 1) error('x') end)")
	require.Contains(t, e.Do("fcall", "f", "1", "k"), "@user_function:3")
	e.Require("exists k", "0")
}

func FuzzFunctionLibraries(f *testing.F) {
	f.Add([]byte(counterLibrary))
	f.Add([]byte("#!lua name=l\nredis.register_function{function_name='f', flags={'no-writes'}, description='d', callback=redis.register_function}"))
	f.Add(rdb.EncodeFunctions([][]byte{[]byte(counterLibrary)}))
	f.Fuzz(func(t *testing.T, input []byte) {
		e := commandtest.NewExecutor(t)
		e.Do("function", "restore", string(input), "flush")
		if e.Do("function", "restore", string(rdb.EncodeFunctions([][]byte{input})), "flush") == "OK" {
			require.Contains(t, e.Do("function", "list", "withcode"), "library_code")
			require.NotContains(t, e.Do("fcall", "f", "1", "k"), "internal error")
		}
	})
}
