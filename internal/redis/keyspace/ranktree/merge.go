package ranktree

import (
	"math"
	"math/bits"
	"slices"
)

// A merge moves the lowest entries of its sources to its target, in steps between which any operation
// may run. During a load, AddRun merges runs of similar size, so their number stays logarithmic.
// Afterwards, Consolidate moves all entries to the main tree.

const (
	// A merge starts at 2^tierBits runs whose sizes differ by less than that factor.
	tierBits = 4
	// maxRuns bounds the cost of a query if the merges fall behind.
	maxRuns = 96
	// mergeStepBytes of members amortize the rewriting of each source's first leaf.
	mergeStepBytes = 384 << 10
	// entryOverheadBytes is the cost of moving an entry besides its member.
	entryOverheadBytes = 16
	// AddRun merges up to mergedBytesPerAddedByte, which exceeds the number of tiers, in at most maxStepsPerRun.
	mergedBytesPerAddedByte = 6
	maxStepsPerRun          = 16
	// drainStepBytes is smaller, because each entry rewrites a leaf of the main tree.
	drainStepBytes = mergeStepBytes / 24
	// Draining an entry costs as much as rewriting minDrainRatio.
	minDrainRatio = 16
	// A run is small below 1/smallRunDivisor of all entries.
	smallRunDivisor = 64
)

// mergeID names a merge. Its values are stored.
type mergeID uint64

const (
	mergeNone mergeID = iota
	// mergeRewrite builds the next main tree.
	mergeRewrite
	// mergeDrain inserts into the main tree, so it has no target among the runs.
	mergeDrain
	// mergeSmallRuns precedes mergeRewrite. It removes most of the runs, and so of a query's cost, with few steps.
	mergeSmallRuns
	// mergeFirstTier plus a tier is the merge of that tier.
	mergeFirstTier
)

// AddRun is Insert for many entries, which it sorts. It flushes to writer.
func (t *Tree) AddRun(entries []Entry, writer Writer) {
	t.pages.isWriting = true
	slices.SortFunc(entries, Compare)
	target, byteCount := mainRun, 0
	if len(t.runs) < maxRuns {
		target = t.createRun(mergeNone)
	}
	t.insertSorted(target, target != mainRun, entries)
	for _, entry := range entries {
		byteCount += len(entry.Member) + entryOverheadBytes
	}
	for range min(1+mergedBytesPerAddedByte*byteCount/mergeStepBytes, maxStepsPerRun) {
		if merge := t.chooseTierMerge(); merge != mergeNone {
			t.runMergeStep(merge)
			t.Flush(writer)
		}
	}
}

// chooseTierMerge starts the merges that are due, and returns the one of the smallest runs.
func (t *Tree) chooseTierMerge() (chosen mergeID) {
	idleByMerge := map[mergeID][]*run{}
	for index := range t.runs {
		if t.runs[index].merge == mergeNone {
			tier := (bits.Len64(uint64(t.countRunEntries(index+1))) + 1) / tierBits
			idleByMerge[mergeFirstTier+mergeID(tier)] = append(idleByMerge[mergeFirstTier+mergeID(tier)], &t.runs[index])
		}
	}
	for merge, idle := range idleByMerge {
		if len(idle) >= 1<<tierBits && !t.isMergeRunning(merge) {
			for _, source := range idle {
				source.merge = merge
			}
		}
	}
	for _, current := range t.runs {
		if current.merge >= mergeFirstTier && (chosen == mergeNone || current.merge < chosen) {
			chosen = current.merge
		}
	}
	return chosen
}

func (t *Tree) isMergeRunning(merge mergeID) bool {
	return slices.ContainsFunc(t.runs, func(current run) bool { return current.merge == merge })
}

// Consolidate does a bounded part of the work after which HasRuns is false.
func (t *Tree) Consolidate() {
	t.pages.isWriting = true
	if t.HasRuns() && !t.isMergeRunning(mergeRewrite) && !t.isMergeRunning(mergeDrain) && !t.isMergeRunning(mergeSmallRuns) {
		t.startConsolidation()
	}
	if t.isMergeRunning(mergeSmallRuns) {
		t.runMergeStep(mergeSmallRuns)
	} else if t.isMergeRunning(mergeRewrite) {
		t.runMergeStep(mergeRewrite)
	} else if index := slices.IndexFunc(t.runs, func(current run) bool { return current.merge == mergeDrain }); index >= 0 {
		t.moveEntries([]int{index + 1}, mainRun, mergeDrain)
	}
}

func (t *Tree) startConsolidation() {
	counts, total := t.listRunCounts()
	smallCount := 0
	for index := range t.runs {
		if t.runs[index].merge, t.runs[index].isTarget = mergeNone, false; counts[index+1] < total/smallRunDivisor {
			t.runs[index].merge = mergeSmallRuns
			smallCount++
		}
	}
	if smallCount > 1 {
		return
	}
	merge, largestCount := mergeDrain, slices.Max(counts)
	nextMain := slices.Index(counts, largestCount)
	if (total-largestCount)*minDrainRatio > largestCount {
		merge, nextMain = mergeRewrite, t.createRun(mergeNone)
	}
	for index := range t.runs {
		t.runs[index].merge = merge
	}
	t.swapWithMain(nextMain)
	t.dropRunIfEmpty(nextMain)
}

func (t *Tree) runMergeStep(merge mergeID) {
	var sources []int
	target := mainRun
	for index, current := range t.runs {
		if current.merge == merge && current.isTarget {
			target = index + 1
		} else if current.merge == merge {
			sources = append(sources, index+1)
		}
	}
	switch {
	case len(sources) > 0 && target == mainRun:
		t.moveEntries(sources, t.createRun(merge), merge)
	case len(sources) > 0:
		t.moveEntries(sources, target, merge)
	case merge == mergeRewrite:
		// The entries that were inserted meanwhile are drained, however many they are, so consolidation ends.
		t.runs[target-1].merge, t.runs[target-1].isTarget = mergeDrain, false
		t.swapWithMain(target)
		t.dropRunIfEmpty(target)
	default:
		t.runs[target-1].merge, t.runs[target-1].isTarget = mergeNone, false
	}
}

// moveEntries is one step of merge. sources is ascending.
func (t *Tree) moveEntries(sources []int, target int, merge mergeID) {
	cursors := make([]runCursor, len(sources))
	for index, source := range sources {
		cursors[index] = runCursor{runIndex: source, unbuffered: Span{End: t.countRunEntries(source)}}
	}
	remainingBytes := mergeStepBytes
	if merge == mergeDrain {
		remainingBytes = drainStepBytes
	}
	entries := make([]Entry, 0, remainingBytes/(4*entryOverheadBytes))
	t.scanCursors(cursors, math.MaxInt64, false, func(entry Entry) bool {
		entries, remainingBytes = append(entries, entry), remainingBytes-len(entry.Member)-entryOverheadBytes
		return remainingBytes > 0
	})
	// The entries alias the pages of the sources, which are edited last.
	t.insertSorted(target, merge != mergeRewrite && merge != mergeDrain, entries)
	t.freeDetached(func() {
		for _, cursor := range slices.Backward(cursors) {
			t.detachFromRun(cursor.runIndex, Span{End: cursor.visitedCount})
		}
	})
}

// insertSorted with usesLargeLeaves suits a run that will be merged again before most of its leaves change.
func (t *Tree) insertSorted(index int, usesLargeLeaves bool, entries []Entry) {
	t.usesLargeLeaves = usesLargeLeaves
	t.useRun(index, func() {
		for _, entry := range entries {
			t.Insert(entry)
		}
	})
	t.usesLargeLeaves = false
}

// createRun returns the index of a new run, which the caller fills. It is the target of merge, unless that is mergeNone.
func (t *Tree) createRun(merge mergeID) (index int) {
	t.runs = append(t.runs, run{root: t.createEmptyRoot(), height: 1, merge: merge, isTarget: merge != mergeNone})
	return len(t.runs)
}
