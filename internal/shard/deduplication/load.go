package deduplication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// LoadTable returns the table of records, which are the keys of [KeyPrefix, KeyPrefixEnd) in ascending order with their values.
//
// generation changes at a forced recovery, which may lose the rows of writes whose slot has moved on with their effects. So
// the outcome of every earlier attempt is then unknown.
func LoadTable(limits Limits, generation uint64, records iter.Seq2[[]byte, []byte]) (*Table, error) {
	t := &Table{limits: limits, routers: map[RouterID]*router{}}
	for key, value := range records {
		err := t.loadRecord(key, value)
		if err != nil {
			return nil, fmt.Errorf("key %x: %w", key, err)
		}
	}
	if t.header.generation != generation {
		base := t.header.basePosition + positionsPerGeneration
		return &Table{limits: limits, routers: map[RouterID]*router{}, header: tableHeader{generation, base, base}, isResetPending: true}, nil
	}
	var routers []*router
	for element := t.recency.Front(); element != nil; element = element.Next() {
		routers = append(routers, element.Value.(*router))
	}
	slices.SortStableFunc(routers, func(a, b *router) int { return cmp.Compare(a.maxSincePosition, b.maxSincePosition) })
	compareRows := func(a, b row) int { return cmp.Compare(a.sequence, b.sequence) }
	for _, r := range routers {
		t.recency.MoveToBack(r.element)
		slices.SortFunc(r.results, compareRows)
		slices.SortFunc(r.fences, compareRows)
	}
	return t, nil
}

// loadRecord treats an obsolete row as current. The router's next row releases it.
func (t *Table) loadRecord(key, value []byte) error {
	if bytes.Equal(key, headerKey) {
		_, err := decodeUvarints(value, &t.header.generation, &t.header.basePosition, &t.header.horizon)
		return err
	}
	sequence, header, results, err := decodeRow(value)
	if err != nil || len(key) != rowKeyBytes {
		return errMalformed
	}
	id := RouterID(key[len(KeyPrefix):])
	r := t.routers[id]
	if r == nil {
		r = t.addRouter(id)
	}
	r.routerHeader = routerHeader{
		lowestUnresolved: max(r.lowestUnresolved, header.lowestUnresolved),
		minSincePosition: max(r.minSincePosition, header.minSincePosition),
		maxSincePosition: max(r.maxSincePosition, header.maxSincePosition),
		droppedThrough:   max(r.droppedThrough, header.droppedThrough),
	}
	loaded := row{sequence, cell{binary.BigEndian.Uint32(key[rowKeyBytes-4:]), uint32(len(value))}}
	for ; r.cellIndexLimit < loaded.cellIndex; r.cellIndexLimit++ {
		r.deletedIndexes = append(r.deletedIndexes, r.cellIndexLimit)
	}
	r.cellIndexLimit++
	r.rowBytes += len(value)
	t.storedBytes += len(value)
	t.cellCount++
	if results == nil {
		r.fences = append(r.fences, loaded)
	} else {
		r.results = append(r.results, loaded)
	}
	return nil
}
