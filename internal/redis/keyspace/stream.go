package keyspace

import (
	"bytes"
	"cmp"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
	"github.com/slotkv/slotkv/internal/storage"
)

// A stream is one ordered index, stored as a sorted set without member keys: packed, or a ranktree.Tree.
// The score of an element selects a section, and its member is a key followed by a value:
//
//	section         key              value
//	0               ID               size of the fields, then the fields unless they are external
//	-1              group name       group number, last delivered ID, read count
//	-3n+1           consumer name    seen time, active time      (of group number n)
//	-3n             ID               delivery time, delivery count, consumer name
//	-3n-1           consumer name, ID
//
// So every count is a difference of ranks, and removed elements leave no tombstones for a read to skip.
// Entries come last, where the tree appends without a search. The payload of the record starts with
// the header of appendHeader. See journal/streams.md.
const (
	entrySection = 0
	groupSection = -1

	// maxInlineFieldBytes bounds the fields that share a leaf, which each change of a neighbor writes
	// again. Larger ones are external: they have the storage key 'v' ID under the version.
	maxInlineFieldBytes = 256
	externalFieldSuffix = 'v'

	// maxBufferedStreamPages bounds the pages that are not yet charged as effects.
	maxBufferedStreamPages = 256
)

// Stream is an open stream. Changes take effect at Commit, and the caller must call Close.
type Stream struct {
	streamHeader

	storedHeader streamHeader
	index        SortedSet
	// wakesReaders is set by the changes that may end the wait of XREAD or XREADGROUP.
	wakesReaders bool
}

type streamHeader struct {
	// Summary is read-only, except for LastID, AddedCount and MaxDeletedID.
	stream.Summary

	lastGroupNumber int64
	// externalCount is the number of entries that were ever stored with external fields.
	externalCount int64
}

func (h *streamHeader) appendHeader(dst []byte) []byte {
	dst = stream.AppendInts(dst, h.Length, h.AddedCount, h.lastGroupNumber, h.externalCount)
	return h.MaxDeletedID.AppendKey(h.LastID.AppendKey(h.FirstID.AppendKey(dst)))
}

// OpenStream opens the stream at key, which is empty if the key does not exist.
func (t *Transaction) OpenStream(key []byte) (*Stream, error) {
	record, err := t.LookupTyped(key, TypeStream)
	if err != nil {
		return nil, err
	}
	return t.NewStream(record), nil
}

// NewStream opens a record that is a stream, does not exist, or will be rebuilt.
func (t *Transaction) NewStream(record Record) *Stream {
	s := &Stream{wakesReaders: record.Type != TypeStream}
	if record.Type == TypeStream {
		r := stream.Reader{Unread: record.Payload}
		s.Length, s.AddedCount, s.lastGroupNumber, s.externalCount = r.ReadInt(), r.ReadInt(), r.ReadInt(), r.ReadInt()
		s.FirstID, s.LastID, s.MaxDeletedID = r.ReadID(), r.ReadID(), r.ReadID()
		s.storedHeader, record.Payload = s.streamHeader, r.Unread
	}
	s.index.collection = t.newCollection(record, TypeStream)
	return s
}

// Exists reports whether the key existed when it was opened or last committed.
func (s *Stream) Exists() bool { return s.index.Exists() }

// Close releases the stream's buffers, and drops changes that were not committed.
func (s *Stream) Close() { s.index.Close() }

// StartRebuild empties the stream; see collection.StartRebuild.
func (s *Stream) StartRebuild(commitPart PartialCommitFunc) {
	s.streamHeader, s.wakesReaders = streamHeader{}, true
	s.index.StartRebuild(commitPart)
}

// CommitPartIfNeeded bounds the memory of a command that changes many elements; see SortedSet.CommitPartIfNeeded.
func (s *Stream) CommitPartIfNeeded() error {
	if tree := s.index.tree; tree != nil && tree.CountBufferedPages() > maxBufferedStreamPages {
		tree.Flush(s.index.transaction.Txn)
	}
	return s.index.CommitPartIfNeeded()
}

// Commit stores the changes. Unlike other collections, a stream exists without elements.
func (s *Stream) Commit() {
	index, t := &s.index, s.index.transaction
	if !index.isRecordDirty && s.streamHeader == s.storedHeader {
		return
	}
	index.commitTree()
	if index.isRebuilding && !index.IsPacked() {
		index.multiEntryWrite.Finish()
	}
	const maxHeaderBytes = 96
	packed := index.Payload
	index.Type, index.Payload = TypeStream, append(s.appendHeader(make([]byte, 0, maxHeaderBytes+len(packed))), packed...)
	if t.SaveWithoutWakeup(&index.Record); s.wakesReaders {
		t.markReady()
	}
	index.Payload, index.isRecordDirty, index.isRebuilding, s.storedHeader = packed, false, false, s.streamHeader
}

// getEntryRank converts the index of an entry to its rank among all elements.
func (s *Stream) getEntryRank(entryIndex int64) int64 { return s.index.Count - s.Length + entryIndex }

// CountEntriesBelow returns the index of the first entry from id on.
func (s *Stream) CountEntriesBelow(id stream.ID) int64 {
	switch {
	case s.Length == 0 || !s.FirstID.IsBelow(id):
		return 0
	case s.LastID.IsBelow(id):
		return s.Length
	}
	return s.countBelow(entrySection, id.AppendKey(nil)) - s.getEntryRank(0)
}

// CountEntriesThrough returns the index of the first entry after id.
func (s *Stream) CountEntriesThrough(id stream.ID) int64 {
	if next, exists := id.Increment(); exists {
		return s.CountEntriesBelow(next)
	}
	return s.Length
}

// GetEntryID returns the ID of the entry at entryIndex, and the size of its fields.
func (s *Stream) GetEntryID(entryIndex int64) (id stream.ID, fieldBytes int64) {
	r := stream.Reader{Unread: s.getElement(s.getEntryRank(entryIndex)).Member}
	return r.ReadID(), r.ReadInt()
}

// VisitEntryIDs is GetEntryID for a span of indexes. visit must not change the stream.
func (s *Stream) VisitEntryIDs(span ranktree.Span, visit func(id stream.ID, fieldBytes int64)) {
	s.index.Scan(ranktree.Span{Start: s.getEntryRank(span.Start), End: s.getEntryRank(span.End)}, false, func(element ranktree.Entry) bool {
		r := stream.Reader{Unread: element.Member}
		visit(r.ReadID(), r.ReadInt())
		return true
	})
}

// FindEntry returns the index of the entry id.
func (s *Stream) FindEntry(id stream.ID) (entryIndex int64, exists bool) {
	if entryIndex = s.CountEntriesBelow(id); entryIndex == s.Length {
		return entryIndex, false
	}
	foundID, _ := s.GetEntryID(entryIndex)
	return entryIndex, foundID == id
}

// HasExternalFields reports whether the entry at entryIndex is too large to share a leaf.
func (s *Stream) HasExternalFields(entryIndex int64) bool {
	_, fieldBytes := s.GetEntryID(entryIndex)
	return fieldBytes > maxInlineFieldBytes
}

// AppendEntry adds an entry whose id is above LastID.
func (s *Stream) AppendEntry(id stream.ID, fields stream.Fields) {
	const maxOverheadBytes = 32
	member := stream.AppendInts(id.AppendKey(make([]byte, 0, maxOverheadBytes+min(len(fields), maxInlineFieldBytes))), int64(len(fields)))
	if len(fields) <= maxInlineFieldBytes {
		member = append(member, fields...)
	} else {
		if s.index.IsPacked() {
			s.index.switchToTree()
		}
		s.index.transaction.Txn.Put(encodeExternalKey(s.index.Version, id), fields)
		s.externalCount++
	}
	s.index.Insert(ranktree.Entry{Score: entrySection, Member: member})
	if s.Length == 0 {
		s.FirstID = id
	}
	s.Length, s.AddedCount, s.LastID, s.wakesReaders = s.Length+1, s.AddedCount+1, id, true
}

// RemoveEntries deletes the entries of a span of indexes, in O(log n) however many they are.
func (s *Stream) RemoveEntries(span ranktree.Span) {
	if span.Len() == 0 {
		return
	}
	if s.externalCount > 0 {
		s.deleteExternalFields(span)
	}
	s.removeRanks(ranktree.Span{Start: s.getEntryRank(span.Start), End: s.getEntryRank(span.End)})
	if s.Length -= span.Len(); s.Length == 0 {
		s.FirstID, s.externalCount = stream.ID{}, 0
	} else if span.Start == 0 {
		s.FirstID, _ = s.GetEntryID(0)
	}
}

func (s *Stream) deleteExternalFields(span ranktree.Span) {
	txn, version := s.index.transaction.Txn, s.index.Version
	if span.Len() > maxPointDeletes {
		first, _ := s.GetEntryID(span.Start)
		last, _ := s.GetEntryID(span.End - 1)
		txn.DeleteRange(encodeExternalKey(version, first), append(encodeExternalKey(version, last), 0))
		return
	}
	s.VisitEntryIDs(span, func(id stream.ID, fieldBytes int64) {
		if fieldBytes > maxInlineFieldBytes {
			txn.Delete(encodeExternalKey(version, id))
		}
	})
}

func encodeExternalKey(version uint64, id stream.ID) []byte {
	const maxKeyBytes = MemberPrefixLength + 1 + 2*(1+8)
	return id.AppendKey(append(AppendMemberPrefix(make([]byte, 0, maxKeyBytes), version), externalFieldSuffix))
}

// estimateStoredBytes extrapolates from the first sampleCount entries.
func (s *Stream) estimateStoredBytes(sampleCount int64) int64 {
	const elementBytes = 24
	var fieldBytes int64
	sampleCount = min(sampleCount, s.Length)
	s.VisitEntryIDs(ranktree.Span{End: sampleCount}, func(_ stream.ID, byteCount int64) { fieldBytes += byteCount })
	return elementBytes*s.index.Count + int64(float64(fieldBytes)/float64(cmp.Or(sampleCount, 1))*float64(s.Length))
}

// countBelow returns the rank of the first element of section from key on.
func (s *Stream) countBelow(section float64, key []byte) int64 {
	return s.index.CountBelow(ranktree.Entry{Score: section, Member: key})
}

// getSectionSpan returns the ranks of the sections from first to last.
func (s *Stream) getSectionSpan(first, last float64) ranktree.Span {
	return ranktree.Span{Start: s.countBelow(first, nil), End: s.countBelow(last+1, nil)}
}

// getElement returns an element that is valid until the stream is modified.
func (s *Stream) getElement(rank int64) (found ranktree.Entry) {
	s.index.Scan(ranktree.Span{Start: rank, End: rank + 1}, false, func(element ranktree.Entry) bool {
		found = element
		return false
	})
	return found
}

// findElement returns a copy of the member that starts with key, or nil.
func (s *Stream) findElement(section float64, key []byte) (member []byte) {
	if rank := s.countBelow(section, key); rank < s.index.Count {
		if element := s.getElement(rank); element.Score == section && bytes.HasPrefix(element.Member, key) {
			return bytes.Clone(element.Member)
		}
	}
	return nil
}

// replaceElement removes oldMember and inserts newMember, each unless it is nil.
func (s *Stream) replaceElement(section float64, oldMember, newMember []byte) {
	if bytes.Equal(oldMember, newMember) {
		return
	}
	// Buffered pages are changed without a read, which would count the work.
	const stepsPerChange, bytesPerStep = 8, 64
	s.index.transaction.Txn.CountSteps(stepsPerChange + (len(oldMember)+len(newMember))/bytesPerStep)
	if oldMember != nil {
		s.index.Remove(ranktree.Entry{Score: section, Member: oldMember})
	}
	if newMember != nil {
		s.index.Insert(ranktree.Entry{Score: section, Member: newMember})
	}
}

// removeRanks packs the stream again if no element is left, so that Commit drops its version.
func (s *Stream) removeRanks(span ranktree.Span) {
	if s.index.RemoveRange(span); s.index.Count == 0 {
		s.index.Close()
		s.index.Version, s.index.Payload = 0, nil
	}
}

// StreamReader reads entries by index. Like SortedSetReader, it can continue on a View.
type StreamReader struct {
	index     *SortedSetReader
	version   uint64
	firstRank int64
}

// NewReader returns a reader of the stream, which must have no uncommitted changes.
func (s *Stream) NewReader() StreamReader {
	return StreamReader{index: s.index.NewReader(), version: s.index.Version, firstRank: s.getEntryRank(0)}
}

// GetBounds returns the range of storage keys that Scan reads.
func (r StreamReader) GetBounds() (lower, upper []byte) { return GetMemberBounds(r.version) }

// Scan visits the entries of span until visit returns false. Fields are valid only during their visit.
func (r StreamReader) Scan(reader storage.Reader, span ranktree.Span, isReverse bool, visit func(stream.ID, stream.Fields) bool) {
	r.index.Scan(reader, ranktree.Span{Start: r.firstRank + span.Start, End: r.firstRank + span.End}, isReverse, func(element ranktree.Entry) bool {
		member := stream.Reader{Unread: element.Member}
		id := member.ReadID()
		if member.ReadInt() > maxInlineFieldBytes {
			member.Unread, _ = reader.Get(encodeExternalKey(r.version, id))
		}
		return visit(id, member.Unread)
	})
}
