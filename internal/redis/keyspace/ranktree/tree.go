// Package ranktree is a counted B+-tree over a key-value store: the ordered
// index of a large sorted set, with rank queries in O(log n).
//
// Every page that an update writes is replicated and logged, so pages are small,
// and a branch keeps its counts, which change on most updates, in another page
// than its separators, which change only on a split or merge. The tree uses
// point reads only, so deleted entries never slow a query as they do an LSM
// iterator. See journal/sorted-set-index.md.
//
// The key record that names a tree carries the format version of its pages.
package ranktree

import "slices"

const (
	maxChildren = 32
	// A leaf splits above maxLeafEntries, above targetLeafBytes if it has more
	// than minSplitEntries, and above maxLeafBytes if it has more than one.
	maxLeafEntries  = 64
	minSplitEntries = 8
	targetLeafBytes = 448
	maxLeafBytes    = 4096
)

// step is one edge of a path from the root.
type step struct {
	branch uint64
	index  int
}

// Tree is a reusable handle on one stored tree, for one goroutine. Changes reach
// the store at Flush. Entries passed to a method must not alias the tree's pages.
type Tree struct {
	pages            pageBuffer
	state            state
	storedState      state
	runs, storedRuns []run
	path             []step
	// usesLargeLeaves ignores targetLeafBytes.
	usesLargeLeaves bool
	// tail describes the last entry while path leads to it and only appends have followed.
	tail tail
}

// Open binds t to the existing tree under prefix, dropping unflushed changes.
func (t *Tree) Open(reader Reader, prefix []byte) {
	t.pages.open(reader, prefix)
	t.tail.isValid, t.usesLargeLeaves = false, false
	t.decodeState(t.pages.read(makePageID(kindState, 0)))
	t.storedState, t.storedRuns = t.state, append(t.storedRuns[:0], t.runs...)
}

// TryOpen is Open for a tree that may have been deleted.
func (t *Tree) TryOpen(reader Reader, prefix []byte) (exists bool) {
	t.pages.open(reader, prefix)
	if _, exists = reader.Get(t.pages.buildKey(makePageID(kindState, 0))); exists {
		t.Open(reader, prefix)
	}
	return exists
}

// Close drops unflushed changes and the reference to the Reader.
func (t *Tree) Close() {
	t.pages.open(nil, nil)
	t.tail = tail{}
}

// Create binds t to a new, empty tree under prefix, below which no page may exist.
func (t *Tree) Create(reader Reader, prefix []byte) {
	t.pages.open(reader, prefix)
	t.state, t.storedState = state{height: 1}, state{}
	t.runs, t.storedRuns, t.usesLargeLeaves, t.tail.isValid = t.runs[:0], t.storedRuns[:0], false, false
	t.state.root = t.createEmptyRoot()
}

// createEmptyRoot returns a branch of height 1.
func (t *Tree) createEmptyRoot() uint64 {
	leaf, root := t.allocateNumber(), t.allocateNumber()
	t.pages.create(makePageID(kindLeaf, leaf))
	t.writeChildren(root, []child{{number: leaf}})
	return root
}

// Flush writes the changed pages. t stays open.
func (t *Tree) Flush(writer Writer) {
	if t.state != t.storedState || !slices.Equal(t.runs, t.storedRuns) {
		page := t.pages.create(makePageID(kindState, 0))
		*page = t.appendState(*page)
		t.storedState, t.storedRuns = t.state, append(t.storedRuns[:0], t.runs...)
	}
	t.pages.flush(writer)
	t.tail.page = nil
}

// CountBufferedPages returns the number of pages held in memory until Flush.
func (t *Tree) CountBufferedPages() int { return len(t.pages.indexes) }

// Search returns the number of entries below target, and whether target is present.
func (t *Tree) Search(target Entry) (rank int64, found bool) {
	for index := range 1 + len(t.runs) {
		t.useRun(index, func() {
			runRank, isInRun := t.searchRun(target)
			rank, found = rank+runRank, found || isInRun
		})
	}
	return rank, found
}

func (t *Tree) searchRun(target Entry) (rank int64, found bool) {
	leafRank, found := t.readLeaf(t.descend(target)).Search(target)
	for _, at := range t.path {
		before, _ := sumCounts(t.pages.read(makePageID(kindCounts, at.branch)), at.index)
		rank += before
	}
	return rank + int64(leafRank), found
}

// Contains reports whether target is present.
func (t *Tree) Contains(target Entry) bool {
	_, found := t.findRun(target)
	return found
}

// Scan passes the entries of span to visit until it returns false. visit must
// not change the tree. Members stay valid until the tree is changed.
func (t *Tree) Scan(span Span, isReverse bool, visit func(Entry) bool) {
	if t.HasRuns() && span.Len() > 0 {
		t.scanAllRuns(span, isReverse, visit)
	} else {
		t.scanRun(span, isReverse, visit)
	}
}

func (t *Tree) scanRun(span Span, isReverse bool, visit func(Entry) bool) {
	if span.Len() > 0 {
		t.scanNode(t.state.root, t.state.height, span, isReverse, visit)
	}
}

func (t *Tree) findByRank(rank int64) (entry Entry, found bool) {
	t.scanRun(Span{Start: rank, End: rank + 1}, false, func(visited Entry) bool {
		entry, found = visited, true
		return false
	})
	return entry, found
}

func (t *Tree) scanNode(number, level uint64, span Span, isReverse bool, visit func(Entry) bool) bool {
	if level == 0 {
		return t.readLeaf(number).Scan(span, isReverse, visit)
	}
	children := t.appendChildren(make([]child, 0, maxChildren), number)
	base := int64(0)
	if isReverse {
		for _, current := range children {
			base += current.count
		}
		slices.Reverse(children)
	}
	for _, current := range children {
		if isReverse {
			base -= current.count
		}
		part := span.clipTo(base, current.count)
		if part.Len() > 0 && !t.scanNode(current.number, level-1, part, isReverse, visit) {
			return false
		}
		if !isReverse {
			base += current.count
		}
	}
	return true
}

// Insert adds entry, which must be absent.
func (t *Tree) Insert(entry Entry) {
	t.pages.isWriting = true
	if t.tail.isValid && t.tryAppend(entry) {
		return
	}
	leaf := t.descend(entry)
	page := t.pages.edit(makePageID(kindLeaf, leaf))
	_, offset, _ := Leaf(*page).locate(entry)
	isAppend := offset == len(*page) && t.isPathRightmost()
	*page = Leaf(*page).insertAt(offset, entry)
	if count := t.addPathCounts(1); t.mustSplitLeaf(len(*page), count) {
		t.splitLeaf(page, count, isAppend)
	} else if isAppend {
		t.tail = tail{isValid: true, leaf: leaf, entryCount: count, lastOffset: offset, countPages: t.tail.countPages}
	}
}

// Remove deletes entry, which must be present.
func (t *Tree) Remove(entry Entry) {
	t.pages.isWriting = true
	index := mainRun
	if t.HasRuns() {
		index, _ = t.findRun(entry)
	}
	t.useRun(index, func() { t.removeFromRun(entry) })
	t.dropRunIfEmpty(index)
}

func (t *Tree) removeFromRun(entry Entry) {
	page := t.pages.edit(makePageID(kindLeaf, t.descend(entry)))
	*page = Leaf(*page).Remove(entry)
	if count := t.addPathCounts(-1); count == 0 {
		t.pruneEmptyLeaf()
	} else if isLeafUnderfull(len(*page), count) {
		t.mergeAlongPath()
	} else if isLeafOverfull(len(*page), count) {
		t.splitLeaf(page, count, false) // A large leaf shrinks as it is written.
	}
}

// descend sets t.path to the path toward target and returns the leaf's number.
func (t *Tree) descend(target Entry) (number uint64) {
	t.path, number, t.tail.isValid = t.path[:0], t.state.root, false
	for range t.state.height {
		at := step{branch: number}
		at.index, number = t.findChildByEntry(number, target)
		t.path = append(t.path, at)
	}
	return number
}

// addPathCounts adjusts every count on t.path and returns that of the leaf.
func (t *Tree) addPathCounts(delta int64) (leafCount int64) {
	for _, at := range t.path {
		leafCount = t.addCount(at, delta)
	}
	return leafCount
}

func (t *Tree) isPathRightmost() bool {
	for _, at := range t.path {
		counts := t.pages.read(makePageID(kindCounts, at.branch))
		if _, end := sumCounts(counts, at.index+1); end < len(counts) {
			return false
		}
	}
	return true
}

func (t *Tree) readLeaf(number uint64) Leaf { return t.pages.read(makePageID(kindLeaf, number)) }

func (t *Tree) allocateNumber() uint64 {
	t.state.nextNumber++
	return t.state.nextNumber - 1
}
