package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type flushRecorder chan time.Time

func (r flushRecorder) Flush() { r <- time.Now() }

type flushingTask struct {
	duration time.Duration
	flusher  Flusher
}

func (f flushingTask) RunTurn(turn *Turn) {
	time.Sleep(f.duration)
	turn.FlushLater(f.flusher)
}

func TestRunningRequestsShareAFlushButDelayItOnlyBriefly(t *testing.T) {
	const short = maxFlushDelay / 4
	for _, test := range []struct{ durations, expectedTimes []time.Duration }{
		{[]time.Duration{short}, []time.Duration{short}},
		{[]time.Duration{short, 2 * short, 3 * short}, []time.Duration{3 * short}},
		{[]time.Duration{short, time.Hour}, []time.Duration{short + maxFlushDelay, time.Hour}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Config{MaxStartedCount: 100, Poll: func() {}, IsPaused: func() bool { return false }})
			defer s.Close()
			start, recorder := time.Now(), make(flushRecorder, len(test.durations))
			for _, duration := range test.durations {
				s.Add(&Ticket{Task: flushingTask{duration, recorder}}, Class{})
			}
			for _, expected := range test.expectedTimes {
				require.Equal(t, expected, (<-recorder).Sub(start))
			}
			synctest.Wait()
			require.Empty(t, recorder)
		})
	}
}
