package storage

import (
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// layerCursor is the cursor over a capturedLayer.
type layerCursor struct {
	arena     *records.Arena
	slotMutex *sync.Mutex
	captured  *capturedLayer
	filter    keyFilter

	order   *layerOrder // nil before the first seek
	current records.Record
	value   []byte

	// readAhead holds the handles that follow current in the direction of
	// isReadingForward, so that most steps need no search. A record added to the
	// index meanwhile is newer than the capture, and so may be missed.
	readAhead        []uint64
	readAheadIndex   int
	isReadingForward bool
}

// The read-ahead grows between these sizes, so that a short scan stays cheap.
const (
	minReadAhead = 16
	maxReadAhead = 256
)

func (c *layerCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	c.readAhead, c.readAheadIndex = c.readAhead[:0], 0
	if c.order == nil {
		if c.captured.isEmptyFor(c.filter) {
			return nil, false
		}
		c.order = c.captured.updateOrder(c.arena, c.filter)
	}
	c.order.mutex.Lock()
	handle, isFound := c.order.index.seek(target, mode)
	c.order.mutex.Unlock()
	if !isFound {
		return nil, false
	}
	c.current = c.arena.GetRecord(records.Address(handle))
	return c.current.GetKey(), true
}

func (c *layerCursor) step(isForward bool) ([]byte, bool) {
	if c.readAheadIndex == len(c.readAhead) || c.isReadingForward != isForward {
		count := min(max(4*len(c.readAhead), minReadAhead), maxReadAhead)
		c.order.mutex.Lock()
		c.readAhead = c.order.index.appendAdjacent(slices.Grow(c.readAhead[:0], count), c.current.GetKey(), isForward, count)
		c.order.mutex.Unlock()
		if c.readAheadIndex, c.isReadingForward = 0, isForward; len(c.readAhead) == 0 {
			return nil, false
		}
	}
	c.current = c.arena.GetRecord(records.Address(c.readAhead[c.readAheadIndex]))
	c.readAheadIndex++
	return c.current.GetKey(), true
}

// loadValue copies the value, because apply may overwrite it in place.
func (c *layerCursor) loadValue() ([]byte, bool) {
	c.slotMutex.Lock()
	defer c.slotMutex.Unlock()
	if !c.current.IsLive(c.captured.tombstones) {
		return nil, false
	}
	c.value = append(c.value[:0], c.current.GetValue()...)
	return c.value, true
}

func (c *layerCursor) getTombstones() effects.TombstoneSet { return c.captured.tombstones }
