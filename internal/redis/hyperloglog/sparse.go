package hyperloglog

import (
	"errors"
	"slices"
)

// The sparse encoding is a sequence of runs of equal registers. Lengths and values are stored minus 1:
//
//	00llllll           up to 64 zeros
//	01llllll llllllll  up to 16,384 zeros
//	1vvvvvll           up to 4 registers of a value up to 32
const (
	longZeroTag = 0x40
	valueTag    = 0x80

	maxShortZeroLength = 64
	maxValueLength     = 4
	maxSparseValue     = 32
	// maxSparseBytes is Valkey's default of hll-sparse-max-bytes.
	maxSparseBytes = 3000
	// coalescedRunCount runs are examined after an update. The stored bytes depend on this number.
	coalescedRunCount = 5
)

var errNeedsDense = errors.New("the update does not fit the sparse encoding")

type run struct {
	value  uint8
	length int
	// end is the offset of the next run.
	end int
}

// readRun returns a length of 0 if no complete run starts at offset.
func (s Sketch) readRun(offset int) run {
	switch {
	case offset >= len(s):
		return run{}
	case s[offset] >= valueTag:
		return run{1 + s[offset]>>2%maxSparseValue, 1 + int(s[offset]%maxValueLength), offset + 1}
	case s[offset] < longZeroTag:
		return run{0, 1 + int(s[offset]), offset + 1}
	case offset+1 < len(s):
		return run{0, 1 + int(s[offset]-longZeroTag)<<8 + int(s[offset+1]), offset + 2}
	}
	return run{}
}

// appendRun appends nothing for a length of 0.
func appendRun(dst []byte, value uint8, length int) []byte {
	switch {
	case length == 0:
		return dst
	case value > 0:
		return append(dst, valueTag|(value-1)<<2|byte(length-1))
	case length <= maxShortZeroLength:
		return append(dst, byte(length-1))
	}
	return append(dst, longZeroTag|byte((length-1)>>8), byte(length-1))
}

// raiseSparse splits the run of register index in place. It changes nothing if it fails.
func (s *Sketch) raiseSparse(index int, value uint8) (isChanged bool, err error) {
	if value > maxSparseValue {
		return false, errNeedsDense
	}
	previousOffset, offset, found := headerBytes, headerBytes, s.readRun(headerBytes)
	for found.length > 0 && index >= found.length {
		index -= found.length
		previousOffset, offset, found = offset, found.end, s.readRun(found.end)
	}
	if found.length == 0 {
		return false, ErrCorrupt
	} else if found.value >= value {
		return false, nil
	}
	parts := appendRun(appendRun(appendRun(make([]byte, 0, 5), found.value, index), value, 1), found.value, found.length-index-1)
	if growth := len(parts) - (found.end - offset); growth > 0 && len(*s)+growth > maxSparseBytes {
		return false, errNeedsDense
	}
	*s = slices.Replace(*s, offset, found.end, parts...)
	s.coalesceRuns(previousOffset)
	return true, nil
}

// coalesceRuns joins adjacent runs of one nonzero value from offset on.
func (s *Sketch) coalesceRuns(offset int) {
	for range coalescedRunCount {
		first := s.readRun(offset)
		if first.length == 0 {
			return
		}
		if second := s.readRun(first.end); first.value > 0 && first.value == second.value && first.length+second.length <= maxValueLength {
			*s = slices.Replace(*s, offset, second.end, appendRun(nil, first.value, first.length+second.length)...)
		} else {
			offset = first.end
		}
	}
}

func (r *Registers) mergeSparse(sketch Sketch) error {
	remaining := r[:]
	for offset := headerBytes; offset < len(sketch); {
		next := sketch.readRun(offset)
		if next.length == 0 || next.length > len(remaining) {
			return ErrCorrupt
		}
		for index := 0; next.value > 0 && index < next.length; index++ {
			remaining[index] = max(remaining[index], next.value)
		}
		remaining, offset = remaining[next.length:], next.end
	}
	if len(remaining) > 0 {
		return ErrCorrupt
	}
	return nil
}
