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
	// unsteadyEventDelay is how long a shard whose load keeps jumping or falling must stay hot before a rise counts as an event.
	// Only a rise proves that requests still arrive, because the averages outlast them.
	unsteadyEventDelay = 2 * eventDelay
)

// hotPeriod is a time in which the load of one shard has stayed above the threshold.
type hotPeriod struct {
	// The load has neither jumped nor fallen since steadyAt.
	startedAt, steadyAt time.Time
	// risenAt is when the load last exceeded troughExcess by the inverse of decayFactor.
	risenAt time.Time
	// These are loads above the mean. troughExcess is the lowest since risenAt.
	excess, peakExcess, troughExcess float64
	// wasUnsteady is the negation of isSteady at the last observation.
	wasUnsteady bool
}

func (p hotPeriod) hasLasted(now time.Time) bool {
	return p.isSteady(now) || p.hasRecurred() && !p.risenAt.Before(p.steadyAt)
}

func (p hotPeriod) hasRecurred() bool { return p.risenAt.Sub(p.startedAt) >= unsteadyEventDelay }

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
			if !period.wasUnsteady || hasJumped && period.hasRecurred() {
				period.startedAt = o.Now
			}
			period.steadyAt, period.peakExcess = o.Now, 0
		}
		if decayFactor*excess > period.troughExcess {
			period.risenAt, period.troughExcess = o.Now, excess
		}
		period.excess, period.peakExcess, period.troughExcess = excess, max(period.peakExcess, excess), min(period.troughExcess, excess)
		period.wasUnsteady = !period.isSteady(o.Now)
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
