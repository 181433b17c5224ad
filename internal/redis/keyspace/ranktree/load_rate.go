package ranktree

// minLoadRate is the number of scattered inserts within a second from which a tree counts as being
// loaded. Runs slow its queries, so they are for rates at which ordinary inserts would delay those too.
const minLoadRate = 10_000

// loadRate measures the scattered inserts of large batches. Times are Unix seconds.
type loadRate struct {
	second, insertCount uint64
	// lastFastSecond is the last second that reached minLoadRate.
	lastFastSecond uint64
}

// RecordScatteredInserts counts insertCount inserts toward IsLoading.
func (t *Tree) RecordScatteredInserts(nowMillis int64, insertCount int) {
	rate, second := &t.state.loadRate, uint64(nowMillis/1000)
	if rate.second != second {
		rate.second, rate.insertCount = second, 0
	}
	if rate.insertCount += uint64(insertCount); rate.insertCount >= minLoadRate {
		rate.lastFastSecond = second
	}
}

// IsLoading reports whether batches should go to AddRun, and Consolidate should wait. It only affects speed.
func (t *Tree) IsLoading(nowMillis int64) bool {
	const graceSeconds = 2
	return uint64(nowMillis/1000)-t.state.loadRate.lastFastSecond <= graceSeconds // A slower clock wraps around.
}
