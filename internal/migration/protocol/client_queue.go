package protocol

import (
	"math"
	"slices"
	"time"
)

const (
	// QueueSampleInterval applies while slots move, and BaselineSampleInterval otherwise.
	QueueSampleInterval, BaselineSampleInterval = 25 * time.Millisecond, 125 * time.Millisecond
	// The baseline comes from the last historyLength intervals without a queue.
	historyLength = 24
	// An interval below minTypicalRateRatio times their median rate may be a pause of a closed loop, so its concurrency does
	// not count. A mean above maxMeanRateRatio times that median shows a load that has only just begun.
	minTypicalRateRatio, maxMeanRateRatio = 0.9, 1.25
	// Clients may be queuing while at least minConcurrency commands are in flight, and concurrencyFactor times those of
	// the baseline. A closed loop, which has no queue, cannot raise that number.
	minConcurrency    = 32
	concurrencyFactor = 2
	// queueTimeout keeps the estimate while refusals or slow commits hide the concurrency.
	queueTimeout = 300 * time.Millisecond
	// maxQueueDelay leaves room within 500 ms for its detection, for draining the queue, and for the cutover.
	// Slow replies lower it, to no less than minQueueDelay.
	minQueueDelay, maxQueueDelay = 125 * time.Millisecond, 200 * time.Millisecond
	// recentWindow is the time constant of ClientQueue.recent.
	recentWindow = 100 * time.Millisecond
	// Refusals first begin below maxIdleRatio of spare CPU time. A shortfall is otherwise the disk's, which ends soon or slows the transfer.
	maxIdleRatio = 0.15
	// Refusals free too little CPU time unless minWriteRatio of the commands are writes to the moving slots.
	// That holds for writeRatioTimeout, because the refusals that follow one on its connection count only as commands.
	minWriteRatio     = 0.1
	writeRatioTimeout = 2 * time.Second
	// The demand has fallen, or refusals do not help, if the estimate exceeds maxEstimatedDelay, or if maxFutileDuration
	// of refusals has not raised the rate above the baseline.
	maxEstimatedDelay = 1500 * time.Millisecond
	maxFutileDuration = time.Second
)

// Traffic holds the cumulative counters of the commands that a node has answered or refused.
type Traffic struct {
	CommandCount int64
	LatencySum   time.Duration
	// ExcessLatencySum is the part of each latency beyond half of recentWindow.
	ExcessLatencySum time.Duration
	// MovingWriteCount counts the writes that ClientQueue could have had refused.
	MovingWriteCount int64
	// IdleTime and TotalTime are the time of the node's processors, or 0 if it was not read.
	IdleTime, TotalTime time.Duration
}

// demand is a rate of commands, and their mean number in flight.
type demand struct{ commandsPerSecond, concurrency float64 }

// computeDemand applies Little's law to the interval from first to last.
func computeDemand(first, last Traffic, interval time.Duration) demand {
	return demand{float64(last.CommandCount-first.CommandCount) / interval.Seconds(), float64(last.LatencySum-first.LatencySum) / float64(interval)}
}

// computeBaseline returns the mean rate of history and the lowest concurrency that has sustained it, or zero.
func computeBaseline(history []demand) demand {
	if len(history) < historyLength {
		return demand{}
	}
	baseline, rates := demand{concurrency: math.Inf(1)}, make([]float64, len(history))
	for index, interval := range history {
		rates[index] = interval.commandsPerSecond
		baseline.commandsPerSecond += interval.commandsPerSecond / float64(len(history))
	}
	slices.Sort(rates)
	medianRate := rates[len(rates)/2]
	if baseline.commandsPerSecond >= maxMeanRateRatio*medianRate {
		return demand{}
	}
	for _, interval := range history {
		if interval.commandsPerSecond >= minTypicalRateRatio*medianRate {
			baseline.concurrency = min(baseline.concurrency, interval.concurrency)
		}
	}
	return baseline
}

// recentTraffic holds moving averages.
type recentTraffic struct {
	demand
	// clippedConcurrency omits Traffic.ExcessLatencySum. A latency counts at its reply, so the replies after a stall would otherwise
	// look like many times the commands in flight.
	clippedConcurrency                               float64
	movingWritesPerSecond, idleSeconds, totalSeconds float64
}

func (r *recentTraffic) addInterval(first, last Traffic, interval time.Duration) {
	update := func(average *float64, value float64) {
		*average += (value - *average) * min(1, float64(interval)/float64(recentWindow))
	}
	sample := computeDemand(first, last, interval)
	update(&r.commandsPerSecond, sample.commandsPerSecond)
	update(&r.concurrency, sample.concurrency)
	update(&r.clippedConcurrency, sample.concurrency-float64(last.ExcessLatencySum-first.ExcessLatencySum)/float64(interval))
	update(&r.movingWritesPerSecond, float64(last.MovingWriteCount-first.MovingWriteCount)/interval.Seconds())
	if first.TotalTime == 0 || last.TotalTime == 0 {
		r.idleSeconds, r.totalSeconds = 0, 0
		return
	}
	update(&r.idleSeconds, (last.IdleTime - first.IdleTime).Seconds())
	update(&r.totalSeconds, (last.TotalTime - first.TotalTime).Seconds())
}

// ClientQueue estimates the commands that wait inside clients for a free connection, where no node sees them. They are
// the shortfall against the earlier rate while unusually many commands are in flight. Its zero value is ready, and
// reports no queue until it has a baseline. See journal/client-queue.md.
type ClientQueue struct {
	last, lastRecorded    Traffic
	sampledAt, recordedAt time.Time
	history               []demand
	baseline              demand
	recent                recentTraffic
	// highConcurrencyAt and highWriteRatioAt are the last samples above concurrencyFactor and minWriteRatio.
	highConcurrencyAt, highWriteRatioAt time.Time
	queuedCount                         float64
	// wasTooLong covers the time since slots began to move.
	isTooLong, wasTooLong bool
	// futileDuration sums the samples with refusals since the rate last exceeded the baseline.
	futileDuration time.Duration
}

// NeedsProcessorTime reports whether the next sample must have Traffic.TotalTime.
func (q *ClientQueue) NeedsProcessorTime() bool {
	return !q.wasTooLong && q.sampledAt.Sub(q.highConcurrencyAt) < queueTimeout
}

// AddSample reports whether the queue is too long. It assumes none unless isMoving.
func (q *ClientQueue) AddSample(now time.Time, traffic Traffic, isMoving bool) (isTooLong bool) {
	interval, previous := now.Sub(q.sampledAt), q.last
	if q.sampledAt.IsZero() {
		q.last, q.lastRecorded, q.sampledAt, q.recordedAt = traffic, traffic, now, now
		return false
	} else if interval <= 0 {
		return q.isTooLong
	}
	q.last, q.sampledAt = traffic, now
	q.recent.addInterval(previous, traffic, interval)
	if q.recent.movingWritesPerSecond > minWriteRatio*q.recent.commandsPerSecond {
		q.highWriteRatioAt = now
	}
	if isMoving && q.baseline.commandsPerSecond > 0 && q.recent.concurrency >= minConcurrency && q.recent.clippedConcurrency >= concurrencyFactor*q.baseline.concurrency {
		q.highConcurrencyAt = now
	}
	switch {
	case isMoving && now.Sub(q.highConcurrencyAt) < queueTimeout:
		q.lastRecorded, q.recordedAt = traffic, now
		q.updateEstimate(float64(traffic.CommandCount-previous.CommandCount), interval)
	case q.isTooLong:
		// The clients had fewer commands than the estimate, so the baseline is outdated.
		*q = ClientQueue{}
	default:
		q.queuedCount, q.futileDuration, q.wasTooLong = 0, 0, q.wasTooLong && isMoving
		q.updateBaseline()
	}
	return q.isTooLong
}

func (q *ClientQueue) updateBaseline() {
	if interval := q.sampledAt.Sub(q.recordedAt); interval >= BaselineSampleInterval {
		q.history = append(q.history[max(len(q.history)-historyLength+1, 0):], computeDemand(q.lastRecorded, q.last, interval))
		q.lastRecorded, q.recordedAt, q.baseline = q.last, q.sampledAt, computeBaseline(q.history)
	}
}

func (q *ClientQueue) updateEstimate(answeredCount float64, interval time.Duration) {
	shortfallCount := q.baseline.commandsPerSecond*interval.Seconds() - answeredCount
	q.queuedCount = max(0, q.queuedCount+shortfallCount)
	if q.recent.commandsPerSecond > q.baseline.commandsPerSecond {
		q.futileDuration = 0
	} else if q.isTooLong && answeredCount > 0 {
		q.futileDuration += QueueSampleInterval
	}
	delaySeconds := q.queuedCount / q.baseline.commandsPerSecond
	if delaySeconds > maxEstimatedDelay.Seconds() || q.futileDuration >= maxFutileDuration {
		*q = ClientQueue{}
		return
	}
	// A queued command also waits for one in flight, and then for its own reply.
	maxDelaySeconds := max(maxQueueDelay.Seconds()-q.recent.concurrency/max(q.recent.commandsPerSecond, 1), minQueueDelay.Seconds())
	// A stall, in which nothing is answered, shows no concurrency. Its queue usually drains by itself.
	isGrowing := shortfallCount > 0 && q.highConcurrencyAt.Equal(q.sampledAt)
	canRefusalsHelp := (q.wasTooLong || q.recent.idleSeconds < maxIdleRatio*q.recent.totalSeconds) && q.sampledAt.Sub(q.highWriteRatioAt) < writeRatioTimeout
	q.isTooLong = delaySeconds > maxDelaySeconds && (q.isTooLong || isGrowing && canRefusalsHelp)
	q.wasTooLong = q.wasTooLong || q.isTooLong
}
