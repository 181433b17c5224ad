package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/slotkv/slotkv/internal/storage"
)

// A string above maxPackedStringBytes is stored in chunks, under their indexes,
// so that changing a part of it or its expiry does not rewrite it. Bytes beyond
// the end of a short or missing chunk are zero.
const (
	maxPackedStringBytes = 16 << 10
	// ChunkBytes is the size of the chunks of a large string.
	ChunkBytes = 4 << 10
	// MaxStringBytes bounds a string that grows by APPEND, SETRANGE or SETBIT.
	MaxStringBytes = 512 << 20

	// maxPointReads is the number of consecutive members up to which point
	// reads are cheaper than an iterator.
	maxPointReads = 16
)

var zeroChunk [ChunkBytes]byte

func countChunks(length int64) int64 { return (length + ChunkBytes - 1) / ChunkBytes }

// SaveString replaces the record's value, of any type, and keeps its ExpireAtMillis.
func (t *Transaction) SaveString(record *Record, value []byte) {
	record.Type, record.Version, record.Count, record.Payload = TypeString, 0, int64(len(value)), value
	if len(value) > maxPackedStringBytes {
		record.Version, record.Payload = t.AllocateVersion(), nil
		t.writeChunks(record.Version, 0, 0, value)
	}
	t.Save(record)
}

// WriteStringRange overwrites a string from offset on, creating it or padding
// it with zeros as needed, and saves the record.
func (t *Transaction) WriteStringRange(record *Record, offset int64, data []byte) {
	oldLength := record.Count
	record.Type, record.Count = TypeString, max(oldLength, offset+int64(len(data)))
	if record.IsPacked() && record.Count <= maxPackedStringBytes {
		t.payloadBuffer = overwrite(append(t.payloadBuffer[:0], record.Payload...), int(offset), data)
		record.Payload = t.payloadBuffer
		t.Save(record)
		return
	}
	if record.IsPacked() {
		record.Version = t.AllocateVersion()
		t.writeChunks(record.Version, 0, 0, record.Payload)
		record.Payload = nil
	}
	t.writeChunks(record.Version, oldLength, offset, data)
	if record.Count == oldLength {
		t.MarkModified(record.Key)
	} else {
		t.Save(record)
	}
}

func overwrite(buffer []byte, offset int, data []byte) []byte {
	if missing := offset + len(data) - len(buffer); missing > 0 {
		buffer = append(buffer, make([]byte, missing)...)
	}
	copy(buffer[offset:], data)
	return buffer
}

func (t *Transaction) writeChunks(version uint64, oldLength, offset int64, data []byte) {
	for len(data) > 0 {
		start := int(offset % ChunkBytes)
		length := min(len(data), ChunkBytes-start)
		key, chunk := t.encodeIndexedMemberKey(version, uint64(offset/ChunkBytes)), data[:length]
		if length < ChunkBytes {
			var oldChunk []byte
			if offset-int64(start) < oldLength {
				oldChunk, _ = t.Txn.Get(key)
			}
			t.valueBuffer = overwrite(append(t.valueBuffer[:0], oldChunk...), start, chunk)
			chunk = t.valueBuffer
		}
		t.Txn.Put(key, chunk)
		data, offset = data[length:], offset+int64(length)
	}
}

// BuildString is SaveString in log entries of bounded size, so that other writes pass it. produce
// fills consecutive parts of at most ChunkBytes, length bytes in all.
func (t *Transaction) BuildString(record *Record, length int64, commitPart PartialCommitFunc, produce func(part []byte)) error {
	if length <= maxPackedStringBytes {
		value := make([]byte, length)
		for part := range slices.Chunk(value, ChunkBytes) {
			produce(part)
		}
		t.SaveString(record, value)
		return nil
	}
	multiEntryWrite, chunk := t.StartMultiEntryWrite(commitPart), make([]byte, ChunkBytes)
	for offset := int64(0); offset < length; offset += ChunkBytes {
		part := chunk[:min(ChunkBytes, length-offset)]
		if produce(part); bytes.Equal(part, zeroChunk[:len(part)]) {
			continue
		}
		t.Txn.Put(t.encodeIndexedMemberKey(multiEntryWrite.Version, uint64(offset/ChunkBytes)), part)
		if err := multiEntryWrite.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	multiEntryWrite.Finish()
	record.Type, record.Version, record.Count, record.Payload = TypeString, multiEntryWrite.Version, length, nil
	t.Save(record)
	return nil
}

// ReadStringRange returns count bytes from offset on, which must lie inside the
// string. The result must not be modified.
func (t *Transaction) ReadStringRange(record *Record, offset, count int64) []byte {
	if record.IsPacked() {
		return record.Payload[offset : offset+count]
	}
	t.Txn.ChargeScratch(int(count))
	value := make([]byte, 0, count)
	reader := NewStringReader(record, offset, count)
	for reader.Next(t.Txn) {
		value = append(value, reader.GetPart()...)
	}
	return value
}

// StringReader yields a range of a string in consecutive parts. Like Scanner,
// it holds nothing between calls, except the payload of a packed string.
type StringReader struct {
	version       uint64
	payload       []byte
	offset, limit int64
	part          []byte

	usesScanner bool
	scanner     Scanner
	// scannedIndex is the index of the scanner's current chunk, which is ahead
	// of offset while chunks are missing.
	scannedIndex int64
	keyBuffer    []byte
}

// EstimateReaderBytes returns the memory that a StringReader of the whole string holds.
func EstimateReaderBytes(record *Record) int { return 2 * int(min(record.Count, maxScanBatchBytes)) }

// NewStringReader reads count bytes from offset on, which must lie inside the string.
func NewStringReader(record *Record, offset, count int64) StringReader {
	reader := StringReader{version: record.Version, offset: offset, limit: offset + count, scannedIndex: -1}
	if record.IsPacked() {
		reader.payload = record.Payload
	} else if count > maxPointReads*ChunkBytes {
		reader.usesScanner = true
		reader.scanner = NewScanner(reader.GetBounds())
		reader.scanner.ExpectEntries(1) // a search may end in the first chunk
	}
	return reader
}

// GetBounds returns the range of the storage keys that are left to read.
func (r *StringReader) GetBounds() (lower, upper []byte) {
	return appendIndexedMemberKey(nil, r.version, uint64(r.offset/ChunkBytes)), appendIndexedMemberKey(nil, r.version, uint64(countChunks(r.limit)))
}

// Next advances to the next part, which is never empty and never crosses a
// multiple of ChunkBytes.
func (r *StringReader) Next(reader storage.Reader) bool {
	if r.offset >= r.limit {
		return false
	}
	start := r.offset % ChunkBytes
	end := min(ChunkBytes, start+r.limit-r.offset)
	if chunk := r.findChunk(reader, r.offset/ChunkBytes); start < int64(len(chunk)) {
		r.part = chunk[start:min(end, int64(len(chunk)))]
	} else {
		r.part = zeroChunk[start:end]
	}
	r.offset += int64(len(r.part))
	return true
}

// GetPart returns the current part, which is valid until Next and must not be modified.
func (r *StringReader) GetPart() []byte { return r.part }

// ReadChunk fills chunk, of at most ChunkBytes, with the next bytes, and with
// zeros beyond the end. The reader must be at a multiple of ChunkBytes.
func (r *StringReader) ReadChunk(reader storage.Reader, chunk []byte) {
	for len(chunk) > 0 && r.Next(reader) {
		chunk = chunk[copy(chunk, r.part):]
	}
	clear(chunk)
}

func (r *StringReader) findChunk(reader storage.Reader, index int64) []byte {
	if r.version == 0 {
		return r.payload[index*ChunkBytes:]
	}
	if !r.usesScanner {
		r.keyBuffer = appendIndexedMemberKey(r.keyBuffer[:0], r.version, uint64(index))
		chunk, _ := reader.Get(r.keyBuffer)
		return chunk
	}
	if r.scannedIndex < index && r.scanner.Next(reader) {
		r.scannedIndex = int64(binary.BigEndian.Uint64(r.scanner.Key()[MemberPrefixLength:]))
	}
	if r.scannedIndex != index {
		return nil
	}
	return r.scanner.Value()
}
