// Package rdb reads and writes the RDB format of Redis and Valkey: whole files as streams, and the
// payloads of DUMP and RESTORE, which are one value, the format version and a checksum.
package rdb

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

// Kind is the data type of a value.
type Kind uint8

// The kinds. Their values are the RDB type bytes of the plain encodings.
const (
	String    Kind = 0
	List      Kind = 1
	Set       Kind = 2
	Hash      Kind = 4
	SortedSet Kind = 5
	// Stream has the type byte of Redis 7.2 and Valkey.
	Stream Kind = typeStreamV3
	// ExpiringHash is a hash with field expiry. Its type byte is that of Valkey 9.
	ExpiringHash Kind = 22
	// OnceToken is a ONCE token. It is encoded as a String that starts with tokenPrefix and has a 64-bit
	// length. Other servers load that as a string and never write it, so no string is mistaken for a token.
	OnceToken Kind = 0x80
)

// Element is a string or a piece of one, a list element, a member, a hash field or an item of a stream.
type Element struct {
	Member         []byte
	Value          []byte       // hashes only
	Score          float64      // sorted sets only
	ExpireAtMillis int64        // ExpiringHash only; 0 if none
	Item           *stream.Item // streams only
}

// CountBytes returns the size of the element's strings.
func (e Element) CountBytes() int {
	if e.Item != nil {
		return len(e.Item.Fields) + len(e.Item.Group) + len(e.Item.Consumer)
	}
	return len(e.Member) + len(e.Value)
}

const (
	// portableVersion is accepted by Redis 5 and later, and by Valkey.
	portableVersion = 9
	// valkey9Version is the first of Valkey's own versions. Redis has those below it.
	valkey9Version = 80
	// streamV3Version is the first with typeStreamV3.
	streamV3Version = 11
	// redis74Version is the first with Redis's hash field expiry.
	redis74Version = 12
	// privateVersion makes every other server refuse a payload.
	privateVersion = math.MaxUint16

	tokenPrefix = "slotkv-once-1:"

	footerLength = 2 + 8
	noExpiry     = -1

	// The first byte of a length selects its form by its top two bits.
	length14Bit   = 0x40
	length32Bit   = 0x80
	length64Bit   = 0x81
	specialString = 0xc0
)

// CutTokenPrefix returns the payload of a ONCE token that another server has stored as the string text.
func CutTokenPrefix(text []byte) (payload []byte, hasPrefix bool) {
	return bytes.CutPrefix(text, []byte(tokenPrefix))
}

// Encoder builds one payload.
type Encoder struct {
	kind    Kind
	payload []byte
	stream  streamEncoder
	// isAmbiguous is set once an entry satisfies hasAmbiguousString.
	isAmbiguous bool
}

// NewEncoder starts a value of elementCount elements; for a String or OnceToken, it counts bytes, and
// for a Stream, the nodes of a StreamNodeCounter.
func NewEncoder(kind Kind, elementCount int64) *Encoder {
	encoder := &Encoder{kind: kind, payload: []byte{kind.getTypeByte()}}
	encoder.appendElementCount(elementCount)
	return encoder
}

// NewStreamEncoder starts a Stream without the count of its nodes, which it fills in after the last one.
func NewStreamEncoder() *Encoder {
	return &Encoder{kind: Stream, payload: []byte{byte(Stream), length64Bit, 9: 0}, stream: streamEncoder{setsNodeCount: true}}
}

// CountElements returns the elementCount of NewEncoder for a value that consists of elements.
func CountElements(kind Kind, elements []Element) (count int64) {
	if kind != String && kind != OnceToken {
		return int64(len(elements))
	}
	for _, piece := range elements {
		count += int64(len(piece.Member))
	}
	return count
}

func (k Kind) getTypeByte() byte {
	if k == OnceToken {
		return byte(String)
	}
	return byte(k)
}

func (e *Encoder) appendElementCount(elementCount int64) {
	if e.kind != OnceToken {
		e.appendLength(uint64(elementCount))
		return
	}
	e.payload = binary.BigEndian.AppendUint64(append(e.payload, length64Bit), uint64(elementCount)+uint64(len(tokenPrefix)))
	e.payload = append(e.payload, tokenPrefix...)
}

// Add appends an element, or the next bytes of a String or OnceToken.
func (e *Encoder) Add(element Element) {
	switch e.kind {
	case String, OnceToken:
		e.payload = append(e.payload, element.Member...)
		return
	case Stream:
		e.addStreamItem(element.Item)
		return
	}
	e.appendString(element.Member)
	switch e.kind {
	case Hash:
		e.appendString(element.Value)
	case ExpiringHash:
		if element.ExpireAtMillis == 0 {
			element.ExpireAtMillis = noExpiry
		}
		e.appendString(element.Value)
		e.payload = binary.LittleEndian.AppendUint64(e.payload, uint64(element.ExpireAtMillis))
	case SortedSet:
		e.payload = binary.LittleEndian.AppendUint64(e.payload, math.Float64bits(element.Score))
	}
}

// Len returns the size of the payload that Finish would return.
func (e *Encoder) Len() int { return len(e.payload) + footerLength }

// Finish returns the payload.
func (e *Encoder) Finish() []byte {
	version := uint16(portableVersion)
	switch {
	case e.isAmbiguous:
		version = privateVersion
	case e.kind == ExpiringHash:
		version = valkey9Version
	case e.kind == Stream:
		version = streamV3Version
	}
	e.payload = binary.LittleEndian.AppendUint16(e.payload, version)
	return binary.LittleEndian.AppendUint64(e.payload, computeChecksum(e.payload))
}

func (e *Encoder) appendString(text []byte) {
	e.appendLength(uint64(len(text)))
	e.payload = append(e.payload, text...)
}

func (e *Encoder) appendLength(length uint64) {
	switch {
	case length < 1<<6:
		e.payload = append(e.payload, byte(length))
	case length < 1<<14:
		e.payload = append(e.payload, length14Bit|byte(length>>8), byte(length))
	case length < 1<<32:
		e.payload = binary.BigEndian.AppendUint32(append(e.payload, length32Bit), uint32(length))
	default:
		e.payload = binary.BigEndian.AppendUint64(append(e.payload, length64Bit), length)
	}
}
