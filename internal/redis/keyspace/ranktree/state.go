package ranktree

import "encoding/binary"

// state is the content of the state page, with Tree.runs. Leaves are at level 0, and the root
// is a branch at level height. Every child has entries unless the tree is empty.
type state struct {
	root         uint64
	height       uint64
	nextNumber   uint64
	garbageCount uint64
	loadRate     loadRate
}

// The state page is a sequence of uvarints. It ends after garbageCount unless the tree has had a bulk
// load. Then the fields of loadRate follow, and for each run: root, height, 2*merge + isTarget.

func (t *Tree) decodeState(page []byte) {
	offset := 0
	next := func() (value uint64) {
		value, offset = decodeUvarint(page, offset)
		return value
	}
	t.state, t.runs = state{root: next(), height: next(), nextNumber: next(), garbageCount: next()}, t.runs[:0]
	if offset < len(page) {
		t.state.loadRate = loadRate{second: next(), insertCount: next(), lastFastSecond: next()}
	}
	for offset < len(page) {
		root, height, role := next(), next(), next()
		t.runs = append(t.runs, run{root: root, height: height, merge: mergeID(role / 2), isTarget: role%2 == 1})
	}
}

func (t *Tree) appendState(page []byte) []byte {
	page = appendUvarints(page, t.state.root, t.state.height, t.state.nextNumber, t.state.garbageCount)
	if rate := t.state.loadRate; rate != (loadRate{}) || t.HasRuns() {
		page = appendUvarints(page, rate.second, rate.insertCount, rate.lastFastSecond)
	}
	for _, current := range t.runs {
		role := 2 * uint64(current.merge)
		if current.isTarget {
			role++
		}
		page = appendUvarints(page, current.root, current.height, role)
	}
	return page
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}
