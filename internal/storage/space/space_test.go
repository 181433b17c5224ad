package space

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldReaderPostponesTheMergeUntilTheDiskStaysFull(t *testing.T) {
	var state State
	sample := Sample{UpperBytes: 400, LastLevelBytes: 1000}
	sample.Now, sample.Usage = time.Unix(100, 0), Usage{FreeBytes: 700, ReserveBytes: 100}
	require.Equal(t, Actions{GarbagePressure: 40, MayMerge: true}, state.Decide(sample))

	sample.OldestReaderStart = sample.Now.Add(-2 * MaxTransientReaderAge)
	require.Equal(t, Actions{}, state.Decide(sample))

	sample.UpperBytes, sample.FreeBytes = 1000, 100
	require.Equal(t, Actions{MayMerge: true, ClosesOldViews: true, ClosesOldSnapshots: true}, state.Decide(sample))

	sample.Now = sample.Now.Add(2 * MaxTransientFullDuration)
	require.Equal(t, Actions{GarbagePressure: 100, MayMerge: true}, state.Decide(sample))
}

func TestDiskIsFullBeforeItsInodesAreExhausted(t *testing.T) {
	require.True(t, IsBelowInodeReserve(reservedInodeCount-1, 1<<20))
	require.False(t, IsBelowInodeReserve(reservedInodeCount, 1<<20))
	require.True(t, IsBelowInodeReserve(49, 500))
	require.False(t, IsBelowInodeReserve(50, 500))
	require.False(t, IsBelowInodeReserve(0, 0))
}
