package ranktree

import (
	"encoding/binary"
	"slices"
)

// tail is the tree's last leaf. Rebuilds and bulk loads insert in ascending order, and need no
// search while it is valid. Any search or rewrite of a branch invalidates it.
type tail struct {
	isValid    bool
	leaf       uint64
	entryCount int64
	lastOffset int
	// page and countPages are the buffers of the leaf and of Tree.path. page is nil after a flush.
	page       *[]byte
	countPages []*[]byte
}

// tryAppend inserts entry if it is above all others and no branch must split. It writes the pages
// that the general insert would.
func (t *Tree) tryAppend(entry Entry) (isAppended bool) {
	if t.tail.page == nil {
		t.tail.page, t.tail.countPages = t.pages.edit(makePageID(kindLeaf, t.tail.leaf)), t.tail.countPages[:0]
		for _, at := range t.path {
			t.tail.countPages = append(t.tail.countPages, t.pages.edit(makePageID(kindCounts, at.branch)))
		}
	}
	page := t.tail.page
	last, end := Leaf(*page).Decode(t.tail.lastOffset)
	if Compare(last, entry) >= 0 {
		return false
	}
	if *page = AppendEntry(*page, entry); t.mustSplitLeaf(len(*page), t.tail.entryCount+1) {
		encoded := (*page)[end:]
		if *page = (*page)[:end]; !t.tryAppendLeaf(buildSeparator(last, entry)) {
			return false
		}
		page = t.pages.create(makePageID(kindLeaf, t.tail.leaf))
		// The new leaf will probably grow as its predecessor did.
		*page, end, t.tail.page = append(slices.Grow(*page, end+len(encoded)), encoded...), 0, page
	}
	t.tail.entryCount, t.tail.lastOffset = t.tail.entryCount+1, end
	for _, counts := range t.tail.countPages {
		incrementLastCount(counts)
	}
	return true
}

// tryAppendLeaf makes a new, empty child of the last branch the tail, unless that branch is full.
func (t *Tree) tryAppendLeaf(separator Entry) (isAppended bool) {
	parent := &t.path[len(t.path)-1]
	if parent.index+1 >= maxChildren {
		return false
	}
	parent.index++
	t.tail.leaf, t.tail.entryCount = t.allocateNumber(), 0
	branch, counts := t.pages.edit(makePageID(kindBranch, parent.branch)), t.pages.edit(makePageID(kindCounts, parent.branch))
	*branch = AppendEntry(binary.AppendUvarint(*branch, t.tail.leaf), separator)
	*counts = binary.AppendUvarint(*counts, 0)
	return true
}

func incrementLastCount(counts *[]byte) {
	start := len(*counts) - 1
	for start > 0 && (*counts)[start-1] >= 0x80 {
		start--
	}
	count, _ := decodeUvarint(*counts, start)
	*counts = binary.AppendUvarint((*counts)[:start], count+1)
}
