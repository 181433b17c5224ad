package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// A new leader sweeps all of its slots, and the garbage would stay resident on an idle node.
func TestSweepOfAnEmptySlotDoesNotAllocate(t *testing.T) {
	sweep := commandtest.NewExecutor(t).NewSweeper(1)
	require.Zero(t, testing.AllocsPerRun(10, func() { sweep(64) }))
}
