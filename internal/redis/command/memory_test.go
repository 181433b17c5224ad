package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestScriptsAndSortsDrawFromTheMemoryBudget(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fill(executor, "sadd", "{t}set", makeMembers(0, 50_000))
	budget := &membudget.Budget{LimitBytes: 64 << 20}
	executor.Context.MemoryBudget = budget
	others := membudget.Reservation{Budget: budget}
	for _, words := range [][]string{
		{"eval", "return #('x'):rep(6e6)", "0"},
		{"eval", "local t = {} for i = 1, 2000 do t[i] = ('x'):rep(10000) .. i end return 1", "0"},
		{"sort", "{t}set", "alpha"},
		{"sort", "{t}set", "alpha", "store", "{t}list"},
		{"zunion", "1", "{t}set"},
		{"zunionstore", "{t}sorted", "1", "{t}set"},
	} {
		others.Grow(63 << 20)
		require.Regexp(t, "^-OOM", string(executor.DoRaw(words...)[:4]), words)
		executor.Require("eval return(1) 0", "1")
		others.Release()
		require.NotEqual(t, byte('-'), executor.DoRaw(words...)[0], words)
		require.Zero(t, budget.GetUsedBytes(), words)
	}
}
