package controller

import (
	"encoding/json"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newTestFeed(deltaCount int) *feed {
	f := newFeed(nil)
	f.exportMap = func() api.MapUpdate { return api.MapUpdate{Version: f.version, IsComplete: true} }
	f.publish(api.MapUpdate{Version: 1, IsComplete: true})
	for range deltaCount {
		f.publish(api.MapUpdate{Version: f.version + 1})
	}
	return f
}

func TestFeedSendsDeltasOrTheWholeMap(t *testing.T) {
	f := newTestFeed(maxFeedLength + 10)
	for _, test := range []struct {
		version, expectedVersion uint64
		expectedCount            int
		expectedFirst            api.MapUpdate
	}{
		{f.version + 5, f.version + 5, 0, api.MapUpdate{}},
		{f.version, f.version, 0, api.MapUpdate{}},
		{f.version - 2, f.version, 2, api.MapUpdate{Version: f.version - 1}},
		{11, f.version, maxFeedLength, api.MapUpdate{Version: 12}},
		{10, f.version, 1, api.MapUpdate{Version: f.version, IsComplete: true}},
	} {
		lines, version, _ := f.readAfter(test.version)
		require.Len(t, lines, test.expectedCount)
		require.Equal(t, test.expectedVersion, version)
		if len(lines) > 0 {
			require.Equal(t, encodeLine(test.expectedFirst), lines[0])
		}
	}
}

func TestWatcherReceivesTheMapAndThenDeltas(t *testing.T) {
	f := newTestFeed(0)
	client, server := net.Pipe()
	go f.pushUpdates(t.Context(), server, 0)
	decoder := json.NewDecoder(client)
	for _, expected := range []api.MapUpdate{{Version: 1, IsComplete: true}, {Version: 2}, {Version: 3}} {
		var update api.MapUpdate
		require.NoError(t, decoder.Decode(&update))
		require.Equal(t, expected, update)
		f.publish(api.MapUpdate{Version: update.Version + 1})
	}
}

func TestUpdatesShareAPushAndTheFirstDoesNotWait(t *testing.T) {
	const pushInterval = 240 * api.PushDelayPerWatcher
	synctest.Test(t, func(t *testing.T) {
		f := newTestFeed(0)
		f.watcherCount.Store(239)
		client, server := net.Pipe()
		go f.pushUpdates(t.Context(), server, 0)
		decoder := json.NewDecoder(client)
		measureDelay := func(updates ...api.MapUpdate) time.Duration {
			synctest.Wait()
			startedAt := time.Now()
			for _, update := range updates {
				f.publish(update)
			}
			for range updates {
				require.NoError(t, decoder.Decode(new(api.MapUpdate)))
			}
			return time.Since(startedAt)
		}
		require.NoError(t, decoder.Decode(new(api.MapUpdate)))
		require.Equal(t, pushInterval, measureDelay(api.MapUpdate{Version: 2}, api.MapUpdate{Version: 3}))
		require.Equal(t, pushInterval, measureDelay(api.MapUpdate{Version: 4, Shards: []api.ShardRecord{{}}}))
		time.Sleep(pushInterval)
		require.Zero(t, measureDelay(api.MapUpdate{Version: 5}))
		time.Sleep(pushInterval)
	})
}
