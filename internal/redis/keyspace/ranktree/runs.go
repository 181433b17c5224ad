package ranktree

import (
	"math"
	"slices"
)

// A scattered insert reads and rewrites a leaf. So during a fast bulk load, each batch becomes a run: a
// further tree that shares the page numbers and the garbage stack. Each entry is in exactly one run or in
// the main tree. This file has the operations that span them, and merge.go removes the runs again.

// mainRun is the index of the main tree among the runs, and the only one that may be empty.
const mainRun = 0

// run is a tree besides the main one. Index i of an operation is Tree.runs[i-1].
type run struct {
	root, height uint64
	merge        mergeID
	// isTarget marks the output of merge. Its other runs are the sources.
	isTarget bool
}

// HasRuns reports whether Consolidate has work.
func (t *Tree) HasRuns() bool { return len(t.runs) > 0 }

// useRun makes a run the subject of the single-tree methods during use.
func (t *Tree) useRun(index int, use func()) {
	t.swapWithMain(index)
	use()
	t.swapWithMain(index)
}

func (t *Tree) swapWithMain(index int) {
	if index != mainRun {
		other := &t.runs[index-1]
		t.state.root, t.state.height, other.root, other.height = other.root, other.height, t.state.root, t.state.height
		t.tail.isValid = false
	}
}

func (t *Tree) countRunEntries(index int) (total int64) {
	root := t.state.root
	if index != mainRun {
		root = t.runs[index-1].root
	}
	for counts, offset := t.pages.read(makePageID(kindCounts, root)), 0; offset < len(counts); {
		var count uint64
		count, offset = decodeUvarint(counts, offset)
		total += int64(count)
	}
	return total
}

// listRunCounts returns the number of entries of each run, and their sum.
func (t *Tree) listRunCounts() (counts []int64, total int64) {
	counts = make([]int64, 1+len(t.runs))
	for index := range counts {
		counts[index] = t.countRunEntries(index)
		total += counts[index]
	}
	return counts, total
}

// findRun returns the index of the run that holds target.
func (t *Tree) findRun(target Entry) (index int, found bool) {
	for ; index <= len(t.runs); index++ {
		if t.useRun(index, func() { _, found = t.readLeaf(t.descend(target)).Search(target) }); found {
			return index, true
		}
	}
	return mainRun, false
}

// runCursor reads a span of one run in batches.
type runCursor struct {
	runIndex int
	// unbuffered follows unread, which is a suffix of buffer.
	unbuffered     Span
	buffer, unread []Entry
	visitedCount   int64
}

func (t *Tree) refillCursor(cursor *runCursor, maxEntries int64, isReverse bool) {
	// The batches grow, because most runs contribute few entries to a short scan.
	const minBatchEntries = 4
	head, _ := cursor.unbuffered.Split(min(maxEntries, minBatchEntries+2*cursor.visitedCount), isReverse)
	cursor.buffer = cursor.buffer[:0]
	byteCount := 0
	t.useRun(cursor.runIndex, func() {
		t.scanRun(head, isReverse, func(entry Entry) bool {
			cursor.buffer, byteCount = append(cursor.buffer, entry), byteCount+len(entry.Member)
			return byteCount < maxLeafBytes
		})
	})
	_, cursor.unbuffered = cursor.unbuffered.Split(int64(len(cursor.buffer)), isReverse)
	cursor.unread = cursor.buffer
}

// scanCursors passes up to maxEntries entries of cursors to visit in order, until it returns false.
func (t *Tree) scanCursors(cursors []runCursor, maxEntries int64, isReverse bool, visit func(Entry) bool) {
	for ; maxEntries > 0; maxEntries-- {
		var next *runCursor
		for index := range cursors {
			cursor := &cursors[index]
			if len(cursor.unread) == 0 && cursor.unbuffered.Len() > 0 {
				t.refillCursor(cursor, min(maxEntries, maxLeafEntries), isReverse)
			}
			if len(cursor.unread) > 0 && (next == nil || Compare(cursor.unread[0], next.unread[0]) < 0 != isReverse) {
				next = cursor
			}
		}
		if next == nil {
			return
		}
		entry := next.unread[0]
		if next.unread, next.visitedCount = next.unread[1:], next.visitedCount+1; !visit(entry) {
			return
		}
	}
}

func (t *Tree) scanAllRuns(span Span, isReverse bool, visit func(Entry) bool) {
	cursors := make([]runCursor, 1+len(t.runs))
	if isReverse {
		for index, end := range t.splitRank(span.End) {
			cursors[index] = runCursor{runIndex: index, unbuffered: Span{End: end}}
		}
	} else {
		for index, start := range t.splitRank(span.Start) {
			cursors[index] = runCursor{runIndex: index, unbuffered: Span{Start: start, End: t.countRunEntries(index)}}
		}
	}
	t.scanCursors(cursors, span.Len(), isReverse, visit)
}

// detachFromRun is DetachRange for one run. If that is left empty, the indexes of the later ones change.
func (t *Tree) detachFromRun(index int, span Span) {
	switch {
	case span.Len() == 0:
	case span.Len() < t.countRunEntries(index):
		t.useRun(index, func() { t.detachPart(span) })
	default:
		t.detachRun(index)
	}
}

func (t *Tree) detachRun(index int) {
	if t.useRun(index, func() { t.pushGarbage(t.state.root, t.state.height) }); index == mainRun {
		t.state.root, t.state.height = t.createEmptyRoot(), 1
	} else {
		t.runs = slices.Delete(t.runs, index-1, index)
	}
}

// dropRunIfEmpty follows the removal of an entry from a run.
func (t *Tree) dropRunIfEmpty(index int) {
	if index != mainRun && t.countRunEntries(index) == 0 {
		t.freeDetached(func() { t.detachRun(index) })
	}
}

// freeDetached frees the nodes that detach removes at once, because their entries need no collection.
func (t *Tree) freeDetached(detach func()) {
	garbageCount := t.state.garbageCount
	detach()
	t.collectGarbageAbove(garbageCount, math.MaxInt, func(Entry) {})
}
