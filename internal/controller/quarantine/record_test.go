package quarantine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuarantineDoublesUntilTheMachineHasLongBeenHealthy(t *testing.T) {
	var record Record
	now := time.Unix(0, 0)
	measurePhase := func(phase Phase) time.Duration {
		startedAt := now
		for require.Equal(t, phase, record.Phase); record.Phase == phase; record = record.AdvancePhase("", now) {
			require.Equal(t, phase != Recovered, record.IsAvoided())
			now = now.Add(time.Second)
		}
		return now.Sub(startedAt)
	}
	for _, expectedSeconds := range []float64{30, 60, 120, 240, 480, 960, 1920, 3840, 3840} {
		record = record.AdvancePhase("slow_disk", now).AdvancePhase("slow_disk", now).AdvancePhase("", now)
		require.Equal(t, expectedSeconds, measurePhase(Quarantined).Seconds())
	}
	require.Equal(t, trialDuration, measurePhase(Trial))
	require.Equal(t, retention, measurePhase(Recovered))
	require.Zero(t, record)
	require.False(t, record.IsAvoided())
}
