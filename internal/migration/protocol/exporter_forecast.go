package protocol

import (
	"bytes"
	"math"
	"time"
)

// forecastTimeConstant spans several tables, which commit in bursts.
const forecastTimeConstant = 4 * time.Second

// forecast is the state behind the moved bytes, the rate and the remaining time of a status.
type forecast struct {
	// cursorBytes estimates the stored bytes before the key cursor.
	cursor      []byte
	cursorBytes int64
	updatedAt   time.Time
	// The rate is the ratio of these sums, which decay with forecastTimeConstant.
	recentBytes, recentSeconds float64
}

// updateForecast reports in stored bytes, the unit of EstimatedBytes. The bytes that are sent differ
// from those by the compression ratio, so the key cursor's position in the store measures the progress.
func (e *Exporter) updateForecast(measured rates) {
	f, status, previousBytes := &e.forecast, &e.status, e.status.MovedBytes
	if !e.acknowledged.IsSnapshotComplete && !bytes.Equal(f.cursor, e.acknowledged.KeyCursor) {
		f.cursor, f.cursorBytes = e.acknowledged.KeyCursor, int64(e.host.EstimateSnapshotFraction(e.acknowledged)*float64(status.EstimatedBytes))
	}
	// Tables commit in order, so many may have arrived behind a slow one.
	status.MovedBytes = max(previousBytes, min(f.cursorBytes+status.StagedBytes, status.EstimatedBytes))
	// A new leader's first estimate includes the work of its predecessor, so it is no sample of the rate.
	if !f.updatedAt.IsZero() && (e.isSnapshotRunning || f.recentSeconds > 0) {
		elapsed := e.now.Sub(f.updatedAt).Seconds()
		decay := math.Exp(-elapsed / forecastTimeConstant.Seconds())
		f.recentBytes, f.recentSeconds = decay*f.recentBytes+float64(status.MovedBytes-previousBytes), decay*f.recentSeconds+elapsed
		status.BytesPerSecond = f.recentBytes / f.recentSeconds
	}
	if !e.lastAckAt.IsZero() {
		f.updatedAt = e.now
	}
	status.RemainingSeconds = 0
	if drainRate := measured.streamed.BytesPerSecond - measured.written.BytesPerSecond; e.acknowledged.IsSnapshotComplete && drainRate > 0 {
		status.RemainingSeconds = float64(status.LagBytes) / drainRate
	} else if !e.acknowledged.IsSnapshotComplete && status.BytesPerSecond >= 1 {
		status.RemainingSeconds = float64(status.EstimatedBytes-status.MovedBytes) / status.BytesPerSecond
	}
}
