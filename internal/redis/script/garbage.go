package script

import (
	"runtime"
	"runtime/metrics"
)

const (
	// heapCheckBytes is the allocation of a script between two checks of the process's heap.
	heapCheckBytes = 4 << 20
	// minCarriedBytes of one run count in the next, so the scripts that allocate little never wait.
	minCarriedBytes = 256 << 10
	// maxIneffectiveCollectionCount bounds the delay of a script while live data exceeds the limit.
	maxIneffectiveCollectionCount = 4
)

// garbagePacer makes the runs of scripts wait for the garbage collector. The runtime's memory limit is
// soft, and copies of long strings outpace a concurrent collection.
type garbagePacer struct {
	uncheckedBytes, ineffectiveCount int
	// runBytes is the allocation of the current run.
	runBytes int
}

func (p *garbagePacer) startRun() {
	if p.runBytes < minCarriedBytes {
		p.uncheckedBytes = max(p.uncheckedBytes-p.runBytes, 0)
	}
	p.runBytes, p.ineffectiveCount = 0, 0
}

// recordAllocation precedes the allocation of byteCount bytes, and may block for a collection.
func (p *garbagePacer) recordAllocation(byteCount int) {
	p.runBytes += byteCount
	if p.uncheckedBytes += byteCount; p.uncheckedBytes < heapCheckBytes || p.ineffectiveCount == maxIneffectiveCollectionCount {
		return
	}
	if p.uncheckedBytes = 0; !isHeapAboveLimit() {
		return
	}
	if runtime.GC(); isHeapAboveLimit() {
		p.ineffectiveCount++
	} else {
		p.ineffectiveCount = 0
	}
}

func isHeapAboveLimit() bool {
	sample := [...]metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(sample[:])
	return sample[0].Value.Uint64() > sample[1].Value.Uint64()
}
