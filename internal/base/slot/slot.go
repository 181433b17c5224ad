// Package slot maps keys to Redis Cluster hash slots and represents sets of slots.
package slot

import "bytes"

// Count is the number of hash slots.
const Count = 16384

// ID identifies a hash slot, from 0 to Count-1.
type ID uint16

// crcPolynomial defines CRC-16/XMODEM, which every Redis Cluster client uses to route.
const crcPolynomial = 0x1021

// crcTables[n] holds the remainder of each byte that is followed by n zero bytes. The lookups of four
// bytes thus overlap, instead of each waiting for the previous one.
var crcTables = buildCRCTables()

func buildCRCTables() (tables [4][256]uint16) {
	for index := range 256 {
		remainder := uint16(index) << 8
		for zeroCount := range tables {
			for range 8 {
				remainder = remainder<<1 ^ remainder>>15*crcPolynomial
			}
			tables[zeroCount][index] = remainder
		}
	}
	return tables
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
	tag := FindHashTag(key)
	for ; len(tag) >= 4; tag = tag[4:] {
		checksum = crcTables[3][byte(checksum>>8)^tag[0]] ^ crcTables[2][byte(checksum)^tag[1]] ^ crcTables[1][tag[2]] ^ crcTables[0][tag[3]]
	}
	for _, octet := range tag {
		checksum = checksum<<8 ^ crcTables[0][byte(checksum>>8)^octet]
	}
	return ID(checksum % Count)
}
