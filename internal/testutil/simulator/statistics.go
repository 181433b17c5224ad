package simulator

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// openStatistics returns a snapshot of a file of the kernel for the caller's host, or nil if the simulator has none.
func (w *World) openStatistics(path string) *os.File {
	p := w.GetProcess()
	if p.Machine.host == nil {
		return nil
	}
	content := p.Machine.host.formatStatistics(path, p)
	if content == "" {
		return nil
	}
	descriptor, err := unix.MemfdCreate("statistics", unix.MFD_CLOEXEC)
	if err == nil {
		_, err = unix.Pwrite(descriptor, []byte(content), 0)
	}
	if err != nil {
		panic(err)
	}
	return os.NewFile(uintptr(descriptor), path)
}

func (h *Host) formatStatistics(path string, p *Process) string {
	if path == "/proc/net/dev" {
		sent, received := h.ReadLinkCounters()
		return fmt.Sprintf("Inter-|   Receive |  Transmit\n face |bytes packets|bytes packets\n  eth0: %d %d 0 0 0 0 0 0 %d %d 0 0 0 0 0 0\n",
			received.ByteCount, received.PacketCount, sent.ByteCount, sent.PacketCount)
	} else if h.Cores == 0 {
		return ""
	}
	c := h.ReadProcessorCounters()
	switch path {
	case "/proc/stat":
		formatLine := func(name string, unit time.Duration) string {
			return fmt.Sprintf("%s %d 0 0 %d 0 0 0 %d 0 0\n", name, (c.Used+c.Neighbor)/unit, c.Idle/unit, c.Stolen/unit)
		}
		lines := []string{formatLine("cpu ", statTick)}
		for core := range h.Cores {
			lines = append(lines, formatLine(fmt.Sprint("cpu", core), statTick*time.Duration(h.Cores)))
		}
		return strings.Join(lines, "")
	case "/proc/self/schedstat":
		return fmt.Sprintf("%d %d 0\n", p.times.cpuTime, p.times.runQueueDelay)
	case "/proc/pressure/cpu", "/sys/fs/cgroup/cpu.pressure":
		const averages = "avg10=0.00 avg60=0.00 avg300=0.00"
		return fmt.Sprintf("some %s total=%d\nfull %[1]s total=0\n", averages, c.Pressure.Microseconds())
	case "/proc/self/cgroup":
		return "0::/\n"
	case "/sys/fs/cgroup/cpu.max":
		if h.QuotaCores == 0 {
			return fmt.Sprintf("max %d\n", quotaPeriod.Microseconds())
		}
		return fmt.Sprintf("%d %d\n", scaleDuration(quotaPeriod, h.QuotaCores).Microseconds(), quotaPeriod.Microseconds())
	case "/sys/fs/cgroup/cpu.stat":
		return fmt.Sprintf("usage_usec %d\nuser_usec %[1]d\nsystem_usec 0\nnr_periods %d\nnr_throttled %d\nthrottled_usec %d\n",
			c.Used.Microseconds(), time.Since(h.processors.createdAt)/quotaPeriod, c.ThrottledCount, c.Throttled.Microseconds())
	}
	return ""
}

// getCPUTime is that of the caller's process. It is 0 without a host.
func (w *World) getCPUTime() (nanoseconds int64) {
	p := w.GetProcess()
	if h := p.Machine.host; h != nil {
		h.serveBacklogs(time.Now())
	}
	return int64(p.times.cpuTime)
}
