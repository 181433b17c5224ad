package usagemeter

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const rusageBlockBytes = 512

// counters are cumulative. Those that the kernel does not provide stay 0.
type counters struct {
	readAt                 time.Time
	ownTime                time.Duration
	diskBytes, clientBytes int64

	// cpuSet is a hash of the coreCount processors of the affinity mask, which the next three fields cover.
	cpuSet                                  uint32
	coreCount                               int
	idleSeconds, busySeconds, stolenSeconds float64
	// runningTime and waitingTime are sums over the threads of the process. waitingTime is spent in the kernel's run queues.
	runningTime, waitingTime time.Duration
	quota                    quota
}

func (m *Meter) readProcessCounters() counters {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return counters{
		readAt: time.Now(), ownTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		diskBytes: (usage.Inblock + usage.Oublock) * rusageBlockBytes, clientBytes: m.countClientBytes(),
	}
}

func (c *counters) readMachineCounters() {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return
	}
	// getpriority returns 20 minus the nice value.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	c.addProcessors(stat.CPU, &allowed, err != nil || priority < 20)
	c.quota = readQuota(cgroupRoot, readFile("/proc/self/cgroup"))
	threads, _ := proc.AllThreads(os.Getpid()) // Without them, the run-queue delay is unknown.
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			c.runningTime += time.Duration(times.RunningNanoseconds)
			c.waitingTime += time.Duration(times.WaitingNanoseconds)
		}
	}
}

// addProcessors counts nice time as idle, because it yields to this process, unless isNiced makes it this process's own.
func (c *counters) addProcessors(processors map[int64]procfs.CPUStat, allowed *unix.CPUSet, isNiced bool) {
	for _, id := range slices.Sorted(maps.Keys(processors)) {
		if !allowed.IsSet(int(id)) {
			continue
		}
		times := processors[id]
		if !isNiced {
			times.Idle, times.Nice = times.Idle+times.Nice, 0
		}
		c.cpuSet, c.coreCount = crc32.Update(c.cpuSet, crc32.IEEETable, binary.AppendVarint(nil, id)), c.coreCount+1
		c.idleSeconds += times.Idle + times.Iowait
		c.busySeconds += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
		c.stolenSeconds += times.Steal
	}
}

// readFile returns "" for a file that cannot be read.
func readFile(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}
