package simulator

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// Code runs in no virtual time, and adds its cost to the backlog of its process. The host serves all backlogs at once, in equal
// shares of its cores. A process with a backlog above maxBacklog is descheduled: none of its goroutines runs, so its timers
// are late and its sockets unread, until half of that remains.
const (
	maxBacklog = 100 * time.Microsecond
	// maxThreadCount is the GOMAXPROCS of a simulated process.
	maxThreadCount       = 4
	scriptStepDuration   = 20 * time.Nanosecond
	defaultBurstDuration = 10 * time.Millisecond
	quotaPeriod          = 100 * time.Millisecond
	hostPollInterval     = 10 * time.Millisecond
)

// interruption is a reason for which no process of a host runs.
type interruption int

const (
	noInterruption interruption = iota
	hypervisorBurst
	neighborBurst
	exhaustedQuota
)

// ProcessorCounters are the totals of a host since its creation.
type ProcessorCounters struct {
	// Used, Neighbor, Stolen and Idle add up the time of all cores. The hypervisor steals only time that a process needs.
	Used, Neighbor, Stolen, Idle time.Duration
	// Pressure is the time in which a process has waited for a core.
	Pressure time.Duration
	// Throttled is the time for which the quota has stopped a process, in ThrottledCount periods.
	Throttled      time.Duration
	ThrottledCount int
}

type processorState struct {
	counters             ProcessorCounters
	createdAt, updatedAt time.Time
	// hasChanged wakes scheduleProcesses.
	hasChanged chan struct{}

	interruption       interruption
	interruptionEndsAt time.Time
	// nextBurstAt was drawn for burstShare.
	nextBurstAt time.Time
	burstShare  float64
	// usedQuota is the CPU time in the period that ends at periodEndsAt.
	usedQuota    time.Duration
	periodEndsAt time.Time
}

// processTimes is a process's use of its host.
type processTimes struct {
	backlog, cpuTime, runQueueDelay time.Duration
	isDescheduled                   bool
}

// ReadProcessorCounters returns the present totals.
func (h *Host) ReadProcessorCounters() ProcessorCounters {
	h.serveBacklogs(time.Now())
	return h.processors.counters
}

// charge adds to the backlog. If p is the caller's process, it returns once that may run.
func (p *Process) charge(cost time.Duration) {
	h := p.Machine.host
	if h == nil || h.Cores == 0 || cost <= 0 || p.hasEnded {
		return
	}
	// The test's own process has no pause points, so nothing intervenes.
	caller := hooks.getProcess()
	hooks.setProcess(0)
	h.serveBacklogs(time.Now())
	if p.times.backlog += cost; p.times.backlog > maxBacklog && !p.times.isDescheduled {
		p.setDescheduled(true)
		select {
		case h.processors.hasChanged <- struct{}{}:
		default:
		}
	}
	hooks.setProcess(caller)
}

func (p *Process) setDescheduled(isDescheduled bool) {
	p.times.isDescheduled = isDescheduled
	hooks.setDescheduled(p.id, isDescheduled)
}

// forEachProcess visits the processes that have not ended.
func (h *Host) forEachProcess(visit func(*Process)) {
	for _, m := range h.machines {
		if m.Process != nil && !m.Process.hasEnded {
			visit(m.Process)
		}
	}
}

func (h *Host) publishCoreCount() {
	h.forEachProcess(func(p *Process) { hooks.setCoreCount(p.id, h.Cores) })
}

// getServiceRate returns the cores that each process with a backlog gets, the number of those, and the least backlog.
func (h *Host) getServiceRate() (rate float64, busyCount int, minBacklog time.Duration) {
	h.forEachProcess(func(p *Process) {
		if backlog := p.times.backlog; backlog > 0 {
			busyCount, minBacklog = busyCount+1, min(cmp.Or(minBacklog, backlog), backlog)
		}
	})
	return min(float64(cmp.Or(h.Cores, maxThreadCount))/float64(max(busyCount, 1)), maxThreadCount), busyCount, minBacklog
}

// serveBacklogs accounts for the time until now. Each iteration ends a backlog or reaches now.
func (h *Host) serveBacklogs(now time.Time) {
	s := &h.processors
	for s.updatedAt.Before(now) {
		step := now.Sub(s.updatedAt)
		if s.interruption != noInterruption {
			h.countInterruption(step)
			s.updatedAt = now
			return
		}
		rate, busyCount, minBacklog := h.getServiceRate()
		served := scaleDuration(step, rate)
		if busyCount > 0 && minBacklog <= served {
			served, step = minBacklog, min(scaleDuration(minBacklog, 1/rate), step)
		}
		h.forEachProcess(func(p *Process) {
			if t := &p.times; t.backlog > 0 {
				t.backlog, t.cpuTime, t.runQueueDelay = t.backlog-served, t.cpuTime+served, t.runQueueDelay+max(step-served, 0)
			}
		})
		used := served * time.Duration(busyCount)
		s.counters.Used, s.usedQuota = s.counters.Used+used, s.usedQuota+used
		s.counters.Idle += max(step*time.Duration(h.Cores)-used, 0)
		if rate < 1 {
			s.counters.Pressure += step
		}
		s.updatedAt = s.updatedAt.Add(step)
	}
}

// countInterruption accounts for the last step of the present interruption.
func (h *Host) countInterruption(step time.Duration) {
	s := &h.processors
	var longestWait, totalWait time.Duration
	h.forEachProcess(func(p *Process) {
		wait := step
		if p.times.backlog == 0 {
			wait = min(hooks.getRunnableDuration(p.id), step)
		}
		longestWait, totalWait = max(longestWait, wait), totalWait+wait
		if s.interruption != hypervisorBurst {
			p.times.runQueueDelay += wait
		}
	})
	coreTime := step * time.Duration(h.Cores)
	switch s.interruption {
	case hypervisorBurst:
		stolen := min(totalWait, coreTime)
		s.counters.Stolen, s.counters.Idle = s.counters.Stolen+stolen, s.counters.Idle+coreTime-stolen
		return
	case neighborBurst:
		s.counters.Neighbor += coreTime
	default:
		s.counters.Throttled, s.counters.Idle = s.counters.Throttled+longestWait, s.counters.Idle+coreTime
	}
	s.counters.Pressure += longestWait
}

// scheduleProcesses runs for the life of the host.
func (h *Host) scheduleProcesses() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case <-h.processors.hasChanged:
		}
		now := time.Now()
		h.serveBacklogs(now)
		h.publishCoreCount()
		delay := min(h.updateInterruption(now), hostPollInterval)
		isInterrupted := h.processors.interruption != noInterruption
		rate, _, _ := h.getServiceRate()
		h.forEachProcess(func(p *Process) {
			excess := p.times.backlog - maxBacklog/2
			if p.setDescheduled(isInterrupted || p.times.isDescheduled && excess > 0); p.times.isDescheduled && !isInterrupted {
				// The rate rises when another backlog ends.
				delay = min(delay, scaleDuration(excess, 1/rate), h.predictNextCompletion(rate))
			}
		})
		timer.Reset(delay + time.Microsecond)
	}
}

func (h *Host) predictNextCompletion(rate float64) time.Duration {
	_, _, minBacklog := h.getServiceRate()
	return scaleDuration(minBacklog, 1/rate)
}

// updateInterruption begins or ends one, and returns the time until it may have to do so again.
func (h *Host) updateInterruption(now time.Time) time.Duration {
	s := &h.processors
	if now.Before(s.interruptionEndsAt) {
		return s.interruptionEndsAt.Sub(now)
	}
	s.interruption = noInterruption
	quota, delay := scaleDuration(quotaPeriod, h.QuotaCores), hostPollInterval
	if !now.Before(s.periodEndsAt) {
		// An excess counts in the next period.
		s.usedQuota = min(max(s.usedQuota-quota, 0), quota)
		s.periodEndsAt = now.Add(quotaPeriod - now.Sub(s.createdAt)%quotaPeriod)
	}
	if quota > 0 && s.usedQuota >= quota {
		s.interruption, s.interruptionEndsAt = exhaustedQuota, s.periodEndsAt
		s.counters.ThrottledCount++
		return s.interruptionEndsAt.Sub(now)
	} else if quota > 0 {
		delay = min(max((quota-s.usedQuota)/time.Duration(max(h.Cores, 1)), maxBacklog), s.periodEndsAt.Sub(now))
	}
	return min(delay, h.updateBurst(now))
}

func (h *Host) updateBurst(now time.Time) time.Duration {
	s, share := &h.processors, h.StolenShare+h.NeighborShare
	if share >= 1 {
		panic("StolenShare + NeighborShare is at least 1; stop the processes instead")
	}
	drawDuration := func(factor float64) time.Duration {
		return scaleDuration(cmp.Or(h.BurstDuration, defaultBurstDuration), factor*2*rand.Float64())
	}
	if share != s.burstShare {
		s.burstShare, s.nextBurstAt = share, now
	}
	if share == 0 {
		return hostPollInterval
	} else if now.Before(s.nextBurstAt) {
		return s.nextBurstAt.Sub(now)
	}
	if s.interruption = neighborBurst; WithProbability(h.StolenShare / share) {
		s.interruption = hypervisorBurst
	}
	s.interruptionEndsAt = now.Add(drawDuration(1))
	s.nextBurstAt = s.interruptionEndsAt.Add(drawDuration((1 - share) / share))
	return s.interruptionEndsAt.Sub(now)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
