package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestSlowestRequestIsReportedUntilItsWindowEnds(t *testing.T) {
	latencies, now := &shard.RequestLatencies{}, time.Now()
	watches := requestWatches{latencies: latencies, watches: map[api.Epoch]*requestWatch{}}
	requireUnreported := func(expected ...api.SlowestRequest) {
		t.Helper()
		requests, _ := watches.listUnreported(now)
		require.ElementsMatch(t, expected, requests)
	}
	first := map[api.Epoch]*slot.Set{7: new(slot.NewRangeSet(1, 2))}
	require.False(t, watches.setLive(now, first, false))
	require.False(t, latencies.IsTracked(1), "a follower starts no watch")
	require.True(t, watches.setLive(now, first, true))
	require.False(t, latencies.IsTracked(3))

	latencies.Record(1, 30)
	latencies.Record(2, 20)
	requireUnreported(api.SlowestRequest{ID: 7, Duration: 30})
	requireUnreported(api.SlowestRequest{ID: 7, Duration: 30})
	watches.markReported([]api.SlowestRequest{{ID: 7, Duration: 30}})
	requireUnreported()

	// After the end the figure is repeated until the controller has stored it.
	require.False(t, watches.setLive(now, nil, true))
	requireUnreported(api.SlowestRequest{ID: 7, Duration: 30})
	watches.markReported([]api.SlowestRequest{{ID: 7, Duration: 30, IsStored: true}})
	requireUnreported()

	// A later migration takes over its slots, and no request that preceded it.
	latencies.Record(2, 50)
	require.False(t, watches.setLive(now, map[api.Epoch]*slot.Set{8: new(slot.NewRangeSet(2, 2))}, true))
	latencies.Record(2, 40)
	requireUnreported(api.SlowestRequest{ID: 7, Duration: 50}, api.SlowestRequest{ID: 8, Duration: 40})
	latencies.Record(2, 90)
	latencies.Record(1, 60)
	watches.setLive(now, nil, true)
	now = now.Add(api.SlowestRequestWindow)
	requireUnreported(api.SlowestRequest{ID: 7, Duration: 60}, api.SlowestRequest{ID: 8, Duration: 90})
	require.False(t, latencies.IsTracked(1))
	require.True(t, watches.setLive(now, first, true), "the reporter has ended")
}
