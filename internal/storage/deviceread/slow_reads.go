package deviceread

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stalledPollCount is 1 s at the rate of Raft's ticks.
const stalledPollCount = 10

// ReadTracker counts the open reads in two periods, so it detects a slow one without a lock or a clock.
type ReadTracker struct {
	period     atomic.Uint32
	openCounts [2]atomic.Int64
	// slowPollCount counts the consecutive true results of PollSlowRead.
	slowPollCount atomic.Int64
}

// BeginRead returns the counter that the caller decrements after the read.
func (t *ReadTracker) BeginRead() *atomic.Int64 {
	openCount := &t.openCounts[t.period.Load()%2]
	openCount.Add(1)
	return openCount
}

// PollSlowRead reports whether a read has been open since before the last call that returned false.
// It does not block, and has one caller.
func (t *ReadTracker) PollSlowRead() (hasSlowRead bool) {
	if t.openCounts[(t.period.Load()+1)%2].Load() > 0 {
		t.slowPollCount.Add(1)
		return true
	}
	t.slowPollCount.Store(0)
	t.period.Add(1)
	return false
}

// IsReadStalled reports whether the last stalledPollCount calls of PollSlowRead have returned true.
func (t *ReadTracker) IsReadStalled() bool { return t.slowPollCount.Load() >= stalledPollCount }

// TrackFile counts the reads of opened.
func (t *ReadTracker) TrackFile(opened vfs.File) vfs.File { return trackedFile{opened, t} }

type trackedFile struct {
	vfs.File
	tracker *ReadTracker
}

func (f trackedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.tracker.BeginRead().Add(-1)
	return f.File.ReadAt(data, offset)
}
