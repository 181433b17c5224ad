// Package usagemeter measures what a node uses of its machine, and how much CPU time the machine has left for it.
package usagemeter

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// windowDuration is the period of the heartbeats of a node whose machine is short of CPU time.
	windowDuration = api.HeartbeatInterval / 2
	// minWindow spans enough ticks of /proc/stat, which are 10 ms long.
	minWindow = 250 * time.Millisecond
	// idleWindow limits what an idle node spends on reading the counters.
	idleWindow = 10 * time.Second
	// meanProbeInterval is the mean of an exponential distribution, so the probes meet any pattern of pauses in proportion to its time.
	meanProbeInterval = 50 * time.Millisecond
	// minPause exceeds the lateness of a timer on a busy but healthy machine.
	minPause = 5 * time.Millisecond
)

// Meter is safe for concurrent use.
type Meter struct {
	countClientBytes func() int64
	// phase ends the windows of a machine's nodes together, so that their usage and the idle time add up, and those of other machines at other times.
	phase time.Duration
	// probesDue wakes RunProbes.
	probesDue chan struct{}

	mutex    sync.Mutex
	previous counters
	probes   probeTotals
	report   api.UsageReport
}

// probeTotals covers the timers of one window.
type probeTotals struct {
	count, pausedCount int64
	// pausedTime is the part of lateness beyond minPause.
	lateness, pausedTime, maxLateness time.Duration
}

func (t *probeTotals) addProbe(lateness time.Duration) {
	t.count, t.lateness, t.maxLateness = t.count+1, t.lateness+lateness, max(t.maxLateness, lateness)
	if lateness > minPause {
		t.pausedCount, t.pausedTime = t.pausedCount+1, t.pausedTime+lateness-minPause
	}
}

// computePausedShare counts each probe for one meanProbeInterval. No timer runs while one is late, so that time is added.
func (t *probeTotals) computePausedShare() float64 {
	return divide(float64(time.Duration(t.pausedCount)*meanProbeInterval+t.pausedTime), float64(time.Duration(t.count)*meanProbeInterval+t.lateness))
}

// New starts the first window. countClientBytes returns the total that the node has received from and sent to clients and routers.
func New(machine string, countClientBytes func() int64) *Meter {
	m := &Meter{countClientBytes: countClientBytes, probesDue: make(chan struct{}, 1)}
	m.phase = time.Duration(crc32.ChecksumIEEE([]byte(machine))) % api.HeartbeatInterval
	m.previous = m.readProcessCounters()
	m.previous.readMachineCounters()
	return m
}

// ComputeTimeUntilDue returns the time from now until MeasureUsage can end a window.
func (m *Meter) ComputeTimeUntilDue(now time.Time) time.Duration {
	return windowDuration - (time.Duration(now.UnixNano())+m.phase)%windowDuration
}

// IsReportDue ends a window like MeasureUsage. Every second one is reported, and each one while the machine is short of CPU time.
func (m *Meter) IsReportDue(now time.Time) bool {
	report := m.MeasureUsage()
	return (time.Duration(now.UnixNano())+m.phase)%api.HeartbeatInterval < windowDuration ||
		float64(report.IdleMillicores) < api.MinIdleShare*float64(report.TotalMillicores) || report.PausedShare >= toThousandths(api.MinPausedShare) ||
		float64(report.UnusedQuotaMillicores) < api.MinIdleShare*float64(report.QuotaMillicores)
}

// MeasureUsage ends the window if that is due, and returns the report of the last one.
func (m *Meter) MeasureUsage() api.UsageReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.readProcessCounters()
	elapsed := current.readAt.Sub(m.previous.readAt)
	own := api.UsageReport{OwnMillicores: toThousandths(divide(float64(current.ownTime-m.previous.ownTime), float64(elapsed)))}
	isIdle := !own.IsBusy() && !m.report.IsBusy() && m.report.TotalMillicores > 0
	if elapsed < max(minWindow, m.ComputeTimeUntilDue(m.previous.readAt)) || isIdle && elapsed < idleWindow {
		return m.report
	}
	current.readMachineCounters()
	m.report = buildReport(m.previous, current, m.probes)
	if m.previous, m.probes = current, (probeTotals{}); m.report.IsBusy() {
		concurrent.Signal(m.probesDue)
	}
	return m.report
}

// RunProbes measures pauses while the node is busy, until ctx ends. No counter shows a frozen cgroup, SIGSTOP or a suspended machine.
func (m *Meter) RunProbes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.probesDue:
		}
		for isBusy := true; isBusy; {
			interval := time.Duration(rand.ExpFloat64() * float64(meanProbeInterval))
			dueAt := time.Now().Add(interval)
			if clock.Sleep(ctx, interval) != nil {
				return nil
			}
			lateness := time.Since(dueAt)
			m.mutex.Lock()
			m.probes.addProbe(lateness)
			isBusy = m.report.IsBusy()
			m.mutex.Unlock()
		}
	}
}

func buildReport(previous, current counters, probes probeTotals) api.UsageReport {
	seconds := current.readAt.Sub(previous.readAt).Seconds()
	report := api.UsageReport{
		OwnMillicores:        toThousandths((current.ownTime - previous.ownTime).Seconds() / seconds),
		ClientBytesPerSecond: int64(max(float64(current.clientBytes-previous.clientBytes)/seconds, 0)),
		DiskBytesPerSecond:   int64(float64(current.diskBytes-previous.diskBytes) / seconds),
		PausedShare:          toThousandths(probes.computePausedShare()),
		TimerDelayMicros:     probes.lateness.Microseconds() / max(probes.count, 1),
		LongestPauseMicros:   probes.maxLateness.Microseconds(),
	}
	if current.coreCount == 0 || current.cpuSet != previous.cpuSet {
		return report
	}
	idle, busy, stolen := current.idleSeconds-previous.idleSeconds, current.busySeconds-previous.busySeconds, current.stolenSeconds-previous.stolenSeconds
	report.CPUSet, report.TotalMillicores = current.cpuSet, toThousandths(float64(current.coreCount))
	report.IdleMillicores = min(toThousandths(idle/seconds), report.TotalMillicores)
	// A hypervisor steals only from a processor that has work. Stealing in bursts, it also takes time that would have been idle.
	// So the share lies between that of all time and that of the time with work.
	const idleWeight = 0.25
	report.StolenShare = toThousandths(divide(stolen, stolen+busy+idleWeight*idle))
	running, waiting := current.runningTime-previous.runningTime, current.waitingTime-previous.waitingTime
	if running > 0 && waiting >= 0 { // The totals fall when a thread exits.
		report.RunningShare = toThousandths(float64(running) / float64(running+waiting))
	}
	if quota := current.quota; quota.cores > 0 {
		used := float64(report.OwnMillicores) / 1000
		if quota.group == previous.quota.group {
			used = max(used, (quota.usedTime-previous.quota.usedTime).Seconds()/seconds)
		}
		report.QuotaGroup, report.QuotaMillicores, report.UnusedQuotaMillicores = quota.group, toThousandths(quota.cores), toThousandths(quota.cores-used)
	}
	return report
}

func toThousandths(value float64) int64 { return int64(max(value, 0)*1000 + 0.5) }

func divide(dividend, divisor float64) float64 {
	if divisor <= 0 {
		return 0
	}
	return dividend / divisor
}
