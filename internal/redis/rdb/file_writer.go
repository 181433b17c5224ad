package rdb

import (
	"encoding/binary"
	"fmt"
	"io"
)

// Format is a dialect of RDB files. They differ only in hash field expiry, and in the stream entries of hasAmbiguousString.
type Format string

// The formats.
const (
	// Portable is loaded by Redis 5 and later and by every Valkey, and cannot hold hash field expiry.
	// A stream requires Redis 7.2, whose encoding is the first that holds all of it.
	Portable Format = "portable"
	// Valkey9 is loaded by Valkey 9 and later.
	Valkey9 Format = "valkey"
	// Redis74 is loaded by Redis 7.4 and later.
	Redis74 Format = "redis"
	// Valkey91 is loaded by Valkey 9.1 and later, and can hold every stream entry.
	Valkey91 Format = "valkey-9.1"
	// Redis88 is loaded by Redis 8.8 and later, and can hold every stream entry.
	Redis88 Format = "redis-8.8"
)

const maxRedisFieldExpiryMillis = 1<<46 - 1

func (f Format) getHeader() string {
	switch f {
	case Valkey9:
		return fmt.Sprintf("VALKEY%03d", valkey9Version)
	case Redis74:
		return fmt.Sprintf("REDIS%04d", redis74Version)
	}
	return fmt.Sprintf("REDIS%04d", portableVersion)
}

// FileWriter writes an RDB file with memory for one element. It keeps its first error.
type FileWriter struct {
	output   io.Writer
	format   Format
	encoder  Encoder
	key      []byte
	checksum uint64
	err      error
	// isRedisHash is set while the value has typeRedisExpiringHash.
	isRedisHash             bool
	acceptsAmbiguousStrings bool
}

// NewFileWriter starts a file.
func NewFileWriter(output io.Writer, format Format) *FileWriter {
	w := &FileWriter{output: output, format: format}
	if baseFormat, isExtension := map[Format]Format{Valkey91: Valkey9, Redis88: Redis74}[format]; isExtension {
		w.format, w.acceptsAmbiguousStrings = baseFormat, true
	}
	w.encoder.payload = append([]byte(w.format.getHeader()), opcodeDatabase, 0)
	return w
}

// AddScript adds a script between two keys. Redis 7 and later, and Valkey, ignore it.
func (w *FileWriter) AddScript(body []byte) {
	w.encoder.payload = append(w.encoder.payload, opcodeAuxiliary)
	fieldName := scriptFieldName
	if w.format == Portable {
		fieldName = portableScriptFieldName
	}
	w.encoder.appendString([]byte(fieldName))
	w.encoder.appendString(body)
}

// StartKey starts a value as NewEncoder does. AddElement must then supply all of it.
func (w *FileWriter) StartKey(entry Entry, kind Kind, elementCount int64) {
	e := &w.encoder
	if entry.ExpireAtMillis != 0 {
		e.payload = binary.LittleEndian.AppendUint64(append(e.payload, opcodeExpiryMillis), uint64(entry.ExpireAtMillis))
	}
	w.key, w.isRedisHash = entry.Key, kind == ExpiringHash && w.format == Redis74
	if e.kind = kind; kind == ExpiringHash && w.format != Valkey9 {
		e.kind = Hash
	}
	if w.isRedisHash {
		e.payload = append(e.payload, typeRedisExpiringHash)
		e.appendString(entry.Key)
		// With 1 as the earliest expiry, each field stores its absolute time.
		e.payload = binary.LittleEndian.AppendUint64(e.payload, 1)
	} else {
		e.payload = append(e.payload, e.kind.getTypeByte())
		e.appendString(entry.Key)
	}
	e.appendElementCount(elementCount)
}

// AddElement is Encoder.Add. It reports false after an error, which Finish returns.
func (w *FileWriter) AddElement(element Element) (more bool) {
	switch {
	case w.err != nil:
		return false
	case w.isRedisHash && element.ExpireAtMillis > maxRedisFieldExpiryMillis:
		w.err = fmt.Errorf("field %.200q of hash %.200q expires at %d ms, beyond Redis's limit", element.Member, w.key, element.ExpireAtMillis)
	case w.isRedisHash:
		w.encoder.appendLength(uint64(element.ExpireAtMillis))
	case element.ExpireAtMillis != 0 && w.format == Portable:
		w.err = fmt.Errorf("hash %.200q has field expiry, which requires format %q or %q", w.key, Valkey9, Redis74)
	case element.Item != nil && !w.acceptsAmbiguousStrings && hasAmbiguousString(element.Item.Fields):
		w.err = fmt.Errorf("entry %s of stream %.200q has a string of %d or %d bytes, which Valkey up to 9.0 and Redis 7 encode differently from Valkey 9.1 and Redis 8.8; "+
			"format %q or %q writes it for the latter", element.Item.ID.AppendText(nil), w.key, ambiguousLength2, ambiguousLength3, Valkey91, Redis88)
	}
	if w.encoder.Add(element); len(w.encoder.payload) >= pieceBytes {
		w.flush()
	}
	return w.err == nil
}

// GetError returns the first error.
func (w *FileWriter) GetError() error { return w.err }

func (w *FileWriter) flush() {
	if w.err == nil {
		w.checksum = updateChecksum(w.checksum, w.encoder.payload)
		_, w.err = w.output.Write(w.encoder.payload)
	}
	w.encoder.payload = w.encoder.payload[:0]
}

// Finish writes the end of the file.
func (w *FileWriter) Finish() error {
	w.encoder.payload = append(w.encoder.payload, opcodeEnd)
	w.flush()
	w.encoder.payload = binary.LittleEndian.AppendUint64(w.encoder.payload, w.checksum)
	w.flush()
	return w.err
}
