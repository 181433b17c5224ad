package rebuild

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

const (
	// A transfer aims to end when the retained log has this fraction of its limit. The rest covers the
	// recipient's ingestion, and the granularity of the truncation.
	targetLogFraction = 0.5
	// At least 1/minRemainderDivisor of a snapshot counts as unsent, because its size is an estimate.
	minRemainderDivisor = 16
)

// enforceMinRate raises the rate of source so that the transfer ends before the leader discards the entries after the
// snapshot. The recipient would otherwise need another snapshot, and so on for as long as the writes continue.
func (s Snapshot) enforceMinRate(source transfer.RateSource) transfer.RateSource {
	startedAt, snapshotBytes := time.Now(), s.EstimateBytes()
	initialBytes, _ := s.MeasureRetainedLog(s.GetIndex())
	return func(ctx context.Context, request transfer.RateRequest) (float64, error) {
		assignedRate, err := source(ctx, request)
		usedBytes, maxBytes := s.MeasureRetainedLog(s.GetIndex())
		writeRate := float64(usedBytes-initialBytes) / max(time.Since(startedAt), time.Second).Seconds()
		unsentBytes := max(snapshotBytes-request.SentBytes, snapshotBytes/minRemainderDivisor)
		minRate := float64(unsentBytes) * writeRate / max(targetLogFraction*float64(maxBytes)-float64(usedBytes), 1)
		return max(assignedRate, min(minRate, pacing.MaxRate)), err
	}
}
