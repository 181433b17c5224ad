package backup

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// defaultLocalConcurrency is the number of jobs whose data passes through this process at once.
	defaultLocalConcurrency = 8
	// DefaultStallTimeout is the default of Options.StallTimeout.
	DefaultStallTimeout = time.Minute
	retryInterval       = 100 * time.Millisecond
	// callTimeout bounds the wait for a node that is paused or partitioned.
	callTimeout = 15 * time.Second
)

// Options configures Create, Check and Restore.
type Options struct {
	// Directory is a path or s3://BUCKET/PREFIX, which needs S3.
	Directory string
	S3        objectstore.S3Options
	// BaseDirectory is an earlier backup whose unchanged data Create does not copy again.
	BaseDirectory string
	// TrustsBase saves reading the reused data of the base. It is off because the new backup then inherits damaged
	// contents, and suits a store that verifies its own checksums; see journal/backup-format.md.
	TrustsBase bool
	// IsCutOptional lets Create copy each shard at its own instant if it cannot take a cut.
	IsCutOptional bool
	// Slots selects what Restore loads. The empty set means all.
	Slots slot.Set
	// ToTime, unless nil, makes Directory an archive, and selects the time that a restore loads.
	ToTime *time.Time
	// AllowsInexactTime admits a ToTime at which the commit timestamps were inexact, and a restore that cannot be undone because they are now, or because the archive lacks the present.
	AllowsInexactTime bool
	// IsDryRun makes a restore report what it would change.
	IsDryRun bool
	// ResumedID, unless 0, is the ID of a failed RestoreTags, whose finished tags are not restored again.
	ResumedID uint64
	// TagLineNumbers, unless nil, is the result of ParseTagsFile for the tags of RestoreTags.
	TagLineNumbers []int
	// IsRelayed passes all data through this process, even if the nodes could reach Directory.
	IsRelayed bool
	// Concurrency, unless 0, limits the shards that are read, or the parts that are checked or restored, at once.
	Concurrency int
	// StallTimeout is how long failures are retried without any progress.
	StallTimeout time.Duration
	// ReplacesKeys lets Restore overwrite a cluster that has keys.
	ReplacesKeys bool
	// Reloads lets Restore load a backup whose previous restore has loaded all data, but has not reported its success.
	Reloads bool
	// IsMarkerOptional lets Restore run even if it cannot write the marker that protects the backup from Prune.
	IsMarkerOptional bool
	// ReportSuccess, if set, is called by Restore before it records its success in the cluster. Until then a
	// repetition deletes nothing.
	ReportSuccess func(Summary) error
	// BeforeFirstChange receives what to do if the restore is killed, before it deletes a key.
	BeforeFirstChange func(advice string)
	// OnProgress is not called concurrently.
	OnProgress func(Progress)
}

func (o Options) applyDefaults() Options {
	if o.Slots.IsEmpty() {
		o.Slots = slot.NewFullSet()
	}
	if o.StallTimeout <= 0 {
		o.StallTimeout = DefaultStallTimeout
	}
	if o.BeforeFirstChange == nil {
		o.BeforeFirstChange = func(string) {}
	}
	if o.OnProgress == nil {
		o.OnProgress = func(Progress) {}
	}
	return o
}

func (o Options) getLocalConcurrency() int {
	return cmp.Or(max(o.Concurrency, 0), defaultLocalConcurrency)
}

func (o Options) limitConcurrency(group *errgroup.Group) {
	if o.Concurrency > 0 {
		group.SetLimit(o.Concurrency)
	}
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
	m.progress.Fraction = min(m.progress.Fraction+fraction, 0.99) // Only finish knows that the phase has ended.
	m.progress.RecordBytes += recordBytes
	m.onProgress(m.progress)
}

// finish follows the last addProgress.
func (m *progressMeter) finish() {
	m.progress.Fraction = 1
	m.onProgress(m.progress)
}
