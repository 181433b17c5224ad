package keyspace

import (
	"encoding/binary"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// An edit in the middle of a large list moves no element. It divides the list into segments, which its key record lists
// after the metadata, and stores new elements above the highest member index. The metadata is then the lowest.
const (
	// maxSegmentCount bounds the key record, which each push rewrites. A list at the limit moves elements, which joins their segments.
	maxSegmentCount = 256
	// minMovedPerSegment is the number of elements that an edit must spare for each segment of the list.
	minMovedPerSegment = 64
)

// listSegment is a run of elements under consecutive member indexes.
type listSegment struct {
	first uint64
	count int64
}

func (s listSegment) getLimit() uint64 { return s.first + uint64(s.count) }

// hasSegments is false for a list of one segment, which the metadata and the count describe.
func (r *Record) hasSegments() bool { return r.Type == TypeList && !r.IsPacked() && len(r.Payload) > 8 }

func decodeSegments(encoded []byte, lowestIndex uint64) (segments []listSegment) {
	for len(encoded) > 0 {
		var offset, count uint64
		offset, encoded, _ = splitUvarint(encoded)
		var isValid bool
		if count, encoded, isValid = splitUvarint(encoded); !isValid {
			panic(errTruncatedRecord)
		}
		segments = append(segments, listSegment{lowestIndex + offset, int64(count)})
	}
	return segments
}

func appendSegments(dst []byte, segments []listSegment, lowestIndex uint64) []byte {
	for _, segment := range segments {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, segment.first-lowestIndex), uint64(segment.count))
	}
	return dst
}

// selectSegments returns the member indexes of count elements from index first on.
func (l *List) selectSegments(first, count int64) (selected []listSegment) {
	all := l.segments
	if all == nil {
		all = []listSegment{{l.metadata, l.Count}}
	}
	for _, segment := range all {
		if taken := min(segment.count-first, count); taken > 0 {
			selected, count = append(selected, listSegment{segment.first + uint64(first), taken}), count-taken
		}
		first = max(first-segment.count, 0)
	}
	return selected
}

// findMemberIndex is selectSegments for one element.
func (l *List) findMemberIndex(index int64) uint64 {
	for _, segment := range l.segments {
		if index < segment.count {
			return segment.first + uint64(index)
		}
		index -= segment.count
	}
	return l.metadata + uint64(index)
}

// findMemberLimit returns the member index above all elements.
func (l *List) findMemberLimit() uint64 {
	limit := l.metadata + uint64(l.Count) // The segments span at least that many.
	for _, segment := range l.segments {
		limit = max(limit, segment.getLimit())
	}
	return limit
}

// setSegments replaces all elements by those of segments, which it may modify.
func (l *List) setSegments(segments []listSegment) {
	joined := segments[:0]
	l.Count, l.isRecordDirty = 0, true
	for _, segment := range segments {
		switch last := len(joined) - 1; {
		case segment.count == 0:
		case last < 0:
			joined, l.metadata = append(joined, segment), segment.first
		case joined[last].getLimit() == segment.first:
			joined[last].count += segment.count
		default:
			joined, l.metadata = append(joined, segment), min(l.metadata, segment.first)
		}
		l.Count += segment.count
	}
	if l.segments = joined; len(joined) <= 1 {
		l.segments = nil
	}
}

// isSplitCheaper reports whether an edit should add segments instead of moving movedCount elements.
func (l *List) isSplitCheaper(movedCount int64) bool {
	return !l.IsPacked() && l.transaction.ClusterVersion.Supports(clusterversion.ListSegments) &&
		int64(len(l.segments))+2 <= min(maxSegmentCount, movedCount/minMovedPerSegment)
}

// replaceMiddle replaces oldCount elements from index first on by elements.
func (l *List) replaceMiddle(first, oldCount int64, elements [][]byte) {
	// Elements that stay at either end of the range keep their members.
	for ; oldCount > 0 && len(elements) > 0 && string(l.Get(first)) == string(elements[0]); oldCount-- {
		first, elements = first+1, elements[1:]
	}
	for ; oldCount > 0 && len(elements) > 0 && string(l.Get(first+oldCount-1)) == string(elements[len(elements)-1]); oldCount-- {
		elements = elements[:len(elements)-1]
	}
	added := listSegment{l.findMemberLimit(), int64(len(elements))}
	l.deleteElements(first, oldCount)
	for index, element := range elements {
		l.transaction.Txn.Put(l.transaction.encodeIndexedMemberKey(l.Version, added.first+uint64(index)), element)
	}
	l.setSegments(slices.Concat(l.selectSegments(0, first), []listSegment{added}, l.selectSegments(first+oldCount, l.Count-first-oldCount)))
}

func (l *List) deleteElements(first, count int64) {
	for _, segment := range l.selectSegments(first, count) {
		l.transaction.deleteIndexedMembers(l.Version, segment.first, segment.getLimit())
	}
}

// pushToSegments is Push for a list of several segments.
func (l *List) pushToSegments(element []byte, atHead bool) {
	added, position := listSegment{l.findMemberLimit(), 1}, len(l.segments)
	if atHead {
		added.first, position = l.metadata-1, 0
	}
	l.transaction.Txn.Put(l.transaction.encodeIndexedMemberKey(l.Version, added.first), element)
	l.setSegments(slices.Insert(l.segments, position, added))
}
