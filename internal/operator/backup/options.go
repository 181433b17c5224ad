package backup

import (
	"sync"
	"time"
)

const (
	// DefaultConcurrency is the default of Options.Concurrency.
	DefaultConcurrency = 8
	// DefaultStallTimeout is the default of Options.StallTimeout.
	DefaultStallTimeout = time.Minute
	retryInterval       = 100 * time.Millisecond
	// callTimeout bounds the wait for a node that is paused or partitioned.
	callTimeout = 15 * time.Second
)

// Options configures Create, Check and Restore.
type Options struct {
	Directory string
	// Concurrency is the number of shards that are read, or of parts that are checked or restored, at once.
	Concurrency int
	// StallTimeout is how long failures are retried without any progress.
	StallTimeout time.Duration
	// ReplacesKeys lets Restore overwrite a cluster that has keys.
	ReplacesKeys bool
	// OnProgress is not called concurrently.
	OnProgress func(Progress)
}

func (o Options) applyDefaults() Options {
	if o.Concurrency <= 0 {
		o.Concurrency = DefaultConcurrency
	}
	if o.StallTimeout <= 0 {
		o.StallTimeout = DefaultStallTimeout
	}
	if o.OnProgress == nil {
		o.OnProgress = func(Progress) {}
	}
	return o
}

// Progress describes the current phase.
type Progress struct {
	Phase string
	// Fraction runs from 0 to 1.
	Fraction    float64
	RecordBytes int64
}

// progressMeter adds up the progress of concurrent workers.
type progressMeter struct {
	mutex      sync.Mutex
	progress   Progress
	onProgress func(Progress)
}

func newProgressMeter(phase string, options Options) *progressMeter {
	return &progressMeter{progress: Progress{Phase: phase}, onProgress: options.OnProgress}
}

func (m *progressMeter) addProgress(fraction float64, recordBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.progress.Fraction = min(max(m.progress.Fraction+fraction, 0), 1)
	m.progress.RecordBytes += recordBytes
	m.onProgress(m.progress)
}
