package stream

import (
	"encoding/binary"
	"iter"
)

// AppendBytes appends a length-prefixed string.
func AppendBytes(dst, text []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// AppendInts appends signed varints.
func AppendInts(dst []byte, values ...int64) []byte {
	for _, value := range values {
		dst = binary.AppendVarint(dst, value)
	}
	return dst
}

// Reader decodes what AppendBytes, AppendInts and ID.AppendKey encode. It returns zero values for malformed input.
type Reader struct {
	Unread      []byte
	IsMalformed bool
}

func (r *Reader) consume(length uint64) (data []byte) {
	if r.IsMalformed = r.IsMalformed || length > uint64(len(r.Unread)); !r.IsMalformed {
		data, r.Unread = r.Unread[:length:length], r.Unread[length:]
	}
	return data
}

func (r *Reader) consumeVarint(length int) {
	r.IsMalformed = r.IsMalformed || length <= 0
	r.consume(uint64(length))
}

func (r *Reader) readLength() uint64 {
	value, length := binary.Uvarint(r.Unread)
	r.consumeVarint(length)
	return value
}

// ReadBytes returns a string that aliases the input.
func (r *Reader) ReadBytes() []byte { return r.consume(r.readLength()) }

// ReadInt returns a signed varint.
func (r *Reader) ReadInt() int64 {
	value, length := binary.Varint(r.Unread)
	r.consumeVarint(length)
	return value
}

// ReadID is the inverse of ID.AppendKey.
func (r *Reader) ReadID() ID {
	var parts [2]uint64
	for index := range parts {
		for _, digit := range r.ReadBytes() {
			parts[index] = parts[index]<<8 | uint64(digit)
		}
	}
	return ID{parts[0], parts[1]}
}

// Fields is the content of an entry: the number of strings, then names and values alternately, each with its length.
type Fields []byte

// AppendFields encodes names and values.
func AppendFields(dst []byte, texts [][]byte) Fields {
	return AppendMeasuredFields(dst, texts, measureText)
}

func measureText(text []byte) int { return len(text) }

// AppendMeasuredFields is AppendFields for texts with placeholders. measure returns a text's length after their replacement.
func AppendMeasuredFields(dst []byte, texts [][]byte, measure func([]byte) int) Fields {
	dst = binary.AppendUvarint(dst, uint64(len(texts)))
	for _, text := range texts {
		dst = append(binary.AppendUvarint(dst, uint64(measure(text))), text...)
	}
	return dst
}

// CountTexts returns the number of names and values.
func (f Fields) CountTexts() int {
	count, _ := binary.Uvarint(f)
	return int(count)
}

// IterateTexts yields the names and values of valid fields.
func (f Fields) IterateTexts() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		reader := Reader{Unread: f}
		for count := reader.readLength(); count > 0 && yield(reader.ReadBytes()); count-- {
		}
	}
}

// IsValid reports whether f encodes one or more pairs.
func (f Fields) IsValid() bool {
	reader := Reader{Unread: f}
	count := reader.readLength()
	for index := uint64(0); index < count && !reader.IsMalformed; index++ {
		reader.ReadBytes()
	}
	return count > 0 && count%2 == 0 && !reader.IsMalformed && len(reader.Unread) == 0
}
