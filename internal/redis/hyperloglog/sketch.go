// Package hyperloglog reads and updates HyperLogLog sketches in the string format of Valkey and Redis.
//
// A sketch is a header and 16,384 registers. The header is "HYLL", the encoding, three unused bytes, and
// a little-endian cached count whose highest bit marks it as stale. Dense registers have 6 bits each,
// from the lowest bit of each byte on. See sparse.go for the other encoding.
package hyperloglog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

const (
	indexBits     = 14
	registerCount = 1 << indexBits
	registerBits  = 6
	registerMask  = 1<<registerBits - 1

	magic         = "HYLL"
	encodingIndex = 4
	cacheIndex    = 8
	headerBytes   = 16
	staleBit      = 0x80

	encodingDense  = 0
	encodingSparse = 1

	denseBytes = headerBytes + registerCount*registerBits/8
	// MaxBytes is the length of a sparse sketch with a two-byte run for each register.
	MaxBytes = headerBytes + 2*registerCount
)

// The texts of these errors are RESP error replies.
var (
	ErrNotSketch = errors.New("WRONGTYPE Key is not a valid HyperLogLog string value.") //nolint:staticcheck // Valkey's text.
	ErrCorrupt   = errors.New("INVALIDOBJ Corrupted HLL object detected")
)

// Sketch is a stored string with a valid header. Its pointer methods modify it in place.
type Sketch []byte

// Registers holds one register in each byte. The zero value is that of an empty sketch.
type Registers [registerCount]uint8

// New returns an empty sketch.
func New() Sketch {
	sketch := make(Sketch, headerBytes)
	sketch[copy(sketch, magic)] = encodingSparse
	return appendRun(sketch, 0, registerCount)
}

// Parse checks the header and the length of value, and returns it without a copy.
func Parse(value []byte) (Sketch, error) {
	if len(value) < headerBytes || !bytes.HasPrefix(value, []byte(magic)) || value[encodingIndex] > encodingSparse ||
		value[encodingIndex] == encodingDense && len(value) != denseBytes {
		return nil, ErrNotSketch
	} else if len(value) > MaxBytes {
		return nil, ErrCorrupt
	}
	return value, nil
}

// IsDense reports whether the sketch has the dense encoding.
func (s Sketch) IsDense() bool { return s[encodingIndex] == encodingDense }

// GetCachedCount returns the count that Valkey or Redis has stored, unless the sketch has changed since.
func (s Sketch) GetCachedCount() (count int64, isValid bool) {
	return int64(binary.LittleEndian.Uint64(s[cacheIndex:])), s[headerBytes-1]&staleBit == 0
}

// InvalidateCache must follow every change.
func (s Sketch) InvalidateCache() { s[headerBytes-1] |= staleBit }

// Add counts element, and reports whether that raised a register.
func (s *Sketch) Add(element []byte) (isChanged bool, err error) {
	hash := hashElement(element)
	return s.Raise(int(hash%registerCount), uint8(1+bits.TrailingZeros64(hash>>indexBits|1<<(64-indexBits))))
}

// Raise sets register index to value if it is lower.
func (s *Sketch) Raise(index int, value uint8) (isChanged bool, err error) {
	if !s.IsDense() {
		if isChanged, err = s.raiseSparse(index, value); !errors.Is(err, errNeedsDense) {
			return isChanged, err
		} else if err = s.ConvertToDense(); err != nil {
			return false, err
		}
	}
	group, shift := s.loadDenseGroup(index)
	oldValue := uint8(group >> shift & registerMask)
	if oldValue >= value {
		return false, nil
	}
	group += uint32(value-oldValue) << shift
	stored := (*s)[headerBytes+index/4*3:]
	stored[0], stored[1], stored[2] = byte(group), byte(group>>8), byte(group>>16)
	return true, nil
}

// loadDenseGroup returns the three bytes that hold four registers, and the bit offset of register index in them.
func (s Sketch) loadDenseGroup(index int) (group uint32, shift int) {
	stored := s[headerBytes+index/4*3:]
	return uint32(stored[0]) | uint32(stored[1])<<8 | uint32(stored[2])<<16, index % 4 * registerBits
}

// ConvertToDense does nothing to a dense sketch.
func (s *Sketch) ConvertToDense() error {
	if s.IsDense() {
		return nil
	}
	var registers Registers
	if err := registers.Merge(*s); err != nil {
		return err
	}
	*s = append((*s)[:headerBytes], make([]byte, denseBytes-headerBytes)...)
	(*s)[encodingIndex] = encodingDense
	for index, value := range &registers {
		_, _ = s.Raise(index, value) // Only a sparse sketch can fail.
	}
	return nil
}

// Merge raises each register to that of sketch.
func (r *Registers) Merge(sketch Sketch) error {
	if !sketch.IsDense() {
		return r.mergeSparse(sketch)
	}
	for index := range r {
		group, shift := sketch.loadDenseGroup(index)
		r[index] = max(r[index], uint8(group>>shift&registerMask))
	}
	return nil
}

// AreEquivalent reports whether both values are valid sketches with the same registers, in any encodings.
func AreEquivalent(first, second []byte) bool {
	var registers [2]Registers
	for index, value := range [][]byte{first, second} {
		if sketch, err := Parse(value); err != nil || registers[index].Merge(sketch) != nil {
			return false
		}
	}
	return registers[0] == registers[1]
}

// hashElement is MurmurHash64A with the seed that the format prescribes.
func hashElement(element []byte) uint64 {
	const seed, multiplier, shift = 0xadc83b19, 0xc6a4a7935bd1e995, 47
	hash := seed ^ uint64(len(element))*multiplier
	for ; len(element) >= 8; element = element[8:] {
		word := binary.LittleEndian.Uint64(element) * multiplier
		hash = (hash ^ (word^word>>shift)*multiplier) * multiplier
	}
	if len(element) > 0 {
		var tail [8]byte
		copy(tail[:], element)
		hash = (hash ^ binary.LittleEndian.Uint64(tail[:])) * multiplier
	}
	hash = (hash ^ hash>>shift) * multiplier
	return hash ^ hash>>shift
}
