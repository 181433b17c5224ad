package node

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/raft/degradation"
	"github.com/slotkv/slotkv/internal/raft/replica"
)

const (
	// A process that gets less than minBusyCores is idle or starved by others.
	minBusyCores = 0.25
	// A goroutine that returns from a system call waits as long as one that yields.
	minSaturatedQueueDelay = 10 * time.Millisecond
	// A disk that moves minBusyDiskBytesPerSecond for this process is loaded, not stalled.
	minBusyDiskBytesPerSecond = 4 << 20
	rusageBlockBytes          = 512
)

// loadMeter tells the delays that the process causes itself from those of a faulty machine.
type loadMeter struct {
	previous atomic.Pointer[usageSample]
	// isYielding is true while a goroutine measures queueDelay.
	isYielding atomic.Bool
	queueDelay atomic.Int64
}

type usageSample struct {
	takenAt   time.Time
	cpuTime   time.Duration
	diskBytes int64
}

func sampleUsage() *usageSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return &usageSample{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), (usage.Inblock + usage.Oublock) * rusageBlockBytes}
}

func (s *usageSample) usesCPUSince(previous *usageSample) bool {
	return (s.cpuTime - previous.cpuTime).Seconds() >= minBusyCores*s.takenAt.Sub(previous.takenAt).Seconds()
}

// measureLoad covers the time since its previous call. It takes no lock, because the heartbeats follow it.
func (m *loadMeter) measureLoad() replica.OwnLoad {
	current := sampleUsage()
	previous := m.previous.Swap(current)
	if previous == nil {
		return replica.OwnLoad{}
	}
	seconds := current.takenAt.Sub(previous.takenAt).Seconds()
	usesCPU := current.usesCPUSince(previous)
	usesDisk := float64(current.diskBytes-previous.diskBytes) >= minBusyDiskBytesPerSecond*seconds
	hasLongRunQueue := usesCPU && m.isRunQueueLong()
	return replica.OwnLoad{IsSaturated: hasLongRunQueue || usesDisk, HasLongRunQueue: hasLongRunQueue}
}

// isRunQueueLong reports the result of the previous measurement, and starts the next.
func (m *loadMeter) isRunQueueLong() bool {
	if m.isYielding.Swap(true) {
		return true
	}
	isLong, startedAt := time.Duration(m.queueDelay.Load()) >= minSaturatedQueueDelay, time.Now()
	go func() {
		runtime.Gosched()
		m.queueDelay.Store(int64(time.Since(startedAt)))
		m.isYielding.Store(false)
	}()
	return isLong
}

// measureUsage implements replica.Config.MeasureUsage. Tables that travel between nodes pass through the disk, whose bytes
// stand for them.
func (h *shardHost) measureUsage() degradation.Usage {
	sample := sampleUsage()
	return degradation.Usage{CPUMicros: sample.cpuTime.Microseconds(), DiskBytes: sample.diskBytes, NetworkBytes: h.countClientBytes()}
}
