package ranktree

const (
	// maxScannedGap entries are cheaper to pass than one more search of every run.
	maxScannedGap = 512
	// After maxInterpolations, bisection bounds the rounds for runs with unlike distributions.
	maxInterpolations = 6
)

// rankBounds holds, for each run, how many of its entries are below some pivot, and the sum of those.
type rankBounds struct {
	counts []int64
	rank   int64
}

// splitRank returns how many of the lowest rank entries are in each run. It narrows two bounds, each time
// by searching all runs for a pivot between them, and scans from the first that comes near.
func (t *Tree) splitRank(rank int64) []int64 {
	if !t.HasRuns() {
		return []int64{rank}
	}
	if !t.pages.isWriting {
		// The searches read the same branches many times. The scan that follows must not buffer its pages.
		t.pages.isWriting = true
		defer func() { t.pages.isWriting = false }()
	}
	counts, total := t.listRunCounts()
	lower, upper := rankBounds{counts: make([]int64, len(counts))}, rankBounds{counts, total}
	for round := 0; min(rank-lower.rank, upper.rank-rank) > maxScannedGap; round++ {
		widest := 0
		for index := range counts {
			if upper.counts[index]-lower.counts[index] > upper.counts[widest]-lower.counts[widest] {
				widest = index
			}
		}
		fraction := 0.5
		if round < maxInterpolations {
			fraction = float64(rank-lower.rank) / float64(upper.rank-lower.rank)
		}
		position := lower.counts[widest] + int64(fraction*float64(upper.counts[widest]-lower.counts[widest]))
		if bounds := t.searchPivot(widest, position, lower, upper); bounds.rank >= rank {
			upper = bounds
		} else {
			bounds.counts[widest]++
			lower = rankBounds{bounds.counts, bounds.rank + 1}
		}
	}
	isReverse, cursors := upper.rank-rank < rank-lower.rank, make([]runCursor, len(counts))
	for index := range cursors {
		cursors[index] = runCursor{runIndex: index, unbuffered: Span{Start: lower.counts[index], End: upper.counts[index]}}
	}
	t.scanCursors(cursors, min(rank-lower.rank, upper.rank-rank), isReverse, func(Entry) bool { return true })
	for index, cursor := range cursors {
		if lower.counts[index] += cursor.visitedCount; isReverse {
			lower.counts[index] = upper.counts[index] - cursor.visitedCount
		}
	}
	return lower.counts
}

// searchPivot returns the bounds of the entry at position in the run pivotRun, which lies between lower and upper.
func (t *Tree) searchPivot(pivotRun int, position int64, lower, upper rankBounds) rankBounds {
	var pivot Entry
	t.useRun(pivotRun, func() { pivot, _ = t.findByRank(position) })
	bounds := rankBounds{counts: make([]int64, len(lower.counts))}
	for index, count := range lower.counts {
		if index == pivotRun {
			count = position
		} else if count < upper.counts[index] {
			t.useRun(index, func() { count, _ = t.searchRun(pivot) })
		}
		bounds.counts[index], bounds.rank = count, bounds.rank+count
	}
	return bounds
}
