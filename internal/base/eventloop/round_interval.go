package eventloop

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// MaxRoundInterval applies from highUtilization on. The interval falls linearly to 0 at lowUtilization.
	MaxRoundInterval                = time.Millisecond
	lowUtilization, highUtilization = 0.5, 0.75
	// sampleInterval spans 25 ticks of /proc/stat.
	sampleInterval = 250 * time.Millisecond
	// defaultPriority is what the system call getpriority returns for a nice value of 0. Higher nice values lower it.
	defaultPriority = 20
)

// RoundInterval is the time from the start of a loop's round to that of the next. It is 0 while the cores that the process may use are
// mostly idle. Otherwise requests accumulate, and share a wakeup, a packet and a commit. The zero value is ready, and safe for concurrent use.
type RoundInterval struct {
	interval, nextSampleAt atomic.Int64
	previous               atomic.Pointer[processorTime]
}

// processorTime holds cumulative seconds.
type processorTime struct{ idle, total float64 }

// GetInterval does not block. now is a monotonic time that is not negative. A loop whose round has found only one request must
// not wait, because that request's client may send the next only after its reply.
func (r *RoundInterval) GetInterval(now time.Duration) time.Duration {
	if due := r.nextSampleAt.Load(); int64(now) >= due && r.nextSampleAt.CompareAndSwap(due, int64(now+sampleInterval)) {
		go r.takeSample()
	}
	return time.Duration(r.interval.Load())
}

func (r *RoundInterval) takeSample() {
	current := readProcessorTime()
	if previous := r.previous.Swap(&current); previous != nil && current.total > previous.total {
		r.interval.Store(int64(computeInterval(1 - (current.idle-previous.idle)/(current.total-previous.total))))
	}
}

func computeInterval(utilization float64) time.Duration {
	return time.Duration(float64(MaxRoundInterval) * min(max((utilization-lowUtilization)/(highUtilization-lowUtilization), 0), 1))
}

// readProcessorTime covers the cores on which this process may run. It returns zero if the kernel does not tell.
func readProcessorTime() (sum processorTime) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sum
	}
	statistics, err := filesystem.Stat()
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return sum
	}
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	return sumProcessorTime(statistics.CPU, &allowed, err != nil || priority < defaultPriority)
}

func sumProcessorTime(cores map[int64]procfs.CPUStat, allowed *unix.CPUSet, isNiced bool) (sum processorTime) {
	for index, core := range cores {
		if !allowed.IsSet(int(index)) {
			continue
		}
		// Niced processes yield to this one.
		if sum.idle += core.Idle + core.Iowait; !isNiced {
			sum.idle += core.Nice
		}
		sum.total += core.Idle + core.Iowait + core.Nice + core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
	}
	return sum
}
