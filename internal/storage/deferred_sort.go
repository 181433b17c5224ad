package storage

// minDeferredSortCount is the number of records whose sort takes some tens of milliseconds.
const minDeferredSortCount = 1 << 16

// SortScheduler is a Scheduler whose caller can release its locks while many records are sorted.
type SortScheduler interface {
	// DeferSort reports whether the Txn aborts. The caller then runs sortRecords before Txn.End.
	DeferSort(sortRecords func()) bool
}

// admitSort precedes the creation of an iterator over [lower, upper).
func (t *Txn) admitSort(lower, upper []byte) {
	scheduler, canDefer := t.Scheduler.(SortScheduler)
	if !canDefer {
		return
	}
	t.applied.captureLayers()
	for i := range t.applied.layers {
		captured, filter := &t.applied.layers[i], chooseKeyFilter(lower, upper)
		if captured.needsLongSort(filter) && scheduler.DeferSort(func() { captured.updateOrder(t.applied.store.cache.arena, filter) }) {
			t.Abort()
		}
	}
}

// needsLongSort reports whether an iterator with filter would run, or wait for, a sort of many records.
func (c *capturedLayer) needsLongSort(filter keyFilter) bool {
	if c.countRecords() < minDeferredSortCount {
		return false
	}
	_, start := c.findSortStart(filter)
	return c.countRecords()-start >= minDeferredSortCount && c.countUnorderedRecords(filter) >= minDeferredSortCount
}
