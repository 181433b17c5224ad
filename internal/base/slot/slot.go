// Package slot maps keys to Redis Cluster hash slots and represents sets of slots.
package slot

import "bytes"

// Count is the number of hash slots.
const Count = 16384

// ID identifies a hash slot, from 0 to Count-1.
type ID uint16

// crcPolynomial defines CRC-16/XMODEM, which every Redis Cluster client uses to route.
const crcPolynomial = 0x1021

var crcTable = buildCRCTable()

func buildCRCTable() (table [256]uint16) {
	for index := range table {
		remainder := uint16(index) << 8
		for range 8 {
			remainder = remainder<<1 ^ remainder>>15*crcPolynomial
		}
		table[index] = remainder
	}
	return table
}

// FindHashTag returns the part of key that determines its slot: the text between the first "{" and
// the next "}" if that text is not empty, and otherwise the whole key.
func FindHashTag(key []byte) []byte {
	start := bytes.IndexByte(key, '{') + 1
	if start == 0 {
		return key
	}
	length := bytes.IndexByte(key[start:], '}')
	if length <= 0 {
		return key
	}
	return key[start : start+length]
}

// HashKey returns the slot of key.
func HashKey(key []byte) ID {
	var checksum uint16
	for _, octet := range FindHashTag(key) {
		checksum = checksum<<8 ^ crcTable[byte(checksum>>8)^octet]
	}
	return ID(checksum % Count)
}
