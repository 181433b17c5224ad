package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritersWaitOnlyForASweeperThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var debt expiryDebt
		measureDelay := func(keyCount int) time.Duration {
			start := time.Now()
			debt.addKeys(keyCount)
			return time.Since(start)
		}
		require.Zero(t, measureDelay(10*maxExpiryDebt))
		debt.setBehind(true)
		require.Zero(t, measureDelay(maxExpiryDebt))
		require.Equal(t, maxExpiryDelay, measureDelay(1))

		time.AfterFunc(time.Millisecond, func() { debt.removeKeys(4) })
		require.Equal(t, time.Millisecond, measureDelay(1))
		time.AfterFunc(time.Millisecond, func() { debt.setBehind(false) })
		require.Equal(t, time.Millisecond, measureDelay(maxExpiryDebt))
	})
}
