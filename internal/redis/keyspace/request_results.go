package keyspace

import (
	"encoding/binary"
	"sync/atomic"
)

// The result of a request with an identity is stored in its slot, under its deadline and identity. So it migrates with the
// effects, and one range deletion removes a generation of results. The lock of the request's first key guards it.

const (
	// RequestRetentionMillis is the least time for which a result outlasts the deadline of its request.
	RequestRetentionMillis = 30_000
	// RequestGenerationMillis is the span of deadlines that one sweep of a busy slot deletes.
	RequestGenerationMillis = 60_000
)

var (
	requestBoundsKey = []byte{requestPrefix, 'b'}
	firstResultKey   = appendResultKey(nil, 0, nil)
)

// requestBounds says that the slot holds every result with a deadline in [horizonMillis, endMillis), and none with a later one.
type requestBounds struct{ horizonMillis, endMillis int64 }

// cachedRequestBounds is the part of SlotCounters that holds requestBounds. Its values only grow.
type cachedRequestBounds struct {
	horizonMillis, endMillis atomic.Int64
	// exactEndMillis is endMillis without the rounding of the results since the slot was loaded. Deadlines mostly grow, so it
	// saves most first attempts their lookup.
	exactEndMillis atomic.Int64
}

func (c *cachedRequestBounds) load() requestBounds {
	return requestBounds{c.horizonMillis.Load(), c.endMillis.Load()}
}

func (c *cachedRequestBounds) store(bounds requestBounds) {
	c.horizonMillis.Store(bounds.horizonMillis)
	c.endMillis.Store(bounds.endMillis)
}

func decodeRequestBounds(encoded []byte, exists bool) requestBounds {
	if !exists {
		return requestBounds{}
	}
	return requestBounds{int64(binary.BigEndian.Uint64(encoded)), int64(binary.BigEndian.Uint64(encoded[8:]))}
}

func appendResultKey(dst []byte, deadlineMillis int64, identity []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, requestPrefix, 'r'), uint64(deadlineMillis)), identity...)
}

// LookupRequestResult returns what StoreRequestResult has stored. Without a result, isForgotten reports that one may have been deleted.
func (t *Transaction) LookupRequestResult(deadlineMillis int64, identity []byte) (result []byte, isForgotten bool) {
	if deadlineMillis < t.Counters.requestBounds.exactEndMillis.Load() {
		t.keyBuffer = appendResultKey(t.keyBuffer[:0], deadlineMillis, identity)
		// Unlike Get, GetPrefix keeps the absent key out of the cache.
		if result, exists := t.Txn.GetPrefix(t.keyBuffer, MaxEffectBytes); exists {
			return result, false
		}
	}
	// The horizon rises before the deletion is visible, so it must be read after the result.
	return nil, deadlineMillis < t.Counters.requestBounds.horizonMillis.Load()
}

// StoreRequestResult stores the concatenation of head and tail, which must not be empty. It needs clusterversion.RequestIdentities.
func (t *Transaction) StoreRequestResult(deadlineMillis int64, identity, head, tail []byte) {
	t.keyBuffer = appendResultKey(t.keyBuffer[:0], deadlineMillis, identity)
	t.Txn.PutParts(t.keyBuffer, head, tail)
	t.changes.requestBounds.endMillis = deadlineMillis + 1
}

// commitRequestBounds is the part of Commit that precedes the submission of the effects.
func (t *Transaction) commitRequestBounds() {
	changed := t.changes.requestBounds
	if changed == (requestBounds{}) {
		return
	}
	cached := &t.Counters.requestBounds
	cached.exactEndMillis.Store(max(cached.exactEndMillis.Load(), changed.endMillis))
	// The stored bound is rounded up, so that it changes only once in a generation.
	endMillis := (changed.endMillis + RequestGenerationMillis - 1) / RequestGenerationMillis * RequestGenerationMillis
	previous := cached.load()
	bounds := requestBounds{max(previous.horizonMillis, changed.horizonMillis), max(previous.endMillis, endMillis)}
	if bounds == previous {
		return
	}
	t.valueBuffer = binary.BigEndian.AppendUint64(t.valueBuffer[:0], uint64(bounds.horizonMillis))
	t.valueBuffer = binary.BigEndian.AppendUint64(t.valueBuffer, uint64(bounds.endMillis))
	t.Txn.Put(requestBoundsKey, t.valueBuffer)
	cached.store(bounds)
	if bounds.endMillis != previous.endMillis {
		// A distant deadline must not postpone the first sweep, because the earlier deadlines that follow it request none.
		t.Counters.RequestSweep(min(bounds.endMillis, t.NowMillis+2*RequestGenerationMillis) + RequestRetentionMillis)
	}
}

// findSweepTime returns when deleteOldResults is due, or 0 if the slot holds no result.
func (b requestBounds) findSweepTime() (atMillis int64) {
	if b.endMillis <= b.horizonMillis {
		return 0
	}
	return min(b.endMillis, b.horizonMillis+RequestGenerationMillis) + RequestRetentionMillis
}

// deleteOldResults never raises the horizon above the stored results, so a clock that is far ahead refuses no later deadline.
func (t *Transaction) deleteOldResults() {
	horizonMillis := min(t.NowMillis-RequestRetentionMillis, t.Counters.requestBounds.endMillis.Load())
	t.Txn.DeleteRange(firstResultKey, appendResultKey(nil, horizonMillis, nil))
	t.changes.requestBounds.horizonMillis = horizonMillis
}

// sweepRequestResults follows findWork, which has loaded counters.
func (s *Sweeper) sweepRequestResults(counters *SlotCounters) {
	if atMillis := counters.requestBounds.load().findSweepTime(); atMillis != 0 && atMillis <= s.transaction.NowMillis {
		s.runStep(nil, s.transaction.deleteOldResults)
	}
	if atMillis := counters.requestBounds.load().findSweepTime(); atMillis != 0 {
		counters.RequestSweep(atMillis)
	}
}
