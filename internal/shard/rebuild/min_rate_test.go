package rebuild

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeGrowingLog returns a Snapshot.MeasureRetainedLog whose log grows by stepBytes at each call.
func makeGrowingLog(stepBytes, maxBytes int64) func(uint64) (int64, int64) {
	var usedBytes atomic.Int64
	return func(uint64) (int64, int64) { return usedBytes.Add(stepBytes), maxBytes }
}

func TestMinRateEndsTheRebuildBeforeTheLogIsDiscarded(t *testing.T) {
	const stepBytes, maxBytes = 1 << 20, 64 << 20
	snapshot := takeSourceSnapshot(t, 5*minTableBytes/valueBytes)
	getMinRate := Snapshot{Snapshot: snapshot, MeasureRetainedLog: makeGrowingLog(stepBytes, maxBytes)}.newMinRateSource()
	// Each step stands for a second in which the transfer runs at its minimum rate.
	sentBytes := int64(0)
	for step := 0; step < maxBytes/stepBytes/2 && sentBytes < snapshot.EstimateBytes(); step++ {
		sentBytes += int64(getMinRate(sentBytes) / float64(step+1))
	}
	require.GreaterOrEqual(t, sentBytes, snapshot.EstimateBytes())
}

func TestMinRateIsNegligibleWhileTheLogSuffices(t *testing.T) {
	snapshot := takeSourceSnapshot(t, 100)
	for name, measureLog := range map[string]func(uint64) (int64, int64){
		"no writes": makeGrowingLog(0, 1), "few writes": makeGrowingLog(1<<20, 16<<30),
	} {
		require.Less(t, Snapshot{Snapshot: snapshot, MeasureRetainedLog: measureLog}.newMinRateSource()(0), 1000.0, name)
	}
}
