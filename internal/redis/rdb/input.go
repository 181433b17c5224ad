package rdb

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// input reads the primitives of the format. After the first error, which it
// keeps, reads return zero values.
type input struct {
	unread          []byte
	expansionBudget uint64
	err             error
	// accountant is nil for a file, whose strings expand in pieces.
	accountant           Accountant
	largestExpandedBytes uint64

	// source, if set, continues unread. Its buffers are never reused, so results stay valid.
	source io.Reader
	// buffer ends with unread. checksum and offset cover the bytes before it. checksum
	// holds one value, except while another goroutine is updating it.
	buffer   []byte
	checksum chan uint64
	offset   int64
	// makeReference, if set, returns the reference to a large string at an offset of source.
	makeReference func(offset, length int64) reference
}

func newSourceInput(source io.Reader) *input {
	in := &input{source: source, expansionBudget: maxStringBytes, checksum: make(chan uint64, 1)}
	in.checksum <- 0
	return in
}

// getOffset returns the offset in source of the first unread byte.
func (in *input) getOffset() int64 { return in.offset + int64(len(in.buffer)-len(in.unread)) }

// Accountant is told of the memory and the work of a decompression. Its methods may panic to end it.
type Accountant interface {
	ChargeScratch(byteCount int)
	CountSteps(stepCount int)
}

// SetAccountant makes d report to accountant before it expands a compressed string.
func (d *Decoder) SetAccountant(accountant Accountant) { d.input.accountant = accountant }

const (
	// pieceBytes is the size of a read from the source, and of a piece of a long string.
	pieceBytes = 256 << 10
	// maxStringBytes is the protocol's bound on a string.
	maxStringBytes = 512 << 20
	// compressedForm is the specialString that LZF has compressed.
	compressedForm = 3
)

// foldConsumedBytes moves the consumed part of buffer into checksum and offset.
func (in *input) foldConsumedBytes() {
	consumed := in.buffer[:len(in.buffer)-len(in.unread)]
	in.offset, in.buffer = in.offset+int64(len(consumed)), in.unread
	checksum := <-in.checksum
	go func() { in.checksum <- updateChecksum(checksum, consumed) }()
}

// fill tries to make count bytes available, and reports whether they are.
func (in *input) fill(count uint64) bool {
	if count > uint64(len(in.unread)) && count <= maxStringBytes && in.source != nil && in.err == nil {
		in.foldConsumedBytes()
		buffer := slices.Clip(in.unread)
		for uint64(len(buffer)) < count {
			// The buffer grows with the data, so a corrupt count allocates no more than a multiple of the file's size.
			const growthFactor = 16
			if length := len(buffer); length == cap(buffer) {
				buffer = append(make([]byte, 0, min(growthFactor*length, int(count))+pieceBytes), buffer...)
			}
			readCount, err := io.ReadAtLeast(in.source, buffer[len(buffer):cap(buffer)], 1)
			if buffer = buffer[:len(buffer)+readCount]; err != nil {
				if !errors.Is(err, io.EOF) {
					in.err = err
				}
				break
			}
		}
		in.buffer, in.unread = buffer, buffer
	}
	return count <= uint64(len(in.unread))
}

func (in *input) require(isValid bool) {
	if !isValid && in.err == nil {
		in.err = ErrMalformed
	}
}

func (in *input) readBytes(count uint64) (data []byte) {
	isAvailable := count <= uint64(len(in.unread)) || in.fill(count)
	if !isAvailable && in.source != nil && count <= maxStringBytes && in.err == nil {
		in.err = ErrTruncated
	}
	if in.require(isAvailable); in.err == nil {
		data, in.unread = in.unread[:count], in.unread[count:]
	}
	return data
}

func (in *input) readByte() (value byte) {
	if len(in.unread) == 0 || in.err != nil {
		return byte(in.readBigEndian(1))
	}
	value, in.unread = in.unread[0], in.unread[1:]
	return value
}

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

func (in *input) readString() (text []byte) {
	in.visitString(math.MaxInt, func(piece []byte) { text = piece })
	return text
}

func (in *input) skipString() { in.visitString(pieceBytes, func([]byte) {}) }

func (in *input) skipLengths(count int) {
	for range count {
		in.readLength()
	}
}

// repeat reads a count, and calls read that many times.
func (in *input) repeat(read func()) {
	for count := in.readLength(); count > 0 && in.err == nil; count-- {
		read()
	}
}

// isAtToken reports whether the next string is a ONCE token.
func (in *input) isAtToken() bool {
	const lengthBytes = 1 + 8
	return in.fill(lengthBytes+uint64(len(tokenPrefix))) && in.unread[0] == length64Bit && bytes.HasPrefix(in.unread[lengthBytes:], []byte(tokenPrefix))
}

// visitString passes a string to visit in one or more pieces of at most maxPieceBytes.
func (in *input) visitString(maxPieceBytes int, visit func(piece []byte)) {
	if !in.fill(1) || in.unread[0] < specialString {
		length := in.readLength()
		for ; length > uint64(maxPieceBytes) && in.err == nil; length -= uint64(maxPieceBytes) {
			visit(in.readBytes(uint64(maxPieceBytes)))
		}
		visit(in.readBytes(length))
		return
	}
	form := in.readByte() &^ specialString
	if form < compressedForm {
		visit(formatInt(in.readSigned(1 << form)))
		return
	}
	compressedLength, length := in.readLength(), in.readLength()
	if in.require(form == compressedForm && length <= in.expansionBudget); in.source == nil {
		in.expansionBudget -= length
	}
	in.expandLZF(compressedLength, length, maxPieceBytes, visit)
}

// expandLZF decompresses the next compressedLength bytes, which must yield length bytes.
func (in *input) expandLZF(compressedLength, length uint64, maxPieceBytes int, visit func(piece []byte)) {
	const literalLimit, extendedMatch, minMatchLength, windowBytes, maxMatchLength = 32, 7, 2, 8 << 10, 264
	const tokensPerStep = 8
	// A corrupt length allocates no more than one piece, or than the accountant admits.
	capacity := min(length, pieceBytes)
	if in.accountant != nil && in.err == nil {
		// A field and its value are the most that is expanded at a time.
		in.accountant.ChargeScratch(2 * int(max(length, in.largestExpandedBytes)-in.largestExpandedBytes))
		in.largestExpandedBytes, capacity = max(length, in.largestExpandedBytes), length
	}
	expanded := make([]byte, 0, capacity)
	var consumed uint64
	for tokenCount := 1; consumed < compressedLength && uint64(len(expanded)) <= length && in.err == nil; tokenCount++ {
		if tokenCount%tokensPerStep == 0 && in.accountant != nil {
			in.accountant.CountSteps(1)
		}
		if len(expanded) > maxPieceBytes-maxMatchLength {
			piece := expanded[:len(expanded)-windowBytes]
			expanded, length = bytes.Clone(expanded[len(piece):]), length-uint64(len(piece))
			visit(piece)
		}
		control := int(in.readByte())
		if consumed += 2; control < literalLimit {
			expanded, consumed = append(expanded, in.readBytes(uint64(control+1))...), consumed+uint64(control)
			continue
		}
		matchLength := control / literalLimit
		if matchLength == extendedMatch {
			matchLength, consumed = matchLength+int(in.readByte()), consumed+1
		}
		distance := control%literalLimit<<8 + int(in.readByte()) + 1
		in.require(distance <= len(expanded))
		// A match may overlap its own output, which then repeats.
		for start, end := len(expanded)-distance, len(expanded)+matchLength+minMatchLength; len(expanded) < end && in.err == nil; {
			expanded = append(expanded, expanded[start:min(len(expanded), start+end-len(expanded))]...)
		}
	}
	in.require(consumed == compressedLength && uint64(len(expanded)) == length)
	visit(expanded)
}

// readListpackEntry returns an entry as a string.
func (in *input) readListpackEntry() (entry []byte) {
	startOffset := in.getOffset()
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
		entry = in.readEntryBytes(uint64(uint32(in.readSigned(4))))
	case first <= 0xf4:
		entry = formatInt(in.readSigned([]int{2, 3, 4, 8}[first-0xf1]))
	default:
		in.require(false)
	}
	// Each entry ends with its own length, in 7 bits per byte. Writers have
	// differed on the size at a limit, so the decoded value decides.
	entryLength := uint64(in.getOffset() - startOffset)
	for backLength := uint64(0); backLength != entryLength && in.err == nil; {
		backLength = backLength<<7 | uint64(in.readByte()&0x7f)
		in.require(backLength <= entryLength)
	}
	return entry
}
