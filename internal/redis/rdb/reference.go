package rdb

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"iter"
)

// With FileVisitor.UsesReferences, a large string of a collection stays in the file, and a reference stands for it
// in the text of an Element. A reference is referenceMarker and five big-endian numbers: the file offset of an encoded
// string, the start and the length of a range of its decoded bytes, and two zeros. For the fields of a stream entry, length
// is that of their encoding, and the last two are their textCount and the start of the names that they share, or 0.
const (
	minReferencedBytes   = 512 << 10
	referenceNumberBytes = 5 * 8
)

// referenceMarker has 128 random bits and never leaves the process, so no data contains it.
var referenceMarker = []byte(rand.Text())

type reference struct{ stringOffset, start, length, textCount, namesStart int64 }

func (r reference) encode() []byte {
	encoded := bytes.Clone(referenceMarker)
	for _, number := range []int64{r.stringOffset, r.start, r.length, r.textCount, r.namesStart} {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(number))
	}
	return encoded
}

// cutReference returns a zero reference if text has none.
func cutReference(text []byte) (before []byte, r reference, after []byte) {
	before, after, isFound := bytes.Cut(text, referenceMarker)
	if !isFound {
		return before, r, nil
	}
	readNumber := func(index int) int64 { return int64(binary.BigEndian.Uint64(after[8*index:])) }
	return before, reference{readNumber(0), readNumber(1), readNumber(2), readNumber(3), readNumber(4)}, after[referenceNumberBytes:]
}

// MeasureResolved returns the length that text has once its references are resolved.
func MeasureResolved(text []byte) (byteCount int) {
	for len(text) > 0 {
		before, r, after := cutReference(text)
		byteCount, text = byteCount+len(before)+int(r.length), after
	}
	return byteCount
}

// WriteResolved writes text, and reads the strings of its references from file in pieces.
func WriteResolved(w io.Writer, text []byte, file *io.SectionReader) (err error) {
	for len(text) > 0 && err == nil {
		before, r, after := cutReference(text)
		if _, err = w.Write(before); err == nil && r.textCount > 0 {
			err = r.copyFields(w, file)
		} else if err == nil && r.length > 0 {
			err = r.copyRange(w, file)
		}
		text = after
	}
	return err
}

func (r reference) copyRange(w io.Writer, file *io.SectionReader) error {
	in := newSourceInput(io.NewSectionReader(file, r.stringOffset, file.Size()-r.stringOffset))
	var position int64
	in.visitString(pieceBytes, func(piece []byte) {
		start, end := max(r.start-position, 0), min(r.start+r.length-position, int64(len(piece)))
		if position += int64(len(piece)); start < end && in.err == nil {
			_, in.err = w.Write(piece[start:end])
		}
	})
	in.require(position >= r.start+r.length)
	return in.err
}

// isAtLargeString reports whether the next string must not be held whole.
func (in *input) isAtLargeString() bool {
	const maxHeaderBytes = 1 + 2*9
	if in.makeReference == nil || !in.fill(1) {
		return false
	}
	in.fill(maxHeaderBytes)
	header := input{unread: in.unread}
	if in.unread[0] == specialString|compressedForm {
		header.readByte()
		header.readLength()
	} else if in.unread[0] >= specialString {
		return false
	}
	length := header.readLength()
	return header.err == nil && length >= minReferencedBytes
}

// readElementString is readString, but may return a reference.
func (in *input) readElementString() []byte {
	if !in.isAtLargeString() {
		return in.readString()
	}
	offset, length := in.getOffset(), 0
	in.visitString(pieceBytes, func(piece []byte) { length += len(piece) })
	return in.makeReference(offset, int64(length)).encode()
}

// readEntryBytes is readBytes for an entry of a listpack, but may return a reference.
func (in *input) readEntryBytes(count uint64) []byte {
	if in.makeReference == nil || count < minReferencedBytes {
		return in.readBytes(count)
	}
	r := in.makeReference(in.getOffset(), int64(count))
	in.skipBytes(count)
	return r.encode()
}

func (in *input) skipBytes(count uint64) {
	for ; count > 0 && in.err == nil; count -= min(count, pieceBytes) {
		in.readBytes(min(count, pieceBytes))
	}
}

// visitListpack passes the contents of the next string to read, which must consume all of them or set in.err.
func (in *input) visitListpack(read func(listpack *input)) {
	if !in.isAtLargeString() {
		read(&input{unread: in.readString()})
		return
	}
	stringOffset := in.makeReference(in.getOffset(), 0).stringOffset
	nextPiece, stop := iter.Pull(func(yield func([]byte) bool) {
		isRead := true
		in.visitString(pieceBytes, func(piece []byte) { isRead = isRead && yield(piece) })
	})
	defer stop()
	listpack := newSourceInput(&pieceReader{nextPiece: nextPiece})
	listpack.makeReference = func(offset, length int64) reference {
		return reference{stringOffset: stringOffset, start: offset, length: length}
	}
	read(listpack)
}

func (in *input) isAtListpackEnd() bool {
	return !in.fill(2) && string(in.unread) == listpackTerminator
}

// pieceReader is an io.Reader of the concatenated results of nextPiece.
type pieceReader struct {
	nextPiece func() ([]byte, bool)
	unread    []byte
}

func (r *pieceReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		var hasPiece bool
		if r.unread, hasPiece = r.nextPiece(); !hasPiece {
			return 0, io.EOF
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
