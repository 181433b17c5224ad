package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritersWaitOnlyForASweeperThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backlog expiryBacklog
		measureDelay := func(keyCount int) time.Duration {
			start := time.Now()
			backlog.addKeys(nil, keyCount)
			return time.Since(start)
		}
		require.Zero(t, measureDelay(10*maxExpiryBacklog))
		backlog.setBehind(true)
		require.Zero(t, measureDelay(maxExpiryBacklog))
		require.Equal(t, maxExpiryDelay, measureDelay(1))

		time.AfterFunc(time.Millisecond, func() { backlog.removeKeys(4) })
		require.Equal(t, time.Millisecond, measureDelay(1))
		time.AfterFunc(time.Millisecond, func() { backlog.setBehind(false) })
		require.Equal(t, time.Millisecond, measureDelay(maxExpiryBacklog))
	})
}
