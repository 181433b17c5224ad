package router

import (
	"context"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The simulator ignores the memory limit.
func init() { simulator.UseRealTime(TestRouterLimitsTheHeapOfItsProcess) }

func TestRouterLimitsTheHeapOfItsProcess(t *testing.T) {
	const clientMemoryBytes = 1 << 40
	ctx, cancel := context.WithCancel(t.Context())
	initialLimit, finished := debug.SetMemoryLimit(-1), make(chan struct{})
	r := &Router{config: Config{ClientMemoryBytes: clientMemoryBytes}}
	go func() {
		defer close(finished)
		r.limitHeap(ctx)
	}()
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < 3*clientMemoryBytes }, time.Minute, time.Millisecond)
	cancel()
	<-finished
	require.Greater(t, r.heapLimitBytes.Load(), int64(clientMemoryBytes))
	require.Equal(t, initialLimit, debug.SetMemoryLimit(-1))
}

func TestHeapLimitFollowsClientMemoryAndLeavesRoomForGarbage(t *testing.T) {
	const mib = 1 << 20
	require.EqualValues(t, 1280*mib, computeHeapLimit(512*mib, 1024*mib))
	require.EqualValues(t, 160*mib, computeHeapLimit(mib, 0))
	require.EqualValues(t, 2500*mib, computeHeapLimit(64*mib, 2000*mib))
}
