package protocol

import (
	"cmp"
	"slices"
	"time"
)

const (
	// QueueSampleInterval applies while slots move, and IdleSampleInterval otherwise.
	QueueSampleInterval, IdleSampleInterval = 25 * time.Millisecond, 500 * time.Millisecond
	// maxQueueDelay leaves room within 500 ms for its detection, for draining the queue, and for the cutover.
	// Slow replies lower it, to no less than minQueueDelay.
	minQueueDelay, maxQueueDelay = 125 * time.Millisecond, 200 * time.Millisecond
	// Clients count as queuing while at least minConcurrency commands are in flight, and concurrencyFactor times as
	// many as usual. A closed loop, which has no queue, cannot raise its number.
	minConcurrency    = 32
	concurrencyFactor = 1.4
	// currentWindow and usualWindow are the time constants of the two averages.
	currentWindow, usualWindow = 100 * time.Millisecond, 2 * time.Second
	// historyLength idle intervals precede a migration. Their median is the usual demand, because a burst in the last would hide any queue.
	historyLength = 5
	// maxUsualWeight keeps the long first sample of a migration from moving the usual demand.
	maxUsualWeight = float64(QueueSampleInterval) / float64(usualWindow)
	// From maxIdleShare of spare CPU time on, nothing is refused. A shortfall is then the disk's, which ends soon or slows the transfer.
	maxIdleShare = 0.15
	// Refusals free too little CPU time unless minWriteShare of the commands are writes to the moving slots.
	// That holds for usualWindow, because the refusals that follow one on its connection count only as commands.
	minWriteShare = 0.1
	// An estimate beyond maxEstimatedDelay means that the demand has changed, or that refusals do not help.
	maxEstimatedDelay = 1500 * time.Millisecond
	// Refusals that drain a queue raise the rate above the usual one. After maxFutileDuration without that, the demand has changed.
	maxFutileDuration = time.Second
	// queueTimeout keeps the estimate while refusals or slow commits hide the concurrency.
	queueTimeout = 300 * time.Millisecond
)

// Traffic holds the cumulative counters of the commands that a node has answered or refused.
type Traffic struct {
	CommandCount int64
	LatencySum   time.Duration
	// MovingWriteCount counts the writes to slots that were moving.
	MovingWriteCount int64
	// IdleTime and TotalTime are the time of the node's processors, or 0 if it was not read.
	IdleTime, TotalTime time.Duration
}

// Demand is a rate of commands, and their mean number in flight.
type Demand struct {
	CommandsPerSecond float64 `json:"commands_per_second"`
	Concurrency       float64 `json:"concurrency"`
}

// Scale returns factor times d.
func (d Demand) Scale(factor float64) Demand {
	return Demand{d.CommandsPerSecond * factor, d.Concurrency * factor}
}

func (d Demand) add(other Demand) Demand {
	return Demand{d.CommandsPerSecond + other.CommandsPerSecond, d.Concurrency + other.Concurrency}
}

func (d Demand) blend(sample Demand, weight float64) Demand {
	return d.Scale(1 - weight).add(sample.Scale(weight))
}

// ClientQueue estimates the commands that wait inside clients for a free connection, where no node sees them. They are
// the shortfall against the usual rate while unusually many connections are busy. Its zero value is ready.
// See journal/client-queue.md.
type ClientQueue struct {
	last      Traffic
	sampledAt time.Time
	// These sums decay with currentWindow.
	idleTime, totalTime, movingWriteCount, answeredCount float64
	usual, current                                       Demand
	isTooLong                                            bool
	commandCount                                         float64
	queuingAt                                            time.Time
	// writeShareAt is when minWriteShare was last exceeded.
	writeShareAt time.Time
	// futileDuration sums the samples with refusals since the rate last exceeded the usual one. beforeRefusals is the demand at the first.
	futileDuration time.Duration
	beforeRefusals Demand
	// history holds the last values of usual since slots last moved, of which the newest is from recordedAt.
	history    []Demand
	recordedAt time.Time
}

// GetUsualDemand returns the demand of the last time without a queue.
func (q *ClientQueue) GetUsualDemand() Demand { return q.usual }

// AddDemand announces the clients of slots that the shard has just received. They may bring a queue from the source.
func (q *ClientQueue) AddDemand(now time.Time, added Demand) {
	q.selectUsualDemand()
	q.usual, q.current = q.usual.add(added), q.current.add(added)
	q.commandCount, q.queuingAt = q.commandCount+added.CommandsPerSecond*minQueueDelay.Seconds()/2, now
}

// RemoveDemand announces that share of the clients has left with its slots. The lower rate is then no shortfall.
func (q *ClientQueue) RemoveDemand(share float64) {
	q.usual.CommandsPerSecond, q.commandCount = q.usual.CommandsPerSecond*(1-share), q.commandCount*(1-share)
}

// AddSample reports whether the queue has grown too long. It assumes none unless isMoving.
func (q *ClientQueue) AddSample(now time.Time, traffic Traffic, isMoving bool) (isTooLong bool) {
	elapsed, previous := now.Sub(q.sampledAt), q.last
	if elapsed <= 0 {
		return false
	}
	q.last, q.sampledAt = traffic, now
	answeredCount := float64(traffic.CommandCount - previous.CommandCount)
	sample := Demand{answeredCount, (traffic.LatencySum - previous.LatencySum).Seconds()}.Scale(1 / elapsed.Seconds())
	computeWeight := func(window time.Duration) float64 { return min(1, float64(elapsed)/float64(window)) }
	q.current = q.current.blend(sample, computeWeight(currentWindow))
	decay := 1 - computeWeight(currentWindow)
	q.idleTime, q.totalTime = q.idleTime*decay, q.totalTime*decay
	q.movingWriteCount = q.movingWriteCount*decay + float64(traffic.MovingWriteCount-previous.MovingWriteCount)
	q.answeredCount = q.answeredCount*decay + answeredCount
	if q.movingWriteCount > minWriteShare*q.answeredCount {
		q.writeShareAt = now
	}
	if previous.TotalTime > 0 && traffic.TotalTime > 0 {
		q.idleTime += float64(traffic.IdleTime - previous.IdleTime)
		q.totalTime += float64(traffic.TotalTime - previous.TotalTime)
	}
	if !isMoving {
		q.usual, q.commandCount, q.isTooLong, q.futileDuration = q.usual.blend(sample, computeWeight(IdleSampleInterval)), 0, false, 0
		if now.Sub(q.recordedAt) >= IdleSampleInterval {
			q.history, q.recordedAt = append(q.history[max(len(q.history)-historyLength+1, 0):], q.usual), now
		}
		return false
	}
	q.selectUsualDemand()
	q.detectChangedDemand(answeredCount > 0)
	isQueuing := q.current.Concurrency >= max(minConcurrency, concurrencyFactor*q.usual.Concurrency)
	if isQueuing {
		q.queuingAt = now
	} else if now.Sub(q.queuingAt) >= queueTimeout {
		q.usual, q.commandCount, q.isTooLong = q.usual.blend(sample, min(computeWeight(usualWindow), maxUsualWeight)), 0, false
		return false
	}
	q.commandCount = max(0, q.commandCount+q.usual.CommandsPerSecond*elapsed.Seconds()-answeredCount)
	isGrowing := sample.CommandsPerSecond < q.usual.CommandsPerSecond
	// A queued command also waits for one in flight, and then for its own reply.
	maxDelaySeconds := max(maxQueueDelay.Seconds()-q.current.Concurrency/max(q.current.CommandsPerSecond, 1), minQueueDelay.Seconds())
	if q.commandCount > q.usual.CommandsPerSecond*maxEstimatedDelay.Seconds() {
		q.usual, q.commandCount = q.current, 0
	}
	canRefusalsHelp := q.idleTime < maxIdleShare*q.totalTime && now.Sub(q.writeShareAt) < usualWindow
	// A stall, in which nothing is answered, shows no concurrency. Its queue usually drains by itself.
	q.isTooLong = (isQueuing && isGrowing && canRefusalsHelp || q.isTooLong) && q.commandCount > q.usual.CommandsPerSecond*maxDelaySeconds
	return q.isTooLong
}

// selectUsualDemand takes the element of a full history with the median concurrency, and clears the history.
func (q *ClientQueue) selectUsualDemand() {
	if len(q.history) == historyLength {
		slices.SortFunc(q.history, func(a, b Demand) int { return cmp.Compare(a.Concurrency, b.Concurrency) })
		q.usual = q.history[historyLength/2]
	}
	q.history = nil
}

// detectChangedDemand replaces the usual demand after maxFutileDuration. A stall, which has no answers, does not count.
func (q *ClientQueue) detectChangedDemand(hasAnswers bool) {
	if !q.isTooLong && q.futileDuration == 0 {
		q.beforeRefusals = q.current
	}
	switch {
	case q.current.CommandsPerSecond > q.usual.CommandsPerSecond:
		q.futileDuration = 0
	case q.futileDuration >= maxFutileDuration:
		q.usual, q.commandCount, q.futileDuration = q.beforeRefusals, 0, 0
	case q.isTooLong && hasAnswers:
		q.futileDuration += QueueSampleInterval
	}
}
