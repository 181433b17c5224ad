package raftlog

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// getPlaceholderRegion returns inaccessible address space. A slice of it stands for the data of an
// entry that is only on disk: it has the right length for Raft's flow control, uses no memory, and
// faults if anything reads it.
var getPlaceholderRegion = sync.OnceValue(func() []byte {
	region, err := unix.Mmap(-1, 0, MaxEntryBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Errorf("reserve %d bytes of address space: %w", MaxEntryBytes, err))
	}
	return region
})

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.GetData()) > 0 && &entry.Data[0] == &getPlaceholderRegion()[0]
}

// NeedsLoad reports whether entries has a placeholder.
func NeedsLoad(entries []*raftpb.Entry) bool { return slices.ContainsFunc(entries, isPlaceholder) }

// Entries implements raft.Storage without I/O, so that a lagging follower never stalls the Raft
// state machine. Entries outside the tail cache are placeholders: call Load before using their data.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case low <= l.index.base.Index:
		return nil, raft.ErrCompacted
	case high > l.index.getLastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	for index := low; index < high; index++ {
		stored := l.index.getLocation(index)
		byteCount += uint64(stored.getEndAddress() - stored.address)
		if byteCount > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, l.getEntry(index))
	}
	return entries, nil
}

func (l *Log) getEntry(index uint64) *raftpb.Entry {
	if entry := l.cache.findEntry(index); entry != nil {
		return entry
	}
	stored := l.index.getLocation(index)
	var data []byte
	if stored.dataBytes > 0 {
		data = getPlaceholderRegion()[:stored.dataBytes]
	}
	return NewEntry(Position{Term: l.index.getTerm(index), Index: index}, raftpb.EntryType(stored.entryType), data)
}

// ListConfigurationEntries returns the configuration changes after index, possibly as placeholders.
func (l *Log) ListConfigurationEntries(index uint64) (entries []*raftpb.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for next := max(index, l.index.base.Index) + 1; next <= l.index.getLastIndex(); next++ {
		if raftpb.EntryType(l.index.getLocation(next).entryType) != raftpb.EntryNormal {
			entries = append(entries, l.getEntry(next))
		}
	}
	return entries
}

// Load returns entries with every placeholder replaced by the stored entry. It returns
// raft.ErrCompacted if one has been truncated or overwritten since.
func (l *Log) Load(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	return l.LoadInto(&ReadBuffer{}, entries)
}

// ReadBuffer is memory that successive reads of the log reuse. Its zero value is ready.
type ReadBuffer struct{ aligned []byte }

// LoadInto is Load for a caller that is done with the result before it passes buffer again.
func (l *Log) LoadInto(buffer *ReadBuffer, entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if !NeedsLoad(entries) {
		return entries, nil
	}
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	loaded := slices.Clone(entries)
	for remaining := loaded; len(remaining) > 0; {
		if !isPlaceholder(remaining[0]) {
			remaining = remaining[1:]
			continue
		}
		source, locations := l.locateRun(remaining)
		if len(locations) == 0 {
			return nil, raft.ErrCompacted
		}
		if err := readRun(buffer, source, locations, remaining); err != nil {
			return nil, fmt.Errorf("read from entry %d in %s: %w", remaining[0].GetIndex(),
				l.files.getPath(formatSegmentName(source.header.sequence)), err)
		}
		remaining, buffer = remaining[len(locations):], &ReadBuffer{}
	}
	return loaded, nil
}

// locateRun finds the longest prefix of entries that is consecutive and stored in one segment.
func (l *Log) locateRun(entries []*raftpb.Entry) (source *segment, locations []location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, entry := range entries {
		index := entry.GetIndex()
		if index != entries[0].GetIndex()+uint64(i) || !isPlaceholder(entry) ||
			index <= l.index.base.Index || index > l.index.getLastIndex() || l.index.getTerm(index) != entry.GetTerm() {
			break
		}
		stored := l.index.getLocation(index)
		if source == nil {
			source = l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].getEndAddress() > stored.address })]
		}
		if stored.address >= source.getEndAddress() {
			break
		}
		locations = append(locations, stored)
	}
	return source, locations
}

// readRun replaces the first len(locations) entries, with one read.
func readRun(reused *ReadBuffer, source *segment, locations []location, entries []*raftpb.Entry) error {
	// Direct I/O reads whole blocks. A segment's address need not be aligned, but its offsets are.
	offset := (locations[0].address - source.address) / blockBytes * blockBytes
	start := source.address + offset
	requiredBytes := locations[len(locations)-1].getEndAddress() - start
	byteCount := int(roundUpToBlock(requiredBytes))
	if cap(reused.aligned) < byteCount {
		reused.aligned = allocateAligned(byteCount)
	}
	buffer := reused.aligned[:byteCount]
	if count, err := source.file.ReadAt(buffer, offset); int64(count) < requiredBytes {
		return err
	}
	for i, stored := range locations {
		kind, payload, err := decodeRecord(buffer[stored.address-start:stored.getEndAddress()-start], source.header.salt)
		if err != nil {
			return err
		}
		position, entryType, data, err := decodeEntry(payload)
		if err != nil || kind != kindEntry || position != GetPosition(entries[i]) {
			return ErrCorrupt
		}
		entries[i] = NewEntry(position, entryType, data)
	}
	return nil
}
