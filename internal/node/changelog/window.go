package changelog

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	maxWindowBytes = 32 << 20
	// changeOverheadBytes estimates the memory of a lastChange or a tombstone besides its keys and value.
	changeOverheadBytes = 112
	slotPrefixBytes     = 2
)

// A slot key is a big-endian slot and a storage key, so slot keys sort like the records of a base.
var endOfSlots = appendSlotKey(nil, slot.Count, nil)

func appendSlotKey(buffer []byte, id slot.ID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(id)), key...)
}

func getSlot[Key string | []byte](slotKey Key) slot.ID {
	return slot.ID(slotKey[0])<<8 | slot.ID(slotKey[1])
}

type lastChange struct {
	slotKey string
	value   []byte
	// sequence orders the change among the range deletes. It is 0 for a delete.
	sequence uint64
}

// window holds the net changes of a log to the slot keys in [lower, upper). Each window costs one pass over the blocks of its slots.
type window struct {
	selection   *archive.Selection
	readChanges func(*Filter, func(Change) error) error
	// readBaseKeys returns the same filter at each call.
	readBaseKeys func() (keyFilter, error)
	maxBytes     int

	lower, upper string
	changes      map[string]*lastChange
	tombstones   map[slot.ID]effects.TombstoneSet
	// sorted holds the changes that have not been taken.
	sorted    []*lastChange
	sequence  uint64
	byteCount int
	// nextSlotCount is the number of slots that probably fit the next window, or 0 for all.
	nextSlotCount int
	buffer        []byte
}

// advanceWindow loads the changes that follow upper.
func (w *window) advanceWindow() error {
	w.lower = max(w.upper, string(appendSlotKey(nil, 0, nil)))
	w.upper, w.byteCount, w.sorted = string(endOfSlots), 0, nil
	w.changes, w.tombstones = map[string]*lastChange{}, map[slot.ID]effects.TombstoneSet{}
	filter, slotCount := &Filter{}, 0
	for id := range w.selection.Slots.Intersect(slot.NewRangeSet(getSlot(w.lower), slot.Count-1)).All() {
		if slotCount == w.nextSlotCount && slotCount > 0 {
			w.upper = string(appendSlotKey(nil, id, nil))
			break
		}
		filter.Slots.Add(id)
		slotCount++
	}
	if err := w.readChanges(filter, w.applyChange); err != nil {
		return err
	}
	w.sortChanges()
	coveredCount := filter.Slots.Intersect(slot.NewRangeSet(0, max(getSlot(w.upper), 1)-1)).Len()
	w.nextSlotCount = max(coveredCount*(w.maxBytes*3/4)/(w.byteCount+1), 1)
	return nil
}

func (w *window) sortChanges() {
	w.sorted = slices.SortedFunc(maps.Values(w.changes), func(a, b *lastChange) int { return strings.Compare(a.slotKey, b.slotKey) })
}

func (w *window) applyChange(change Change) error {
	if change.Slot > getSlot(w.upper) {
		return nil
	}
	for operation := range change.Effects.IterateOperations() {
		w.sequence++
		if operation.Kind == effects.OperationDeleteRange {
			w.addTombstone(operation)
		} else {
			w.addPointChange(operation)
		}
		if w.byteCount > w.maxBytes && len(w.changes) > 1 {
			if err := w.discardDeletedKeys(); err != nil {
				return err
			} else if w.byteCount > w.maxBytes*3/4 && len(w.changes) > 1 {
				w.halveWindow()
			}
		}
	}
	return nil
}

func (w *window) addPointChange(operation effects.Operation) {
	w.buffer = appendSlotKey(w.buffer[:0], operation.Slot, operation.Key)
	if string(w.buffer) < w.lower || string(w.buffer) >= w.upper {
		return
	} else if !w.selection.HasKey(operation.Slot, operation.Key) && !keyspace.IsRestoreKey(operation.Key) {
		return
	}
	last := w.changes[string(w.buffer)]
	if last == nil {
		last = &lastChange{slotKey: string(w.buffer)}
		w.changes[last.slotKey] = last
		w.byteCount += last.measureMemory()
	}
	w.byteCount -= cap(last.value)
	last.value, last.sequence = append(last.value[:0], operation.Value...), w.sequence
	if operation.Kind == effects.OperationDelete {
		last.value, last.sequence = nil, 0
	}
	w.byteCount += cap(last.value)
}

func (c *lastChange) measureMemory() int { return changeOverheadBytes + len(c.slotKey) + cap(c.value) }

// addTombstone ignores a range delete outside the window. The others are few beside the writes that they delete, and are not counted.
func (w *window) addTombstone(operation effects.Operation) {
	lower, upper := appendSlotKey(nil, operation.Slot, operation.Key), appendSlotKey(nil, operation.Slot, operation.Value)
	if string(lower) < w.upper && (len(operation.Value) == 0 || string(upper) > w.lower) {
		w.tombstones[operation.Slot] = w.tombstones[operation.Slot].Insert(lower[slotPrefixBytes:], upper[slotPrefixBytes:], w.sequence)
	}
}

// discardDeletedKeys forgets the keys that the log has created and deleted, such as the elements of a queue.
func (w *window) discardDeletedKeys() error {
	deleteCount := 0
	for slotKey, last := range w.changes {
		if w.tombstones[getSlot(slotKey)].IsDeletedAfter([]byte(slotKey[slotPrefixBytes:]), last.sequence) {
			w.discardChange(last)
		} else if last.sequence == 0 {
			deleteCount++
		}
	}
	for id, tombstones := range w.tombstones {
		w.tombstones[id] = mergeTombstones(tombstones)
	}
	if deleteCount <= len(w.changes)/4 { // So few do not repay another read of the base.
		return nil
	}
	baseKeys, err := w.readBaseKeys()
	if err != nil {
		return err
	}
	for slotKey, last := range w.changes {
		if last.sequence == 0 && !baseKeys.mayContainKey(slotKey) {
			w.discardChange(last)
		}
	}
	return nil
}

func (w *window) discardChange(last *lastChange) {
	w.byteCount -= last.measureMemory()
	delete(w.changes, last.slotKey)
}

// mergeTombstones joins the adjacent ones of a set that hides only records of the base.
func mergeTombstones(tombstones effects.TombstoneSet) (merged effects.TombstoneSet) {
	for _, tombstone := range tombstones {
		if count := len(merged); count > 0 && bytes.Equal(merged[count-1].Upper, tombstone.Lower) {
			merged[count-1].Upper = tombstone.Upper
		} else {
			merged = append(merged, effects.Tombstone{Lower: tombstone.Lower, Upper: tombstone.Upper, Sequence: 1})
		}
	}
	return merged
}

// halveWindow lowers upper, and leaves the changes from there on to a later window.
func (w *window) halveWindow() {
	w.sortChanges()
	keptCount := 0
	for w.byteCount = 0; keptCount < len(w.sorted)-1 && w.byteCount <= w.maxBytes/2; keptCount++ {
		w.byteCount += w.sorted[keptCount].measureMemory()
	}
	w.upper = w.sorted[keptCount].slotKey
	for _, dropped := range w.sorted[keptCount:] {
		delete(w.changes, dropped.slotKey)
	}
	maps.DeleteFunc(w.tombstones, func(id slot.ID, _ effects.TombstoneSet) bool { return id > getSlot(w.upper) })
	w.sorted = nil
}

// takeFirstChange returns a put whose key is valid until the next call, unless the key is deleted.
func (w *window) takeFirstChange() (put effects.Operation, isLive bool) {
	first := w.sorted[0]
	w.sorted, w.buffer = w.sorted[1:], append(w.buffer[:0], first.slotKey[slotPrefixBytes:]...)
	put = effects.Operation{Slot: getSlot(first.slotKey), Kind: effects.OperationPut, Key: w.buffer, Value: first.value}
	return put, first.sequence != 0 && !w.tombstones[put.Slot].IsDeletedAfter(put.Key, first.sequence)
}

// isReplaced reports whether the log has changed slotKey. All earlier changes have been taken.
func (w *window) isReplaced(slotKey []byte) bool {
	return len(w.sorted) > 0 && w.sorted[0].slotKey == string(slotKey) ||
		w.tombstones[getSlot(slotKey)].IsDeletedAfter(slotKey[slotPrefixBytes:], 0)
}
