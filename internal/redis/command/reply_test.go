package command_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestLargeElementOfAStreamedReplyIsCharged(t *testing.T) {
	const elementBytes = 2 << 20
	executor, budget, element := commandtest.NewExecutor(t), &membudget.Budget{LimitBytes: 64 << 20}, strings.Repeat("x", elementBytes)
	require.Equal(t, "2", executor.Do("rpush", "list", element, element))
	executor.SetMemoryBudget(budget)
	require.NoError(t, executor.Execute(commandtest.ToArguments("lrange", "list", "0", "-1")))
	require.Zero(t, budget.GetUsedBytes())
	var maxUsedBytes int64
	require.NoError(t, executor.Context.Reply.Drain(func([]byte) error {
		maxUsedBytes = max(maxUsedBytes, budget.GetUsedBytes())
		return nil
	}))
	require.Greater(t, maxUsedBytes, int64(2*elementBytes))
	require.Zero(t, budget.GetUsedBytes())
}
