package bench

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

// windowHistograms holds the operations that ended in a part of a phase.
type windowHistograms struct {
	latencies   [traffic.ClassCount]traffic.Histogram
	failedCount int64
	// timeoutCount is the part of failedCount that found no free connection. refusalCount counts attempts.
	timeoutCount, refusalCount int64
}

func newWindowHistograms(interval *traffic.Interval) windowHistograms {
	return windowHistograms{
		latencies: interval.Latencies, failedCount: interval.Problems.FailedCount,
		timeoutCount: interval.Problems.FailureCodes[traffic.ReasonTimeout], refusalCount: interval.Problems.Retries[traffic.ReasonOverload],
	}
}

func (w *windowHistograms) add(other windowHistograms) {
	for class, latencies := range other.latencies {
		w.latencies[class].Add(latencies)
	}
	w.failedCount += other.failedCount
	w.timeoutCount += other.timeoutCount
	w.refusalCount += other.refusalCount
}

func (w *windowHistograms) summarize() Window {
	writes := SummarizeLatency(w.latencies[traffic.OtherWrite], w.latencies[traffic.MovingWrite])
	return Window{Latency: SummarizeLatency(w.latencies[:]...), LongestWriteMillis: writes.Max, FailedCount: w.failedCount}
}

// Window summarizes the operations on all slots that ended before, during or after a migration.
type Window struct {
	Latency
	LongestWriteMillis float64 `json:"longest_write_ms"`
	// FailedCount operations have no latency, so the other figures understate a window that has any.
	FailedCount int64 `json:"failed"`
}

func (w Window) String() string {
	text := fmt.Sprintf("longest write %.1f, p50 %.2f, p99 %.1f, p99.9 %.1f ms", w.LongestWriteMillis, w.P50, w.P99, w.P999)
	if w.FailedCount > 0 {
		text += fmt.Sprintf(", without %d failed operations", w.FailedCount)
	}
	return text
}
