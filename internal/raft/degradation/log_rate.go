package degradation

import "time"

const (
	logRateTimeConstant = 2 * time.Second
	// The rate has risen if it exceeds severeUsagePercent of the usual one by logRateMargin bytes a second.
	logRateMargin = 64 << 10
	// requestOverheadBytes is what a request adds to its data on the way to a follower.
	requestOverheadBytes = 64
	// A burst makes the pings late within onsetSampleCount samples.
	onsetSampleCount = 8
)

// logRate tells a leader that sends more than before, as with a bulk load or a large entry, from one whose link delivers less.
// The usual rate belongs to the group, and so outlasts its leaders.
type logRate struct {
	// usualBytesPerSecond is the mean of about the last usualSeconds.
	usualBytesPerSecond, usualSeconds float64
	sampledAt                         time.Duration
	// onset holds the last samples before the pings were late, oldest first. late adds up the later ones.
	onset [onsetSampleCount]transfer
	late  transfer
}

type transfer struct{ bytes, seconds float64 }

func (t *transfer) addTransfer(other transfer) {
	t.bytes, t.seconds = t.bytes+other.bytes, t.seconds+other.seconds
}

func (r *logRate) addSample(byteCount int, now time.Duration, isLate bool) {
	sample := transfer{float64(byteCount), (now - r.sampledAt).Seconds()}
	if r.sampledAt = now; isLate {
		r.late.addTransfer(sample)
		return
	}
	// An election is no fall of the load.
	if oldest := r.onset[0]; oldest.bytes > 0 && oldest.seconds > 0 {
		r.usualSeconds = max(min(r.usualSeconds+oldest.seconds, logRateTimeConstant.Seconds()), oldest.seconds)
		r.usualBytesPerSecond += (oldest.bytes - r.usualBytesPerSecond*oldest.seconds) / r.usualSeconds
	}
	copy(r.onset[:], r.onset[1:])
	r.onset[onsetSampleCount-1], r.late = sample, transfer{}
}

func (r *logRate) hasRisen() bool {
	exceedsUsual := func(t transfer) bool {
		return t.bytes > (r.usualBytesPerSecond*severeUsagePercent/100+logRateMargin)*t.seconds
	}
	total := r.late
	for _, sample := range r.onset {
		total.addTransfer(sample)
	}
	return exceedsUsual(r.late) || exceedsUsual(total)
}
