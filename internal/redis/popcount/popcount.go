// Package popcount counts the set bits of long strings, with AVX2 where the processor has it.
package popcount

import (
	"encoding/binary"
	"math/bits"
)

// CountBits returns the number of set bits in data.
func CountBits(data []byte) int {
	count, rest := countVectors(data)
	return count + countWords(rest)
}

func countWords(data []byte) (count int) {
	countWord := func(word []byte) int { return bits.OnesCount64(binary.LittleEndian.Uint64(word)) }
	for ; len(data) >= 64; data = data[64:] {
		line := (*[64]byte)(data)
		count += countWord(line[:]) + countWord(line[8:]) + countWord(line[16:]) + countWord(line[24:]) +
			countWord(line[32:]) + countWord(line[40:]) + countWord(line[48:]) + countWord(line[56:])
	}
	for ; len(data) >= 8; data = data[8:] {
		count += countWord(data)
	}
	for _, value := range data {
		count += bits.OnesCount8(value)
	}
	return count
}
