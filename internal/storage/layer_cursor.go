package storage

import (
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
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
	// copies are the values of current and of the next handles of readAhead, in copyBuffer. They are nil for deleted keys.
	copies     [][]byte
	copyIndex  int
	copyBuffer []byte
	stepCount  int // since the last seek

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
	// maxCopiedBytes ends the values that are copied under one lock.
	maxCopiedBytes = 2 << 10
)

func (c *layerCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	c.readAhead, c.readAheadIndex, c.copies, c.stepCount = c.readAhead[:0], 0, c.copies[:0], 0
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
		if c.readAheadIndex, c.isReadingForward, c.copies = 0, isForward, c.copies[:0]; len(c.readAhead) == 0 {
			return nil, false
		}
	}
	c.current = c.arena.GetRecord(records.Address(c.readAhead[c.readAheadIndex]))
	c.readAheadIndex++
	c.copyIndex++
	c.stepCount++
	return c.current.GetKey(), true
}

// loadValue copies the value, because apply may overwrite it in place.
func (c *layerCursor) loadValue() ([]byte, bool) {
	if c.stepCount < minReadAhead {
		c.slotMutex.Lock()
		defer c.slotMutex.Unlock()
		c.copyBuffer = c.copyBuffer[:0]
		value := c.copyValue(c.current)
		return value, value != nil
	}
	if c.copyIndex >= len(c.copies) {
		c.copyValues()
	}
	return c.copies[c.copyIndex], c.copies[c.copyIndex] != nil
}

func (c *layerCursor) copyValues() {
	following := c.readAhead[c.readAheadIndex:min(len(c.readAhead), c.readAheadIndex+c.stepCount/4)]
	c.slotMutex.Lock()
	defer c.slotMutex.Unlock()
	c.copyIndex, c.copyBuffer = 0, c.copyBuffer[:0]
	c.copies = append(c.copies[:0], c.copyValue(c.current))
	for i := 0; i < len(following) && len(c.copyBuffer) < maxCopiedBytes; i++ {
		if ahead := c.readAheadIndex + i + PrefetchGroupLength; ahead < len(c.readAhead) {
			prefetch.LoadBytes(c.arena.GetRecordPrefix(records.Address(c.readAhead[ahead]), keyPrefetchBytes))
		}
		c.copies = append(c.copies, c.copyValue(c.arena.GetRecord(records.Address(following[i]))))
	}
}

// copyValue returns nil for a deleted key. It requires slotMutex.
func (c *layerCursor) copyValue(r records.Record) []byte {
	if !r.IsLive(c.captured.tombstones) {
		return nil
	}
	start := len(c.copyBuffer)
	if c.copyBuffer = append(c.copyBuffer, r.GetValue()...); c.copyBuffer == nil {
		return []byte{}
	}
	return c.copyBuffer[start:]
}

func (c *layerCursor) getTombstones() effects.TombstoneSet { return c.captured.tombstones }
