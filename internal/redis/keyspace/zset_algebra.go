package keyspace

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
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

// WeightedSet is an input of CombineSortedSets: a sorted set, a set, whose
// members have the score 1, or an absent key.
type WeightedSet struct {
	Record Record
	Weight float64
}

// scoreCursor is a setCursor that also yields weighted scores.
type scoreCursor struct {
	*setCursor
	weight float64
	set    *SortedSet // nil for a plain set
	// order breaks ties in a union, because a sum of floats depends on its order.
	order int
}

// CombineSortedSets passes each entry of the result to visit, in no useful order
// and in constant memory per input, until visit returns false. visit may commit a part.
// The error is that of commitPart, which may be nil.
func (t *Transaction) CombineSortedSets(
	operation SetOperation, aggregate Aggregate, inputs []WeightedSet, commitPart PartialCommitFunc, visit func(ranktree.Entry) bool,
) error {
	steps := yielder{commitPart: commitPart}
	cursors := make([]*scoreCursor, len(inputs))
	for index, input := range inputs {
		cursors[index] = t.newScoreCursor(input)
		cursors[index].scanner.shareReadAhead(len(inputs))
		if set := cursors[index].set; set != nil {
			defer set.Close()
		}
	}
	if operation != Difference {
		slices.SortStableFunc(cursors, func(first, second *scoreCursor) int { return cmp.Compare(first.count, second.count) })
	}
	if operation == Union {
		t.uniteScores(aggregate, cursors, func(entry ranktree.Entry) bool { return visit(entry) && steps.countStep() })
		return steps.err
	}
	for first := cursors[0]; steps.countStep() && first.advanceToLive(t); {
		entry := ranktree.Entry{Score: replaceNaN(first.getWeightedScore()), Member: first.getMember()}
		isExcluded := slices.ContainsFunc(cursors[1:], func(other *scoreCursor) bool {
			isPresent := other.contains(t.Txn, first.orderKey, first.count) && other.isLive()
			if isPresent {
				entry.Score = aggregate.combine(entry.Score, other.getWeightedScore())
			}
			return isPresent == (operation == Difference)
		})
		if !isExcluded && !visit(entry) {
			break
		}
	}
	return steps.err
}

func (t *Transaction) uniteScores(aggregate Aggregate, cursors []*scoreCursor, visit func(ranktree.Entry) bool) {
	for index, cursor := range cursors {
		cursor.order = index
	}
	merger := newMerger(cursors, func(cursor *scoreCursor) bool { return cursor.advanceToLive(t) }, func(first, second *scoreCursor) int {
		return cmp.Or(bytes.Compare(first.orderKey, second.orderKey), first.order-second.order)
	})
	var entry ranktree.Entry
	for cursor, isValid := merger.getLeast(); isValid; {
		entry = ranktree.Entry{Score: replaceNaN(cursor.getWeightedScore()), Member: append(entry.Member[:0], cursor.getMember()...)}
		for cursor, isValid = merger.advance(); isValid && bytes.Equal(cursor.getMember(), entry.Member); cursor, isValid = merger.advance() {
			entry.Score = aggregate.combine(entry.Score, replaceNaN(cursor.getWeightedScore()))
		}
		if !visit(entry) {
			return
		}
	}
}

func (t *Transaction) newScoreCursor(input WeightedSet) *scoreCursor {
	if input.Record.Type != TypeSortedSet {
		memberMap := t.NewMemberMap(input.Record, TypeSet)
		return &scoreCursor{setCursor: newSetCursor(&memberMap), weight: input.Weight}
	}
	set := t.NewSortedSet(input.Record)
	cursor := &setCursor{version: set.Version, count: set.Count}
	if set.IsPacked() {
		cursor.scanner = newPackedScoreScanner(set.Payload)
	} else {
		cursor.scanner = NewFieldScanner(set.Version, 0)
	}
	return &scoreCursor{setCursor: cursor, weight: input.Weight, set: &set}
}

// newPackedScoreScanner yields the field keys that a packed set would have if it were large.
func newPackedScoreScanner(packed ranktree.Leaf) Scanner {
	var fields []ranktree.Entry
	for entry := range packed.All() {
		fields = append(fields, ranktree.Entry{Score: entry.Score, Member: AppendFieldKey(nil, 0, entry.Member)})
	}
	slices.SortFunc(fields, func(first, second ranktree.Entry) int { return bytes.Compare(first.Member, second.Member) })
	var batch, storedScore []byte
	for _, field := range fields {
		storedScore = ranktree.AppendScore(storedScore[:0], field.Score)
		batch = appendPacked(appendPacked(batch, field.Member), storedScore)
	}
	return Scanner{isExhausted: true, unread: batch}
}

func (c *scoreCursor) advanceToLive(t *Transaction) bool {
	for c.advance(t.Txn) {
		if c.isLive() {
			return true
		}
	}
	return false
}

func (c *scoreCursor) isLive() bool {
	return c.set == nil || c.set.isLive(ranktree.Entry{Score: ranktree.DecodeScore(c.scanner.Value()), Member: c.getMember()})
}

func (c *scoreCursor) getMember() []byte { return GetFieldName(c.scanner.Key()) }

func (c *scoreCursor) getWeightedScore() float64 {
	if c.set == nil {
		return c.weight
	}
	// The conversion forbids fusing the product with a following sum.
	return float64(c.weight * ranktree.DecodeScore(c.scanner.Value()))
}
