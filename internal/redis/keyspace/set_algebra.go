package keyspace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/storage"
)

// membersPerSeek is about how many members can be read in the time of one seek.
const membersPerSeek = 16

// SetOperation combines sets.
type SetOperation uint8

// The set operations.
const (
	Union SetOperation = iota
	Intersection
	Difference
)

// SetCombiner yields the result of a set operation in constant memory per set,
// by merging the sets in position order. It holds nothing between calls.
type SetCombiner struct {
	operation SetOperation
	cursors   []*setCursor
	union     *merger[*setCursor] // nil before the first member
	reader    storage.Reader      // of the current call, for union
	orderKey  []byte              // of the current member
	yielder   yielder
}

// NewSetCombiner combines one or more sets, which may be empty.
func NewSetCombiner(operation SetOperation, sets []MemberMap) *SetCombiner {
	combiner := &SetCombiner{operation: operation, cursors: make([]*setCursor, len(sets))}
	for index := range sets {
		combiner.cursors[index] = newSetCursor(&sets[index])
		combiner.cursors[index].scanner.shareReadAhead(len(sets))
	}
	if operation == Intersection {
		slices.SortFunc(combiner.cursors, func(first, second *setCursor) int { return cmp.Compare(first.count, second.count) })
	}
	return combiner
}

// AllowPartialCommits makes Next call commitPart, if it is not nil, during long reads. The caller checks GetError.
func (c *SetCombiner) AllowPartialCommits(commitPart PartialCommitFunc) {
	c.yielder.commitPart = commitPart
}

// GetError returns the error of the partial commit that ended the members early.
func (c *SetCombiner) GetError() error { return c.yielder.err }

// Next advances to the next member and reports whether there is one.
func (c *SetCombiner) Next(reader storage.Reader) bool {
	if c.operation == Union {
		return c.advanceUnion(reader)
	}
	first, others := c.cursors[0], c.cursors[1:]
	for c.yielder.countStep() && first.advance(reader) {
		c.orderKey = first.orderKey
		isExcluded := slices.ContainsFunc(others, func(other *setCursor) bool {
			return other.contains(reader, c.orderKey, first.count) == (c.operation == Difference)
		})
		if !isExcluded {
			return true
		}
	}
	return false
}

// GetMember returns the current member, which is valid until Next.
func (c *SetCombiner) GetMember() []byte { return c.orderKey[fieldKeyHeaderLength-MemberPrefixLength:] }

func (c *SetCombiner) advanceUnion(reader storage.Reader) bool {
	if c.reader = reader; c.union == nil {
		c.union = newMerger(c.cursors, func(cursor *setCursor) bool { return cursor.advance(c.reader) },
			func(first, second *setCursor) int { return bytes.Compare(first.orderKey, second.orderKey) })
	}
	least, isValid := c.union.getLeast()
	if !isValid {
		return false
	}
	c.orderKey = append(c.orderKey[:0], least.orderKey...)
	for isValid && bytes.Equal(least.orderKey, c.orderKey) {
		least, isValid = c.union.advance()
	}
	return true
}

// setCursor reads one set in the order of its members' storage keys.
type setCursor struct {
	version uint64
	count   int64
	scanner Scanner
	// orderKey is the current storage key without the version's prefix; it is
	// empty before the first member.
	orderKey     []byte
	isAtEnd      bool
	targetBuffer []byte
}

// EstimateCursorBytes returns the memory of one input of a set operation, without its read-ahead.
func EstimateCursorBytes(record *Record) int {
	const cursorBytes, packedMemberBytes = 1 << 10, 64
	if record.IsPacked() {
		return cursorBytes + 3*len(record.Payload) + packedMemberBytes*int(record.Count)
	}
	return cursorBytes
}

func newSetCursor(set *MemberMap) *setCursor {
	cursor := &setCursor{version: set.Version, count: set.Count}
	if !set.IsPacked() {
		cursor.scanner = NewFieldScanner(set.Version, 0)
		return cursor
	}
	// A packed set becomes the only batch of a scanner.
	keys := make([][]byte, 0, set.Count)
	arena := make([]byte, 0, len(set.Payload)+int(set.Count)*fieldKeyHeaderLength)
	for members := set.NewReader(); members.Next(nil); {
		start := len(arena)
		arena = AppendFieldKey(arena, 0, members.Name())
		keys = append(keys, arena[start:])
	}
	slices.SortFunc(keys, bytes.Compare)
	batch := make([]byte, 0, cap(arena))
	for _, key := range keys {
		batch = appendPacked(appendPacked(batch, key), nil)
	}
	cursor.scanner = Scanner{isExhausted: true, unread: batch}
	return cursor
}

func (c *setCursor) advance(reader storage.Reader) bool {
	if c.isAtEnd = !c.scanner.Next(reader); !c.isAtEnd {
		c.orderKey = c.scanner.Key()[MemberPrefixLength:]
	}
	return !c.isAtEnd
}

// contains must be called with increasing order keys, about probeCount times in all.
func (c *setCursor) contains(reader storage.Reader, orderKey []byte, probeCount int64) bool {
	for !c.isAtEnd && bytes.Compare(c.orderKey, orderKey) < 0 {
		if c.count > membersPerSeek*probeCount {
			c.targetBuffer = append(AppendMemberPrefix(c.targetBuffer[:0], c.version), orderKey...)
			c.scanner.skipTo(c.targetBuffer)
		}
		c.advance(reader)
	}
	return !c.isAtEnd && bytes.Equal(c.orderKey, orderKey)
}
