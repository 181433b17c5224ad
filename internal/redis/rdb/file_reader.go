package rdb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// The opcodes that take the position of a type byte in a file.
const (
	opcodeFirst         = 240
	opcodeSlotInfo      = 244
	opcodeFunction      = 245
	opcodeModuleData    = 247
	opcodeIdleTime      = 248
	opcodeFrequency     = 249
	opcodeAuxiliary     = 250
	opcodeResize        = 251
	opcodeExpiryMillis  = 252
	opcodeExpirySeconds = 253
	opcodeDatabase      = 254
	opcodeEnd           = 255

	transferMarkBytes = 40

	headerBytes     = 9
	scriptFieldName = "lua"
	// portableScriptFieldName hides a script from Redis 5 and 6, which exit if they cannot compile one.
	portableScriptFieldName = "slotkv-lua"
)

// ErrNoChecksum is the result of FileVisitor.RequiresChecksum.
var ErrNoChecksum = errors.New("the file has no checksum, so damaged values would go unnoticed")

// Entry is a key of a file.
type Entry struct {
	Key []byte
	// ExpireAtMillis is 0 if the key does not expire.
	ExpireAtMillis int64
}

// FileVisitor receives the contents of a file. An error of a function ends ReadFile.
type FileVisitor struct {
	// VisitKey receives a key of database 0, and must call value.VisitElements once.
	VisitKey    func(entry Entry, value *Decoder) error
	VisitScript func(body []byte) error
	// VisitUnsupported receives what was skipped: a key, or the first line of a function library.
	VisitUnsupported func(name []byte, reason string) error
	// VisitStreamDatabase, if set, receives the database that the replication stream has selected at the time of the file.
	VisitStreamDatabase func(database int64)
	// UsesReferences replaces each large string of a collection by a reference for MeasureResolved and WriteResolved.
	UsesReferences bool
	// RequiresChecksum makes ReadFile return ErrNoChecksum for a file without one.
	RequiresChecksum bool
	// SectionStart is the start that OpenSection got, if it has returned the source.
	SectionStart int64
}

// ReadFile reads an RDB file with memory for one element or listpack. The checksum is verified after the last visit.
func ReadFile(source io.Reader, visitor FileVisitor) error {
	reader := fileReader{FileVisitor: visitor, input: newSourceInput(source)}
	if visitor.UsesReferences {
		reader.makeReference = func(offset, length int64) reference {
			return reference{stringOffset: offset + max(visitor.SectionStart-headerBytes, 0), length: length}
		}
	}
	err := reader.readAll()
	if reader.foldConsumedBytes(); errors.Is(err, ErrMalformed) {
		return fmt.Errorf("the file is corrupt before byte %d: %w", reader.offset, err)
	} else if errors.Is(err, ErrTruncated) {
		return fmt.Errorf("%w or corrupt: it ends at byte %d, inside a record", err, reader.offset+int64(len(reader.unread)))
	}
	return err
}

// GetFileOffset returns the offset in a file up to which the value has been read.
func (d *Decoder) GetFileOffset() int64 {
	return d.input.getOffset()
}

// MeasureFile returns size, less the end mark of a transfer, which "valkey-cli --rdb -" cannot remove from its output.
// No RDB file ends with such a mark, because its opcodeEnd is no hexadecimal digit.
func MeasureFile(file io.ReaderAt, size int64) int64 {
	mark := make([]byte, transferMarkBytes)
	// ReadFile reports a file that is short or unreadable.
	if _, err := file.ReadAt(mark, size-transferMarkBytes); err == nil && len(bytes.Trim(mark, "0123456789abcdef")) == 0 {
		return size - transferMarkBytes
	}
	return size
}

// OpenSection returns a file without a checksum that has the records from start up to end of a valid one. start is 0 or
// the offset after a value of database 0. So is end, or it is the file's size.
func OpenSection(file *io.SectionReader, start, end int64) io.Reader {
	trailer := [1 + 8]byte{opcodeEnd}
	start, end = max(start, headerBytes), min(end, file.Size()-int64(len(trailer)))
	return io.MultiReader(io.NewSectionReader(file, 0, headerBytes), io.NewSectionReader(file, start, end-start), bytes.NewReader(trailer[:]))
}

type fileReader struct {
	FileVisitor
	*input
	version        int
	database       uint64
	expireAtMillis int64
}

func (r *fileReader) readAll() error {
	for r.readHeader(); r.err == nil; {
		if opcode := r.readByte(); opcode == opcodeEnd {
			return r.readTrailer()
		} else if err := r.readRecord(opcode); r.err == nil {
			r.err = err
		}
	}
	return r.err
}

func (r *fileReader) readHeader() {
	const firstVersionWithChecksum = 5
	header := string(r.readBytes(headerBytes))
	if r.err != nil {
		return
	}
	digits, isRedis := strings.CutPrefix(header, "REDIS")
	digits, isValkey := strings.CutPrefix(digits, "VALKEY")
	r.version, _ = strconv.Atoi(digits) // 0 is refused below.
	if !isRedis && !isValkey || r.version < firstVersionWithChecksum || isValkey != (r.version >= valkey9Version) {
		r.err = fmt.Errorf("the file starts with %q, expected an RDB header from REDIS0005 to REDIS%04d, or from %s on", header, valkey9Version-1, Valkey9.getHeader())
	}
}

func (r *fileReader) readTrailer() error {
	r.foldConsumedBytes()
	computed := <-r.checksum
	r.checksum <- computed
	// A server with "rdbchecksum no" stores 0.
	if stored := uint64(r.readSigned(8)); stored != 0 && stored != computed {
		return fmt.Errorf("the file is corrupt: its checksum is %016x, expected %016x", computed, stored)
	} else if r.err == nil && r.fill(1) {
		return errors.New("the file has data after its checksum; an append-only file cannot be imported")
	} else if r.err == nil && stored == 0 && r.RequiresChecksum {
		return ErrNoChecksum
	}
	return r.err
}

func (r *fileReader) readRecord(opcode byte) error {
	switch opcode {
	case opcodeSlotInfo:
		r.skipLengths(3)
	case opcodeResize:
		r.skipLengths(2)
	case opcodeIdleTime:
		r.skipLengths(1)
	case opcodeFrequency:
		r.readByte()
	case opcodeDatabase:
		r.database = r.readLength()
	case opcodeExpiryMillis:
		r.expireAtMillis = max(r.readSigned(8), 1)
	case opcodeExpirySeconds:
		r.expireAtMillis = max(r.readSigned(4)*1000, 1)
	case opcodeAuxiliary:
		if name, value := r.readString(), r.readString(); (string(name) == scriptFieldName || string(name) == portableScriptFieldName) && r.err == nil {
			return r.VisitScript(value)
		} else if string(name) == "repl-stream-db" && r.VisitStreamDatabase != nil {
			database, err := strconv.ParseInt(string(value), 10, 64)
			r.require(err == nil)
			r.VisitStreamDatabase(database)
		}
	case opcodeFunction:
		firstLine, _, _ := bytes.Cut(r.readString(), []byte("\n"))
		return r.reportUnsupported(firstLine, "function library")
	case opcodeModuleData:
		r.skipModuleData()
		return r.reportUnsupported(nil, "global data of a module")
	default:
		if opcode >= opcodeFirst {
			return fmt.Errorf("the file has the unsupported opcode %d: it is corrupt, holds hash templates or key metadata of a module, or was saved during a slot migration", opcode)
		}
		return r.readKey(opcode)
	}
	return nil
}

func (r *fileReader) readKey(typeByte byte) error {
	entry := Entry{Key: r.readString(), ExpireAtMillis: r.expireAtMillis}
	r.expireAtMillis = 0
	switch value := newDecoder(r.input, typeByte, r.version); {
	case r.err != nil:
		return r.err
	case value == nil && !r.skipUnsupportedValue(typeByte):
		return fmt.Errorf("the file cannot be read beyond key %.200q: %w: %s", entry.Key, ErrUnsupportedType, describeUnsupportedType(typeByte, r.version))
	case value == nil:
		return r.reportUnsupported(entry.Key, describeUnsupportedType(typeByte, r.version))
	case r.database != 0:
		r.err = value.VisitElements(func(Element) error { return nil })
		return r.reportUnsupported(entry.Key, fmt.Sprintf("key of database %d", r.database))
	default:
		return r.VisitKey(entry, value)
	}
}

func (r *fileReader) reportUnsupported(name []byte, reason string) error {
	if r.err != nil {
		return r.err
	}
	return r.VisitUnsupported(name, reason)
}
