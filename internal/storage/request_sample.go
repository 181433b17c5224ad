package storage

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxAccessesPerRequest keeps one large command from displacing the keys of all others.
const maxAccessesPerRequest = 32

// requestSample lists the keys that one request has recorded, so that each counts once, also if the
// request runs again.
type requestSample struct {
	isActive bool
	length   int
	hashes   [maxAccessesPerRequest]uint32
}

// BeginRequest precedes the first Begin of a request. The reads of a client's request enter the
// access summary, unless too many have lately.
func (t *Txn) BeginRequest(store *Store, isFromClient bool) {
	t.sample.isActive, t.sample.length = isFromClient && store.accesses.HasQuota(), 0
}

// recordAccess requires t.sample.isActive.
func (t *Txn) recordAccess(key []byte, hash uint64, isSeek bool) {
	sample := &t.sample
	if slices.Contains(sample.hashes[:sample.length], uint32(hash)) {
		return
	}
	sample.hashes[sample.length] = uint32(hash)
	sample.length++
	sample.isActive = sample.length < len(sample.hashes)
	t.overlay.store.accesses.RecordRead(t.slot, key, hash, isSeek)
}

// ReadSummaryPage is that of hotkeys.Tracker.
func (s *Store) ReadSummaryPage(slots *slot.Set, cursor uint) (page []byte, nextCursor uint) {
	return s.accesses.ReadSummaryPage(slots, cursor)
}
