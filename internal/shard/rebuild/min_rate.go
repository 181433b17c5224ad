package rebuild

import "time"

const (
	// A transfer aims to end when the retained log has this fraction of its limit. The rest covers the
	// recipient's ingestion, and the granularity of the truncation.
	targetLogFraction = 0.5
	// At least 1/minRemainderDivisor of a snapshot counts as unsent, because its size is an estimate.
	minRemainderDivisor = 16
)

// newMinRateSource returns the rate at which the transfer ends before the leader discards the entries after the
// snapshot. The recipient would otherwise need another snapshot, and so on for as long as the writes continue.
func (s Snapshot) newMinRateSource() func(sentBytes int64) float64 {
	startedAt, snapshotBytes := time.Now(), s.EstimateBytes()
	initialBytes, _ := s.MeasureRetainedLog(s.GetIndex())
	return func(sentBytes int64) float64 {
		usedBytes, maxBytes := s.MeasureRetainedLog(s.GetIndex())
		writeRate := float64(max(usedBytes-initialBytes, 0)) / max(time.Since(startedAt), time.Second).Seconds()
		unsentBytes := max(snapshotBytes-sentBytes, snapshotBytes/minRemainderDivisor)
		return float64(unsentBytes) * writeRate / max(targetLogFraction*float64(maxBytes)-float64(usedBytes), 1)
	}
}
