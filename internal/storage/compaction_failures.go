package storage

import "sync"

// maxFailedCompactionCount failures in a row show that Pebble repeats a compaction, which precedes every manual one.
const maxFailedCompactionCount = 5

// compactionFailures counts the compactions that have failed since the last success.
type compactionFailures struct {
	mutex sync.Mutex
	count int
	// countsByJobID has the failures during each running compaction.
	countsByJobID map[int]int
}

func (f *compactionFailures) recordBegin(jobID int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.countsByJobID == nil {
		f.countsByJobID = map[int]int{}
	}
	f.countsByJobID[jobID] = 0
}

func (f *compactionFailures) recordEnd(jobID int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if delete(f.countsByJobID, jobID); err == nil {
		f.count = 0
		return
	}
	f.count++
	for id := range f.countsByJobID {
		f.countsByJobID[id]++
	}
}

func (f *compactionFailures) resetCount() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.count = 0
}

// isLooping is false while a compaction outlasts the failures, because that one may free the space that they lack.
func (f *compactionFailures) isLooping() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, count := range f.countsByJobID {
		if count >= maxFailedCompactionCount {
			return false
		}
	}
	return f.count >= maxFailedCompactionCount
}
