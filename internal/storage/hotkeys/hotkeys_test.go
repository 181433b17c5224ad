package hotkeys

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestTrackerKeepsRepeatedKeysAndForgetsIdleOnes(t *testing.T) {
	tracker, slots := NewTracker(4<<20), slot.NewFullSet()
	record := func(key []byte) { tracker.RecordRead(1, key, xxh3.Hash(key), false) }
	collectSummary := func() (summary Summary) {
		for index := range tracker.stripes {
			require.NoError(t, summary.AddPage(tracker.stripes[index].appendAccesses(nil, &slots)))
		}
		return summary
	}
	repeated := []byte("repeated")
	record(repeated)
	record(repeated)
	for number := range 100_000 {
		record(fmt.Append(nil, number))
	}
	require.Len(t, collectSummary().accesses, tracker.stripeLength*accessStripeCount)
	require.Negative(t, tracker.quota.Load())
	tracker.Advance(accessHalfLife, 1)
	require.EqualValues(t, accessHalfLife.Seconds()*maxAccessesPerSecond, tracker.quota.Load())
	require.Equal(t, []Access{{Key: repeated, Slot: 1, Count: 1}}, collectSummary().accesses)
	tracker.Advance(accessHalfLife, 1)
	require.EqualValues(t, accessHalfLife.Seconds()*maxCachedAccessesPerSecond, tracker.quota.Load())
	require.Empty(t, collectSummary().accesses)
}

func TestSummaryRefusesMalformedPages(t *testing.T) {
	for expected, page := range map[string][]byte{
		"incomplete entry of 3 bytes": {0, 1, 0},
		"incomplete entry of 7 bytes": {0, 1, 0, 1, 0, 2, 'k'},
		"names slot 16384":            {0x40, 0, 0, 1, 0, 0},
		"more than 262144 entries":    make([]byte, (maxAccessCount+1)*accessHeaderBytes),
	} {
		require.ErrorContains(t, new(Summary).AddPage(page), expected)
	}
}
