package clock

import (
	"context"
	"sync"
	"time"
)

const (
	pauseSampleInterval = time.Second
	// MinPauseDuration is the shortest gap that counts. It is below the time in which go-redis uses up its default attempts.
	MinPauseDuration = 3 * time.Second
)

// PauseDetector finds the intervals in which the process did not run, as gaps between samples of the time.
type PauseDetector struct {
	mutex                sync.Mutex
	sampledAt, resumedAt time.Time
}

// RecordSample returns the end of the last pause, or zero.
func (d *PauseDetector) RecordSample(now time.Time) (resumedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.sampledAt.IsZero() && now.Sub(d.sampledAt) >= MinPauseDuration {
		d.resumedAt = now
	}
	if now.After(d.sampledAt) {
		d.sampledAt = now
	}
	return d.resumedAt
}

// RunSampling calls RecordSample until ctx ends.
func (d *PauseDetector) RunSampling(ctx context.Context) {
	for d.RecordSample(time.Now()); Sleep(ctx, AlignPeriod(pauseSampleInterval)) == nil; {
		d.RecordSample(time.Now())
	}
}
