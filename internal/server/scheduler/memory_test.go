package scheduler

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClaimsShareThePoolAndThenTakeTheLeaseInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaseDuration = time.Second
		m, claims := NewMemory(100, leaseDuration), make([]Claim, 4)
		var wakeCounts [4]atomic.Int32
		for index := range claims {
			claims[index].Wake = func() { wakeCounts[index].Add(1) }
		}
		require.True(t, m.Request(&claims[0], 60))
		require.True(t, m.Request(&claims[1], 30))
		require.True(t, m.Request(&claims[0], 1000), "the first claim beyond the pool gets the lease")
		require.False(t, m.Request(&claims[1], 1000))
		require.False(t, m.Request(&claims[2], 10), "it fits, but must not pass")
		require.False(t, m.Request(&claims[3], 1000))

		m.Release(&claims[0])
		require.True(t, m.Request(&claims[1], 2000) && m.Request(&claims[2], 10))
		require.False(t, m.Request(&claims[3], 1000))

		// The lessee has stopped sending.
		m.MarkIdle(&claims[1])
		time.Sleep(leaseDuration)
		synctest.Wait()
		require.True(t, m.Request(&claims[3], 1000))
		require.False(t, m.Request(&claims[1], 2000))
		for index, expected := range []int32{0, 1, 1, 1} {
			require.Equal(t, expected, wakeCounts[index].Load(), "claim %d", index)
		}
		for index := range claims {
			m.Release(&claims[index])
		}
		require.Equal(t, 100, m.queue.freeBytes)
		require.Zero(t, m.CountWaiters())
	})
}

func TestIdleLesseesTakeOneLeaseTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaseDuration = 2 * time.Second
		m, stalled, granted := NewMemory(100, leaseDuration), make([]Claim, 100), make(chan struct{})
		for index := range stalled {
			claim := &stalled[index]
			if claim.Wake = func() { go m.MarkIdle(claim) }; m.Request(claim, 1000) {
				m.MarkIdle(claim)
			}
		}
		start := time.Now()
		require.False(t, m.Request(&Claim{Wake: func() { close(granted) }}, 1000))
		<-granted
		require.LessOrEqual(t, time.Since(start), leaseDuration)
	})
}

func TestLeaseCountsOnlyIdleTimeUpToItsLimit(t *testing.T) {
	const leaseDuration, interval = 2 * time.Second, 100 * time.Millisecond
	for isSlowClient, expected := range map[bool]time.Duration{true: leaseDuration, false: MaxLeaseFactor * leaseDuration} {
		synctest.Test(t, func(t *testing.T) {
			m, lessee, start := NewMemory(100, leaseDuration), &Claim{Wake: func() {}}, time.Now()
			require.True(t, m.Request(lessee, 1000))
			require.False(t, m.Request(&Claim{Wake: func() {}}, 1000))
			for ; m.Request(lessee, 1000); time.Sleep(interval) {
				if isSlowClient {
					m.MarkIdle(lessee)
				}
			}
			require.InDelta(t, expected, time.Since(start), float64(interval), "isSlowClient is %t", isSlowClient)
			m.Release(lessee)
		})
	}
}
