// Package rdb encodes and decodes the payloads of DUMP and RESTORE: one value in
// the RDB format of Redis and Valkey, then the format version and a checksum.
package rdb

import (
	"encoding/binary"
	"hash/crc64"
	"math"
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
	// ExpiringHash is a hash with field expiry, which exists only in Valkey 9.
	ExpiringHash Kind = 22
)

// Element is a whole string, a list element, a member or a hash field.
type Element struct {
	Member         []byte
	Value          []byte  // hashes only
	Score          float64 // sorted sets only
	ExpireAtMillis int64   // ExpiringHash only; 0 if none
}

const (
	// portableVersion is accepted by Redis 5 and later, and by Valkey.
	portableVersion = 9
	maxRedisVersion = 14
	valkey9Version  = 80

	footerLength = 2 + 8
	noExpiry     = -1

	// The first byte of a length selects its form by its top two bits.
	length14Bit   = 0x40
	length32Bit   = 0x80
	length64Bit   = 0x81
	specialString = 0xc0
)

var jonesTable = crc64.MakeTable(0x95ac9329ac4bc9b5)

// computeChecksum undoes the inversions that package crc64 adds.
func computeChecksum(data []byte) uint64 { return ^crc64.Update(math.MaxUint64, jonesTable, data) }

// Encoder builds one payload.
type Encoder struct {
	kind    Kind
	payload []byte
}

// NewEncoder starts a value of elementCount elements; a String has one.
func NewEncoder(kind Kind, elementCount int64) *Encoder {
	encoder := &Encoder{kind: kind, payload: []byte{byte(kind)}}
	if kind != String {
		encoder.appendLength(uint64(elementCount))
	}
	return encoder
}

// Add appends an element.
func (e *Encoder) Add(element Element) {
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
	if e.kind == ExpiringHash {
		version = valkey9Version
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
