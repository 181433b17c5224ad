package storage

import (
	"bytes"
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// minLargeEntryBytes is the size from which a View needs a share of viewLimiter.largeEntries for an entry.
	minLargeEntryBytes = 128 << 10
	// The memory budget, divided by these, gives the capacities of a viewLimiter.
	largeEntryDivisor  = 8
	bytesPerViewReader = 128 << 20
	minViewReaderCount = 2
	// iteratorsPerTurn bounds the time for which a part that yields little output is a reader.
	iteratorsPerTurn = 16
)

// viewLimiter bounds the memory of all running calls of View.ReadPart. The size of an entry is known only
// once its block is loaded, so readers bounds those blocks. No holder of readers waits for largeEntries.
type viewLimiter struct {
	readers, largeEntries *semaphore.Weighted
	largeEntryBytes       int64
}

func newViewLimiter(budgetBytes int64) viewLimiter {
	largeEntryBytes := budgetBytes / largeEntryDivisor
	return viewLimiter{
		readers:      semaphore.NewWeighted(max(budgetBytes/bytesPerViewReader, minViewReaderCount)),
		largeEntries: semaphore.NewWeighted(largeEntryBytes), largeEntryBytes: largeEntryBytes,
	}
}

// viewPart is the state of one call of View.ReadPart.
type viewPart struct {
	limiter                        *viewLimiter
	disk                           *diskVersion
	shareBytes                     int64
	iteratorCount, largestKeyBytes int
}

// ReadPart calls read, which uses v and closes its iterators, and then retain, which accounts for the
// copies that outlast the call. Other Views wait for both, so neither may wait for a client.
func (v *View) ReadPart(read func(), retain func(largestKeyBytes int)) {
	part := &viewPart{limiter: &v.store.views, disk: v.waitForDiskVersion()}
	v.part = part
	defer func() {
		v.part = nil
		part.limiter.largeEntries.Release(part.shareBytes)
	}()
	func() {
		part.acquireReader()
		defer part.releaseReader()
		read()
	}()
	retain(part.largestKeyBytes)
}

// HasReadLargeEntry reports whether reader is a View whose current part has read an entry that the caller
// must not keep in a buffer.
func HasReadLargeEntry(reader Reader) bool {
	view, isView := reader.(*View)
	return isView && view.part != nil && view.part.shareBytes > 0
}

func (p *viewPart) acquireReader() {
	_ = p.limiter.readers.Acquire(context.Background(), 1) // Only the end of the context fails it.
}

func (p *viewPart) releaseReader() {
	p.disk.closeIdleIterator()
	p.limiter.readers.Release(1)
}

func (p *viewPart) countIterator() {
	if p.iteratorCount++; p.iteratorCount%iteratorsPerTurn == 0 {
		p.releaseReader()
		p.acquireReader()
	}
}

// admitEntry acquires the share of the current entry of it. If it had to wait, it has released the entry's
// block, and it must seek again.
func (p *viewPart) admitEntry(it *Iterator) (hasWaited bool) {
	entryBytes := len(it.key) + len(it.value)
	if entryBytes < minLargeEntryBytes {
		return false
	}
	p.largestKeyBytes = max(p.largestKeyBytes, len(it.key))
	shares, shareBytes := p.limiter.largeEntries, min(int64(readCopyCount*entryBytes), p.limiter.largeEntryBytes)
	if shareBytes <= p.shareBytes {
		return false
	}
	if hasWaited = !shares.TryAcquire(shareBytes - p.shareBytes); hasWaited {
		it.disk.close()
		it.value = nil
		for i := range it.inputs {
			it.inputs[i].key = nil
		}
		p.releaseReader()
		shares.Release(p.shareBytes)
		_ = shares.Acquire(context.Background(), shareBytes) // Only the end of the context fails it.
		p.acquireReader()
	}
	p.shareBytes = shareBytes
	return hasWaited
}

// seekCurrentKey positions the inputs again, in the current direction.
func (it *Iterator) seekCurrentKey() bool {
	key := bytes.Clone(it.key)
	if it.isForward {
		return it.seek(key, seekAtOrAfter)
	}
	return it.seek(append(key, 0), seekBefore)
}
