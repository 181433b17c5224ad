package ranktree

import (
	"bytes"
	"slices"
)

// LoadPaths passes load the keys of the pages that inserting targets will read, one level at a time, so
// that it can read them together. It skips targets that are probably adjacent, as those of an ordered load.
func (t *Tree) LoadPaths(targets []Entry, load func(keys [][]byte)) {
	t.pages.isWriting = true
	if t.descend(targets[0]) == t.descend(targets[len(targets)-1]) {
		return
	}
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
