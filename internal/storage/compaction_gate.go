package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// gatedScheduler starts no compaction until isEnabled. pebble.Open would start those that are due and then
// wait for them, which takes 16 s for each GiB at minCompactionBytesPerSecond.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isEnabled atomic.Bool
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}
