package hlc

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentTimestampsAreDistinctAndIncrease(t *testing.T) {
	const allocationCount = 5000
	var clock Clock
	var allocators sync.WaitGroup
	start, lists := ReadWallClock(), make([][]Timestamp, 4)
	for i := range lists {
		allocators.Go(func() {
			for range allocationCount {
				lists[i] = append(lists[i], clock.AllocateTimestamp())
			}
		})
	}
	allocators.Wait()
	for _, list := range lists {
		require.True(t, slices.IsSorted(list) && list[0] >= start)
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...)))), len(lists)*allocationCount)
}

func TestClockFollowsARemoteOneOnlyWithinMaxOffset(t *testing.T) {
	var clock Clock
	near, far := ReadWallClock().AddDuration(MaxOffset), ReadWallClock().AddDuration(time.Hour)
	clock.ObserveRemote(near)
	clock.ObserveRemote(far)
	require.Equal(t, near, clock.GetLatest())
	clock.ObserveTimestamp(far)
	clock.ObserveTimestamp(near)
	require.Equal(t, far+1, clock.AllocateTimestamp())
}
