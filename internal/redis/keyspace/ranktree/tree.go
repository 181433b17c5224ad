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

import (
	"encoding/binary"
	"slices"
)

const (
	maxChildren = 32
	// A leaf splits above maxLeafEntries, above targetLeafBytes if it has more
	// than minSplitEntries, and above maxLeafBytes if it has more than one.
	maxLeafEntries  = 64
	minSplitEntries = 8
	targetLeafBytes = 448
	maxLeafBytes    = 4096
)

// state is the content of the state page. Leaves are at level 0, and the root
// is a branch at level height. Every child has entries unless the tree is empty.
type state struct {
	root         uint64
	height       uint64
	nextNumber   uint64
	garbageCount uint64
}

// step is one edge of a path from the root.
type step struct {
	branch uint64
	index  int
}

// Tree is a reusable handle on one stored tree, for one goroutine. Changes reach
// the store at Flush. Entries passed to a method must not alias the tree's pages.
type Tree struct {
	pages       pageBuffer
	state       state
	storedState state
	path        []step
	// tail describes the last entry while path leads to it and only appends have followed.
	tail tail
}

// Open binds t to the existing tree under prefix, dropping unflushed changes.
func (t *Tree) Open(reader Reader, prefix []byte) {
	t.pages.open(reader, prefix)
	t.tail.isValid = false
	page, offset := t.pages.read(makePageID(kindState, 0)), 0
	t.state.root, offset = decodeUvarint(page, offset)
	t.state.height, offset = decodeUvarint(page, offset)
	t.state.nextNumber, offset = decodeUvarint(page, offset)
	t.state.garbageCount, _ = decodeUvarint(page, offset)
	t.storedState = t.state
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
func (t *Tree) Close() { t.pages.open(nil, nil) }

// Create binds t to a new, empty tree under prefix, below which no page may exist.
func (t *Tree) Create(reader Reader, prefix []byte) {
	t.pages.open(reader, prefix)
	t.state, t.storedState = state{height: 1}, state{}
	leaf := t.allocateNumber()
	t.pages.create(makePageID(kindLeaf, leaf))
	t.state.root = t.allocateNumber()
	t.writeChildren(t.state.root, []child{{number: leaf}})
}

// Flush writes the changed pages. t stays open.
func (t *Tree) Flush(writer Writer) {
	if t.state != t.storedState {
		page := t.pages.create(makePageID(kindState, 0))
		for _, field := range [...]uint64{t.state.root, t.state.height, t.state.nextNumber, t.state.garbageCount} {
			*page = binary.AppendUvarint(*page, field)
		}
		t.storedState = t.state
	}
	t.pages.flush(writer)
}

// CountBufferedPages returns the number of pages held in memory until Flush.
func (t *Tree) CountBufferedPages() int { return len(t.pages.indexes) }

// Search returns the number of entries below target, and whether target is present.
func (t *Tree) Search(target Entry) (rank int64, found bool) {
	leafRank, found := t.readLeaf(t.descend(target)).Search(target)
	for _, at := range t.path {
		before, _ := sumCounts(t.pages.read(makePageID(kindCounts, at.branch)), at.index)
		rank += before
	}
	return rank + int64(leafRank), found
}

// Contains reports whether target is present.
func (t *Tree) Contains(target Entry) bool {
	_, found := t.readLeaf(t.descend(target)).Search(target)
	return found
}

// Scan passes the entries of span to visit until it returns false. visit must
// not change the tree. Members stay valid until the tree is changed.
func (t *Tree) Scan(span Span, isReverse bool, visit func(Entry) bool) {
	if span.Len() > 0 {
		t.scanNode(t.state.root, t.state.height, span, isReverse, visit)
	}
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
	if count := t.addPathCounts(1); isLeafOverfull(len(*page), count) {
		t.splitLeaf(page, count, isAppend)
	} else if isAppend {
		t.tail = tail{isValid: true, leaf: leaf, entryCount: count, lastOffset: offset}
	}
}

// Remove deletes entry, which must be present.
func (t *Tree) Remove(entry Entry) {
	t.pages.isWriting = true
	page := t.pages.edit(makePageID(kindLeaf, t.descend(entry)))
	*page = Leaf(*page).Remove(entry)
	if count := t.addPathCounts(-1); count == 0 {
		t.pruneEmptyLeaf()
	} else if isLeafUnderfull(len(*page), count) {
		t.mergeAlongPath()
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
