package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysDoubleUpToMaxWithJitter(t *testing.T) {
	delays, lastDelays := Exponential{Min: time.Second, Max: 5 * time.Second}, map[time.Duration]bool{}
	for range 100 {
		var delay time.Duration
		for _, limit := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 5 * time.Second, 5 * time.Second} {
			delay = delays.DrawDelay()
			require.InDelta(t, limit*3/4, delay, float64(limit/4))
		}
		lastDelays[delay] = true
		delays.Reset()
	}
	require.Greater(t, len(lastDelays), 90)
}

func TestBudgetDoesNotGrowWithTheCallers(t *testing.T) {
	budget, attemptCount := Budget{Delays: Exponential{Min: time.Second, Max: time.Second}}, 0
	for millis := range int64(10_000) {
		if budget.ClaimAttempt(time.UnixMilli(millis)) == 0 {
			attemptCount++
		}
	}
	require.InDelta(t, 15, attemptCount, 5)
}
