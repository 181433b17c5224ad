// Package keyevents retains the events of a shard's latest log entries, for keyspace notifications and broadcast tracking.
// Each replica fills its buffer as it applies, so a reader continues on the next leader.
package keyevents

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/hlc"
)

const (
	retentionDuration  = 20 * time.Second
	maxBufferBytes     = 16 << 20
	entryOverheadBytes = 64
)

// Entry holds the events of one log entry, for keyspace.IterateEvents. It is never modified.
type Entry struct {
	Timestamp hlc.Timestamp
	Events    []byte
	// Flags were set when the entry was applied.
	Flags catalog.NotificationFlags
}

// Buffer is safe for concurrent use. The zero value is empty.
type Buffer struct {
	mutex     sync.Mutex
	entries   []Entry
	byteCount int
	// The buffer holds all events in (droppedThrough, appliedThrough].
	droppedThrough, appliedThrough hlc.Timestamp
	// added is nil unless a reader waits.
	added chan struct{}
}

// Reset follows the loading of a store whose last entry has timestamp.
func (b *Buffer) Reset(timestamp hlc.Timestamp) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.entries, b.byteCount, b.droppedThrough, b.appliedThrough = nil, 0, timestamp, timestamp
}

// AddEntry follows the apply of each entry, also of one without events.
func (b *Buffer) AddEntry(entry Entry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.appliedThrough = entry.Timestamp
	if len(entry.Events) > 0 {
		b.entries, b.byteCount = append(b.entries, entry), b.byteCount+cap(entry.Events)+entryOverheadBytes
		b.wakeLocked()
	}
	for len(b.entries) > 0 && (b.byteCount > maxBufferBytes || entry.Timestamp.GetDurationSince(b.entries[0].Timestamp) > retentionDuration) {
		b.droppedThrough, b.byteCount = b.entries[0].Timestamp, b.byteCount-cap(b.entries[0].Events)-entryOverheadBytes
		b.entries[0], b.entries = Entry{}, b.entries[1:]
	}
}

// WakeReaders follows a change of the shard's slots.
func (b *Buffer) WakeReaders() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.wakeLocked()
}

func (b *Buffer) wakeLocked() {
	if b.added != nil {
		close(b.added)
		b.added = nil
	}
}

// Page is the result of ReadPage.
type Page struct {
	Entries []Entry
	// Through is the next cursor. HasGap means that events after the given one have been dropped.
	Through hlc.Timestamp
	HasGap  bool
	// Added is closed once the buffer has events after Through, and by WakeReaders.
	Added <-chan struct{}
}

// ReadPage returns up to maxCount entries after cursor.
func (b *Buffer) ReadPage(cursor hlc.Timestamp, maxCount int) Page {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entries := b.entries[sort.Search(len(b.entries), func(index int) bool { return b.entries[index].Timestamp > cursor }):]
	page := Page{Entries: slices.Clone(entries[:min(len(entries), maxCount)]), Through: max(cursor, b.appliedThrough), HasGap: cursor < b.droppedThrough}
	if b.added == nil {
		b.added = make(chan struct{})
	}
	if page.Added = b.added; len(entries) > maxCount {
		closed := make(chan struct{})
		close(closed)
		page.Through, page.Added = entries[maxCount-1].Timestamp, closed
	}
	return page
}

// GetAppliedTimestamp returns the cursor that precedes all future events.
func (b *Buffer) GetAppliedTimestamp() hlc.Timestamp {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.appliedThrough
}
