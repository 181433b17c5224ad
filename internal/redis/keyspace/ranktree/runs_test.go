package ranktree

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkRuns verifies every run, and that no page has leaked. It collects all garbage.
func checkRuns(t *testing.T, tree *Tree, store *mapStore, collect func(Entry)) (entryCount int64) {
	tree.CollectGarbage(math.MaxInt, collect)
	tree.Flush(store)
	pageCount := 1
	for index := range 1 + len(tree.runs) {
		tree.useRun(index, func() {
			runEntries, runPages := checkNode(t, tree, tree.state.root, tree.state.height)
			require.True(t, runEntries > 0 || index == mainRun)
			entryCount, pageCount = entryCount+runEntries, pageCount+runPages
		})
	}
	require.Len(t, store.values, pageCount)
	return entryCount
}

func TestRunsMatchSortedSlice(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runModelTestWithRuns(t, rand.New(rand.NewPCG(seed, 9)))
		})
	}
}

func runModelTestWithRuns(t *testing.T, random *rand.Rand) {
	store, scoreCount, maxBatch := newMapStore(), 1<<random.IntN(20), 1<<(1+random.IntN(7))
	var tree Tree
	var model []Entry
	detachedCount, number, loadPercent, seenMerges := 0, 0, 0, map[mergeID]bool{}
	collect := func(Entry) { detachedCount-- }
	generate := func() Entry {
		number++
		return Entry{float64(random.IntN(scoreCount)), fmt.Appendf(nil, "%d:%0*d", random.IntN(1000), random.IntN(900), number)}
	}
	addToModel := func(entry Entry) {
		index, _ := slices.BinarySearchFunc(model, entry, Compare)
		model = slices.Insert(model, index, entry)
	}
	pickSpan := func(maxLength int) Span {
		start := random.IntN(2) * random.IntN(len(model))
		return Span{int64(start), int64(min(start+1+random.IntN(maxLength), len(model)))}
	}
	tree.Create(store, testPrefix)
	for round := range 3000 {
		if round%300 == 0 {
			loadPercent = []int{60, 0, 60, 3, 0}[round/300%5]
		}
		switch choice := random.IntN(100); {
		case choice < loadPercent || len(model) < 3:
			batch := make([]Entry, 1+random.IntN(maxBatch))
			for index := range batch {
				batch[index] = generate()
				addToModel(batch[index])
			}
			tree.AddRun(batch, store)
		case choice < 15:
			tree.Consolidate()
		case choice < 75:
			entry := generate()
			tree.Insert(entry)
			addToModel(entry)
		case choice < 99:
			index := pickSpan(1).Start
			tree.Remove(model[index])
			require.False(t, tree.Contains(model[index]))
			model = slices.Delete(model, int(index), int(index)+1)
		default:
			span := pickSpan(1 + len(model)/2)
			tree.DetachRange(span)
			model, detachedCount = slices.Delete(model, int(span.Start), int(span.End)), detachedCount+int(span.Len())
		}
		for _, current := range tree.runs {
			seenMerges[min(current.merge, mergeFirstTier)] = true
		}
		if random.IntN(2) == 0 {
			tree.Flush(store)
			tree.Open(store, testPrefix)
		}
		span, isReverse := pickSpan(100), random.IntN(2) == 0
		entries := collectEntries(&tree, span, isReverse)
		if isReverse {
			slices.Reverse(entries)
		}
		requireSameEntries(t, model[span.Start:span.End], entries)
		rank, found := tree.Search(model[span.Start])
		require.True(t, found && rank == span.Start, "round %d", round)
		if round%200 == 0 {
			require.EqualValues(t, len(model), checkRuns(t, &tree, store, collect))
		}
	}
	for tree.HasRuns() {
		tree.Consolidate()
	}
	require.EqualValues(t, len(model), checkRuns(t, &tree, store, collect))
	requireSameEntries(t, model, collectEntries(&tree, Span{End: int64(len(model))}, false))
	require.Zero(t, detachedCount, "only detached entries are collected, each once")
	require.True(t, seenMerges[mergeFirstTier] && seenMerges[mergeDrain])
}

func TestLoadKeepsFewRunsAndWritesFewPages(t *testing.T) {
	const batchCount, batchLength = 1000, 300
	random, store := rand.New(rand.NewPCG(1, 1)), newMapStore()
	var tree Tree
	tree.Create(store, testPrefix)
	for range batchCount {
		batch := make([]Entry, batchLength)
		for index := range batch {
			batch[index] = Entry{random.Float64(), make([]byte, 59)}
		}
		tree.AddRun(batch, store)
		tree.Flush(store)
		require.Less(t, len(tree.runs), 3<<tierBits)
	}
	store.readCount = 0
	collectEntries(&tree, Span{Start: batchCount * batchLength / 3, End: batchCount*batchLength/3 + 10}, false)
	require.Less(t, store.readCount, 10*len(tree.runs))
	for tree.HasRuns() {
		tree.Consolidate()
		tree.Flush(store)
	}
	require.Less(t, store.writeCount, batchCount*batchLength/2)
	require.EqualValues(t, batchCount*batchLength, checkRuns(t, &tree, store, nil))
}

func TestScanOfRunsBuffersFewPages(t *testing.T) {
	const batchCount, batchLength = 3, 10_000
	store := newMapStore()
	var tree Tree
	tree.Create(store, testPrefix)
	for batchIndex := range batchCount {
		batch := make([]Entry, batchLength)
		for index := range batch {
			batch[index] = Entry{float64(index), fmt.Append(nil, batchIndex, ":", index)}
		}
		tree.AddRun(batch, store)
	}
	tree.Flush(store)
	require.True(t, tree.HasRuns())
	require.Len(t, collectEntries(&tree, Span{End: batchCount * batchLength}, false), batchCount*batchLength)
	require.Less(t, tree.CountBufferedPages(), len(store.values)/10)
}
