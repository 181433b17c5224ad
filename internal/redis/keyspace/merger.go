package keyspace

import (
	"container/heap"
	"slices"
)

// merger merges sorted streams, each represented by a cursor of type C.
type merger[C any] struct {
	cursors       []C
	advanceCursor func(C) (isValid bool)
	compare       func(first, second C) int
}

// newMerger takes cursors that are positioned before their first element.
func newMerger[C any](cursors []C, advance func(C) bool, compare func(first, second C) int) *merger[C] {
	m := &merger[C]{advanceCursor: advance, compare: compare}
	m.cursors = slices.DeleteFunc(slices.Clone(cursors), func(cursor C) bool { return !advance(cursor) })
	heap.Init(m)
	return m
}

// getLeast returns the cursor that is at the least element.
func (m *merger[C]) getLeast() (cursor C, isValid bool) {
	if len(m.cursors) == 0 {
		return cursor, false
	}
	return m.cursors[0], true
}

// advance consumes the least element and returns getLeast.
func (m *merger[C]) advance() (cursor C, isValid bool) {
	if m.advanceCursor(m.cursors[0]) {
		heap.Fix(m, 0)
	} else {
		heap.Pop(m)
	}
	return m.getLeast()
}

func (m *merger[C]) Len() int           { return len(m.cursors) }
func (m *merger[C]) Less(i, j int) bool { return m.compare(m.cursors[i], m.cursors[j]) < 0 }
func (m *merger[C]) Swap(i, j int)      { m.cursors[i], m.cursors[j] = m.cursors[j], m.cursors[i] }
func (m *merger[C]) Push(cursor any)    { m.cursors = append(m.cursors, cursor.(C)) }

func (m *merger[C]) Pop() any {
	last := m.cursors[len(m.cursors)-1]
	m.cursors = m.cursors[:len(m.cursors)-1]
	return last
}
