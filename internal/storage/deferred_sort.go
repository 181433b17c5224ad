package storage

// minDeferredSortCount is the number of records whose sort takes some tens of milliseconds.
const minDeferredSortCount = 1 << 16

// SortScheduler is a Scheduler whose caller can release its locks while many records are sorted.
type SortScheduler interface {
	// DeferSort reports whether the Txn aborts. The caller then runs sortRecords before Txn.End.
	DeferSort(recordCount int64, sortRecords func()) bool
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
		recordCount := captured.measureLongSort(filter)
		if recordCount > 0 && scheduler.DeferSort(recordCount, func() { captured.updateOrder(t.applied.store.cache.arena, filter) }) {
			t.Abort()
		}
	}
}

// measureLongSort returns the records of the sort that an iterator with filter would run or wait for, or 0 if they are few.
func (c *capturedLayer) measureLongSort(filter keyFilter) (recordCount int64) {
	if c.countRecords() < minDeferredSortCount {
		return 0
	}
	if _, start := c.findSortStart(filter); c.countRecords()-start < minDeferredSortCount {
		return 0
	}
	if recordCount = c.countUnorderedRecords(filter); recordCount < minDeferredSortCount {
		return 0
	}
	return recordCount
}
