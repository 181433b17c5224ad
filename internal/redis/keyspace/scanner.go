package keyspace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// A Scanner's batches grow between these sizes, so that a short scan reads
	// little and a long one amortizes its seeks.
	minScanBatchEntries = 16
	maxScanBatchEntries = 2048
	maxScanBatchBytes   = 128 << 10
)

// Scanner iterates over a range of storage keys in buffered batches. It holds
// no storage iterator between calls and needs no Close, so the caller may write,
// commit a part, or continue on a View of the same state. Writes to the unread part of
// the range may or may not be observed.
type Scanner struct {
	lower, upper []byte // the range that has not been buffered yet
	isReverse    bool
	isExhausted  bool
	batchEntries int
	// batchByteLimit, if not 0, replaces maxScanBatchBytes.
	batchByteLimit int
	batch          []byte // packed keys and values
	unread         []byte
	key, value     []byte
	// iterator belongs to source, and is at the current entry.
	source   *storage.Txn
	iterator *storage.Iterator
}

// NewScanner returns a scanner over [lower, upper). It keeps both slices.
func NewScanner(lower, upper []byte) Scanner {
	return Scanner{lower: lower, upper: upper, batchEntries: minScanBatchEntries}
}

// ExpectEntries sizes the next batch for a caller that will read entryCount entries.
func (s *Scanner) ExpectEntries(entryCount int64) {
	s.batchEntries = int(min(max(entryCount, 1), maxScanBatchEntries))
}

// shareReadAhead bounds the batches of scannerCount scanners that are open together.
func (s *Scanner) shareReadAhead(scannerCount int) {
	const maxSharedBytes = 4 << 20
	s.batchByteLimit = min(max(maxSharedBytes/scannerCount, 1), maxScanBatchBytes)
}

// ReadDirectlyFrom saves the batches while Next gets txn, which must not end or commit a part meanwhile.
// It precedes the first Next, and a caller that stops before the end calls Close. A reversed scanner ignores it.
func (s *Scanner) ReadDirectlyFrom(txn *storage.Txn) {
	if !s.isReverse {
		s.source = txn
	}
}

// Close releases the iterator of ReadDirectlyFrom, which would otherwise stay open until its transaction ends.
func (s *Scanner) Close() {
	if s.iterator != nil {
		s.iterator.Close()
		s.source, s.iterator, s.isExhausted = nil, nil, true
	}
}

func (s *Scanner) stepIterator() bool {
	if s.iterator == nil {
		s.iterator = s.source.NewIterator(s.lower, s.upper)
		s.iterator.First()
	} else {
		s.iterator.Next()
	}
	if s.key, s.value = s.iterator.Key(), s.iterator.Value(); !s.iterator.Valid() {
		s.Close()
	}
	return !s.isExhausted
}

// closeOnSource is Close unless reader is a View, which follows the end of the transaction.
func (s *Scanner) closeOnSource(reader storage.Reader) {
	if _, isTxn := reader.(*storage.Txn); isTxn {
		s.Close()
	}
}

// Next advances to the next entry and reports whether there is one.
func (s *Scanner) Next(reader storage.Reader) bool {
	if txn, _ := reader.(*storage.Txn); s.source != nil && txn == s.source {
		return s.stepIterator()
	} else if s.source = nil; s.iterator != nil {
		s.lower, s.iterator = slices.Concat(s.iterator.Key(), []byte{0}), nil
	}
	if len(s.unread) == 0 {
		if s.isExhausted {
			return false
		}
		if s.readBatch(reader); len(s.unread) == 0 {
			return false
		}
	}
	s.key, s.unread = splitPacked(s.unread)
	s.value, s.unread = splitPacked(s.unread)
	return true
}

// skipTo makes Next read one entry at a time from target on. The target must
// follow the current entry, and the scanner must not be reversed.
func (s *Scanner) skipTo(target []byte) {
	if len(s.unread) == 0 {
		s.lower, s.batchEntries = target, 1
	}
}

// Key returns the current storage key, which is valid until Next.
func (s *Scanner) Key() []byte { return s.key }

// Value returns the current value, which is valid until Next.
func (s *Scanner) Value() []byte { return s.value }

// releaseEntry frees the batch if the current entry is its last, as a large one is.
func (s *Scanner) releaseEntry() {
	if len(s.unread) == 0 {
		s.batch, s.unread, s.key, s.value = nil, nil, nil, nil
	}
}

func (s *Scanner) readBatch(reader storage.Reader) {
	iterator := reader.NewIterator(s.lower, s.upper)
	defer iterator.Close()
	if s.isReverse {
		iterator.Last()
	} else {
		iterator.First()
	}
	oldCapacity := cap(s.batch)
	txn, isTxn := reader.(*storage.Txn)
	if s.batch = s.batch[:0]; iterator.Valid() {
		const slackBytes = 8
		entryBytes := len(iterator.Key()) + len(iterator.Value()) + slackBytes
		batchBytes := min(s.batchEntries*entryBytes, cmp.Or(s.batchByteLimit, maxScanBatchBytes)+entryBytes)
		if isTxn {
			txn.ChargeBuffer(batchBytes)
		}
		s.batch = slices.Grow(s.batch, batchBytes)
	}
	for entryCount := 1; iterator.Valid(); entryCount++ {
		s.batch = appendPacked(appendPacked(s.batch, iterator.Key()), iterator.Value())
		if entryCount == s.batchEntries || len(s.batch) >= cmp.Or(s.batchByteLimit, maxScanBatchBytes) {
			break
		}
		if s.isReverse {
			iterator.Prev()
		} else {
			iterator.Next()
		}
	}
	if isTxn && s.batchByteLimit != 0 {
		// A batch holds at least one entry, so the limit alone does not bound the scanners together.
		txn.ChargeScratch(cap(s.batch) - oldCapacity)
	}
	s.unread, s.batchEntries = s.batch, min(4*s.batchEntries, maxScanBatchEntries)
	switch {
	case !iterator.Valid():
		s.isExhausted = true
	case s.isReverse:
		s.upper = bytes.Clone(iterator.Key())
	default:
		s.lower = slices.Concat(iterator.Key(), []byte{0})
	}
}
