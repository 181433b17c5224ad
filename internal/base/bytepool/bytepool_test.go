package bytepool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetReturnsEmptyBufferOfRoundedCapacity(t *testing.T) {
	for _, capacity := range []int{0, 1, minBytes - 1, minBytes, 3000, 4096, MaxBytes, MaxBytes + 1, 2 * MaxBytes} {
		Put(make([]byte, capacity))
	}
	for byteCount, expectedCapacity := range map[int]int{0: minBytes, minBytes + 1: 2 * minBytes, 3000: 4096, 4096: 4096, MaxBytes: MaxBytes, MaxBytes + 1: MaxBytes + 1} {
		buffer := Get(byteCount)
		require.Empty(t, buffer)
		require.Equal(t, expectedCapacity, cap(buffer), "byteCount %d", byteCount)
		clear(buffer[:cap(buffer)])
	}
}
