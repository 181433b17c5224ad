package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"
)

// maxEntriesPerStep bounds the time for which the Sweeper locks a tag.
const maxEntriesPerStep = 64

// Sweeper deletes expired keys and runs pending cleanups. It finds them without a lock, and handles
// them in transactions that each lock one tag. It is reusable.
type Sweeper struct {
	// ExpiredCount is the number of index entries and hash fields that the last Sweep has handled.
	ExpiredCount int
	// OverdueOutboxID is the result of sweepMessages in the last Sweep.
	OverdueOutboxID uint64

	transaction *Transaction
	runStep     StepFunc
	// listWork is s.findWork. A new leader sweeps every slot, and an empty one must not allocate.
	listWork func()

	maxKeys  int
	cleanups []uint64
	// messagesDueMillis is when the message log needs a rotation, or 0.
	messagesDueMillis int64
	// dueEntries are keys of the expiry index, and nextMillis is the time of the entry after them.
	dueEntries [][]byte
	nextMillis int64
	// firstLeftEntry is the first due entry that the last Sweep has left, or nil.
	firstLeftEntry []byte
	// resumeEntries holds, for each slot that is behind, the entry at which its next listing may start. Starting at
	// the horizon would pass the tombstones of all earlier sweeps of that millisecond.
	resumeEntries map[*SlotCounters][]byte
	// resumedAt is the element of resumeEntries at which the last listing has started, or nil.
	resumedAt []byte
}

// StepFunc runs step as one transaction on the swept slot, after locking the tag of key unless that
// is nil, and reports whether it took effect. It may run step more than once. It must fail if step
// conflicts with a running multi-entry write, which every step that locks the whole slot does.
type StepFunc func(key []byte, step func()) (isCommitted bool)

// NewSweeper returns a sweeper whose steps use t.
func NewSweeper(t *Transaction, runStep StepFunc) *Sweeper {
	s := &Sweeper{transaction: t, runStep: runStep, resumeEntries: map[*SlotCounters][]byte{}}
	s.listWork = s.findWork
	return s
}

// Sweep runs the pending cleanups of the slot of counters, and deletes up to maxKeys expired keys or
// hash fields. It returns when the next sweep is due, or 0 if nothing is pending.
func (s *Sweeper) Sweep(counters *SlotCounters, maxKeys int) (nextMillis int64) {
	// A transaction whose index entry the listing misses commits later, and lowers this again.
	counters.sweepAtMillis.Store(math.MaxInt64)
	s.maxKeys, s.ExpiredCount, s.OverdueOutboxID = maxKeys, 0, 0
	if !s.runStep(nil, s.listWork) {
		counters.RequestSweep(0)
		return s.transaction.NowMillis
	}
	isCleanupDone := len(s.cleanups) == 0 || s.runCleanups()
	if len(s.dueEntries) > 0 {
		s.deleteDueEntries()
	}
	if s.messagesDueMillis != 0 {
		if s.messagesDueMillis <= s.transaction.NowMillis && s.runStep(MessageLogKey, s.sweepMessages) {
			s.messagesDueMillis = s.transaction.NowMillis + MessageRetentionMillis
			if s.OverdueOutboxID != 0 {
				s.messagesDueMillis = s.transaction.NowMillis + confirmationCheckMillis
			}
		}
		counters.RequestSweep(s.messagesDueMillis)
	}
	s.sweepRequestResults(counters)
	if s.nextMillis != 0 {
		counters.RequestSweep(s.nextMillis)
	}
	if s.updateResumeEntry(counters); len(s.dueEntries) > 0 || s.resumedAt != nil {
		s.runStep(nil, func() { s.transaction.changes.horizonMillis = s.transaction.NowMillis })
	}
	if !isCleanupDone {
		counters.RequestSweep(s.transaction.NowMillis)
	}
	s.cleanups, s.dueEntries, s.firstLeftEntry = nil, nil, nil
	if nextMillis = counters.sweepAtMillis.Load(); nextMillis == math.MaxInt64 {
		return 0
	}
	return nextMillis
}

// updateResumeEntry keeps the horizon at the millisecond of a resumed listing until one listing has started at
// the beginning of that millisecond, because a writer may have added an entry before s.resumedAt.
func (s *Sweeper) updateResumeEntry(counters *SlotCounters) {
	resumeEntry := s.firstLeftEntry
	if len(s.resumedAt) > expiryKeyHeaderLength {
		resumedMillis := getSweepTime(s.resumedAt)
		if counters.RequestSweep(resumedMillis); resumeEntry == nil || getSweepTime(resumeEntry) != resumedMillis {
			resumeEntry = s.resumedAt[:expiryKeyHeaderLength]
		}
	}
	if resumeEntry == nil {
		delete(s.resumeEntries, counters)
	} else {
		s.resumeEntries[counters] = bytes.Clone(resumeEntry[:min(len(resumeEntry), expiryKeyHeaderLength+maxResumeNameBytes)])
	}
}

func (s *Sweeper) sweepMessages() { s.OverdueOutboxID = s.transaction.sweepMessages() }

func (s *Sweeper) findWork() {
	t := s.transaction
	s.cleanups, s.dueEntries, s.nextMillis, s.firstLeftEntry, s.resumedAt = nil, nil, 0, nil, nil
	s.messagesDueMillis = t.findMessageSweepTime()
	if t.IsRestoring() {
		return
	}
	// The common cases open no iterator.
	if t.Counters.lastVersion.Load() != 0 {
		s.cleanups = t.listCleanups(s.maxKeys)
	}
	// The horizon is set while the index may hold an entry that setSweepTime has left.
	horizonMillis := t.Counters.horizonMillis.Load()
	if t.CountKeys() == 0 && horizonMillis == 0 {
		return
	}
	// Starting at the horizon skips the tombstones of earlier sweeps.
	lower := appendExpiryKey(nil, horizonMillis, nil)
	if resumeEntry := s.resumeEntries[t.Counters]; bytes.HasPrefix(resumeEntry, lower) {
		lower, s.resumedAt = resumeEntry, resumeEntry
	}
	_, upper := getPrefixBounds(expiryPrefix)
	index := NewScanner(lower, upper)
	for byteCount := 0; index.Next(t.Txn); byteCount += len(index.Key()) {
		if sweepAtMillis := getSweepTime(index.Key()); sweepAtMillis > t.NowMillis || len(s.dueEntries) == s.maxKeys || byteCount >= maxCleanupBytes {
			if s.nextMillis = sweepAtMillis; sweepAtMillis <= t.NowMillis {
				s.firstLeftEntry = bytes.Clone(index.Key())
			}
			return
		}
		s.dueEntries = append(s.dueEntries, bytes.Clone(index.Key()))
	}
}

func (s *Sweeper) runCleanups() (isDone bool) {
	budget, isDone := s.maxKeys, len(s.cleanups) < s.maxKeys
	for _, version := range s.cleanups {
		isVersionDone := false
		if !s.runStep(nil, func() { isVersionDone = s.transaction.runCleanup(version, budget) }) {
			isDone = false
			continue
		} else if !isVersionDone {
			return false
		}
		budget /= 2
	}
	return isDone
}

// deleteDueEntries lowers s.nextMillis to the first entry that remains.
func (s *Sweeper) deleteDueEntries() {
	for entries := s.dueEntries; len(entries) > 0; {
		var removedCount, expiredCount int
		runEntries := func(entries [][]byte) (isCommitted bool) {
			return s.runStep(entries[0][expiryKeyHeaderLength:], func() {
				removedCount, expiredCount = s.transaction.sweepEntriesOfTag(entries, s.maxKeys-s.ExpiredCount)
			})
		}
		// A key that a multi-entry write has locked must not keep the others.
		if s.ExpiredCount < s.maxKeys && !runEntries(entries) && !runEntries(entries[:1]) {
			s.recordLeftEntry(entries[0])
			entries = entries[1:]
			continue
		}
		if s.ExpiredCount += expiredCount; removedCount == 0 {
			s.recordLeftEntry(entries[0])
			return
		}
		entries = entries[removedCount:]
	}
}

func (s *Sweeper) recordLeftEntry(entry []byte) {
	if s.firstLeftEntry == nil || bytes.Compare(entry, s.firstLeftEntry) < 0 {
		s.nextMillis, s.firstLeftEntry = getSweepTime(entry), entry
	}
}

// sweepEntriesOfTag handles the leading entries that share a tag, so that the sweeper waits for a busy
// tag's lock less often than its writers do. It stops at an entry that remains in the index.
func (t *Transaction) sweepEntriesOfTag(entries [][]byte, budget int) (removedCount, expiredCount int) {
	tag := ComputeTag(entries[0][expiryKeyHeaderLength:])
	for _, entry := range entries[:min(len(entries), maxEntriesPerStep)] {
		if expiredCount >= budget || t.isCleanupLimitReached() || ComputeTag(entry[expiryKeyHeaderLength:]) != tag {
			break
		}
		expiredCount += 1 + t.sweepKey(entry, budget-expiredCount)
		if _, isKept := t.Txn.Get(entry); isKept {
			break
		}
		removedCount++
	}
	return removedCount, expiredCount
}

func getSweepTime(indexKey []byte) int64 { return int64(binary.BigEndian.Uint64(indexKey[1:])) }
