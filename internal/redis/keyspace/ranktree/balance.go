package ranktree

import "slices"

// Balance is relaxed: a node merges with a neighbor only if the result fits, and
// entries never move between siblings otherwise. Only splits add height.

func isLeafOverfull(byteCount int, entryCount int64) bool {
	return entryCount > maxLeafEntries ||
		(byteCount > targetLeafBytes && entryCount > minSplitEntries) ||
		(byteCount > maxLeafBytes && entryCount > 1)
}

func (t *Tree) mustSplitLeaf(byteCount int, entryCount int64) bool {
	return isLeafOverfull(byteCount, entryCount) && (!t.usesLargeLeaves || byteCount > maxLeafBytes || entryCount > maxLeafEntries)
}

func isLeafUnderfull(byteCount int, entryCount int64) bool {
	return !isLeafOverfull(4*byteCount, 4*entryCount)
}

// splitLeaf splits the leaf at the end of t.path, and any branch that overflows
// as a result. isAppend leaves the left nodes full, as suits ascending inserts.
func (t *Tree) splitLeaf(page *[]byte, count int64, isAppend bool) {
	leaf, leftCount := Leaf(*page), count/2
	if isAppend {
		leftCount = count - 1
	}
	lastLeft, offset := leaf.Decode(leaf.findOffset(leftCount - 1))
	firstRight, _ := leaf.Decode(offset)
	right := child{number: t.allocateNumber(), count: count - leftCount, separator: buildSeparator(lastLeft, firstRight)}
	rightPage := t.pages.create(makePageID(kindLeaf, right.number))
	*rightPage, *page = append(*rightPage, leaf[offset:]...), leaf[:offset]

	for _, at := range slices.Backward(t.path) {
		children := slices.Insert(t.readChildren(at.branch), at.index+1, right)
		children[at.index].count = leftCount
		if len(children) <= maxChildren {
			t.writeChildren(at.branch, children)
			return
		}
		middle := len(children) / 2
		if isAppend {
			middle = len(children) - 1
		}
		right = child{number: t.allocateNumber(), separator: children[middle].separator}
		right.count = t.writeChildren(right.number, children[middle:])
		leftCount = t.writeChildren(at.branch, children[:middle])
	}
	left := child{number: t.state.root, count: leftCount}
	t.state.root = t.allocateNumber()
	t.state.height++
	t.writeChildren(t.state.root, []child{left, right})
}

// pruneEmptyLeaf frees the empty leaf at the end of t.path and its ancestors that
// have no other child. An empty tree keeps its one leaf.
func (t *Tree) pruneEmptyLeaf() {
	for depth, at := range slices.Backward(t.path) {
		children := t.readChildren(at.branch)
		if len(children) == 1 {
			continue
		}
		leaf := children[at.index].number
		for _, below := range t.path[depth+1:] {
			leaf = t.readChildren(below.branch)[0].number
			t.freeBranch(below.branch)
		}
		t.pages.free(makePageID(kindLeaf, leaf))
		t.writeChildren(at.branch, slices.Delete(children, at.index, at.index+1))
		t.path = t.path[:depth]
		t.mergeAlongPath()
		return
	}
}

// mergeAlongPath merges each underfull node on t.path into a neighbor, from the
// bottom up, and then removes roots that have one child.
func (t *Tree) mergeAlongPath() {
	for depth, at := range slices.Backward(t.path) {
		children := t.readChildren(at.branch)
		merge := t.mergeBranches
		if uint64(depth+1) == t.state.height {
			merge = t.mergeLeaves
		}
		for left := max(at.index-1, 0); left <= at.index && left+1 < len(children); left++ {
			if merge(children[left], children[left+1]) {
				children[left].count += children[left+1].count
				children = slices.Delete(children, left+1, left+2)
				t.writeChildren(at.branch, children)
				break
			}
		}
		if len(children) > maxChildren/4 {
			return
		}
	}
	for t.state.height > 1 {
		children := t.readChildren(t.state.root)
		if len(children) > 1 {
			return
		}
		t.freeBranch(t.state.root)
		t.state.root = children[0].number
		t.state.height--
	}
}

// mergeLeaves moves right into left if the result is at most three quarters
// full, so that the next insert does not split it again.
func (t *Tree) mergeLeaves(left, right child) bool {
	rightLeaf := t.readLeaf(right.number)
	if isLeafOverfull((len(t.readLeaf(left.number))+len(rightLeaf))*4/3, (left.count+right.count)*4/3) {
		return false
	}
	page := t.pages.edit(makePageID(kindLeaf, left.number))
	*page = append(*page, rightLeaf...)
	t.pages.free(makePageID(kindLeaf, right.number))
	return true
}

// mergeBranches is mergeLeaves for branches.
func (t *Tree) mergeBranches(left, right child) bool {
	children := t.readChildren(left.number)
	boundary := len(children)
	if children = t.appendChildren(children, right.number); len(children) > maxChildren*3/4 {
		return false
	}
	children[boundary].separator = right.separator
	t.writeChildren(left.number, children)
	t.freeBranch(right.number)
	return true
}
