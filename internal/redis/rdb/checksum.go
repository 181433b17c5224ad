package rdb

import (
	"encoding/binary"
	"hash/crc64"
)

// checksumTables[i][b] is the CRC-64/Jones of byte b followed by i zero bytes. Package crc64 keeps such tables only for
// its own polynomials. For others it builds them in each call, or takes one byte a step, which is four times slower.
var checksumTables = func() (tables [8]crc64.Table) {
	tables[0] = *crc64.MakeTable(0x95ac9329ac4bc9b5)
	for index := 1; index < len(tables); index++ {
		for value, checksum := range &tables[index-1] {
			tables[index][value] = tables[0][byte(checksum)] ^ checksum>>8
		}
	}
	return tables
}()

func updateChecksum(checksum uint64, data []byte) uint64 {
	t := &checksumTables
	for ; len(data) >= 8; data = data[8:] {
		word := checksum ^ binary.LittleEndian.Uint64(data)
		checksum = t[7][byte(word)] ^ t[6][byte(word>>8)] ^ t[5][byte(word>>16)] ^ t[4][byte(word>>24)] ^
			t[3][byte(word>>32)] ^ t[2][byte(word>>40)] ^ t[1][byte(word>>48)] ^ t[0][word>>56]
	}
	for _, value := range data {
		checksum = t[0][byte(checksum)^value] ^ checksum>>8
	}
	return checksum
}

func computeChecksum(data []byte) uint64 { return updateChecksum(0, data) }
