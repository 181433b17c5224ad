package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLongMultiEntryWriteDelaysOthersBriefly(t *testing.T) {
	for duration, expected := range map[time.Duration]api.MigrationState{10 * time.Second: api.MigrationSucceeded, time.Hour: api.MigrationFailed} {
		w := newWorld(t, 1)
		w.limits.MultiEntryWriteTimeout = 12 * time.Second
		source, undelayedAt := w.shards[0].leader, w.now
		source.multiEntryWriteEnd = w.now.Add(duration)
		migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
		var longestDelay time.Duration
		require.True(t, w.runUntil(13*time.Second, func() bool {
			if !source.areMultiEntryWritesDelayed {
				undelayedAt = w.now
			}
			longestDelay = max(longestDelay, w.now.Sub(undelayedAt))
			return migration.State.IsTerminal()
		}))
		require.Equal(t, expected, migration.State, migration.Message)
		require.Positive(t, longestDelay)
		require.Less(t, longestDelay, 350*time.Millisecond)
	}
}
