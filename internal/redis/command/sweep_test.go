package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// A new leader sweeps all of its slots, and the garbage would stay resident on an idle node.
func TestSweepOfAnEmptySlotDoesNotAllocate(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	require.NoError(t, executor.RunOnSlot(1, func() error {
		require.Zero(t, testing.AllocsPerRun(10, func() { command.SweepSlot(executor.Context, 64) }))
		return nil
	}))
}
