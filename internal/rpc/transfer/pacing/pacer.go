// Package pacing chooses the rate of a node's bulk transfers from the tail latency of its clients.
// It has no I/O and no clock. journal/bulk-transfer.md has the measurements behind the constants.
package pacing

import (
	"maps"
	"math"
	"time"
)

const (
	// MinRate, in bytes per second, lets transfers complete on a node whose latency is high for
	// another reason. MaxRate is the rate of a node without clients.
	MinRate, MaxRate = 32 << 20, 2 << 30
	// InitialRate is the rate of a node with clients, until it has measured the effect of a transfer.
	InitialRate = 96 << 20
	// Interval is how often a transfer asks for its rate.
	Interval = 100 * time.Millisecond

	// A command is slow if it takes slowdown times the baselineQuantile of the time without transfers.
	baselineQuantile, slowdown = 0.995, 1.6
	// maxThreshold keeps the baseline of an overloaded node from excusing a delay near the bound of 500 ms.
	// The longest write takes several times the threshold; see journal/stolen-cpu-time.md.
	maxThreshold = 100 * time.Millisecond
	// An urgent transfer relieves an overload, so it accepts the latency of that overload, and any below
	// minUrgentThreshold. It starts at urgentInitialRate. See journal/hot-event-plans.md.
	minUrgentThreshold, urgentInitialRate = 100 * time.Millisecond, 4 * InitialRate
	// Commands that stay slow for overloadDelay at MinRate are slow because of the overload. An urgent
	// transfer then takes them as the baseline, because at MinRate it would only prolong their cause.
	overloadDelay = time.Second
	// defaultThreshold applies until the baseline has minBaselineCount commands.
	defaultThreshold = 25 * time.Millisecond
	minBaselineCount = 200
	// The baseline is the last baselineSampleCount samples, and up to maxSampleCount if that adds commands
	// below targetBaselineCount. A decaying sum would keep the tail of a past overload much longer.
	baselineSampleCount, maxSampleCount, targetBaselineCount = 10, 256, 2000
	// The rate is steady while toleratedSlowShare of the commands are slow. Each Interval multiplies
	// it by a factor between minFactor and maxFactor.
	toleratedSlowShare   = 0.005
	minFactor, maxFactor = 0.75, 1.12
	// Within these multiples of the rate that was last too high, the factor is at most probeFactor. A
	// large step beyond the capacity of a link would fill its queue.
	minProbeShare, maxProbeShare, probeFactor = 0.8, 1.1, 1.02
	// maxLead bounds the rate by what the transfers achieve, so that a reduction takes effect at once.
	maxLead = 1.5
	// rateWindow is the time over which the achieved rate is averaged.
	rateWindow = 500 * time.Millisecond
	// A node that serves fewer commands per second is idle.
	minCommandsPerSecond = 50
	// A transfer that has not asked for shareTimeout has ended. A rate lasts for rateTimeout, so that
	// the next transfer of a plan starts with it.
	shareTimeout, rateTimeout = 3 * Interval, 2 * time.Second

	// Each file in flight has its own connections. ratePerFile is less than one achieves on a slow link:
	// the paced rate follows the achieved one, so too few files would keep both low.
	ratePerFile    = 12 << 20
	maxConcurrency = 8
)

// Pacer divides one rate among the transfers that affect the clients of a node. Its zero value is
// ready. It is not safe for concurrent use.
type Pacer struct {
	// previous holds the cumulative latencies at sampledAt.
	previous  Histogram
	sampledAt time.Time
	// baseline is the sum of baselineSamples, which are oldest first.
	baseline        Histogram
	baselineSamples []Histogram

	lastRequests map[string]timedRequest // by transfer
	lastAskedAt  time.Time
	// isUrgent is true while any of the transfers is.
	isUrgent bool
	// sentBytes counts what the transfers have reported since sampledAt.
	sentBytes          int64
	rate, achievedRate float64
	// congestedRate is the rate at the last large reduction.
	congestedRate float64
	// aboveMinimumAt is the last time at which the rate exceeded MinRate.
	aboveMinimumAt time.Time
}

// Request asks a node for the rate of one transfer.
type Request struct {
	FlowID string `json:"flow_id"`
	// SentBytes counts from the start of the transfer, so a node may be asked on several paths.
	SentBytes int64 `json:"sent_bytes"`
	IsUrgent  bool  `json:"is_urgent,omitempty"`
}

type timedRequest struct {
	Request
	time time.Time
}

// ChooseConcurrency returns how many files a transfer of bytesPerSecond keeps in flight.
func ChooseConcurrency(bytesPerSecond float64) int {
	return min(1+int(bytesPerSecond/ratePerFile), maxConcurrency)
}

// ObserveLatencies updates the baseline from the node's cumulative latencies, unless transfers run.
func (p *Pacer) ObserveLatencies(now time.Time, latencies Histogram) {
	if now.Sub(p.lastAskedAt) < rateTimeout {
		return
	}
	// The sample that a transfer left open includes its end.
	isDisturbed := p.sampledAt.Sub(p.lastAskedAt) < rateTimeout && !p.lastAskedAt.IsZero()
	if sample := p.takeSample(now, latencies); !isDisturbed && sample.countAll() > 0 {
		p.extendBaseline(sample)
	}
}

func (p *Pacer) extendBaseline(sample Histogram) {
	p.baseline, p.baselineSamples = sample.add(p.baseline), append(p.baselineSamples, sample)
	for len(p.baselineSamples) > baselineSampleCount {
		remainder := p.baseline.subtract(p.baselineSamples[0])
		if remainder.countAll() < targetBaselineCount && len(p.baselineSamples) <= maxSampleCount {
			return
		}
		p.baseline, p.baselineSamples = remainder, p.baselineSamples[1:]
	}
}

func (p *Pacer) takeSample(now time.Time, latencies Histogram) Histogram {
	sample := latencies.subtract(p.previous)
	p.previous, p.sampledAt, p.sentBytes = latencies, now, 0
	return sample
}

// AssignRate returns the bytes per second for the transfer that sent request.
func (p *Pacer) AssignRate(now time.Time, latencies Histogram, request Request) float64 {
	if now.Sub(p.lastAskedAt) >= rateTimeout {
		p.ObserveLatencies(now, latencies)
		if p.rate = InitialRate; request.IsUrgent {
			p.rate = urgentInitialRate
		}
		p.achievedRate, p.congestedRate, p.lastRequests = p.rate, 0, map[string]timedRequest{}
	}
	if last, isKnown := p.lastRequests[request.FlowID]; isKnown {
		request.SentBytes = max(request.SentBytes, last.SentBytes) // Requests on different paths may pass each other.
		p.sentBytes += request.SentBytes - last.SentBytes
	}
	p.lastRequests[request.FlowID], p.lastAskedAt = timedRequest{request, now}, now
	maps.DeleteFunc(p.lastRequests, func(_ string, last timedRequest) bool { return now.Sub(last.time) > shareTimeout })
	p.isUrgent = false
	for _, last := range p.lastRequests {
		p.isUrgent = p.isUrgent || last.IsUrgent
	}
	// A request may arrive slightly early.
	if now.Sub(p.sampledAt) >= Interval*3/4 {
		p.adjustRate(now, latencies)
	}
	return p.rate / float64(len(p.lastRequests))
}

func (p *Pacer) adjustRate(now time.Time, latencies Histogram) {
	elapsed := now.Sub(p.sampledAt)
	p.achievedRate += (float64(p.sentBytes) - p.achievedRate*elapsed.Seconds()) / max(elapsed, rateWindow).Seconds()
	sample := p.takeSample(now, latencies)
	if sample.countAll() < minCommandsPerSecond*elapsed.Seconds() {
		p.rate = MaxRate
		return
	}
	if p.rate > MinRate {
		p.aboveMinimumAt = now
	} else if p.isUrgent && now.Sub(p.aboveMinimumAt) > overloadDelay {
		p.extendBaseline(sample)
	}
	slowShare := sample.countAbove(p.getThreshold()) / sample.countAll()
	factor := max(math.Pow(maxFactor, 1-slowShare/toleratedSlowShare), minFactor)
	// An urgent rate keeps its lead until a reduction, so a move's last parts do not slow the next move's start.
	if !p.isUrgent || factor < 1 {
		p.rate = min(p.rate, maxLead*p.achievedRate)
	}
	if factor == minFactor {
		p.congestedRate = p.rate
	} else if p.rate > minProbeShare*p.congestedRate && p.rate < maxProbeShare*p.congestedRate {
		factor = min(factor, probeFactor)
	}
	p.rate = min(max(p.rate*factor, MinRate), MaxRate)
}

// getThreshold returns the latency from which a command is slow.
func (p *Pacer) getThreshold() time.Duration {
	threshold := defaultThreshold
	if p.baseline.countAll() >= minBaselineCount {
		threshold = time.Duration(slowdown * float64(p.findBaselineLatency()))
	}
	if p.isUrgent {
		return max(threshold, minUrgentThreshold)
	}
	return min(threshold, maxThreshold)
}
