package storage

import "slices"

const (
	// scansPerSort is about how many records can be filtered by tag in the time that one is sorted.
	scansPerSort    = 256
	maxNarrowOrders = 8
)

// layerOrder is the ordered index of the keys of a layer that filter accepts. An iterator builds
// it, and later iterators extend it, so a slot that is never iterated pays nothing.
type layerOrder struct {
	filter      keyFilter
	index       *orderedIndex
	recordCount int // the records of the layer that index reflects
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
// and reading many does not filter the layer for each. The caller holds orderMutex.
func (c *capturedLayer) chooseOrder(filter keyFilter) keyFilter {
	if !filter.isNarrow() {
		return filter
	}
	scanCount := c.layer.narrowScanCount + c.countRecords() - c.layer.getOrderedCount(filter)
	if backlog := c.countRecords() - c.layer.getOrderedCount(filter.widen()); backlog*scansPerSort <= max(scanCount, 0) {
		return filter.widen()
	}
	return filter
}

// countUnorderedRecords returns the number of records that updateOrder would sort.
func (c *capturedLayer) countUnorderedRecords(filter keyFilter) (count int64) {
	c.layer.orderMutex.Lock()
	defer c.layer.orderMutex.Unlock()
	filter = c.chooseOrder(filter)
	for range c.selectRecords(c.layer.getOrderedCount(filter), filter) {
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

// updateOrder returns an index that covers the captured records that filter accepts. The caller
// holds orderMutex.
func (c *capturedLayer) updateOrder(a *arena, filter keyFilter) *orderedIndex {
	filter = c.chooseOrder(filter)
	order := c.layer.findOrder(filter)
	if order == nil {
		order = c.layer.addOrder(a, filter)
	}
	addedCount := c.countRecords() - order.recordCount
	if addedCount <= 0 {
		return order.index
	}
	var buffer [16]sortedRecord
	for _, newest := range c.sortRecords(a, buffer[:], order.recordCount, filter) {
		order.index.insert(uint64(newest.address))
	}
	order.recordCount = c.countRecords()
	if filter.isNarrow() {
		c.layer.narrowScanCount += addedCount
	} else {
		c.layer.narrowScanCount = max(c.layer.narrowScanCount-addedCount*scansPerSort, 0)
		c.layer.orders = slices.DeleteFunc(c.layer.orders, func(other *layerOrder) bool {
			return other.filter.isNarrow() && other.filter.widen() == filter
		})
	}
	return order.index
}

// addOrder adds an empty order, and drops the oldest narrow one beyond maxNarrowOrders.
func (l *layer) addOrder(a *arena, filter keyFilter) *layerOrder {
	order := &layerOrder{filter: filter, index: newOrderedIndex(func(handle uint64) []byte { return a.getRecord(address(handle)).getKey() })}
	l.orders = append(l.orders, order)
	narrowCount := 0
	for i, candidate := range slices.Backward(l.orders) {
		if !candidate.filter.isNarrow() {
			continue
		}
		if narrowCount++; narrowCount > maxNarrowOrders {
			l.narrowScanCount += candidate.index.tree.Len() * scansPerSort
			l.orders = slices.Delete(l.orders, i, i+1)
			break
		}
	}
	return order
}
