package driver

import (
	"cmp"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// The pace, in bytes per second, starts at minPace while clients are active. It never
	// falls lower, so that a busy shard still completes.
	minPace, maxPace = 48 << 20, 2 << 30
	// Each sample changes the pace by paceGain times its distance from toleratedSlowdown, within
	// these factors.
	minPaceFactor, maxPaceFactor, paceGain = 0.7, 2.5, 0.75
	// maxPaceLead bounds the pace by what the senders achieve, so that a reduction takes effect.
	maxPaceLead  = 4.0
	paceInterval = 25 * time.Millisecond
	rateWindow   = 200 * time.Millisecond
	// toleratedSlowdown is the ratio of the clients' mean commit latency to its baseline at which
	// the pace stops growing. A lower one slows a migration more than it shortens the clients' tail;
	// see journal/migration-transport.md.
	toleratedSlowdown = 3.0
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
	// receivedBytes counts the chunks of the current sample.
	receivedBytes int
	// baseline is the smoothed latency of the samples without a transfer.
	baseline       time.Duration
	bytesPerSecond float64
	// achievedRate is the rate of the chunks, averaged over rateWindow.
	achievedRate float64
}

// takeSample returns the mean latency since the previous sample, or 0 if the shard was idle.
func (p *pacer) takeSample(now time.Time, stats shard.CommitStats) (latency time.Duration) {
	// The counters restart with each leader term.
	count, total := int64(stats.BatchCount-p.last.BatchCount), stats.TotalLatency-p.last.TotalLatency
	if count > 0 && total > 0 && (p.lastAt.IsZero() || float64(count) >= minBatchesPerSecond*now.Sub(p.lastAt).Seconds()) {
		latency = total / time.Duration(count)
	}
	if latency > 0 && (!p.isDisturbed || p.baseline == 0) {
		p.baseline = (15*cmp.Or(p.baseline, latency) + latency) / 16
	}
	p.last, p.lastAt, p.entryCount, p.receivedBytes, p.isDisturbed = stats, now, 0, 0, false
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

// updatePace returns the rate for the senders, after one of their chunks of byteCount.
func (p *pacer) updatePace(now time.Time, stats shard.CommitStats, byteCount int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.receivedBytes += byteCount
	if isStart, elapsed := !p.isDisturbed, now.Sub(p.lastAt); isStart || elapsed >= paceInterval {
		p.achievedRate += (float64(p.receivedBytes) - p.achievedRate*elapsed.Seconds()) / max(elapsed, rateWindow).Seconds()
		switch latency := p.takeSample(now, stats); {
		case latency == 0 && elapsed >= paceInterval:
			p.bytesPerSecond = maxPace
		case isStart:
			p.bytesPerSecond, p.achievedRate = minPace, minPace
		default:
			factor := min(max(1+paceGain*(toleratedSlowdown-latency.Seconds()/p.baseline.Seconds()), minPaceFactor), maxPaceFactor)
			p.bytesPerSecond = max(min(p.bytesPerSecond*factor, maxPaceLead*p.achievedRate, maxPace), minPace)
		}
	}
	p.isDisturbed = true
	return p.bytesPerSecond
}
