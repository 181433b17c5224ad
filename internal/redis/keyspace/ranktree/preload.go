package ranktree

import (
	"bytes"
	"slices"
)

// ShareLeaf reports whether both targets belong to one leaf of the main tree, as the ends of a batch of an ordered load do.
func (t *Tree) ShareLeaf(first, last Entry) bool {
	t.pages.isWriting = true
	return t.descend(first) == t.descend(last)
}

// LoadPaths passes load the keys of the pages that inserting targets will read, one level at a time, so
// that it can read them together.
func (t *Tree) LoadPaths(targets []Entry, load func(keys [][]byte)) {
	t.pages.isWriting = true
	numbers := slices.Repeat([]uint64{t.state.root}, len(targets))
	for level := t.state.height; level > 0; level-- {
		for index, target := range targets {
			_, numbers[index] = t.findChildByEntry(numbers[index], target)
		}
		kinds := []pageKind{kindBranch, kindCounts}
		if level == 1 {
			kinds = []pageKind{kindLeaf}
		}
		var keys [][]byte
		for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
			for _, kind := range kinds {
				keys = append(keys, bytes.Clone(t.pages.buildKey(makePageID(kind, number))))
			}
		}
		load(keys)
	}
}
