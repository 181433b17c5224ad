package ranktree

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// child is a branch's reference to a node one level below. Every entry under a
// child is at least its separator and below the next child's. The separator of
// a branch's first child is ignored.
type child struct {
	number    uint64
	count     int64
	separator Entry
}

// findChildByEntry returns the child of the branch whose key range holds target.
func (t *Tree) findChildByEntry(branch uint64, target Entry) (index int, number uint64) {
	page := t.pages.read(makePageID(kindBranch, branch))
	number, offset := decodeUvarint(page, 0)
	for _, offset = Leaf(page).Decode(offset); offset < len(page); index++ {
		candidate, separatorOffset := decodeUvarint(page, offset)
		var separator Entry
		if separator, offset = Leaf(page).Decode(separatorOffset); Compare(separator, target) > 0 {
			break
		}
		number = candidate
	}
	return index, number
}

// sumCounts returns the number of entries under the children before index, and
// the offset of the count of child index.
func sumCounts(counts []byte, index int) (total int64, offset int) {
	for range index {
		var count uint64
		count, offset = decodeUvarint(counts, offset)
		total += int64(count)
	}
	return total, offset
}

// addCount adjusts the entry count of one child and returns the new count.
func (t *Tree) addCount(at step, delta int64) int64 {
	page := t.pages.edit(makePageID(kindCounts, at.branch))
	_, start := sumCounts(*page, at.index)
	count, end := decodeUvarint(*page, start)
	count += uint64(delta)
	var digits [binary.MaxVarintLen64]byte
	*page = slices.Replace(*page, start, end, binary.AppendUvarint(digits[:0], count)...)
	return int64(count)
}

// appendChildren decodes a branch. The separators alias its page.
func (t *Tree) appendChildren(children []child, branch uint64) []child {
	page := t.pages.read(makePageID(kindBranch, branch))
	counts := t.pages.read(makePageID(kindCounts, branch))
	for offset, countOffset := 0, 0; offset < len(page); {
		var decoded child
		var count uint64
		decoded.number, offset = decodeUvarint(page, offset)
		decoded.separator, offset = Leaf(page).Decode(offset)
		count, countOffset = decodeUvarint(counts, countOffset)
		decoded.count = int64(count)
		children = append(children, decoded)
	}
	return children
}

// readChildren decodes a branch, with room for one more child.
func (t *Tree) readChildren(branch uint64) []child {
	return t.appendChildren(make([]child, 0, maxChildren+1), branch)
}

// writeChildren replaces or creates a branch and returns its entry count. It
// writes to a new buffer, because the separators alias the previous one.
func (t *Tree) writeChildren(branch uint64, children []child) (total int64) {
	t.tail.isValid = false
	page := make([]byte, 0, 12*len(children))
	counts := t.pages.create(makePageID(kindCounts, branch))
	for _, current := range children {
		page = AppendEntry(binary.AppendUvarint(page, current.number), current.separator)
		*counts = binary.AppendUvarint(*counts, uint64(current.count))
		total += current.count
	}
	*t.pages.create(makePageID(kindBranch, branch)) = page
	return total
}

func (t *Tree) freeBranch(branch uint64) {
	t.pages.free(makePageID(kindBranch, branch))
	t.pages.free(makePageID(kindCounts, branch))
}

// buildSeparator returns the shortest entry that is above left and at most right.
func buildSeparator(left, right Entry) Entry {
	if left.Score != right.Score {
		return Entry{Score: right.Score}
	}
	length := 0
	for length < len(left.Member) && left.Member[length] == right.Member[length] {
		length++
	}
	return Entry{Score: right.Score, Member: bytes.Clone(right.Member[:length+1])}
}
