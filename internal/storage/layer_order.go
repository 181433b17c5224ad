package storage

import (
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	// scansPerSort is about how many records can be filtered by tag in the time that one is sorted.
	scansPerSort    = 256
	maxNarrowOrders = 8
)

// layerOrder is the ordered index of the keys of a layer that filter accepts. An iterator builds
// it, and later iterators extend it, so a slot that is never iterated pays nothing.
type layerOrder struct {
	filter keyFilter
	// mutex guards index, so a sort delays only the readers of this order. It precedes layer.orderMutex.
	mutex sync.Mutex
	index *orderedIndex
	// recordCount is the number of the layer's records that index reflects. A change requires both mutexes.
	recordCount int
}

func (l *layer) findOrder(filter keyFilter) *layerOrder {
	for _, order := range l.orders {
		if order.filter == filter {
			return order
		}
	}
	return nil
}

// getOrderedCount returns the number of records that the order of filter reflects.
func (l *layer) getOrderedCount(filter keyFilter) int {
	if order := l.findOrder(filter); order != nil {
		return order.recordCount
	}
	return 0
}

// chooseOrder widens a narrow filter once narrow orders have cost as much as catching up the order
// of its first byte would. So reading one large value does not sort the other values of its slot,
// and reading many does not filter the layer for each. If catching up would be a long sort, the filter
// stays narrow and shouldExtendWide is true. The caller holds orderMutex.
func (c *capturedLayer) chooseOrder(filter keyFilter) (_ keyFilter, shouldExtendWide bool) {
	if !filter.isNarrow() {
		return filter, false
	}
	scanCount := c.layer.narrowScanCount + c.countRecords() - c.layer.getOrderedCount(filter)
	backlog := c.countRecords() - c.layer.getOrderedCount(filter.widen())
	isWideCheaper := backlog*scansPerSort <= max(scanCount, 0)
	if isWideCheaper && backlog < minDeferredSortCount {
		return filter.widen(), false
	}
	return filter, isWideCheaper
}

// findSortStart returns the filter of the order that updateOrder would extend, and its first missing ordinal.
func (c *capturedLayer) findSortStart(filter keyFilter) (_ keyFilter, start int) {
	c.layer.orderMutex.Lock()
	defer c.layer.orderMutex.Unlock()
	filter, _ = c.chooseOrder(filter)
	return filter, c.layer.getOrderedCount(filter)
}

// countUnorderedRecords returns the number of records that updateOrder would sort.
func (c *capturedLayer) countUnorderedRecords(filter keyFilter) (count int64) {
	filter, start := c.findSortStart(filter)
	for range c.selectRecords(start, filter) {
		count++
	}
	return count
}

// isEmptyFor reports whether the layer is short and has no record that filter accepts. The sweeper
// meets that in each slot, and empty orders would double the objects that the collector marks.
func (c *capturedLayer) isEmptyFor(filter keyFilter) bool {
	if c.countRecords() > scansPerSort {
		return false
	}
	for range c.selectRecords(0, filter) {
		return false
	}
	return true
}

// updateOrder returns an order that covers the captured records that filter accepts.
func (c *capturedLayer) updateOrder(a *records.Arena, filter keyFilter) *layerOrder {
	var wide *layerOrder
	c.layer.orderMutex.Lock()
	filter, shouldExtendWide := c.chooseOrder(filter)
	order := c.layer.findOrAddOrder(a, filter)
	if shouldExtendWide {
		wide = c.layer.findOrAddOrder(a, filter.widen())
	}
	c.layer.orderMutex.Unlock()

	order.mutex.Lock()
	c.extendOrder(a, order, &c.layerContents)
	order.mutex.Unlock()
	if wide != nil && wide.mutex.TryLock() {
		// Each reader sorts one block, so none waits for the whole backlog of other values.
		if blockCount := wide.recordCount/listBlockLength + 1; blockCount <= len(c.fullBlocks) {
			c.extendOrder(a, wide, &layerContents{fullBlocks: c.fullBlocks[:blockCount]})
		}
		wide.mutex.Unlock()
	}
	return order
}

// extendOrder makes order reflect prefix, which is the start of the captured records. The caller holds order.mutex.
func (c *capturedLayer) extendOrder(a *records.Arena, order *layerOrder, prefix *layerContents) {
	addedCount := prefix.countRecords() - order.recordCount
	if addedCount <= 0 {
		return
	}
	var buffer [16]sortedRecord
	for _, newest := range prefix.sortRecords(a, buffer[:], order.recordCount, order.filter) {
		order.index.insert(uint64(newest.address))
	}
	c.layer.orderMutex.Lock()
	defer c.layer.orderMutex.Unlock()
	if order.recordCount += addedCount; order.filter.isNarrow() {
		c.layer.narrowScanCount += addedCount
		return
	}
	c.layer.narrowScanCount = max(c.layer.narrowScanCount-addedCount*scansPerSort, 0)
	if order.recordCount == c.countRecords() {
		c.layer.orders = slices.DeleteFunc(c.layer.orders, func(other *layerOrder) bool {
			return other.filter.isNarrow() && other.filter.widen() == order.filter
		})
	}
}

// findOrAddOrder drops the oldest narrow orders beyond maxNarrowOrders when it adds one. It keeps those
// that are in use, or that only a long sort could rebuild. The caller holds orderMutex.
func (l *layer) findOrAddOrder(a *records.Arena, filter keyFilter) *layerOrder {
	if order := l.findOrder(filter); order != nil {
		return order
	}
	order := &layerOrder{filter: filter, index: newOrderedIndex(func(handle uint64) []byte { return a.GetRecord(records.Address(handle)).GetKey() })}
	l.orders = append(l.orders, order)
	narrowCount := 0
	for i, candidate := range slices.Backward(l.orders) {
		if !candidate.filter.isNarrow() {
			continue
		}
		if narrowCount++; narrowCount > maxNarrowOrders && candidate.mutex.TryLock() {
			if keyCount := candidate.index.tree.Len(); keyCount < minDeferredSortCount {
				l.narrowScanCount += keyCount * scansPerSort
				l.orders = slices.Delete(l.orders, i, i+1)
			}
			candidate.mutex.Unlock()
		}
	}
	return order
}
