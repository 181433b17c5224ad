package scheduler

import (
	"math"
	"time"
)

// A wakeup and a commit cost far more CPU time than a command. See journal/event-loop.md for what these values trade.
const (
	// pacedCommandCount is the number of commands that a paced poll should find.
	pacedCommandCount = 28
	// Go's timers have a resolution of a millisecond.
	maxPollDelay = 3 * time.Millisecond
	// minPacedRate, in commands per second, lets a paced poll find three.
	minPacedRate = 1000
	// rateWindow is the time over which a rate is measured. One in pacedWindowCount is not paced, and renews the baseline.
	rateWindow       = 100 * time.Millisecond
	pacedWindowCount = 50
	// minRateShare of the baseline must remain under pacing. The commands of initialSlack may be missing, as during a slow commit,
	// and a higher rate adds those of up to maxSlack.
	minRateShare           = 0.9
	initialSlack, maxSlack = 25 * time.Millisecond, 200 * time.Millisecond
	// A rate of maxRateShare times the baseline shows that the traffic has changed.
	maxRateShare = 1.5
	// The pause after a lower rate doubles up to maxPacingPause, until pacing has gained slack again.
	maxPacingPause = 3 * time.Second
)

// pacer decides whether sockets are polled at each arrival or on a timer. A timer saves CPU time, but lowers the
// throughput of clients that send only after a reply. So it is kept only while the rate stays that of a window without it.
// A pacer has no clock, and its zero value is ready.
type pacer struct {
	windowStart      time.Duration
	windowStartCount int64
	windowPollCount  int
	// baselineRate is a lower bound of the commands per second in the last window without pacing.
	baselineRate float64
	// slackCount is the number of commands that may be missing as of the last poll.
	slackCount       float64
	lastPollAt       time.Duration
	lastCommandCount int64
	pollDelay        time.Duration
	windowCount      int
	pause, resumesAt time.Duration
}

// getPollDelay follows each poll. commandCount is cumulative. It returns 0 if the next poll follows the next arrival.
func (p *pacer) getPollDelay(now time.Duration, commandCount int64) time.Duration {
	elapsed, count := now-p.windowStart, float64(commandCount-p.windowStartCount)
	p.slackCount += float64(commandCount-p.lastCommandCount) - minRateShare*p.baselineRate*(now-p.lastPollAt).Seconds()
	p.slackCount, p.lastPollAt, p.lastCommandCount = min(p.slackCount, p.baselineRate*maxSlack.Seconds()), now, commandCount
	p.windowPollCount++
	switch {
	case p.pollDelay > 0 && p.slackCount < 0:
		p.pause = min(max(2*p.pause, rateWindow), maxPacingPause)
		p.pollDelay, p.resumesAt = 0, now+p.pause
	case elapsed < rateWindow:
		return p.pollDelay
	case p.pollDelay > 0:
		if p.slackCount > p.baselineRate*initialSlack.Seconds() {
			p.pause = 0
		}
		p.pollDelay = selectPollDelay(count / elapsed.Seconds())
		if p.windowCount++; p.windowCount == pacedWindowCount || count > maxRateShare*p.baselineRate*elapsed.Seconds() {
			p.pollDelay = 0
		}
	case now >= p.resumesAt:
		p.baselineRate = (count - math.Sqrt(count)) / elapsed.Seconds()
		p.windowCount, p.pollDelay, p.slackCount = 1, selectPollDelay(p.baselineRate), p.baselineRate*initialSlack.Seconds()
		// Pacing must at least halve the polls, which it cannot for a few long pipelines.
		if time.Duration(p.windowPollCount)*p.pollDelay < 2*elapsed {
			p.pollDelay = 0
		}
	}
	p.windowStart, p.windowStartCount, p.windowPollCount = now, commandCount, 0
	return p.pollDelay
}

func selectPollDelay(rate float64) time.Duration {
	if rate < minPacedRate {
		return 0
	}
	return min(time.Duration(pacedCommandCount/rate*float64(time.Second)), maxPollDelay).Truncate(time.Millisecond)
}
