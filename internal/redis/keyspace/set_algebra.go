package keyspace

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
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

// Aggregate says how the scores of one member in several sets are combined.
type Aggregate uint8

// The aggregates.
const (
	AggregateSum Aggregate = iota
	AggregateMin
	AggregateMax
)

// combine follows Valkey, in which a sum that is NaN becomes 0.
func (a Aggregate) combine(total, score float64) float64 {
	switch {
	case a == AggregateSum:
		return replaceNaN(total + score)
	case a == AggregateMin && score < total, a == AggregateMax && score > total:
		return score
	}
	return total
}

func replaceNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

// WeightedSet is an input of a SetCombiner: a sorted set, a set, whose
// members have the score 1, or an absent key.
type WeightedSet struct {
	Record Record
	Weight float64
}

// SetCombiner yields the result of a set operation in constant memory per input, by merging the
// inputs in position order. If none is a sorted set, it holds nothing between calls and needs no Close.
type SetCombiner struct {
	// Aggregate may be set before the first call of Next.
	Aggregate Aggregate

	operation SetOperation
	cursors   []*setCursor
	union     *merger[*setCursor] // nil before the first member
	reader    storage.Reader      // of the current call, for union
	orderKey  []byte              // of the current member
	score     float64
	yielder   yielder
}

// NewSetCombiner combines one or more inputs. During long reads, Next calls commitPart unless it is
// nil; the caller then checks GetError.
func (t *Transaction) NewSetCombiner(operation SetOperation, inputs []WeightedSet, commitPart PartialCommitFunc) *SetCombiner {
	combiner := &SetCombiner{operation: operation, cursors: make([]*setCursor, len(inputs)), yielder: yielder{transaction: t, commitPart: commitPart}}
	for index, input := range inputs {
		combiner.cursors[index] = t.newSetCursor(input)
		combiner.cursors[index].scanner.shareReadAhead(len(inputs))
	}
	if operation != Difference {
		slices.SortStableFunc(combiner.cursors, func(first, second *setCursor) int { return cmp.Compare(first.count, second.count) })
	}
	for index, cursor := range combiner.cursors {
		cursor.order = index
	}
	return combiner
}

// Close releases the buffers of the sorted sets.
func (c *SetCombiner) Close() {
	for _, cursor := range c.cursors {
		if cursor.sortedSet != nil {
			cursor.sortedSet.Close()
		}
	}
}

// GetError returns the error of the partial commit that ended the members early.
func (c *SetCombiner) GetError() error { return c.yielder.err }

// Next advances to the next member and reports whether there is one.
func (c *SetCombiner) Next(reader storage.Reader) bool {
	if c.operation == Union {
		return c.yielder.countStep() && c.advanceUnion(reader)
	}
	first, others := c.cursors[0], c.cursors[1:]
	for c.yielder.countStep() && first.advanceToLive(reader) {
		c.orderKey, c.score = first.orderKey, replaceNaN(first.getWeightedScore())
		isExcluded := slices.ContainsFunc(others, func(other *setCursor) bool {
			isPresent := other.contains(reader, c.orderKey, first.count)
			if isPresent {
				c.score = c.Aggregate.combine(c.score, other.getWeightedScore())
			}
			return isPresent == (c.operation == Difference)
		})
		if !isExcluded {
			return true
		}
	}
	return false
}

// GetEntry returns the current member, which is valid until Next, and its score.
func (c *SetCombiner) GetEntry() ranktree.Entry {
	return ranktree.Entry{Score: c.score, Member: c.orderKey[fieldKeyHeaderLength-MemberPrefixLength:]}
}

// CountMembers consumes up to limit members, or all if limit is 0, and returns their number.
func (c *SetCombiner) CountMembers(reader storage.Reader, limit int64) (count int64) {
	for (limit == 0 || count < limit) && c.Next(reader) {
		count++
	}
	return count
}

func (c *SetCombiner) advanceUnion(reader storage.Reader) bool {
	if c.reader = reader; c.union == nil {
		c.union = newMerger(c.cursors, func(cursor *setCursor) bool { return cursor.advanceToLive(c.reader) }, func(first, second *setCursor) int {
			return cmp.Or(bytes.Compare(first.orderKey, second.orderKey), first.order-second.order)
		})
	}
	least, isValid := c.union.getLeast()
	if !isValid {
		return false
	}
	c.orderKey, c.score = append(c.orderKey[:0], least.orderKey...), replaceNaN(least.getWeightedScore())
	for least, isValid = c.union.advance(); isValid && bytes.Equal(least.orderKey, c.orderKey); least, isValid = c.union.advance() {
		c.score = c.Aggregate.combine(c.score, replaceNaN(least.getWeightedScore()))
	}
	return true
}

// setCursor reads one input in the order of its members' storage keys.
type setCursor struct {
	version   uint64
	count     int64
	weight    float64
	sortedSet *SortedSet // nil for a plain set
	// order breaks ties in a union, because a sum of floats depends on its order.
	order   int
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

func (t *Transaction) newSetCursor(input WeightedSet) *setCursor {
	record := input.Record
	cursor := &setCursor{version: record.Version, count: record.Count, weight: input.Weight}
	if record.Type == TypeSortedSet {
		cursor.sortedSet = new(t.NewSortedSet(record))
	}
	if !record.IsPacked() {
		cursor.scanner = NewFieldScanner(record.Version, 0)
		return cursor
	}
	// A packed set becomes the only batch of a scanner, with the field keys that it would have if it were large.
	fields := make([]ranktree.Entry, 0, record.Count)
	arena := make([]byte, 0, len(record.Payload)+int(record.Count)*fieldKeyHeaderLength)
	t.VisitMembers(&record, func(entry ranktree.Entry) bool {
		start := len(arena)
		arena = AppendFieldKey(arena, 0, entry.Member)
		fields = append(fields, ranktree.Entry{Score: entry.Score, Member: arena[start:]})
		return true
	})
	slices.SortFunc(fields, func(first, second ranktree.Entry) int { return bytes.Compare(first.Member, second.Member) })
	batch := make([]byte, 0, cap(arena))
	for _, field := range fields {
		t.valueBuffer = ranktree.AppendScore(t.valueBuffer[:0], field.Score)
		batch = appendPacked(appendPacked(batch, field.Member), t.valueBuffer)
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

func (c *setCursor) advanceToLive(reader storage.Reader) bool {
	for c.advance(reader) && !c.isLive() {
	}
	return !c.isAtEnd
}

func (c *setCursor) isLive() bool {
	return c.sortedSet == nil || c.sortedSet.isLive(ranktree.Entry{Score: ranktree.DecodeScore(c.scanner.Value()), Member: GetFieldName(c.scanner.Key())})
}

func (c *setCursor) getWeightedScore() float64 {
	if c.sortedSet == nil {
		return c.weight
	}
	// The conversion forbids fusing the product with a following sum.
	return float64(c.weight * ranktree.DecodeScore(c.scanner.Value()))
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
	return !c.isAtEnd && bytes.Equal(c.orderKey, orderKey) && c.isLive()
}
