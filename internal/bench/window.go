package bench

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/bench/traffic"
)

// windowHistograms holds the operations that ended in a part of a phase, indexed by traffic.Class.
type windowHistograms [traffic.ClassCount]traffic.Histogram

func (w *windowHistograms) add(other windowHistograms) {
	for class := range other {
		w[class].Add(other[class])
	}
}

func (w *windowHistograms) summarize() Window {
	return Window{Latency: SummarizeLatency(w[:]...), LongestWriteMillis: SummarizeLatency(w[traffic.OtherWrite], w[traffic.MovingWrite]).Max}
}

// Window summarizes the operations on all slots that ended before, during or after a migration.
type Window struct {
	Latency
	LongestWriteMillis float64 `json:"longest_write_ms"`
}

func (w Window) String() string {
	return fmt.Sprintf("longest write %.1f, p50 %.2f, p99 %.1f, p99.9 %.1f ms", w.LongestWriteMillis, w.P50, w.P99, w.P999)
}
