package pacing

import (
	"slices"
	"time"
)

// maxOutlierFactor bounds the baseline by a multiple of its median sample. One second of an overload
// that has ended would otherwise set it, and excuse a tail of five times the current one.
const maxOutlierFactor = 2

// findBaselineLatency returns the baselineQuantile of the time without transfers.
func (p *Pacer) findBaselineLatency() time.Duration {
	latencies := make([]time.Duration, len(p.baselineSamples))
	for index, sample := range p.baselineSamples {
		latencies[index] = sample.findQuantile(baselineQuantile)
	}
	slices.Sort(latencies)
	return min(p.baseline.findQuantile(baselineQuantile), maxOutlierFactor*latencies[len(latencies)/2])
}
