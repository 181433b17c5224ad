package capacity

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A machine's delay is a queue if it exceeds outlierFactor times both the median machine's and that of its own timers by delayMargin.
	outlierFactor = 4
	delayMargin   = 10 * time.Millisecond
	// minQueueTime exceeds the time for which one slow sync or one burst stays in the reports.
	minQueueTime = 1400 * time.Millisecond
	// A machine that uses busyShare of its CPU time, and whose requests queue below maxExplainedUtilization, has slower processors than the others.
	busyShare               = 0.9
	maxExplainedUtilization = 0.85
	// A machine whose nodes all stop for pauseMargin beyond the outlier factor, twice within pausePeriod, is no fit leader at any load.
	pauseMargin = 100 * time.Millisecond
	pausePeriod = 10 * time.Second
)

// The utilizations that are assumed during a queue.
const (
	// The load of an overloaded leader includes the requests that it refuses.
	overloadedUtilization = 1.2
	// A congested link or disk may deliver far less than the demand, so its limit halves that, as TCP does with its window.
	congestedUtilization = 2
)

// delays are in microseconds, and 0 if unknown.
type delays struct{ link, disk, timer, pause float64 }

// measureDelays takes one good link for a healthy machine, because a slow peer delays the others.
func measureDelays(nodes []Node) delays {
	var links, disks, timers, pauses []float64
	for _, node := range nodes {
		links, disks = append(links, float64(node.Usage.LinkDelayMicros)), append(disks, float64(node.Usage.LogWriteMicros))
		if timers = append(timers, float64(node.Usage.TimerDelayMicros)); !node.isLate() {
			pauses = append(pauses, float64(node.Usage.LongestPauseMicros))
		}
	}
	measured := delays{disk: findMedian(deleteUnknown(disks)), timer: findMedian(deleteUnknown(timers)), pause: findMedian(deleteUnknown(pauses))}
	if links = deleteUnknown(links); len(links) > 0 {
		measured.link = slices.Min(links)
	}
	return measured
}

func deleteUnknown(values []float64) []float64 {
	return slices.DeleteFunc(values, func(value float64) bool { return value == 0 })
}

func findMedianDelays(machines []*machineState) delays {
	var links, disks, pauses []float64
	for _, machine := range machines {
		links, disks, pauses = append(links, machine.delays.link), append(disks, machine.delays.disk), append(pauses, machine.delays.pause)
	}
	return delays{link: findMedian(deleteUnknown(links)), disk: findMedian(deleteUnknown(disks)), pause: findMedian(deleteUnknown(pauses))}
}

// findQueues returns a utilization for each resource for which the machine's requests wait, or that a replica reports as faulty.
func (m *machineState) findQueues(median delays, medianShare float64, limits Limits, now time.Time) (utilizations Amounts) {
	// A lack of CPU time delays every measurement, so a machine with less than the others can only renew a limit.
	isCredible := func(resource Resource) bool {
		return certainFactor*m.processors.delivered >= medianShare*m.processors.nominal || limits[resource].IsActive(now)
	}
	isOutlier := func(resource Resource, delay, reference float64) bool {
		return isCredible(resource) && delay >= outlierFactor*max(reference, m.delays.timer)+float64(delayMargin.Microseconds())
	}
	isBusy := m.processors.used > busyShare*m.processors.delivered && slices.ContainsFunc(m.nodes, func(node Node) bool { return !node.isLate() })
	isDelayed := [resourceCount]bool{
		CPU:  2*m.overloadedCount > m.LeaderCount && isBusy && max(m.Demand[CPU], m.recentCores) < maxExplainedUtilization*m.processors.delivered,
		Link: isOutlier(Link, m.delays.link, median.link),
		Disk: isOutlier(Disk, m.delays.disk, median.disk),
	}
	for resource, utilization := range (Amounts{CPU: overloadedUtilization, Link: congestedUtilization, Disk: congestedUtilization}) {
		if !isDelayed[resource] {
			m.delayedSince[resource] = time.Time{}
		} else if m.delayedSince[resource].IsZero() {
			m.delayedSince[resource] = now
		} else if now.Sub(m.delayedSince[resource]) >= minQueueTime {
			utilizations[resource] = utilization
		}
	}
	for _, node := range m.nodes {
		if resource, isKnown := faultResources[node.Fault]; isKnown && (resource != Disk || isCredible(Disk) && m.isSharedDisk(node.DiskID)) {
			utilizations[resource] = congestedUtilization
		}
	}
	// A replica that catches up after an outage delays the other nodes, so a machine without leaders can only renew this limit.
	if m.recordPause(median, now) && (m.LeaderCount > 0 || limits[CPU].IsActive(now)) {
		// Even the followers alone are then beyond the capacity.
		utilizations[CPU] = congestedUtilization * m.plannedDemand[CPU] / cmp.Or(m.followingDemand[CPU], m.plannedDemand[CPU], 1)
	}
	return utilizations
}

// recordPause reports whether the machine has just paused again.
func (m *machineState) recordPause(median delays, now time.Time) bool {
	// The nodes may report one pause in two windows, and a report stays until the next.
	isNew := m.delays.pause != m.lastPause && now.Sub(m.pausedAt) >= minQueueTime
	if m.lastPause = m.delays.pause; !isNew || m.delays.pause < outlierFactor*median.pause+float64(pauseMargin.Microseconds()) {
		return false
	}
	defer func() { m.pausedAt = now }()
	return now.Sub(m.pausedAt) < pausePeriod
}

var faultResources = map[string]Resource{api.SlowDisk: Disk, api.PacketLoss: Link, api.SlowLink: Link}

// isSharedDisk reports whether most nodes of the machine use the disk.
func (m *machineState) isSharedDisk(id uint64) bool {
	count := 0
	for _, node := range m.nodes {
		if node.DiskID == id {
			count++
		}
	}
	return 2*count > len(m.nodes)
}
