package rebalance

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// jumpFactor is the growth of a shard's excess load between two decisions that starts a new event. Otherwise a mild
	// imbalance would make a burst of one second count as lasting.
	jumpFactor = 3
	// decayFactor is the fraction of its peak below which an excess load starts a new event. A burst that has ended stays in
	// the averages for seconds, but falls.
	decayFactor = 0.8
	// unsteadyEventDelay is how long a shard whose load keeps jumping or falling must stay hot to count as an event.
	// A burst that is shorter than eventDelay has left the averages by then.
	unsteadyEventDelay = 2 * eventDelay
)

// hotPeriod is a time in which the load of one shard has stayed above the threshold.
type hotPeriod struct {
	// The load has neither jumped nor fallen since steadyAt.
	startedAt, steadyAt time.Time
	// excess and peakExcess are loads above the mean.
	excess, peakExcess float64
}

func (p hotPeriod) hasLasted(now time.Time) bool {
	return p.isSteady(now) || now.Sub(p.startedAt) >= unsteadyEventDelay
}

func (p hotPeriod) isSteady(now time.Time) bool { return now.Sub(p.steadyAt) >= eventDelay }

// hotShardTracker has an entry for each hot shard, so that successive bursts on different shards do not add up to an event.
type hotShardTracker map[api.ShardID]hotPeriod

// recordLoads reports whether a shard has become hot, or its excess has jumped.
func (t *hotShardTracker) recordLoads(o Observation) (hasNewEvent bool) {
	current, meanLoad := hotShardTracker{}, o.computeMeanLoad()
	for id, load := range o.Loads {
		if load <= o.Settings.EventThreshold*meanLoad || load < o.Settings.EventMinOperations {
			continue
		}
		period, excess := (*t)[id], load-meanLoad
		hasJumped := excess > jumpFactor*period.excess
		if hasJumped || excess < decayFactor*period.peakExcess {
			// A change after an event is a new load, and any other belongs to a periodic one. The zero period is steady.
			if period.isSteady(o.Now) || hasJumped && period.hasLasted(o.Now) {
				period.startedAt = o.Now
			}
			period.steadyAt, period.peakExcess = o.Now, 0
		}
		period.excess, period.peakExcess = excess, max(period.peakExcess, excess)
		current[id], hasNewEvent = period, hasNewEvent || hasJumped
	}
	*t = current
	return hasNewEvent
}

func (t *hotShardTracker) hasLastingEvent(now time.Time) bool {
	for _, period := range *t {
		if period.hasLasted(now) {
			return true
		}
	}
	return false
}
