package rdb

import (
	"math/bits"
	"strconv"
)

// input reads the primitives of the format. After the first error, which it
// keeps, reads return zero values.
type input struct {
	unread          []byte
	expansionBudget uint64
	err             error
}

func (in *input) require(isValid bool) {
	if !isValid && in.err == nil {
		in.err = ErrMalformed
	}
}

func (in *input) readBytes(count uint64) (data []byte) {
	if in.require(count <= uint64(len(in.unread))); in.err == nil {
		data, in.unread = in.unread[:count], in.unread[count:]
	}
	return data
}

func (in *input) readByte() byte { return byte(in.readBigEndian(1)) }

func (in *input) readBigEndian(byteCount uint64) (value uint64) {
	for _, digit := range in.readBytes(byteCount) {
		value = value<<8 | uint64(digit)
	}
	return value
}

// readSigned reads a little-endian two's complement integer.
func (in *input) readSigned(byteCount int) int64 {
	return int64(bits.ReverseBytes64(in.readBigEndian(uint64(byteCount)))) >> (64 - 8*byteCount)
}

func (in *input) readLength() uint64 {
	first := in.readByte()
	switch {
	case first < length14Bit:
		return uint64(first)
	case first < length32Bit:
		return uint64(first&^length14Bit)<<8 | in.readBigEndian(1)
	case first == length32Bit:
		return in.readBigEndian(4)
	}
	in.require(first == length64Bit)
	return in.readBigEndian(8)
}

func formatInt(value int64) []byte { return strconv.AppendInt(nil, value, 10) }

func (in *input) readString() []byte {
	const compressedForm = 3
	if len(in.unread) == 0 || in.unread[0] < specialString {
		return in.readBytes(in.readLength())
	}
	form := in.readByte() &^ specialString
	if form < compressedForm {
		return formatInt(in.readSigned(1 << form))
	}
	compressedLength, length := in.readLength(), in.readLength()
	compressed := input{unread: in.readBytes(compressedLength)}
	if in.require(form == compressedForm && length <= in.expansionBudget); in.err != nil {
		return nil
	}
	in.expansionBudget -= length
	expanded := compressed.expandLZF(int(length))
	in.err = compressed.err
	return expanded
}

// expandLZF decompresses the whole input, which must yield length bytes.
func (in *input) expandLZF(length int) (expanded []byte) {
	const literalLimit, extendedMatch, minMatchLength = 32, 7, 2
	for len(in.unread) > 0 && len(expanded) <= length && in.err == nil {
		control := int(in.readByte())
		if control < literalLimit {
			expanded = append(expanded, in.readBytes(uint64(control+1))...)
			continue
		}
		matchLength := control / literalLimit
		if matchLength == extendedMatch {
			matchLength += int(in.readByte())
		}
		distance := control%literalLimit<<8 + int(in.readByte()) + 1
		in.require(distance <= len(expanded))
		// A match may overlap its own output, so it is copied byte by byte.
		for remaining := matchLength + minMatchLength; remaining > 0 && in.err == nil; remaining-- {
			expanded = append(expanded, expanded[len(expanded)-distance])
		}
	}
	in.require(len(expanded) == length)
	return expanded
}

// readListpackEntry returns an entry as a string.
func (in *input) readListpackEntry() (entry []byte) {
	unreadLength := len(in.unread)
	switch first := in.readByte(); {
	case first < 0x80:
		entry = formatInt(int64(first))
	case first < 0xc0:
		entry = in.readBytes(uint64(first & 0x3f))
	case first < 0xe0:
		entry = formatInt(int64(int16(uint16(first)<<11|uint16(in.readByte())<<3) >> 3))
	case first < 0xf0:
		entry = in.readBytes(uint64(first&0x0f)<<8 | in.readBigEndian(1))
	case first == 0xf0:
		entry = in.readBytes(uint64(uint32(in.readSigned(4))))
	case first <= 0xf4:
		entry = formatInt(in.readSigned([]int{2, 3, 4, 8}[first-0xf1]))
	default:
		in.require(false)
	}
	// Each entry ends with its own length, in 7 bits per byte. Writers have
	// differed on the size at a limit, so the decoded value decides.
	entryLength := uint64(unreadLength - len(in.unread))
	for backLength := uint64(0); backLength != entryLength && in.err == nil; {
		backLength = backLength<<7 | uint64(in.readByte()&0x7f)
		in.require(backLength <= entryLength)
	}
	return entry
}
