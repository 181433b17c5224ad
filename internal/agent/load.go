package agent

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/slot"
)

const (
	// averagingPeriod is the time constant of the moving averages.
	averagingPeriod = 4 * time.Second
	// minSampleInterval keeps an early heartbeat from measuring a rate over a few milliseconds.
	minSampleInterval = api.HeartbeatInterval / 2
	// sizeInterval is the age at which the stored size is estimated again.
	sizeInterval = 5 * time.Second
	maxKeyCount  = 64
	// minOperationsPerSecond is the average below which a slot or key counts as idle.
	minOperationsPerSecond = 0.001
)

type slotAverage struct {
	counters api.SlotCounters
	rates    api.Rates
	// observed is how long the slot has been measured. Until it reaches averagingPeriod, rates is
	// the plain mean, so a slot that has just arrived does not look idle to the planner.
	observed time.Duration
}

// loadTracker turns a leader's counters into moving averages. It is safe for concurrent use.
type loadTracker struct {
	mutex sync.Mutex
	loadAverages
}

type loadAverages struct {
	sampledAt, sizedAt time.Time
	// observed is how long this node has measured as the leader.
	observed   time.Duration
	ownedSlots slot.Set
	slots      map[slot.ID]*slotAverage
	keys       map[string]float64
	total      api.ShardLoad
}

func (t *loadTracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loadAverages = loadAverages{}
}

// update takes a sample if one is due, and returns the load of the shard.
func (t *loadTracker) update(shard Shard, now time.Time) api.ShardLoad {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.sampledAt) < minSampleInterval {
		return t.total
	}
	ownedSlots := shard.OwnedSlots()
	if ownedSlots != t.ownedSlots || now.Sub(t.sizedAt) >= sizeInterval {
		t.total.StoredBytes, t.sizedAt = shard.EstimateBytes(ownedSlots), now
	}
	t.addSample(shard.CollectLoad(), ownedSlots, now)
	return t.total
}

func (a *loadAverages) addSample(sample api.LoadSample, ownedSlots slot.Set, now time.Time) {
	var elapsed time.Duration
	if a.sampledAt.IsZero() {
		a.slots, a.keys = map[slot.ID]*slotAverage{}, map[string]float64{}
	} else {
		elapsed = now.Sub(a.sampledAt)
	}
	for id := range a.slots {
		if !ownedSlots.Contains(id) {
			delete(a.slots, id)
		}
	}
	a.total.Rates, a.total.LatencyMicros = api.Rates{}, sample.LatencyMicros
	for _, counters := range sample.Slots {
		if !ownedSlots.Contains(counters.Slot) {
			continue
		}
		average := a.slots[counters.Slot]
		if average == nil {
			average = &slotAverage{observed: a.observed}
			a.slots[counters.Slot] = average
		}
		if a.ownedSlots.Contains(counters.Slot) && counters.Operations >= average.counters.Operations {
			average.addCounters(counters, elapsed)
		} else {
			*average = slotAverage{counters: counters} // The first sample is only a baseline.
		}
		a.total.Add(average.rates, 1)
	}
	a.observed += elapsed
	if elapsed > 0 {
		a.addKeyCounts(sample.HotKeys, ownedSlots, elapsed)
	}
	a.sampledAt, a.ownedSlots = now, ownedSlots
}

// computeWeight returns the weight of a sample of length elapsed in a moving average.
func computeWeight(elapsed, observed time.Duration) float64 {
	return min(1, elapsed.Seconds()/min(observed, averagingPeriod).Seconds())
}

func (s *slotAverage) addCounters(counters api.SlotCounters, elapsed time.Duration) {
	s.observed += elapsed
	weight := computeWeight(elapsed, s.observed)
	s.rates.Add(s.rates, -weight)
	s.rates.Add(api.Rates{
		OperationsPerSecond: float64(counters.Operations - s.counters.Operations),
		WriteBytesPerSecond: float64(counters.WriteBytes - s.counters.WriteBytes),
		CPUCores:            float64(counters.CPUMicros-s.counters.CPUMicros) / 1e6,
	}, weight/elapsed.Seconds())
	if s.rates.OperationsPerSecond < minOperationsPerSecond {
		s.rates = api.Rates{}
	}
	s.counters = counters
}

func (a *loadAverages) addKeyCounts(counts []api.KeyCount, ownedSlots slot.Set, elapsed time.Duration) {
	weight := computeWeight(elapsed, a.observed)
	for key := range a.keys {
		a.keys[key] *= 1 - weight
	}
	for _, count := range counts {
		a.keys[count.Key] += weight * float64(count.Operations) / elapsed.Seconds()
	}
	for rank, key := range a.listKeys(0) {
		if rank >= maxKeyCount || key.OperationsPerSecond < minOperationsPerSecond || !ownedSlots.Contains(key.Slot) {
			delete(a.keys, key.Key)
		}
	}
}

// listKeys returns the tracked keys in descending order of operations.
func (a *loadAverages) listKeys(shard api.ShardID) []api.KeyLoad {
	var report api.LoadReport
	for key, rate := range a.keys {
		report.Keys = append(report.Keys, api.KeyLoad{Key: key, Slot: slot.ForKey([]byte(key)), Shard: shard, OperationsPerSecond: rate})
	}
	report.KeepBusiest(0)
	return report.Keys
}

// getLoad estimates the sizes of slots only on request, because that takes a lookup for each.
func (a *agent) getLoad(_ context.Context, request api.LoadRequest) (report api.LoadReport, err error) {
	err = a.useLeader(func(shard *openShard) error {
		a.load.mutex.Lock()
		for id := range shard.OwnedSlots().All() {
			load := api.SlotLoad{Slot: id, Shard: shard.assignment.Shard}
			if average := a.load.slots[id]; average != nil {
				load.Rates = average.rates
			}
			report.Slots = append(report.Slots, load)
		}
		report.Keys = a.load.listKeys(shard.assignment.Shard)
		a.load.mutex.Unlock()
		report.KeepBusiest(request.Limit)
		for index := range report.Slots {
			report.Slots[index].StoredBytes = shard.EstimateBytes(slot.NewSet(report.Slots[index].Slot))
		}
		return nil
	})
	return report, err
}
