package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodicTaskReachesTheMultiplesOfItsPeriodAndIsNeverLate(t *testing.T) {
	const period, lateness = time.Second, time.Millisecond
	for start := time.Duration(0); start < period; start += 37 * time.Millisecond {
		uptime := start
		for range 11 {
			delay := alignPeriod(uptime, period)
			require.InDelta(t, period*95/100, delay, float64(period/20))
			uptime += delay + lateness
		}
		require.Equal(t, lateness, uptime%period)
	}
}
