package mover

import (
	"cmp"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// The pace, in bytes per second, starts at minPace while clients are active, so that a small
	// migration causes no burst. It never falls lower, so that a busy shard still completes.
	minPace, maxPace           = 48 << 20, 2 << 30
	paceIncrease, paceDecrease = 1.25, 0.8
	paceInterval               = 25 * time.Millisecond
	// toleratedSlowdown is the ratio of the clients' mean commit latency to its baseline at which
	// the pace stops growing.
	toleratedSlowdown = 2.0
	// A shard that confirms fewer batches per second is idle.
	minBatchesPerSecond = 50
	// baselineEntryCount is the number of applied client entries between samples of the baseline.
	baselineEntryCount = 64
)

// pacer chooses the rate of all snapshot transfers into a shard from the commit latency of its
// clients. It runs on the leader, and the senders follow it.
type pacer struct {
	mutex sync.Mutex
	// last is the start of the current sample, which isDisturbed if it has seen a transfer.
	last        shard.CommitStats
	lastAt      time.Time
	isDisturbed bool
	entryCount  int
	// baseline is the smoothed latency of the samples without a transfer.
	baseline       time.Duration
	bytesPerSecond float64
}

// takeSample returns the mean latency since the previous sample, or 0 if the shard was idle.
func (p *pacer) takeSample(now time.Time, stats shard.CommitStats) (latency time.Duration) {
	// The counters restart with each tenure.
	count, total := int64(stats.BatchCount-p.last.BatchCount), stats.TotalLatency-p.last.TotalLatency
	if count > 0 && total > 0 && (p.lastAt.IsZero() || float64(count) >= minBatchesPerSecond*now.Sub(p.lastAt).Seconds()) {
		latency = total / time.Duration(count)
	}
	if latency > 0 && (!p.isDisturbed || p.baseline == 0) {
		p.baseline = (3*cmp.Or(p.baseline, latency) + latency) / 4
	}
	p.last, p.lastAt, p.entryCount, p.isDisturbed = stats, now, 0, false
	return latency
}

// observeEntry follows each client entry that applies while no snapshot arrives. Unlike a timer,
// it costs an idle shard nothing.
func (p *pacer) observeEntry(getTime func() time.Time, getStats func() shard.CommitStats) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entryCount++; p.entryCount >= baselineEntryCount {
		p.takeSample(getTime(), getStats())
	}
}

// updatePace returns the rate for the senders, after one of their chunks.
func (p *pacer) updatePace(now time.Time, stats shard.CommitStats) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isStart, elapsed := !p.isDisturbed, now.Sub(p.lastAt)
	if isStart || elapsed >= paceInterval {
		switch latency := p.takeSample(now, stats); {
		case latency == 0 && elapsed >= paceInterval:
			p.bytesPerSecond = maxPace
		case isStart || p.bytesPerSecond == maxPace && float64(latency) > toleratedSlowdown*float64(p.baseline):
			p.bytesPerSecond = minPace
		case float64(latency) > toleratedSlowdown*float64(p.baseline):
			p.bytesPerSecond = max(p.bytesPerSecond*paceDecrease, minPace)
		default:
			p.bytesPerSecond = min(p.bytesPerSecond*paceIncrease, maxPace)
		}
	}
	p.isDisturbed = true
	return p.bytesPerSecond
}
