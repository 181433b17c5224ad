package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// A value starts with its version and its floor, followed by pseudo-random
	// bytes that depend on both, on the key and on the seed. It is incompressible.
	valueHeaderBytes = 8
	// MinValueBytes leaves room for one word that identifies the key.
	MinValueBytes = valueHeaderBytes + 8

	goldenRatio = 0x9e3779b97f4a7c15
)

// mixBits is the finalizer of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func appendValue(dst []byte, identity uint64, write startState, size int) []byte {
	start, header := len(dst), uint64(write.floor)<<32|uint64(write.sequence)
	dst = binary.LittleEndian.AppendUint64(slices.Grow(dst, size+8), header)
	for state := identity ^ mixBits(header); len(dst) < start+size; state += goldenRatio {
		dst = binary.LittleEndian.AppendUint64(dst, mixBits(state))
	}
	return dst[:start+size]
}

// parseValue returns the write that produced value, after checking every byte of it.
func parseValue(value []byte, identity uint64) (startState, error) {
	if len(value) < MinValueBytes {
		return startState{}, fmt.Errorf("the value %q was never written", value)
	}
	header := binary.LittleEndian.Uint64(value)
	state := identity ^ mixBits(header)
	for offset := valueHeaderBytes; offset < len(value); offset, state = offset+8, state+goldenRatio {
		var actual uint64
		expected := mixBits(state)
		if rest := value[offset:]; len(rest) >= 8 {
			actual = binary.LittleEndian.Uint64(rest)
		} else {
			var padded [8]byte
			copy(padded[:], rest)
			actual, expected = binary.LittleEndian.Uint64(padded[:]), expected&(1<<(8*len(rest))-1)
		}
		if actual != expected {
			return startState{}, fmt.Errorf("the value is corrupt at byte %d of %d, or belongs to another key", offset, len(value))
		}
	}
	return startState{sequence: uint32(header), floor: uint32(header >> 32)}, nil
}

// sizeDistribution holds equally likely value sizes.
type sizeDistribution []int

// newLogNormalSizes has a 99th percentile of 6.4 times and a maximum of 19 times the median.
func newLogNormalSizes(median int) sizeDistribution {
	const sigma, quantileCount = 0.8, 4096
	sizes := make(sizeDistribution, quantileCount)
	for index := range sizes {
		deviation := math.Sqrt2 * math.Erfinv(2*(float64(index)+0.5)/quantileCount-1)
		sizes[index] = max(MinValueBytes, int(float64(median)*math.Exp(sigma*deviation)))
	}
	return sizes
}

func (d sizeDistribution) pickSize(identity uint64, version uint32) int {
	if len(d) == 1 {
		return d[0]
	}
	return d[mixBits(identity+uint64(version))%uint64(len(d))]
}
