package ranktree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"math/bits"
	"slices"
)

// ErrCorrupt is the panic value, possibly wrapped, for a missing or malformed
// page. Storage verifies checksums, so it reports a defect, not a media error.
var ErrCorrupt = errors.New("corrupt sorted-set page")

// Entry is one element of a sorted set. Score is never NaN.
type Entry struct {
	Score  float64
	Member []byte
}

// Compare orders entries by score, then by member bytes.
func Compare(left, right Entry) int {
	switch {
	case left.Score < right.Score:
		return -1
	case left.Score > right.Score:
		return 1
	}
	return bytes.Compare(left.Member, right.Member)
}

// AppendScore appends the stored form of score. Reversing the bytes moves the
// zero bits of the mantissa to the top, so integers below 2^20 take 1 to 5 bytes.
func AppendScore(dst []byte, score float64) []byte {
	return binary.AppendUvarint(dst, bits.ReverseBytes64(math.Float64bits(score)))
}

// DecodeScore decodes the score at the start of data.
func DecodeScore(data []byte) float64 {
	score, _ := decodeScore(data, 0)
	return score
}

// AppendEntry appends the stored form of entry: score, member length, member.
func AppendEntry(dst []byte, entry Entry) []byte {
	dst = binary.AppendUvarint(AppendScore(dst, entry.Score), uint64(len(entry.Member)))
	return append(dst, entry.Member...)
}

func decodeUvarint(data []byte, offset int) (value uint64, next int) {
	for shift := uint(0); offset < len(data) && shift < 64; shift += 7 {
		digit := data[offset]
		offset++
		value |= uint64(digit&0x7f) << shift
		if digit < 0x80 {
			return value, offset
		}
	}
	panic(ErrCorrupt)
}

func decodeScore(data []byte, offset int) (score float64, next int) {
	reversed, next := decodeUvarint(data, offset)
	return math.Float64frombits(bits.ReverseBytes64(reversed)), next
}

// Leaf is a concatenation of entries in ascending order. It is the format of a
// tree's leaf pages and of a whole packed sorted set.
type Leaf []byte

// Decode returns the entry that starts at offset, and the offset of the next
// one. The member aliases the leaf.
func (l Leaf) Decode(offset int) (entry Entry, next int) {
	entry.Score, offset = decodeScore(l, offset)
	length, offset := decodeUvarint(l, offset)
	if length > uint64(len(l)-offset) {
		panic(ErrCorrupt)
	}
	next = offset + int(length)
	entry.Member = l[offset:next:next]
	return entry, next
}

// All yields the entries in ascending order.
func (l Leaf) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for offset := 0; offset < len(l); {
			var entry Entry
			if entry, offset = l.Decode(offset); !yield(entry) {
				return
			}
		}
	}
}

// Len returns the number of entries.
func (l Leaf) Len() int {
	count := 0
	for range l.All() {
		count++
	}
	return count
}

// Search returns the number of entries below target, and whether target is present.
func (l Leaf) Search(target Entry) (rank int, found bool) {
	rank, start, end := l.locate(target)
	return rank, end > start
}

// FindScore returns the score of member by a linear search.
func (l Leaf) FindScore(member []byte) (score float64, found bool) {
	for entry := range l.All() {
		if bytes.Equal(entry.Member, member) {
			return entry.Score, true
		}
	}
	return 0, false
}

// Insert adds entry, which must be absent, in place and returns the new leaf.
func (l Leaf) Insert(entry Entry) Leaf {
	_, offset, _ := l.locate(entry)
	return l.insertAt(offset, entry)
}

// Remove deletes entry, which must be present, in place and returns the new leaf.
func (l Leaf) Remove(entry Entry) Leaf {
	_, start, end := l.locate(entry)
	if start == end {
		panic(ErrCorrupt)
	}
	return slices.Delete(l, start, end)
}

// RemoveRange deletes the entries of span in place and returns the new leaf.
func (l Leaf) RemoveRange(span Span) Leaf {
	return slices.Delete(l, l.findOffset(span.Start), l.findOffset(span.End))
}

// Scan passes the entries of span to visit until it returns false, and reports
// whether it reached the end of span.
func (l Leaf) Scan(span Span, isReverse bool, visit func(Entry) bool) bool {
	offsets := make([]int, 0, maxLeafEntries)
	offset := l.findOffset(span.Start)
	for range span.Len() {
		entry, next := l.Decode(offset)
		if isReverse {
			offsets = append(offsets, offset)
		} else if !visit(entry) {
			return false
		}
		offset = next
	}
	for _, offset := range slices.Backward(offsets) {
		if entry, _ := l.Decode(offset); !visit(entry) {
			return false
		}
	}
	return true
}

// locate returns the rank and byte range of target. The range is empty, at the
// insertion point, if target is absent.
func (l Leaf) locate(target Entry) (rank, start, end int) {
	for ; start < len(l); rank++ {
		entry, next := l.Decode(start)
		if order := Compare(entry, target); order == 0 {
			return rank, start, next
		} else if order > 0 {
			break
		}
		start = next
	}
	return rank, start, start
}

func (l Leaf) findOffset(rank int64) (offset int) {
	for range rank {
		_, offset = l.Decode(offset)
	}
	return offset
}

func (l Leaf) insertAt(offset int, entry Entry) Leaf {
	var buffer [128]byte
	return slices.Insert(l, offset, AppendEntry(buffer[:0], entry)...)
}

// Span is the half-open interval of ascending ranks [Start, End).
type Span struct{ Start, End int64 }

// Len returns the number of ranks in s.
func (s Span) Len() int64 { return max(s.End-s.Start, 0) }

// Split returns the first count ranks of s in the given direction, and the rest.
func (s Span) Split(count int64, isReverse bool) (head, rest Span) {
	count = min(count, s.Len())
	if isReverse {
		return Span{s.End - count, s.End}, Span{s.Start, s.End - count}
	}
	return Span{s.Start, s.Start + count}, Span{s.Start + count, s.End}
}

// clipTo returns the part of s within the count ranks from base, relative to base.
func (s Span) clipTo(base, count int64) Span {
	return Span{Start: max(s.Start-base, 0), End: min(s.End-base, count)}
}
