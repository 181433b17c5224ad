package keyspace

import (
	"errors"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

const (
	// sortRunBytes is the memory that a sorter fills before it stores a run.
	// Merging takes one chunk per run: 1/512 of the data.
	sortRunBytes   = 8 << 20
	sortChunkBytes = 16 << 10
	// maxInMemorySortBytes bounds a sorter that cannot commit a part.
	maxInMemorySortBytes = 64 << 20
	sortEntryOverhead    = 32
)

// ErrResultTooLarge is returned for a result that must be sorted in memory.
var ErrResultTooLarge = errors.New("ERR result exceeds 64 MB; use the STORE form, outside MULTI and scripts")

// EntrySorter sorts entries in bounded memory. It stores sorted runs as the
// indexed members of a temporary version, and merges them.
type EntrySorter struct {
	transaction *Transaction
	commitPart  PartialCommitFunc
	// MaxCount, if positive, keeps only that many of the least entries. It is set before the first Add.
	MaxCount int64
	// Count is the number of entries that Drain visits.
	Count int64

	entries         []ranktree.Entry
	members         []byte // the block that new members are copied into
	byteCount       int
	chargedBytes    int // the highest byteCount so far
	multiEntryWrite MultiEntryWrite
	runs            []*sortedRun
	chunkCount      uint64
}

// sortedRun reads the chunks [nextChunk, endChunk), each of them a leaf.
type sortedRun struct {
	nextChunk, endChunk uint64
	chunk               ranktree.Leaf
	offset              int
	entry               ranktree.Entry
}

// NewEntrySorter returns a sorter, which has no effects if commitPart is nil.
func (t *Transaction) NewEntrySorter(commitPart PartialCommitFunc) *EntrySorter {
	return &EntrySorter{transaction: t, commitPart: commitPart}
}

func (s *EntrySorter) appendCopy(entry ranktree.Entry) {
	if len(s.members)+len(entry.Member) > cap(s.members) {
		s.members = make([]byte, 0, max(len(entry.Member), min(2*cap(s.members)+256, sortChunkBytes)))
	}
	start := len(s.members)
	s.members = append(s.members, entry.Member...)
	s.entries = append(s.entries, ranktree.Entry{Score: entry.Score, Member: s.members[start:]})
	s.byteCount += len(entry.Member) + sortEntryOverhead
}

// discardExcess copies the least MaxCount entries, so that the blocks of the others are freed.
func (s *EntrySorter) discardExcess() {
	s.sortEntries()
	kept := s.entries[:s.MaxCount]
	clear(s.entries[s.MaxCount:])
	s.entries, s.members, s.byteCount = s.entries[:0], nil, 0
	for _, entry := range kept {
		s.appendCopy(entry)
	}
}

// Add adds a copy of entry. It may commit a part.
func (s *EntrySorter) Add(entry ranktree.Entry) error {
	if s.appendCopy(entry); s.Count < s.MaxCount || s.MaxCount <= 0 {
		s.Count++
	} else if int64(len(s.entries))/2 >= s.MaxCount {
		s.discardExcess()
	}
	if s.commitPart != nil && s.byteCount >= sortRunBytes {
		return s.storeRun()
	} else if s.byteCount > maxInMemorySortBytes {
		return ErrResultTooLarge
	}
	if s.byteCount > s.chargedBytes {
		// The entries are copied as they grow.
		s.transaction.Txn.ChargeScratch(s.byteCount - s.chargedBytes + sortEntryOverhead)
		s.chargedBytes = s.byteCount
	}
	return nil
}

// Drain visits the entries in ascending order, and then drops the stored runs.
// visit may commit a part, and its error ends the visit.
func (s *EntrySorter) Drain(visit func(ranktree.Entry) error) error {
	if len(s.runs) == 0 {
		s.sortEntries()
		for _, entry := range s.entries[:s.Count] {
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	}
	if err := s.storeRun(); err != nil {
		return err
	}
	s.entries = nil
	merger := newMerger(s.runs, s.advanceRun, func(first, second *sortedRun) int { return ranktree.Compare(first.entry, second.entry) })
	run, _ := merger.getLeast()
	for range s.Count {
		if err := visit(run.entry); err != nil {
			return err
		}
		run, _ = merger.advance()
	}
	s.multiEntryWrite.Abandon()
	return nil
}

func (s *EntrySorter) sortEntries() {
	slices.SortFunc(s.entries, func(first, second ranktree.Entry) int {
		s.transaction.Txn.CountSteps(1)
		return ranktree.Compare(first, second)
	})
}

func (s *EntrySorter) storeRun() error {
	t := s.transaction
	if len(s.runs) == 0 {
		s.multiEntryWrite = t.StartMultiEntryWrite(s.commitPart)
	}
	s.sortEntries()
	firstChunk := s.chunkCount
	var chunk []byte
	for index, entry := range s.entries {
		if chunk = ranktree.AppendEntry(chunk, entry); len(chunk) < sortChunkBytes && index+1 < len(s.entries) {
			continue
		}
		t.Txn.Put(t.encodeIndexedMemberKey(s.multiEntryWrite.Version, s.chunkCount), chunk)
		chunk = chunk[:0]
		s.chunkCount++
		if err := s.multiEntryWrite.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	s.runs = append(s.runs, &sortedRun{nextChunk: firstChunk, endChunk: s.chunkCount})
	s.entries, s.byteCount = s.entries[:0], 0
	return nil
}

func (s *EntrySorter) advanceRun(run *sortedRun) (isValid bool) {
	if run.offset == len(run.chunk) {
		if run.nextChunk == run.endChunk {
			return false
		}
		// The chunk is copied because a partial commit invalidates the result of Get.
		stored, _ := s.transaction.Txn.Get(s.transaction.encodeIndexedMemberKey(s.multiEntryWrite.Version, run.nextChunk))
		run.chunk, run.offset = append(run.chunk[:0], stored...), 0
		run.nextChunk++
	}
	run.entry, run.offset = run.chunk.Decode(run.offset)
	return true
}
