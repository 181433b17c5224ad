package lsm

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// GatedScheduler starts no compaction until isEnabled. pebble.Open would start those that are due and then
// wait for them, which takes 16 s for each GiB at minCompactionBytesPerSecond.
type GatedScheduler struct {
	pebble.CompactionScheduler
	isEnabled atomic.Bool
}

func (s *GatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}
