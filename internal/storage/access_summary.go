package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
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

// access is a key that requests have read count times lately.
type access struct {
	key   []byte
	slot  slot.ID
	count uint16
	// isSeek is true if key is a position, at or before the record that was read.
	isSeek bool
}

func compareAccesses(a, b access) int {
	if a.slot != b.slot {
		return cmp.Compare(a.slot, b.slot)
	}
	return bytes.Compare(a.key, b.key)
}

// AccessSummary describes what the requests on another replica read. Store.Warm loads it.
type AccessSummary struct{ accesses []access }

// ReadSummaryPage returns a part of the recent reads of slots. The first page has cursor 0, and the
// last one returns nextCursor 0.
func (s *Store) ReadSummaryPage(slots *slot.Set, cursor uint) (page []byte, nextCursor uint) {
	for ; cursor < accessStripeCount; cursor++ {
		if len(page) >= minSummaryPageBytes {
			return page, cursor
		}
		page = s.accesses.stripes[cursor].appendAccesses(page, slots)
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
func (s *AccessSummary) AddPage(page []byte) error {
	for len(page) > 0 {
		if len(page) < accessHeaderBytes || len(page) < accessHeaderBytes+int(page[5]) {
			return fmt.Errorf("the access summary ends with an incomplete entry of %d bytes", len(page))
		}
		end := accessHeaderBytes + int(page[5])
		added := access{
			key: page[accessHeaderBytes:end:end], slot: slot.ID(binary.BigEndian.Uint16(page)),
			count: binary.BigEndian.Uint16(page[2:]), isSeek: page[4] == 1,
		}
		if added.slot >= slot.Count {
			return fmt.Errorf("the access summary names slot %d, expected a slot below %d", added.slot, slot.Count)
		}
		if len(s.accesses) == maxAccessCount {
			return fmt.Errorf("the access summary has more than %d entries", maxAccessCount)
		}
		s.accesses, page = append(s.accesses, added), page[end:]
	}
	return nil
}
