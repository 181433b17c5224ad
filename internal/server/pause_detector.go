package server

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	pauseSampleInterval = time.Second
	// minPauseDuration is below the time in which go-redis uses up its attempts with default options.
	minPauseDuration = 3 * time.Second
)

// pauseDetector finds the intervals in which the process did not run, as gaps between samples of the time.
type pauseDetector struct {
	mutex                sync.Mutex
	sampledAt, resumedAt time.Time
}

// recordSample returns the end of the last pause, or zero.
func (d *pauseDetector) recordSample(now time.Time) (resumedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.sampledAt.IsZero() && now.Sub(d.sampledAt) >= minPauseDuration {
		d.resumedAt = now
	}
	if now.After(d.sampledAt) {
		d.sampledAt = now
	}
	return d.resumedAt
}

func (d *pauseDetector) runSampling(ctx context.Context) {
	for d.recordSample(time.Now()); clock.Sleep(ctx, clock.AlignPeriod(pauseSampleInterval)) == nil; {
		d.recordSample(time.Now())
	}
}
