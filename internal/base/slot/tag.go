package slot

import (
	"strconv"
	"sync"
)

var getTagNumbers = sync.OnceValue(func() *[Count]uint32 {
	var numbers [Count]uint32
	var tag []byte
	for number, missingCount := uint32(1), Count; missingCount > 0; number++ {
		tag = strconv.AppendUint(tag[:0], uint64(number), 36)
		if id := HashKey(tag); numbers[id] == 0 {
			numbers[id] = number
			missingCount--
		}
	}
	return &numbers
})

// AppendTag appends a short hash tag, with its braces, that maps to id.
func AppendTag(dst []byte, id ID) []byte {
	return append(strconv.AppendUint(append(dst, '{'), uint64(getTagNumbers()[id]), 36), '}')
}

// MakeKey returns a key in slot id that ends with suffix.
func MakeKey(id ID, suffix string) string {
	return string(AppendTag(nil, id)) + suffix
}
