package ranktree

import (
	"encoding/binary"
	"slices"
)

// DetachRange removes the entries of span in O(log n) by moving whole subtrees
// onto a stored garbage stack, which CollectGarbage later frees. span must lie
// within the tree and leave at least one entry.
func (t *Tree) DetachRange(span Span) {
	t.pages.isWriting = true
	starts, ends := t.splitRank(span.Start), t.splitRank(span.End)
	for index, start := range slices.Backward(starts) {
		t.detachFromRun(index, Span{Start: start, End: ends[index]})
	}
}

// detachPart removes span, a proper part of the entries of one run.
func (t *Tree) detachPart(span Span) {
	t.detachFromNode(t.state.root, t.state.height, span)
	// The nodes on both sides of the removed range may now be underfull.
	for rank := max(span.Start-1, 0); rank <= span.Start; rank++ {
		if neighbor, found := t.findByRank(rank); found {
			t.descend(neighbor)
			t.mergeAlongPath()
		}
	}
}

// detachFromNode removes span, a proper part of the node's entries.
func (t *Tree) detachFromNode(number, level uint64, span Span) {
	if level == 0 {
		page := t.pages.edit(makePageID(kindLeaf, number))
		leaf, detached := Leaf(*page), t.allocateNumber()
		detachedPage := t.pages.create(makePageID(kindLeaf, detached))
		*detachedPage = append(*detachedPage, leaf[leaf.findOffset(span.Start):leaf.findOffset(span.End)]...)
		*page = leaf.RemoveRange(span)
		t.pushGarbage(detached, 0)
		return
	}
	children := t.readChildren(number)
	remaining, base := children[:0], int64(0)
	for _, current := range children {
		part := span.clipTo(base, current.count)
		base += current.count
		if part.Len() == current.count {
			t.pushGarbage(current.number, level-1)
			continue
		}
		if part.Len() > 0 {
			t.detachFromNode(current.number, level-1, part)
			current.count -= part.Len()
		}
		remaining = append(remaining, current)
	}
	t.writeChildren(number, remaining)
}

// HasGarbage reports whether detached entries await CollectGarbage.
func (t *Tree) HasGarbage() bool { return t.state.garbageCount > 0 }

// CollectGarbage frees detached nodes until none is left or it has passed at
// least maxEntries entries to visit. visit may query the tree, but not change it.
func (t *Tree) CollectGarbage(maxEntries int, visit func(Entry)) {
	t.pages.isWriting = true
	t.collectGarbageAbove(0, maxEntries, visit)
}

// collectGarbageAbove leaves the lowest keptCount elements of the garbage stack.
func (t *Tree) collectGarbageAbove(keptCount uint64, maxEntries int, visit func(Entry)) {
	for visitedCount := 0; t.state.garbageCount > keptCount && visitedCount < maxEntries; {
		number, level := t.popGarbage()
		if level > 0 {
			for _, current := range t.readChildren(number) {
				t.pushGarbage(current.number, level-1)
			}
			t.freeBranch(number)
			continue
		}
		for entry := range t.readLeaf(number).All() {
			visit(entry)
			visitedCount++
		}
		t.pages.free(makePageID(kindLeaf, number))
	}
}

func (t *Tree) pushGarbage(number, level uint64) {
	page := t.pages.create(makePageID(kindGarbage, t.state.garbageCount))
	*page = binary.AppendUvarint(binary.AppendUvarint(*page, number), level)
	t.state.garbageCount++
}

func (t *Tree) popGarbage() (number, level uint64) {
	t.state.garbageCount--
	id := makePageID(kindGarbage, t.state.garbageCount)
	page := t.pages.read(id)
	number, offset := decodeUvarint(page, 0)
	level, _ = decodeUvarint(page, offset)
	t.pages.free(id)
	return number, level
}
