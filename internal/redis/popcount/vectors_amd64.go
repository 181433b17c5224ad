package popcount

import "golang.org/x/sys/cpu"

const blockBytes = 64

// countVectors counts a prefix of data, and returns the bytes after it.
func countVectors(data []byte) (count int, rest []byte) {
	if !cpu.X86.HasAVX2 || len(data) < blockBytes {
		return 0, data
	}
	blockCount := len(data) / blockBytes
	return countBlocksAVX2(&data[0], blockCount), data[blockCount*blockBytes:]
}

// countBlocksAVX2 requires a positive blockCount.
//
//go:noescape
func countBlocksAVX2(data *byte, blockCount int) int
