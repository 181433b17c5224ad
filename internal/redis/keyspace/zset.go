package keyspace

import (
	"bytes"
	"sync"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/storage"
)

// A packed sorted set is one ranktree.Leaf. A large one has, under its version,
// the pages of a ranktree.Tree and one field key per member, holding its score.
//
// The tree is the truth. A bulk removal only detaches subtrees, so until their
// garbage is collected, a field key counts only if the tree holds its entry.

const (
	// maxEagerRemovals is the longest range that is removed entry by entry.
	maxEagerRemovals = 128
	// maxBufferedPages bounds the tree pages that one command holds in memory.
	maxBufferedPages = 4096
)

var treePool = sync.Pool{New: func() any { return new(ranktree.Tree) }}

// SortedSet is an open sorted set. Changes take effect at Commit, and the caller
// must call Close. Members passed to its methods must not alias its own entries.
type SortedSet struct {
	collection
	tree  *ranktree.Tree // of a large set; opened on first use
	batch insertBatch
	// hasStoredNegativeZero is set from the storing of that score until Commit.
	hasStoredNegativeZero bool
}

// OpenSortedSet opens the sorted set at key, which is empty if the key does not exist.
func (t *Transaction) OpenSortedSet(key []byte) (SortedSet, error) {
	record, err := t.LookupTyped(key, TypeSortedSet)
	return t.NewSortedSet(record), err
}

// NewSortedSet opens a record that is a sorted set, does not exist, or will be rebuilt.
func (t *Transaction) NewSortedSet(record Record) SortedSet {
	return SortedSet{collection: t.newCollection(record, TypeSortedSet)}
}

// Close releases the set's buffers, and drops changes that were not committed.
func (s *SortedSet) Close() {
	if s.tree != nil {
		s.tree.Close()
		treePool.Put(s.tree)
		s.tree = nil
	}
}

// Commit stores the changes, and deletes the key if no member is left.
func (s *SortedSet) Commit() {
	if s.Count == 0 {
		s.transaction.Delete(&s.Record)
		return
	}
	if s.hasStoredNegativeZero {
		s.normalizeZerosOfListpack()
	}
	s.commitTree()
	s.collection.Commit()
}

func (s *SortedSet) commitTree() {
	if s.tree != nil {
		insertCount := int64(s.batch.insertCount)
		s.finishBatch()
		s.recordGarbageQuota(insertCount)
		s.tree.Flush(s.transaction.Txn)
	}
}

// CommitPartIfNeeded bounds the memory of a command that changes many members. It
// commits parts during a rebuild; otherwise it fails with ErrEffectsTooLarge.
func (s *SortedSet) CommitPartIfNeeded() error {
	t := s.transaction
	isPartialCommitDue := s.isRebuilding && s.commitPart != nil && len(t.Txn.GetEffects()) >= partialCommitBytes
	if s.tree != nil && (isPartialCommitDue || s.tree.CountBufferedPages() > maxBufferedPages) {
		s.tree.Flush(t.Txn)
	}
	if isPartialCommitDue {
		return s.collection.CommitPartIfNeeded()
	}
	return t.CheckEffectSize()
}

// FindScore returns the score of member.
func (s *SortedSet) FindScore(member []byte) (score float64, found bool) {
	if s.IsPacked() {
		return ranktree.Leaf(s.Payload).FindScore(member)
	}
	storedScore, found := s.getMember(s.encodeMemberKey(member))
	if !found {
		return 0, false
	}
	if len(s.batch.deferred) > 0 {
		if _, isRepeated := s.transaction.Txn.GetOwnWrite(s.encodeMemberKey(member)); isRepeated {
			s.insertDeferred()
		}
	}
	entry := ranktree.Entry{Score: ranktree.DecodeScore(storedScore), Member: member}
	return entry.Score, s.isLive(entry)
}

// CountBelow returns the number of entries below target, which is its rank if present.
func (s *SortedSet) CountBelow(target ranktree.Entry) int64 {
	if s.IsPacked() {
		rank, _ := ranktree.Leaf(s.Payload).Search(target)
		return int64(rank)
	}
	rank, _ := s.openTree().Search(target)
	return rank
}

// Scan visits the entries of span, which must lie within the set, until visit
// returns false. visit must not change the set.
func (s *SortedSet) Scan(span ranktree.Span, isReverse bool, visit func(ranktree.Entry) bool) {
	if s.IsPacked() {
		ranktree.Leaf(s.Payload).Scan(span, isReverse, visit)
	} else {
		s.openTree().Scan(span, isReverse, visit)
	}
}

// ScanByCursor is ScanFields for a sorted set. A packed set is returned whole.
func (s *SortedSet) ScanByCursor(cursor uint64, count int64, visit func(ranktree.Entry)) (nextCursor uint64) {
	if s.IsPacked() {
		for entry := range ranktree.Leaf(s.Payload).All() {
			visit(entry)
		}
		return 0
	}
	return ScanFields(s.transaction.Txn, s.Version, cursor, count, func(member, storedScore []byte) {
		if entry := (ranktree.Entry{Score: ranktree.DecodeScore(storedScore), Member: member}); s.isLive(entry) {
			visit(entry)
		}
	})
}

// Insert adds an entry whose member is absent.
func (s *SortedSet) Insert(entry ranktree.Entry) {
	const maxEntryOverhead = 12
	if s.IsPacked() && !s.fitsPacked(len(entry.Member)+maxEntryOverhead) {
		s.switchToTree()
	}
	s.recordNewMember(entry.Member)
	s.storeEntry(entry, true)
	s.Count++
	s.isRecordDirty = true
}

// ChangeScore moves a present entry to score. A large set keeps its key record.
func (s *SortedSet) ChangeScore(entry ranktree.Entry, score float64) {
	if s.IsPacked() && !s.fitsPacked(0) {
		s.switchToTree()
	}
	s.removeFromIndex(entry)
	s.storeEntry(ranktree.Entry{Score: score, Member: entry.Member}, false)
	s.transaction.MarkModified(s.Key)
}

// Remove deletes a present entry.
func (s *SortedSet) Remove(entry ranktree.Entry) {
	s.Count--
	s.removeFromIndex(entry)
	if !s.IsPacked() && s.hasMemberKeys() {
		s.transaction.Txn.Delete(s.encodeMemberKey(entry.Member))
	}
	s.isRecordDirty = true
}

// RemoveRange deletes the entries of span, which must lie within the set, in
// O(log n) however many they are. Only Commit may follow.
func (s *SortedSet) RemoveRange(span ranktree.Span) {
	switch {
	case span.Len() == 0:
		return
	case span.Len() == s.Count:
	case s.IsPacked():
		s.replacePacked(s.editPacked().RemoveRange(span))
	case span.Len() > maxEagerRemovals || s.hasLargeMembers(span):
		s.openTree().DetachRange(span)
		s.transaction.scheduleGarbageCollection(s.Key, s.Version, s.valueType)
	default:
		s.removeEach(span)
		return
	}
	s.Count -= span.Len()
	s.isRecordDirty = true
}

// hasLargeMembers reports whether the names in span might not fit one log entry beside the changed pages.
func (s *SortedSet) hasLargeMembers(span ranktree.Span) bool {
	const maxEagerBytes = MaxEffectBytes / 8
	byteCount := 0
	if span.Len() > 1 {
		s.Scan(span, false, func(entry ranktree.Entry) bool {
			byteCount += len(entry.Member)
			return byteCount <= maxEagerBytes
		})
	}
	return byteCount > maxEagerBytes
}

func (s *SortedSet) removeEach(span ranktree.Span) {
	var removed ranktree.Leaf
	s.Scan(span, false, func(entry ranktree.Entry) bool {
		removed = ranktree.AppendEntry(removed, entry)
		return true
	})
	for entry := range removed.All() {
		s.Remove(entry)
	}
}

func (s *SortedSet) storeEntry(entry ranktree.Entry, isNewMember bool) {
	s.hasStoredNegativeZero = s.hasStoredNegativeZero || isNegativeZero(entry.Score)
	if s.IsPacked() {
		s.replacePacked(s.editPacked().Insert(entry))
		return
	}
	t := s.transaction
	if s.insertIntoTree(entry, isNewMember); s.hasMemberKeys() {
		t.valueBuffer = ranktree.AppendScore(t.valueBuffer[:0], entry.Score)
		t.Txn.Put(s.encodeMemberKey(entry.Member), t.valueBuffer)
	}
}

// hasMemberKeys is false for the index of a Stream, which is searched only in order.
func (s *SortedSet) hasMemberKeys() bool { return s.valueType == TypeSortedSet }

func (s *SortedSet) removeFromIndex(entry ranktree.Entry) {
	if s.IsPacked() {
		s.replacePacked(s.editPacked().Remove(entry))
	} else {
		s.openTree().Remove(entry)
	}
}

// editPacked moves the payload to the transaction's buffer.
func (s *SortedSet) editPacked() ranktree.Leaf {
	s.replacePayloadRange(0, 0)
	return s.Payload
}

func (s *SortedSet) replacePacked(leaf ranktree.Leaf) {
	s.Payload, s.transaction.payloadBuffer = leaf, leaf
}

func (s *SortedSet) switchToTree() {
	packed := ranktree.Leaf(s.switchToMembers())
	s.tree = treePool.Get().(*ranktree.Tree)
	s.tree.Create(s.transaction.Txn, s.transaction.encodeMemberPrefix(s.Version))
	for entry := range packed.All() {
		s.storeEntry(entry, false)
	}
}

func (s *SortedSet) openTree() *ranktree.Tree {
	if s.tree == nil {
		s.tree = treePool.Get().(*ranktree.Tree)
		s.tree.Open(s.transaction.Txn, s.transaction.encodeMemberPrefix(s.Version))
	}
	return s.tree
}

// isLive reports whether the field key that holds entry belongs to the set.
func (s *SortedSet) isLive(entry ranktree.Entry) bool {
	return s.IsPacked() || !s.openTree().HasGarbage() || s.tree.Contains(entry)
}

func (s *SortedSet) encodeMemberKey(member []byte) []byte {
	s.transaction.keyBuffer = AppendFieldKey(s.transaction.keyBuffer[:0], s.Version, member)
	return s.transaction.keyBuffer
}

func (t *Transaction) encodeMemberPrefix(version uint64) []byte {
	t.keyBuffer = AppendMemberPrefix(t.keyBuffer[:0], version)
	return t.keyBuffer
}

// deleteDetachedMemberKey keeps the field key of a member that has been added again.
func (s *SortedSet) deleteDetachedMemberKey(detached ranktree.Entry) {
	txn, memberKey := s.transaction.Txn, s.encodeMemberKey(detached.Member)
	storedScore, found := txn.Get(memberKey)
	if found && ranktree.DecodeScore(storedScore) == detached.Score && !s.tree.Contains(detached) {
		txn.Delete(memberKey)
	}
}

// collectSortedSetGarbage deletes about budget field keys of detached entries, except those of members
// that have been added again, or else consolidates runs. It reports whether neither is left. The version may have been dropped since.
func (t *Transaction) collectSortedSetGarbage(version uint64, hasMemberKeys bool, budget int) (done bool) {
	set := t.NewSortedSet(Record{Version: version})
	set.tree = treePool.Get().(*ranktree.Tree)
	defer set.Close()
	if !set.tree.TryOpen(t.Txn, t.encodeMemberPrefix(version)) {
		return true
	}
	deleteMemberKey := func(detached ranktree.Entry) {
		if hasMemberKeys {
			budget--
			set.deleteDetachedMemberKey(detached)
		}
	}
	if !set.tree.HasGarbage() && !set.tree.IsLoading(t.NowMillis) {
		set.tree.Consolidate()
	}
	for budget > 0 && set.tree.HasGarbage() && !t.isCleanupLimitReached() {
		if set.tree.CollectGarbage(1, deleteMemberKey); !hasMemberKeys {
			budget-- // one leaf
		}
	}
	set.tree.Flush(t.Txn)
	return !set.tree.HasGarbage() && !set.tree.HasRuns()
}

// SortedSetReader reads a sorted set by rank. Like Scanner, it holds nothing of
// storage between calls, so it survives a partial commit and can continue on a View.
type SortedSetReader struct {
	packed ranktree.Leaf
	prefix []byte // nil for a packed set
	tree   ranktree.Tree
}

// NewReader returns a reader of the set, which must have no uncommitted changes.
func (s *SortedSet) NewReader() *SortedSetReader {
	if s.IsPacked() {
		return &SortedSetReader{packed: bytes.Clone(s.Payload)}
	}
	return &SortedSetReader{prefix: AppendMemberPrefix(nil, s.Version)}
}

// GetBounds returns the range of storage keys that Scan reads.
func (r *SortedSetReader) GetBounds() (lower, upper []byte) { return ranktree.GetPageBounds(r.prefix) }

// Scan is SortedSet.Scan. Entries are valid only during their visit.
func (r *SortedSetReader) Scan(reader storage.Reader, span ranktree.Span, isReverse bool, visit func(ranktree.Entry) bool) {
	if r.prefix == nil {
		r.packed.Scan(span, isReverse, visit)
		return
	}
	r.tree.Open(reader, r.prefix)
	if r.tree.Scan(span, isReverse, visit); storage.HasReadLargeEntry(reader) {
		r.tree = ranktree.Tree{}
	}
}
