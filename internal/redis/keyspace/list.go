package keyspace

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/storage"
)

// initialListHead leaves room to push at both ends.
const initialListHead = 1 << 63

// maxMovedBytes bounds the log entry of an edit. A rebuild has smaller entries, but writes at least twice as much.
const maxMovedBytes = 4 * partialCommitBytes

// List is an open list. A large one stores each element under a consecutive
// index, and its metadata is the index of the first, so that pushing, popping
// and indexing touch one member. Changes take effect at Commit.
type List struct{ collection }

// OpenList opens the list at key, which is empty if the key does not exist.
func (t *Transaction) OpenList(key []byte) (List, error) {
	record, err := t.LookupTyped(key, TypeList)
	return t.NewList(record), err
}

// NewList opens a record that is a list, does not exist, or will be rebuilt.
func (t *Transaction) NewList(record Record) List { return List{t.newCollection(record, TypeList)} }

// Get returns the element at index, which is valid until the list is modified.
func (l *List) Get(index int64) []byte {
	if l.IsPacked() {
		element, _ := splitPacked(l.Payload[l.findOffset(0, index):])
		return element
	}
	element, _ := l.transaction.Txn.Get(l.encodeElementKey(index))
	return element
}

// Set replaces the element at index.
func (l *List) Set(index int64, element []byte) {
	if l.staysPacked(element) {
		start := l.findOffset(0, index)
		l.replacePayloadRange(start, l.findOffset(start, 1), element)
		return
	}
	l.transaction.Txn.Put(l.encodeElementKey(index), element)
	l.transaction.MarkModified(l.Key)
}

// Push adds an element at the head or at the tail.
func (l *List) Push(element []byte, atHead bool) {
	switch isPacked := l.staysPacked(element); {
	case isPacked && atHead:
		l.replacePayloadRange(0, 0, element)
	case isPacked:
		l.replacePayloadRange(len(l.Payload), len(l.Payload), element)
	case atHead:
		l.metadata--
		l.transaction.Txn.Put(l.encodeElementKey(0), element)
	default:
		l.transaction.Txn.Put(l.encodeElementKey(l.Count), element)
	}
	l.Count++
	l.isRecordDirty = true
}

// Trim keeps count elements from index first on.
func (l *List) Trim(first, count int64) {
	if count == l.Count {
		return
	}
	if l.IsPacked() {
		start := l.findOffset(0, first)
		l.Payload = l.Payload[start:l.findOffset(start, count)]
	} else {
		newHead := l.metadata + uint64(first)
		l.transaction.deleteIndexedMembers(l.Version, l.metadata, newHead)
		l.transaction.deleteIndexedMembers(l.Version, newHead+uint64(count), l.metadata+uint64(l.Count))
		l.metadata = newHead
	}
	l.Count, l.isRecordDirty = count, true
}

// ListEdit maps one element to the elements that replace it, by calling emit for each.
type ListEdit func(index int64, element []byte, emit func([]byte))

// Edit applies edit to the elements from index first to last. It moves the
// elements on the shorter side; if those are too many for one log entry, it
// rebuilds the list, and calls edit again. The list must not have been modified.
func (l *List) Edit(first, last int64, commitPart PartialCommitFunc, edit ListEdit) error {
	movesHead := last+1 < l.Count-first
	regionFirst, regionCount := first, l.Count-first
	if movesHead {
		regionFirst, regionCount = 0, last+1
	}
	editRange := func(index int64, element []byte, emit func([]byte)) {
		if first <= index && index <= last {
			edit(index, element, emit)
		} else {
			emit(element)
		}
	}

	var region [][]byte
	var copies []byte
	regionBytes := 0
	collect := func(element []byte) {
		if len(element) > cap(copies) {
			copies = make([]byte, 0, max(len(element), min(regionBytes, maxRetainedBufferBytes)))
		}
		copies = append(copies, element...)
		region, copies = append(region, copies), copies[len(copies):]
		regionBytes += len(element) + MemberPrefixLength + 8
	}
	reader := l.NewReader(regionFirst, regionCount, false)
	for index := regionFirst; reader.Next(l.transaction.Txn); index++ {
		editRange(index, reader.GetElement(), collect)
		if commitPart != nil && (regionBytes > maxMovedBytes && len(region) > maxPointReads || regionBytes > MaxEffectBytes/2) {
			return l.rebuild(commitPart, editRange)
		}
		if regionBytes > MaxEffectBytes {
			return ErrEffectsTooLarge
		}
	}
	l.replaceEnd(regionCount, region, movesHead)
	return nil
}

// replaceEnd replaces oldCount elements at the head or the tail by elements.
func (l *List) replaceEnd(oldCount int64, elements [][]byte, atHead bool) {
	if !l.IsPacked() {
		// Members that will be overwritten need no deletion.
		reusedCount := min(oldCount, int64(len(elements)))
		l.Pop(oldCount-reusedCount, atHead)
		if l.Count -= reusedCount; atHead {
			l.metadata += uint64(reusedCount)
		}
	} else {
		l.Pop(oldCount, atHead)
	}
	for index := range elements {
		if atHead {
			index = len(elements) - 1 - index
		}
		l.Push(elements[index], atHead)
	}
}

// Pop removes count elements from the head or the tail.
func (l *List) Pop(count int64, atHead bool) {
	if atHead {
		l.Trim(count, l.Count-count)
	} else {
		l.Trim(0, l.Count-count)
	}
}

func (l *List) rebuild(commitPart PartialCommitFunc, edit ListEdit) error {
	l.Payload = bytes.Clone(l.Payload) // The reader of a packed list uses it across partial commits.
	reader := l.NewReader(0, l.Count, false)
	l.StartRewrite(commitPart)
	push := func(element []byte) { l.Push(element, false) }
	for index := int64(0); reader.Next(l.transaction.Txn); index++ {
		edit(index, reader.GetElement(), push)
		if err := l.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	return nil
}

// staysPacked converts a packed list that has no room for element.
func (l *List) staysPacked(element []byte) bool {
	if !l.IsPacked() || l.fitsPacked(1+len(element)) {
		return l.IsPacked()
	}
	payload := l.switchToMembers()
	l.metadata = initialListHead
	for index := range l.Count {
		var packedElement []byte
		packedElement, payload = splitPacked(payload)
		l.transaction.Txn.Put(l.encodeElementKey(index), packedElement)
	}
	return false
}

func (l *List) encodeElementKey(index int64) []byte {
	return l.transaction.encodeIndexedMemberKey(l.Version, l.metadata+uint64(index))
}

// findOffset returns the payload offset that is elementCount elements after start.
func (l *List) findOffset(start int, elementCount int64) int {
	rest := l.Payload[start:]
	for range elementCount {
		_, rest = splitPacked(rest)
	}
	return len(l.Payload) - len(rest)
}

// ListReader yields a range of a list. Like Scanner, it holds nothing between
// calls, except the payload of a packed list.
type ListReader struct {
	version uint64
	// first and remaining are the range of member indexes that is left to read.
	first     uint64
	remaining int64
	isReverse bool
	element   []byte

	packed      []byte
	reversed    [][]byte
	usesScanner bool
	scanner     Scanner
	keyBuffer   []byte
}

// NewReader reads count elements from index first on, optionally last to first.
func (l *List) NewReader(first, count int64, isReverse bool) ListReader {
	reader := ListReader{version: l.Version, first: l.metadata + uint64(first), remaining: count, isReverse: isReverse && count > 1}
	switch {
	case l.IsPacked():
		reader.packed = l.Payload[l.findOffset(0, first):]
		if reader.isReverse {
			reader.reversed = make([][]byte, count)
			for index := range reader.reversed {
				reader.reversed[index], reader.packed = splitPacked(reader.packed)
			}
		}
	case count > maxPointReads:
		reader.usesScanner = true
		reader.scanner = NewScanner(reader.GetBounds())
		reader.scanner.isReverse = isReverse
		reader.scanner.ExpectEntries(min(count, 128))
	}
	return reader
}

// GetBounds returns the range of the storage keys that are left to read.
func (r *ListReader) GetBounds() (lower, upper []byte) {
	return appendIndexedMemberKey(nil, r.version, r.first), appendIndexedMemberKey(nil, r.version, r.first+uint64(r.remaining))
}

// Next advances to the next element and reports whether there is one.
func (r *ListReader) Next(reader storage.Reader) bool {
	if r.remaining == 0 {
		r.scanner.closeOnSource(reader)
		return false
	}
	r.remaining--
	index := r.first + uint64(r.remaining)
	if !r.isReverse {
		index = r.first
		r.first++
	}
	switch {
	case r.version == 0 && r.isReverse:
		r.element = r.reversed[r.remaining]
	case r.version == 0:
		r.element, r.packed = splitPacked(r.packed)
	case r.usesScanner:
		r.scanner.Next(reader)
		r.element = r.scanner.Value()
	default:
		r.keyBuffer = appendIndexedMemberKey(r.keyBuffer[:0], r.version, index)
		r.element, _ = reader.Get(r.keyBuffer)
	}
	return true
}

// ReadDirectlyFrom is Scanner.ReadDirectlyFrom.
func (r *ListReader) ReadDirectlyFrom(txn *storage.Txn) { r.scanner.ReadDirectlyFrom(txn) }

// Close is Scanner.Close.
func (r *ListReader) Close() { r.scanner.Close() }

// GetElement returns the current element, which is valid until Next.
func (r *ListReader) GetElement() []byte { return r.element }

// ReleaseEntry invalidates the current element and frees its memory.
func (r *ListReader) ReleaseEntry() {
	r.element = nil
	r.scanner.releaseEntry()
}
