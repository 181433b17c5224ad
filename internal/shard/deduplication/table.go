// Package deduplication decides whether an attempt of a routed write may commit, and records its results for a later fence. It has no
// I/O and no clock.
//
// Only a shard's leader has a Table. Each change yields blind effects on storage.MetadataSlot, which must enter the log in the order
// of the calls. So followers, checkpoints and snapshots need no code for it, and the next leader loads the table from its store.
package deduplication

import (
	"cmp"
	"container/list"
	"errors"
	"slices"

	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// RouterID identifies one lane of one run of a router.
type RouterID [16]byte

// AttemptID identifies one request among those that a router has sent to the shard.
type AttemptID struct {
	Router   RouterID
	Sequence uint64
	// LowestUnresolved is at most Sequence. The router never asks for the outcome of a lower sequence.
	LowestUnresolved uint64
	// SincePosition is a result of Table.ComputePosition from before the attempt was sent, or 0.
	SincePosition uint64
}

var (
	// ErrFenced means that the router has given up the attempt.
	ErrFenced = errors.New("the attempt is fenced")
	// ErrEvicted means that the table may have lost rows of the attempt, which takes no further effect.
	ErrEvicted = errors.New("the rows of the attempt may have been evicted")
)

// Limits bounds a Table.
type Limits struct {
	// Beyond any of these, the routers that have not written for the longest time are evicted.
	MaxRouterCount, MaxCellCount, MaxBytes int
	// Beyond either of these, a router loses its oldest results. One long command keeps all later rows of its router.
	MaxRouterRowCount, MaxRouterBytes int
}

// DefaultLimits keeps 5 s of a shard's peak load for one router, and the leader's table within about 30 MB.
var DefaultLimits = Limits{
	MaxRouterCount: 1 << 16, MaxCellCount: 1 << 18, MaxBytes: 128 << 20, MaxRouterRowCount: 1 << 16, MaxRouterBytes: 32 << 20,
}

// positionsPerGeneration exceeds any number of log entries that a forced recovery can lose.
const positionsPerGeneration = 1 << 40

// Table is not safe for concurrent use.
type Table struct {
	limits Limits
	header tableHeader
	// isResetPending is set until the stored rows of an earlier generation are deleted.
	isResetPending bool
	routers        map[RouterID]*router
	// recency lists each *router, the least recently written first.
	recency                list.List
	cellCount, storedBytes int
	effects                effects.Builder
	keyBuffer, valueBuffer []byte
}

// ComputePosition converts the leader's applied log index to a number that does not decrease at a forced recovery.
func (t *Table) ComputePosition(appliedIndex uint64) uint64 {
	return t.header.basePosition + appliedIndex
}

// RecordResults returns the effects that store results, which are valid until the next call. After an error the attempt
// must not commit.
func (t *Table) RecordResults(id AttemptID, results *Results, appliedIndex uint64) (effects.Effects, error) {
	err := t.CheckAttempt(id, appliedIndex)
	if err != nil {
		return nil, err
	}
	return t.addRow(t.routers[id.Router], id, results), nil
}

// CheckAttempt returns nil if the attempt may still take effect.
func (t *Table) CheckAttempt(id AttemptID, appliedIndex uint64) error {
	r := t.routers[id.Router]
	// A position that no leader has reported would raise the horizon above those of all other routers.
	if t.mayBeEvicted(r, id) || id.SincePosition > t.ComputePosition(appliedIndex) {
		return ErrEvicted
	}
	if r != nil && r.isFenced(id.Sequence) {
		return ErrFenced
	}
	return nil
}

// Fence keeps an attempt from committing anything further. Once the effects and all earlier ones are applied, rowKeys are the
// arguments of MergeRows. With ErrEvicted the outcome is unknown, and the effects must commit too.
func (t *Table) Fence(id AttemptID, appliedIndex uint64) (effects effects.Effects, rowKeys [][]byte, err error) {
	r := t.routers[id.Router]
	if t.mayBeEvicted(r, id) || r != nil && id.Sequence < r.lowestUnresolved {
		return t.rewriteHeader(), nil, ErrEvicted
	}
	if r != nil && r.isFenced(id.Sequence) {
		effects = t.rewriteHeader()
	} else {
		id.SincePosition = min(id.SincePosition, t.ComputePosition(appliedIndex))
		effects = t.addRow(r, id, nil)
	}
	r = t.routers[id.Router]
	if r == nil || id.Sequence <= r.droppedThrough {
		return effects, nil, ErrEvicted
	}
	for _, stored := range findRows(r.results, id.Sequence) {
		rowKeys = append(rowKeys, appendRowKey(nil, id.Router, stored.cellIndex))
	}
	return effects, rowKeys, nil
}

// rewriteHeader returns effects that change nothing. Their apply shows that all earlier ones are in the store.
func (t *Table) rewriteHeader() effects.Effects {
	t.beginEffects()
	t.storeHeader()
	return t.effects.Effects
}

func (t *Table) mayBeEvicted(r *router, id AttemptID) bool {
	if r == nil {
		return id.SincePosition < t.header.horizon
	}
	return id.SincePosition < r.minSincePosition
}

// addRow stores results, or a fence if they are nil. r is nil for a new router.
func (t *Table) addRow(r *router, id AttemptID, results *Results) effects.Effects {
	t.beginEffects()
	if r == nil {
		r = t.addRouter(id.Router)
		r.minSincePosition = t.header.horizon
	}
	t.recency.MoveToBack(r.element)
	r.lowestUnresolved = max(r.lowestUnresolved, min(id.LowestUnresolved, id.Sequence))
	r.maxSincePosition = max(r.maxSincePosition, id.SincePosition, r.minSincePosition)
	r.isIdle = false
	t.releaseOldRows(r)
	t.storeRow(r, id.Sequence, results)
	t.evictRouters()
	return t.effects.Effects
}

func (t *Table) storeRow(r *router, sequence uint64, results *Results) {
	t.valueBuffer = appendRow(t.valueBuffer[:0], sequence, r.routerHeader, results)
	added := row{sequence: sequence, cell: t.allocateCell(r, len(t.valueBuffer))}
	t.appendOperation(effects.OperationPut, r, added.cell, t.valueBuffer)
	if results == nil {
		r.fences = insertRow(r.fences, added)
	} else {
		r.results = insertRow(r.results, added)
	}
}

func (t *Table) beginEffects() {
	const maxRetainedBufferBytes = 64 << 10
	if cap(t.effects.Effects) > maxRetainedBufferBytes {
		t.effects.Effects, t.valueBuffer = nil, nil
	}
	t.effects = effects.Builder{Effects: t.effects.Effects[:0]}
	if t.isResetPending {
		t.isResetPending = false
		t.deleteRange([]byte(KeyPrefix), []byte(KeyPrefixEnd))
		t.storeHeader()
	}
}

func (t *Table) addRouter(id RouterID) *router {
	r := &router{id: id}
	t.routers[id], r.element = r, t.recency.PushBack(r)
	return r
}

// releaseOldRows frees the cells of resolved rows, and of those beyond the router's limits.
func (t *Table) releaseOldRows(r *router) {
	for ; len(r.fences) > 0 && r.fences[0].sequence < r.lowestUnresolved; r.fences = r.fences[1:] {
		t.releaseCell(r, r.fences[0].cell)
	}
	for ; len(r.results) > 0; r.results = r.results[1:] {
		oldest := r.results[0]
		if oldest.sequence >= r.lowestUnresolved {
			if len(r.results) < t.limits.MaxRouterRowCount && r.rowBytes < t.limits.MaxRouterBytes {
				return
			}
			r.droppedThrough = max(r.droppedThrough, oldest.sequence)
		}
		t.releaseCell(r, oldest.cell)
	}
}

func (t *Table) evictRouters() {
	for len(t.routers) > t.limits.MaxRouterCount || t.cellCount > t.limits.MaxCellCount || t.storedBytes > t.limits.MaxBytes {
		r := t.recency.Remove(t.recency.Front()).(*router)
		delete(t.routers, r.id)
		t.cellCount -= len(r.results) + len(r.fences) + len(r.freeCells)
		t.storedBytes -= r.rowBytes + r.freeBytes
		t.deleteRange(appendRowKey(nil, r.id, 0), appendRowKey(nil, r.id, r.cellIndexLimit))
		t.header.horizon = max(t.header.horizon, r.maxSincePosition+1)
		t.storeHeader()
	}
}

func (t *Table) storeHeader() {
	t.effects.Append(effects.Operation{Slot: storage.MetadataSlot, Kind: effects.OperationPut, Key: headerKey, Value: t.header.encode()})
}

func (t *Table) deleteRange(lower, upper []byte) {
	t.effects.Append(effects.Operation{Slot: storage.MetadataSlot, Kind: effects.OperationDeleteRange, Key: lower, Value: upper})
}

func (t *Table) appendOperation(kind effects.OperationKind, r *router, target cell, value []byte) {
	t.keyBuffer = appendRowKey(t.keyBuffer[:0], r.id, target.cellIndex)
	t.effects.Append(effects.Operation{Slot: storage.MetadataSlot, Kind: kind, Key: t.keyBuffer, Value: value})
}

// Stats describes the size of a Table.
type Stats struct{ RouterCount, CellCount, StoredBytes int }

// GetStats returns the current size.
func (t *Table) GetStats() Stats { return Stats{len(t.routers), t.cellCount, t.storedBytes} }

// router is the state of one RouterID.
type router struct {
	routerHeader
	cellPool
	id      RouterID
	element *list.Element
	// results and fences are sorted by sequence.
	results, fences []row
	// isIdle is set from ExpireResults until the next row.
	isIdle bool
}

// row locates the results of one command and its predecessors, or a fence.
type row struct {
	sequence uint64
	cell
}

func (r *router) isFenced(sequence uint64) bool {
	return sequence < r.lowestUnresolved || len(findRows(r.fences, sequence)) > 0
}

// findFirstRow returns the index of the first row whose sequence is at least the given one.
func findFirstRow(rows []row, sequence uint64) int {
	index, _ := slices.BinarySearchFunc(rows, sequence, func(r row, sequence uint64) int { return cmp.Compare(r.sequence, sequence) })
	return index
}

func findRows(rows []row, sequence uint64) []row {
	rows = rows[findFirstRow(rows, sequence):]
	count := 0
	for count < len(rows) && rows[count].sequence == sequence {
		count++
	}
	return rows[:count]
}

func insertRow(rows []row, added row) []row {
	if len(rows) == 0 || rows[len(rows)-1].sequence <= added.sequence {
		return append(rows, added)
	}
	return slices.Insert(rows, findFirstRow(rows, added.sequence), added)
}
