package router

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/membudget"
)

const (
	// heapBallastBytes are never touched, and so not resident. With its small heap a router would collect dozens of times a second.
	heapBallastBytes = 32 << 20
	// heapLimitPercent of client memory leaves room for the code and for the collector's overshoot within the documented four times.
	heapLimitPercent = 250
	// minHeapLimitBytes keeps a router with little client memory from collecting continuously.
	minHeapLimitBytes = 160 << 20
	heapCheckInterval = time.Second
)

// computeHeapLimit returns the limit of the Go runtime without the ballast. It leaves room for garbage even if usedBytes, which
// include the connections, exceed what client memory accounts for.
func computeHeapLimit(clientMemoryBytes, usedBytes int64) int64 {
	return max(clientMemoryBytes*heapLimitPercent/100, minHeapLimitBytes, usedBytes*5/4)
}

// limitHeap bounds the garbage until ctx ends. The runtime alone lets the heap grow to twice its live size. A lower GOMEMLIMIT stays.
func (r *Router) limitHeap(ctx context.Context) {
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	configuredLimit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(configuredLimit)
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for err := error(nil); err == nil; err = clock.Sleep(ctx, heapCheckInterval) {
		runtimemetrics.Read(samples)
		usedBytes := int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - heapBallastBytes
		limitBytes := heapBallastBytes + computeHeapLimit(r.config.ClientMemoryBytes, usedBytes)
		r.heapLimitBytes.Store(limitBytes)
		debug.SetMemoryLimit(min(configuredLimit, limitBytes))
	}
}

// mustWaitForCollection reports whether the next read continues a large command while the heap exceeds its limit. Once collections
// take half of the processors' time, the runtime no longer slows down allocations, and such commands would outrun it.
func (c *connection) mustWaitForCollection() bool {
	limitBytes := c.router.heapLimitBytes.Load()
	return limitBytes > 0 && c.input.Memory.GetBytes() > 0 && c.isInputIncomplete && c.hasRunnableInput() &&
		membudget.MeasureHeapBytes() > limitBytes
}
