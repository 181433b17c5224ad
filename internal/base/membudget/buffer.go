package membudget

import (
	"runtime"
	"runtime/metrics"
)

const (
	// copyPieceBytes bounds one copy, for whose end a garbage collection stops every goroutine.
	copyPieceBytes = 256 << 10
	// minCollectingBytes is the size from which allocations can outrun the garbage collector.
	minCollectingBytes = 4 << 20
)

// GrowBuffer returns a copy of buffer with the given capacity. The heap's limit is soft, so the caller
// waits for a collection if a large buffer would not fit below it.
func GrowBuffer(buffer []byte, capacity int) []byte {
	if capacity >= minCollectingBytes && isHeapFull(capacity) {
		runtime.GC()
	}
	return AppendBytes(make([]byte, 0, capacity), buffer)
}

// AppendBytes is append for data that may be very long.
func AppendBytes(buffer, data []byte) []byte {
	for ; len(data) > copyPieceBytes; data = data[copyPieceBytes:] {
		buffer = append(buffer, data[:copyPieceBytes]...)
		runtime.Gosched()
	}
	return append(buffer, data...)
}

func isHeapFull(addedBytes int) bool {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+uint64(addedBytes) > samples[1].Value.Uint64()/10*9
}
