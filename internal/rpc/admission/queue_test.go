package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueSpendsItsRateOnCallersThatStillWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, results := NewQueue(100, time.Second+time.Millisecond), make([]error, 1000)
		var callers sync.WaitGroup
		for index := range results {
			callers.Go(func() { results[index] = queue.WaitForTurn(t.Context(), func() bool { return index%2 == 1 }) })
			synctest.Wait()
		}
		require.True(t, queue.HasBacklog())
		callers.Wait()
		require.False(t, queue.HasBacklog())
		for index, err := range results {
			switch {
			case index > 2*(100+burstCount):
				require.ErrorIs(t, err, ErrOverloaded, "caller %d", index)
			case index%2 == 1:
				require.ErrorIs(t, err, ErrAbandoned, "caller %d", index)
			default:
				require.NoError(t, err, "caller %d", index)
			}
		}
	})
}
