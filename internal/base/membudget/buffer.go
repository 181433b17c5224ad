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
	return MeasureHeapBytes()+int64(addedBytes) > readMetric("/gc/gomemlimit:bytes")/10*9
}

// MeasureHeapBytes returns the size of the heap's objects, including garbage.
func MeasureHeapBytes() int64 { return readMetric("/memory/classes/heap/objects:bytes") }

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
