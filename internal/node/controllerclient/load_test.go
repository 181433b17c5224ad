package controllerclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestAveragesFollowOwnership(t *testing.T) {
	var averages loadAverages
	now, counters := time.Unix(1e9, 0), []api.SlotCounters{{Slot: 0, Operations: 1e6}, {Slot: 1}}
	addSeconds := func(count int, owned slot.Set, operationCounts ...uint64) {
		for range count {
			now = now.Add(time.Second)
			for index, operationCount := range operationCounts {
				counters[index].Operations += operationCount
			}
			averages.addSample(api.LoadSample{Slots: counters}, owned, now)
		}
	}
	addSeconds(2, slot.NewSet(0), 100)
	require.InDelta(t, 100, averages.total.OperationsPerSecond, 1e-6, "counts from before the leadership are only a baseline")

	addSeconds(10, slot.NewSet(0), 100)
	addSeconds(2, slot.NewSet(0, 1), 100, 5000)
	require.InDelta(t, 5000, averages.slots[1].rates.OperationsPerSecond, 1e-6, "an imported slot shows its whole load at once")

	addSeconds(1, slot.NewSet(0), 100)
	require.InDelta(t, 100, averages.total.OperationsPerSecond, 1e-6, "an exported slot takes its load with it")

	addSeconds(1, slot.NewSet(0), 500)
	require.InDelta(t, 180, averages.total.OperationsPerSecond, 1e-6, "one second's spike is damped")

	addSeconds(4, slot.NewSet(0), 500)
	require.InDelta(t, 500, averages.total.OperationsPerSecond, 1e-6, "the old load has left the window")
}

func TestOnlyALastingQueueIsAnOverload(t *testing.T) {
	var averages loadAverages
	now, counters := time.Unix(1e9, 0), []api.SlotCounters{{Slot: 0}}
	addSamples := func(count int, operationsPerSecond uint64, sample api.LoadSample) {
		for range count {
			now, sample.Slots = now.Add(queueingReportInterval), counters
			counters[0].Operations += uint64(float64(operationsPerSecond) * queueingReportInterval.Seconds())
			averages.addSample(sample, slot.NewSet(0), now)
		}
	}
	for _, queued := range []api.LoadSample{{QueueMicros: minQueueMicros}, {RefusedCount: 1}} {
		addSamples(20, 100, api.LoadSample{QueueMicros: minQueueMicros / 2})
		require.False(t, averages.total.IsQueueing)
		addSamples(3, 9000, queued)
		require.False(t, averages.total.IsOverloaded(), "a burst of one second can touch three samples")
		addSamples(1, 100, api.LoadSample{})
		addSamples(3, 9000, queued)
		require.False(t, averages.total.IsOverloaded(), "bursts do not add up")
		addSamples(1, 9000, queued)
		require.True(t, averages.total.IsOverloaded())
		require.InDelta(t, 9000, averages.total.OperationsPerSecond, 1e-6, "the earlier load has left the window")
	}
}

func TestTrackedKeysAreBounded(t *testing.T) {
	var averages loadAverages
	for second := range 200 {
		keys := []api.KeyCount{{Key: "hot", Operations: 1000}, {Key: string(rune(second)), Operations: 1e6}}
		averages.addSample(api.LoadSample{HotKeys: keys}, slot.NewFullSet(), time.Unix(1e9+int64(second), 0))
		require.LessOrEqual(t, len(averages.keys), maxKeyCount)
	}
	require.InDelta(t, 1000, averages.keys["hot"], 1e-6)
}
