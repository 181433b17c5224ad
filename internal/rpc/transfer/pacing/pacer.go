// Package pacing chooses the rate of the bulk transfers that affect a node's clients. It has no I/O and no clock.
//
// Transfers run as fast as they can while 99% of the commands meet the latency objective, and otherwise slow
// down, to no less than MinRate. If the commands stay slow at MinRate, the transfers are not the cause,
// and twice or four times the objective applies until that cause ends. See journal/pacing.md.
package pacing

import (
	"maps"
	"math"
	"time"
)

const (
	// MinRate and MaxRate are in bytes per second.
	MinRate, MaxRate = 32 << 20, 2 << 30
	// Interval is how often a transfer asks for its rate, and how often the rate changes.
	Interval = 100 * time.Millisecond

	toleratedSlowFraction = 0.01
	// Each Interval multiplies the rate by increaseFactor, or by decreaseFactor for each level that is missed.
	decreaseFactor, increaseFactor = 0.75, 1.04
	// settleTime lets a queue that the transfers have caused drain at MinRate. It is also the
	// time for which commands must meet a lower level before that applies again.
	settleTime = time.Second
	// nearMinRate is what MinRate grows to in settleTime, so stalls that recur within it count as one.
	nearMinRate = MinRate * 3 / 2
	// levelTimeout repeats the test at MinRate, because the transfers may have become the cause.
	levelTimeout = 20 * time.Second
	// rateWindow is the time over which the achieved rate is averaged.
	rateWindow = 500 * time.Millisecond
	// initialRate applies to a node with clients. A start far above a link's rate would fill its queue
	// before the first slow command is counted.
	initialRate = 160 << 20
	// flowTimeout is the silence after which a transfer has ended.
	flowTimeout = 3 * Interval

	// Each file in flight has its own connections. ratePerFile is less than one achieves on a slow link.
	ratePerFile    = 12 << 20
	maxConcurrency = 8
)

// Pacer divides one rate among the transfers that affect the clients of a node. Its zero value is
// ready. It is not safe for concurrent use.
type Pacer struct {
	flows map[string]timedRequest
	// counts were read at sampledAt, and sentBytes is what the transfers have reported since.
	counts    Counts
	sampledAt time.Time
	sentBytes int64

	rate, achievedRate float64
	// level selects the threshold of Counts.Slow.
	level int
	// aboveMinimumAt is when the rate last exceeded nearMinRate, and levelNeededAt when commands last missed level-1.
	aboveMinimumAt, levelNeededAt time.Time
	// servedAt is the last sample with commands. One without any may also be a stall.
	servedAt       time.Time
	levelChangedAt time.Time
}

// Request asks a node for the rate of one transfer.
type Request struct {
	FlowID string `json:"flow_id"`
	// SentBytes counts from the start of the transfer, so a node may be asked on several paths.
	SentBytes int64 `json:"sent_bytes"`
}

type timedRequest struct {
	Request
	time time.Time
}

// ChooseConcurrency returns how many files a transfer of bytesPerSecond keeps in flight.
func ChooseConcurrency(bytesPerSecond float64) int {
	return min(1+int(bytesPerSecond/ratePerFile), maxConcurrency)
}

// AssignRate returns the bytes per second for the transfer that sent request.
func (p *Pacer) AssignRate(now time.Time, counts Counts, request Request) float64 {
	if now.Sub(p.sampledAt) > settleTime {
		p.resume(now, counts)
	}
	if last, isKnown := p.flows[request.FlowID]; isKnown {
		request.SentBytes = max(request.SentBytes, last.SentBytes) // Requests on different paths may pass each other.
		p.sentBytes += request.SentBytes - last.SentBytes
	}
	p.flows[request.FlowID] = timedRequest{request, now}
	maps.DeleteFunc(p.flows, func(_ string, last timedRequest) bool { return now.Sub(last.time) > flowTimeout })
	// A request may arrive slightly early.
	if now.Sub(p.sampledAt) >= Interval*3/4 {
		p.adjustRate(now, counts)
	}
	return p.rate / float64(len(p.flows))
}

// resume follows a time without transfers, in which a low rate has grown as if no command had been slow.
func (p *Pacer) resume(now time.Time, counts Counts) {
	rate := min(max(p.rate, MinRate)*math.Pow(increaseFactor, now.Sub(p.sampledAt).Seconds()/Interval.Seconds()), initialRate)
	*p = Pacer{flows: map[string]timedRequest{}, counts: counts, sampledAt: now, rate: rate, achievedRate: rate, aboveMinimumAt: now}
}

func (p *Pacer) adjustRate(now time.Time, counts Counts) {
	elapsed, previous := now.Sub(p.sampledAt), p.counts
	p.achievedRate += (float64(p.sentBytes) - p.achievedRate*elapsed.Seconds()) / max(elapsed, rateWindow).Seconds()
	p.counts, p.sampledAt, p.sentBytes = counts, now, 0
	isMissed := func(level int) bool {
		return float64(counts.Slow[level]-previous.Slow[level]) > toleratedSlowFraction*float64(counts.Total-previous.Total)
	}
	if p.rate > nearMinRate {
		p.aboveMinimumAt = now
	}
	switch {
	case p.level+1 < levelCount && isMissed(p.level) && now.Sub(p.aboveMinimumAt) >= settleTime:
		p.level, p.levelChangedAt, p.levelNeededAt, p.rate, p.achievedRate = p.level+1, now, now, initialRate, initialRate
	case p.level > 0 && (now.Sub(p.levelNeededAt) >= settleTime || now.Sub(p.levelChangedAt) >= levelTimeout):
		p.level, p.levelChangedAt, p.levelNeededAt = p.level-1, now, now
	case p.level > 0 && isMissed(p.level-1):
		p.levelNeededAt = now
	}
	switch {
	case counts.Total == previous.Total && now.Sub(p.servedAt) >= settleTime:
		p.rate = MaxRate
	case isMissed(p.level):
		// A decrease starts from the achieved rate, so that it takes effect at once.
		p.rate = min(p.rate, p.achievedRate)
		for level := p.level; level < levelCount && isMissed(level); level++ {
			p.rate = max(decreaseFactor*p.rate, MinRate)
		}
	default:
		p.rate = min(increaseFactor*p.rate, MaxRate)
	}
	if counts.Total > previous.Total {
		p.servedAt = now
	}
}
