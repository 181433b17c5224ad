package membudget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmissionWaitsOnlyForOtherAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := &Budget{LimitBytes: 100}, time.Now()
		first, second, other := NewAdmission(budget), NewAdmission(budget), Reservation{Budget: budget}
		other.Grow(10)
		first.GrowTo(1000)
		require.Zero(t, time.Since(start))
		require.EqualValues(t, 60, budget.GetUsedBytes())

		time.AfterFunc(time.Second, first.Release)
		second.GrowTo(30)
		require.InDelta(t, time.Second, time.Since(start), float64(admissionPollInterval))

		synctest.Wait()
		start = time.Now()
		first.GrowTo(30)
		require.Equal(t, maxAdmissionWait, time.Since(start))
		first.Release()
		second.Release()
		require.EqualValues(t, 10, budget.GetUsedBytes())
	})
}
