package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	recoveryInterval  = 250 * time.Millisecond
	recoveryP99Millis = 100
	// minOperationsPerInterval is the expected count from which an interval without an answer shows a stall.
	minOperationsPerInterval = 10
)

// Goodput summarizes the operations that ended in a span of time.
type Goodput struct {
	Window
	OperationsPerSecond float64 `json:"operations_per_second"`
	// RefusalCount counts the attempts that a shard refused as overload.
	RefusalCount int64 `json:"refusals"`
	// PoolTimeoutCount operations found no free connection in time.
	PoolTimeoutCount int64 `json:"pool_timeouts"`
}

func (w *windowHistograms) summarizeGoodput(duration time.Duration) Goodput {
	window := w.summarize()
	return Goodput{window, float64(window.Count) / duration.Seconds(), w.refusalCount, w.timeoutCount}
}

func (g Goodput) String() string {
	return fmt.Sprintf("%.0f ops/s, %d refusals, %d pool timeouts; %s", g.OperationsPerSecond, g.RefusalCount, g.PoolTimeoutCount, g.Window)
}

// Recovery describes the intervals of recoveryInterval with a p99 above recoveryP99Millis, a failure or no answer.
type Recovery struct {
	// IsRecovered is false if the last interval is one of them.
	IsRecovered bool `json:"recovered"`
	// Seconds is the end of the last of them, and SlowSeconds their total length.
	Seconds     float64 `json:"seconds"`
	SlowSeconds float64 `json:"slow_seconds"`
}

func (r Recovery) String() string {
	if !r.IsRecovered {
		return fmt.Sprintf("p99 is still above %d ms after %.2f s", recoveryP99Millis, r.Seconds)
	}
	return fmt.Sprintf("p99 is under %d ms after %.2f s; it was above for %.2f s", recoveryP99Millis, r.Seconds, r.SlowSeconds)
}

// observeTraffic follows the measured traffic, which is offered at rate, for duration.
func (s *Session) observeTraffic(ctx context.Context, rate float64, duration time.Duration) (Goodput, Recovery, error) {
	var total windowHistograms
	var recovery Recovery
	var elapsed time.Duration
	var err error
	takeWindow, startedAt := s.collector.openWindow(), time.Now()
	for err == nil && elapsed < duration {
		err = clock.Sleep(ctx, recoveryInterval-time.Since(startedAt)%recoveryInterval)
		histograms, previous := takeWindow(), elapsed
		elapsed = time.Since(startedAt)
		total.add(histograms)
		window := histograms.summarize()
		isStalled := window.Count == 0 && rate*(elapsed-previous).Seconds() >= minOperationsPerInterval
		if recovery.IsRecovered = !isStalled && window.FailedCount == 0 && window.P99 <= recoveryP99Millis; !recovery.IsRecovered {
			recovery.Seconds = elapsed.Seconds()
			recovery.SlowSeconds += (elapsed - previous).Seconds()
		}
	}
	return total.summarizeGoodput(elapsed), recovery, err
}
