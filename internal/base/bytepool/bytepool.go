// Package bytepool recycles the buffers of requests. A node's heap has little room beside its
// cache, so their garbage would start a collection several times a second.
package bytepool

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/slotkv/slotkv/internal/base/invariants"
)

// The pooled capacities are the powers of two between these.
const (
	minBytes = 1 << 10
	MaxBytes = 1 << 20
)

// pools holds the first bytes of idle buffers, by the logarithm of their capacity.
var pools [bits.UintSize]sync.Pool

// RoundCapacity returns the capacity of the result of Get.
func RoundCapacity(byteCount int) int {
	if byteCount > MaxBytes {
		return byteCount
	}
	return 1 << bits.Len(uint(max(byteCount, minBytes)-1))
}

// Get returns an empty buffer with room for byteCount bytes.
func Get(byteCount int) []byte {
	capacity := RoundCapacity(byteCount)
	if capacity <= MaxBytes {
		if first, isIdle := pools[bits.Len(uint(capacity))].Get().(*byte); isIdle {
			return unsafe.Slice(first, capacity)[:0]
		}
	}
	return make([]byte, 0, capacity)
}

// Put takes a buffer to which no other reference remains. It drops one of any capacity that is not pooled.
func Put(buffer []byte) {
	if capacity := cap(buffer); capacity <= MaxBytes && capacity == RoundCapacity(capacity) {
		invariants.PoisonBuffer(buffer[:capacity])
		pools[bits.Len(uint(capacity))].Put(unsafe.SliceData(buffer))
	}
}
