package raftlog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// location says where an entry is stored.
type location struct {
	// address is the offset of the record in the concatenation of all segments.
	address   int64
	dataBytes uint32
	entryType uint8
}

func (l location) getEndAddress() int64 {
	return l.address + framingBytes + entryPrefixBytes + int64(l.dataBytes)
}

// entryIndex maps the indexes after base to terms and locations, without I/O.
type entryIndex struct {
	base      Position
	locations []location
	// termStarts holds the first entry of each term after the term of base.
	termStarts []Position
}

func (x *entryIndex) getLastIndex() uint64 { return x.base.Index + uint64(len(x.locations)) }

func (x *entryIndex) getLastPosition() Position {
	return Position{Term: x.getTerm(x.getLastIndex()), Index: x.getLastIndex()}
}

func (x *entryIndex) getLocation(index uint64) location { return x.locations[index-x.base.Index-1] }

func (x *entryIndex) countTermStartsThrough(index uint64) int {
	return sort.Search(len(x.termStarts), func(i int) bool { return x.termStarts[i].Index > index })
}

// getTerm requires base.Index <= index <= getLastIndex().
func (x *entryIndex) getTerm(index uint64) uint64 {
	if count := x.countTermStartsThrough(index); count > 0 {
		return x.termStarts[count-1].Term
	}
	return x.base.Term
}

// addEntry replaces everything from position.Index on, which must be at most getLastIndex()+1.
func (x *entryIndex) addEntry(position Position, stored location) {
	if position.Index <= x.base.Index {
		// Recovery only: the entry overwrote one in a segment that has since been deleted.
		*x = entryIndex{base: position}
		return
	}
	x.locations = append(x.locations[:position.Index-x.base.Index-1], stored)
	x.termStarts = x.termStarts[:x.countTermStartsThrough(position.Index-1)]
	if x.getTerm(position.Index-1) != position.Term {
		x.termStarts = append(x.termStarts, position)
	}
}

// dropThrough makes index the base.
func (x *entryIndex) dropThrough(index uint64) {
	if index <= x.base.Index {
		return
	}
	*x = entryIndex{
		base:       Position{Term: x.getTerm(index), Index: index},
		locations:  slices.Clone(x.locations[index-x.base.Index:]),
		termStarts: slices.Clone(x.termStarts[x.countTermStartsThrough(index):]),
	}
}

// cachedEntryOverheadBytes approximates the memory of an entry apart from its data.
const cachedEntryOverheadBytes = 128

// tailCache holds a suffix of the log in memory.
type tailCache struct {
	entries   []*raftpb.Entry
	byteCount int
}

func (c *tailCache) findEntry(index uint64) *raftpb.Entry {
	if len(c.entries) == 0 || index < c.entries[0].GetIndex() {
		return nil
	}
	return c.entries[index-c.entries[0].GetIndex()]
}

func (c *tailCache) addEntry(entry *raftpb.Entry, maxBytes int) {
	for last := len(c.entries) - 1; last >= 0 && c.entries[last].GetIndex() >= entry.GetIndex(); last-- {
		c.releaseEntry(last)
		c.entries = c.entries[:last]
	}
	for len(c.entries) > 0 && c.byteCount+len(entry.GetData()) > maxBytes {
		c.evictOldest()
	}
	c.entries = append(c.entries, entry)
	c.byteCount += len(entry.GetData()) + cachedEntryOverheadBytes
}

func (c *tailCache) evictThrough(index uint64) {
	for len(c.entries) > 0 && c.entries[0].GetIndex() <= index {
		c.evictOldest()
	}
}

func (c *tailCache) evictOldest() {
	c.releaseEntry(0)
	c.entries = c.entries[1:]
}

func (c *tailCache) releaseEntry(i int) {
	c.byteCount -= len(c.entries[i].GetData()) + cachedEntryOverheadBytes
	c.entries[i] = nil
}
