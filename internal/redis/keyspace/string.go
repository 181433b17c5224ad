package keyspace

import (
	"bytes"
	"cmp"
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
	// A shorter string that is changed in part leaves its key record when a collection would. It gets
	// chunks of smallChunkBytes, which its metadata names, so that a PFADD or SETBIT replicates little.
	smallChunkBytes = ChunkBytes / 8
	// MaxStringBytes bounds a string that grows by APPEND, SETRANGE or SETBIT.
	MaxStringBytes = 512 << 20

	// maxPointReads is the number of consecutive members up to which point
	// reads are cheaper than an iterator.
	maxPointReads = 16
)

var zeroChunk [ChunkBytes]byte

func countChunks(length, chunkBytes int64) int64 { return (length + chunkBytes - 1) / chunkBytes }

func (r *Record) getChunkBytes() int64 { return cmp.Or(int64(r.getMetadata()), ChunkBytes) }

// SaveString replaces the record's value, of any type, and keeps its ExpireAtMillis.
func (t *Transaction) SaveString(record *Record, value []byte) {
	record.Type, record.Version, record.Count, record.Payload = TypeString, 0, int64(len(value)), value
	if len(value) > maxPackedStringBytes {
		record.Version, record.Payload = t.AllocateVersion(), nil
		t.writeChunks(record, 0, 0, value)
	}
	t.Save(record)
}

// WriteStringRange overwrites a string from offset on, creating it or padding it with zeros as needed,
// and saves the record.
func (t *Transaction) WriteStringRange(record *Record, offset int64, data []byte) {
	oldLength, oldVersion := record.Count, record.Version
	length := max(oldLength, offset+int64(len(data)))
	switch {
	case length > maxPackedStringBytes:
		if record.IsPacked() || record.getChunkBytes() != ChunkBytes {
			t.moveToChunks(record, nil)
		}
	case !record.IsPacked():
	case !t.mayRewrite(len(record.Payload)):
		t.moveToChunks(record, binary.BigEndian.AppendUint64(nil, smallChunkBytes))
	default:
		t.payloadBuffer = overwrite(append(t.payloadBuffer[:0], record.Payload...), int(offset), data)
		record.Type, record.Count, record.Payload = TypeString, length, t.payloadBuffer
		t.Save(record)
		return
	}
	record.Type, record.Count = TypeString, length
	t.writeChunks(record, oldLength, offset, data)
	if length == oldLength && record.Version == oldVersion {
		t.MarkModified(record.Key)
	} else {
		t.Save(record)
	}
}

// UpdateString is SaveString for a value that probably differs from oldValue, the stored one, in few bytes.
func (t *Transaction) UpdateString(record *Record, oldValue, value []byte) {
	var changedOffsets []int
	for offset := 0; offset < len(value) && len(value) == len(oldValue); offset += smallChunkBytes {
		if end := min(offset+smallChunkBytes, len(value)); !bytes.Equal(value[offset:end], oldValue[offset:end]) {
			changedOffsets = append(changedOffsets, offset)
		}
	}
	isPackedAfterwards := record.IsPacked() && len(value) <= maxPackedBytes
	if len(value) != len(oldValue) || isPackedAfterwards {
		t.SaveString(record, value)
		return
	}
	for _, offset := range changedOffsets {
		t.WriteStringRange(record, int64(offset), value[offset:min(offset+smallChunkBytes, len(value))])
	}
	t.MarkModified(record.Key)
}

// mayRewrite reports whether a packed string of byteCount bytes stays packed when a part of it changes.
func (t *Transaction) mayRewrite(byteCount int) bool {
	return byteCount <= maxAlwaysPackedBytes || byteCount <= maxPackedBytes && t.Txn.TryChargeRewrite(t.NowMillis, byteCount)
}

// moveToChunks copies a string of at most maxPackedStringBytes to a new version. The caller saves the record.
func (t *Transaction) moveToChunks(record *Record, metadata []byte) {
	value := t.ReadStringRange(record, 0, record.Count)
	record.Version, record.Payload = t.AllocateVersion(), metadata
	t.writeChunks(record, 0, 0, value)
}

func overwrite(buffer []byte, offset int, data []byte) []byte {
	if missing := offset + len(data) - len(buffer); missing > 0 {
		buffer = append(buffer, make([]byte, missing)...)
	}
	copy(buffer[offset:], data)
	return buffer
}

func (t *Transaction) writeChunks(record *Record, oldLength, offset int64, data []byte) {
	for chunkBytes := record.getChunkBytes(); len(data) > 0; {
		start := int(offset % chunkBytes)
		length := min(len(data), int(chunkBytes)-start)
		key, chunk := t.encodeIndexedMemberKey(record.Version, uint64(offset/chunkBytes)), data[:length]
		if length < int(chunkBytes) {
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
	chunkBytes    int64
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
	reader := StringReader{version: record.Version, chunkBytes: record.getChunkBytes(), offset: offset, limit: offset + count, scannedIndex: -1}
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
	return appendIndexedMemberKey(nil, r.version, uint64(r.offset/r.chunkBytes)), appendIndexedMemberKey(nil, r.version, uint64(countChunks(r.limit, r.chunkBytes)))
}

// Next advances to the next part, which is never empty and never crosses a
// multiple of ChunkBytes.
func (r *StringReader) Next(reader storage.Reader) bool {
	if r.offset >= r.limit {
		return false
	}
	start := r.offset % r.chunkBytes
	end := min(r.chunkBytes, start+r.limit-r.offset)
	if chunk := r.findChunk(reader, r.offset/r.chunkBytes); start < int64(len(chunk)) {
		r.part = chunk[start:min(end, int64(len(chunk)))]
	} else {
		r.part = zeroChunk[start:end]
	}
	r.offset += int64(len(r.part))
	return true
}

// ReadDirectlyFrom is Scanner.ReadDirectlyFrom for a reader that gets only txn.
func (r *StringReader) ReadDirectlyFrom(txn *storage.Txn) { r.scanner.ReadDirectlyFrom(txn) }

// Close is Scanner.Close.
func (r *StringReader) Close() { r.scanner.Close() }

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
