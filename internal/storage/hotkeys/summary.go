package hotkeys

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A page of an access summary is a sequence of accesses, each a big-endian slot (2 bytes) and count
// (2), a byte that is 1 for a seek, the length of the key (1) and the key. It is never stored, and the
// peer protocol versions it.
const (
	accessHeaderBytes = 6
	// minSummaryPageBytes keeps a page from occupying a link for more than a few milliseconds.
	minSummaryPageBytes = 64 << 10
)

// Access is a key that requests have read Count times lately.
type Access struct {
	Key   []byte
	Slot  slot.ID
	Count uint16
	// IsSeek is true if Key is a position, at or before the record that was read.
	IsSeek bool
}

// Summary describes what the requests on another replica read. Store.Warm loads it.
type Summary struct{ accesses []Access }

// ReadSummaryPage returns a part of the recent reads of slots. The first page has cursor 0, and the
// last one returns nextCursor 0.
func (t *Tracker) ReadSummaryPage(slots *slot.Set, cursor uint) (page []byte, nextCursor uint) {
	for ; cursor < accessStripeCount; cursor++ {
		if len(page) >= minSummaryPageBytes {
			return page, cursor
		}
		page = t.stripes[cursor].appendAccesses(page, slots)
	}
	return page, 0
}

func (s *accessStripe) appendAccesses(page []byte, slots *slot.Set) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page = slices.Grow(page, len(s.entries)*accessEntryBytes)
	for index := range s.entries {
		entry, count := &s.entries[index], s.counters[index].count
		if count == 0 || !slots.Contains(entry.slot) {
			continue
		}
		var seekFlag byte
		if entry.isSeek {
			seekFlag = 1
		}
		page = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(page, uint16(entry.slot)), count)
		page = append(append(page, seekFlag, entry.keyLength), entry.getKey()...)
	}
	return page
}

// AddPage adds a result of ReadSummaryPage, and keeps page.
func (s *Summary) AddPage(page []byte) error {
	for len(page) > 0 {
		if len(page) < accessHeaderBytes || len(page) < accessHeaderBytes+int(page[5]) {
			return fmt.Errorf("the access summary ends with an incomplete entry of %d bytes", len(page))
		}
		end := accessHeaderBytes + int(page[5])
		added := Access{
			Key: page[accessHeaderBytes:end:end], Slot: slot.ID(binary.BigEndian.Uint16(page)),
			Count: binary.BigEndian.Uint16(page[2:]), IsSeek: page[4] == 1,
		}
		if added.Slot >= slot.Count {
			return fmt.Errorf("the access summary names slot %d, expected a slot below %d", added.Slot, slot.Count)
		}
		if len(s.accesses) == maxAccessCount {
			return fmt.Errorf("the access summary has more than %d entries", maxAccessCount)
		}
		s.accesses, page = append(s.accesses, added), page[end:]
	}
	return nil
}

// Partition returns the keys that were read repeatedly, the busiest first, and the others in key order.
func (s *Summary) Partition() (repeated, sampled []Access) {
	slices.SortFunc(s.accesses, func(a, b Access) int { return cmp.Or(cmp.Compare(a.Slot, b.Slot), bytes.Compare(a.Key, b.Key)) })
	for _, a := range s.accesses {
		if a.Count > 1 {
			repeated = append(repeated, a)
		} else {
			sampled = append(sampled, a)
		}
	}
	// Keys of similar frequency stay in key order, so that neighbors share a block read.
	slices.SortStableFunc(repeated, func(a, b Access) int { return cmp.Compare(bits.Len16(b.Count), bits.Len16(a.Count)) })
	return repeated, sampled
}
