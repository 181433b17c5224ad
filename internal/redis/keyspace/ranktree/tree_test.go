package ranktree

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mapStore is a Reader and Writer that counts its operations.
type mapStore struct {
	values                              map[string][]byte
	readCount, writeCount, writtenBytes int
}

func newMapStore() *mapStore { return &mapStore{values: map[string][]byte{}} }

func (s *mapStore) Get(key []byte) ([]byte, bool) {
	s.readCount++
	value, found := s.values[string(key)]
	return value, found
}

func (s *mapStore) Put(key, value []byte) {
	s.writeCount++
	s.writtenBytes += len(key) + len(value)
	s.values[string(key)] = bytes.Clone(value)
}

func (s *mapStore) Delete(key []byte) {
	s.writeCount++
	s.writtenBytes += len(key)
	delete(s.values, string(key))
}

var testPrefix = []byte("tree")

func collectEntries(tree *Tree, span Span, isReverse bool) []Entry {
	var entries []Entry
	tree.Scan(span, isReverse, func(entry Entry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func requireSameEntries(t *testing.T, expected, actual []Entry) {
	t.Helper()
	require.Zero(t, slices.CompareFunc(expected, actual, Compare), "expected %d entries, got %d", len(expected), len(actual))
}

// checkNode verifies counts and separators, and returns the node's entry and page counts.
func checkNode(t *testing.T, tree *Tree, number, level uint64) (entryCount int64, pageCount int) {
	if level == 0 {
		return int64(tree.readLeaf(number).Len()), 1
	}
	children := tree.readChildren(number)
	require.LessOrEqual(t, len(children), maxChildren)
	pageCount = 2
	for _, current := range children {
		childEntries, childPages := checkNode(t, tree, current.number, level-1)
		if childEntries != current.count || (childEntries == 0 && len(children) > 1) {
			t.Fatalf("node %d has %d entries, but its parent counts %d", current.number, childEntries, current.count)
		}
		entryCount, pageCount = entryCount+childEntries, pageCount+childPages
	}
	return entryCount, pageCount
}

func TestTreeMatchesSortedSlice(t *testing.T) {
	generators := map[string]func(random *rand.Rand, round int) Entry{
		"random scores": func(random *rand.Rand, _ int) Entry {
			return Entry{random.NormFloat64(), fmt.Appendf(nil, "player:%040d", random.IntN(1e6))}
		},
		"equal scores": func(random *rand.Rand, _ int) Entry {
			return Entry{math.Inf(random.IntN(2) - 1), fmt.Appendf(nil, "%b", random.IntN(1<<random.IntN(20)+1))[1:]}
		},
		"ascending scores": func(_ *rand.Rand, round int) Entry { return Entry{float64(round), make([]byte, 60)} },
		"long members": func(random *rand.Rand, _ int) Entry {
			return Entry{float64(random.IntN(50)), fmt.Append(nil, random.Int(), strings.Repeat("x", random.IntN(1<<random.IntN(14))))}
		},
	}
	for name, generate := range generators {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runModelTest(t, generate)
		})
	}
}

func runModelTest(t *testing.T, generate func(*rand.Rand, int) Entry) {
	const roundCount = 60000
	random, store := rand.New(rand.NewPCG(1, 2)), newMapStore()
	var tree Tree
	var model []Entry
	detachedCount, maxHeight := 0, uint64(0)
	tree.Create(store, testPrefix)
	for round := range roundCount {
		insertPercent := []int{95, 5, 70, 0}[round*4/roundCount]
		switch choice := random.IntN(100); {
		case random.IntN(2500) == 0 && len(model) > 2:
			start := random.IntN(2) * random.IntN(len(model)-1)
			end := min(start+1+random.IntN(1+len(model)/3), len(model))
			tree.DetachRange(Span{int64(start), int64(end)})
			model, detachedCount = slices.Delete(model, start, end), detachedCount+end-start
		case choice < insertPercent:
			entry := generate(random, round)
			expectedRank, isPresent := slices.BinarySearchFunc(model, entry, Compare)
			if rank, found := tree.Search(entry); rank != int64(expectedRank) || found != isPresent {
				t.Fatalf("round %d: Search = (%d, %t), expected (%d, %t)", round, rank, found, expectedRank, isPresent)
			}
			if !isPresent {
				tree.Insert(entry)
				model = slices.Insert(model, expectedRank, entry)
			}
		case len(model) > 0:
			index := random.IntN(2) * random.IntN(len(model))
			tree.Remove(model[index])
			model = slices.Delete(model, index, index+1)
		}
		maxHeight = max(maxHeight, tree.state.height)
		if random.IntN(20) == 0 {
			tree.CollectGarbage(10, func(Entry) { detachedCount-- })
			tree.Flush(store)
			tree.Open(store, testPrefix)
		}
		if round%500 == 0 {
			entryCount, _ := checkNode(t, &tree, tree.state.root, tree.state.height)
			require.EqualValues(t, len(model), entryCount)
			requireSameEntries(t, model, collectEntries(&tree, Span{0, entryCount}, false))
			start := random.Int64N(entryCount + 1)
			end := start + random.Int64N(entryCount-start+1)
			reversed := collectEntries(&tree, Span{start, end}, true)
			slices.Reverse(reversed)
			requireSameEntries(t, model[start:end], reversed)
		}
	}
	tree.CollectGarbage(math.MaxInt, func(Entry) { detachedCount-- })
	tree.Flush(store)
	require.Zero(t, detachedCount, "every detached entry is collected exactly once")
	require.GreaterOrEqual(t, maxHeight, uint64(2))
	require.Empty(t, model)
	require.Len(t, store.values, 4, "an empty tree keeps its state, root, counts and one leaf")
}

func TestAppendsWriteTheSamePagesAsSearchedInserts(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	appended, searched := newMapStore(), newMapStore()
	var appender, searcher Tree
	appender.Create(appended, testPrefix)
	searcher.Create(searched, testPrefix)
	for round := range 30000 {
		entry := Entry{float64(round / 3), fmt.Appendf(nil, "%0*d", 6+random.IntN(100), round)}
		isFlushed, isRemoved := random.IntN(100) == 0, random.IntN(50) == 0
		for tree, store := range map[*Tree]*mapStore{&appender: appended, &searcher: searched} {
			searcher.tail.isValid = false
			if tree.Insert(entry); isRemoved {
				tree.Remove(entry)
			}
			if isFlushed {
				tree.Flush(store)
			}
		}
	}
	appender.Flush(appended)
	searcher.Flush(searched)
	require.Equal(t, searched.values, appended.values)
}

func buildLeaderboard(memberCount int) (*Tree, *mapStore, []Entry) {
	random, store, tree := rand.New(rand.NewPCG(3, 4)), newMapStore(), new(Tree)
	tree.Create(store, testPrefix)
	entries := make([]Entry, memberCount)
	for index := range entries {
		entries[index] = Entry{float64(random.IntN(100000)), fmt.Appendf(nil, "player:%08d", index)}
		tree.Insert(entries[index])
	}
	tree.Flush(store)
	return tree, store, entries
}

func TestOperationsTouchFewPages(t *testing.T) {
	tree, store, entries := buildLeaderboard(100000)
	height := int(tree.state.height)
	require.LessOrEqual(t, height, 3)

	store.readCount = 0
	_, found := tree.Search(entries[0])
	require.True(t, found)
	require.Equal(t, 2*height+1, store.readCount)

	store.writeCount = 0
	tree.Remove(entries[0])
	tree.Insert(entries[0])
	tree.Flush(store)
	require.Zero(t, store.writeCount, "edits that cancel out write nothing")

	tree.DetachRange(Span{100, 99000})
	tree.Flush(store)
	require.Less(t, store.writeCount, 2*height*(maxChildren+4))
	entryCount, _ := checkNode(t, tree, tree.state.root, tree.state.height)
	require.EqualValues(t, 1100, entryCount)
}

func FuzzLeafDecode(f *testing.F) {
	f.Add(AppendEntry(AppendEntry(nil, Entry{1, []byte("a")}), Entry{2.5, nil}))
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		defer func() {
			if failure := recover(); failure != nil {
				require.Equal(t, ErrCorrupt, failure)
			}
		}()
		visitedCount := 0
		Leaf(data).Scan(Span{0, int64(Leaf(data).Len())}, true, func(Entry) bool { visitedCount++; return true })
		require.Equal(t, Leaf(data).Len(), visitedCount)
	})
}

func BenchmarkIncrement(b *testing.B) {
	for _, memberCount := range []int{10000, 1000000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			tree, store, entries := buildLeaderboard(memberCount)
			random := rand.New(rand.NewPCG(5, 6))
			store.writeCount, store.writtenBytes = 0, 0
			for b.Loop() {
				entry := &entries[random.IntN(len(entries))]
				tree.Open(store, testPrefix)
				tree.Remove(*entry)
				entry.Score += float64(1 + random.IntN(100))
				tree.Insert(*entry)
				tree.Flush(store)
			}
			b.ReportMetric(float64(store.writeCount)/float64(b.N), "effects/op")
			b.ReportMetric(float64(store.writtenBytes)/float64(b.N), "effect-bytes/op")
		})
	}
}
