package controllerclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// averagingPeriod is the length of the sliding window. Unlike an exponential average, a window
	// has forgotten the old load entirely when the automatic mode plans for an event.
	averagingPeriod = 5 * time.Second
	// minSampleInterval keeps an early heartbeat from measuring a rate over a few milliseconds.
	minSampleInterval = queueingReportInterval * 4 / 5
	// queueingReportInterval is the heartbeat interval of a leader whose requests queue.
	queueingReportInterval = api.HeartbeatInterval / 2
	// minQueueMicros is the mean wait from which requests queue. A pool of 256 connections causes four times
	// as much at saturation, and holds the rest of its backlog in the client.
	minQueueMicros = 3000
	// sizeInterval is the age at which the stored size is estimated again.
	sizeInterval = 5 * time.Second
	maxKeyCount  = 64
	// minKeyOperationsPerSecond is the average below which a key is no longer tracked.
	minKeyOperationsPerSecond = 0.1
)

type reading struct {
	api.SlotCounters
	// takenAt counts from the first sample in the role.
	takenAt time.Duration
}

// slotAverage covers only the time for which the shard has owned the slot, so that a slot that has
// just arrived does not look idle to the planner.
type slotAverage struct {
	// readings are in order of time. The first is the baseline.
	readings []reading
	rates    api.Rates
}

// loadTracker turns a replica's counters into moving averages. It is safe for concurrent use.
type loadTracker struct {
	mutex sync.Mutex
	loadAverages
}

type loadAverages struct {
	isLeader           bool
	sampledAt, sizedAt time.Time
	// observed is how long this node has measured in its role.
	observed time.Duration
	// queuedSince is the value of observed at the first sample of the current queue.
	queuedSince time.Duration
	ownedSlots  slot.Set
	slots       map[slot.ID]*slotAverage
	keys        map[string]float64
	total       api.ShardLoad
	// recent covers the time between the last two samples.
	recent api.Rates
}

// update takes a sample if one is due, and returns the load of the replica. A change of role restarts the averages.
func (t *loadTracker) update(shard Shard, isLeader bool, now time.Time) api.ShardLoad {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isLeader != isLeader {
		t.loadAverages = loadAverages{isLeader: isLeader}
	}
	if now.Sub(t.sampledAt) < minSampleInterval {
		return t.total
	}
	ownedSlots := shard.GetOwnedSlots()
	if isLeader && (ownedSlots != t.ownedSlots || now.Sub(t.sizedAt) >= sizeInterval) {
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
	a.observed += elapsed
	a.total.MeasuredSeconds = min(a.observed, averagingPeriod).Truncate(time.Second).Seconds()
	a.total.Rates, a.total.LatencyMicros = api.Rates{}, sample.LatencyMicros
	a.recent = api.Rates{}
	window := a.trackQueue(sample)
	for _, counters := range sample.Slots {
		if !ownedSlots.Contains(counters.Slot) {
			continue
		}
		average := a.slots[counters.Slot]
		if average == nil {
			average = &slotAverage{}
			a.slots[counters.Slot] = average
			if a.ownedSlots.Contains(counters.Slot) {
				// The earlier samples omitted the slot because its counters were zero.
				average.readings = []reading{{takenAt: max(a.observed-elapsed-averagingPeriod, 0)}}
			}
		}
		average.addReading(reading{SlotCounters: counters, takenAt: a.observed}, window)
		a.total.Add(average.rates, 1)
		a.recent.Add(average.computeRates(max(len(average.readings)-2, 0), elapsed), 1)
	}
	if elapsed > 0 {
		a.addKeyCounts(sample.HotKeys, ownedSlots, elapsed)
	}
	a.sampledAt, a.ownedSlots = now, ownedSlots
}

// trackQueue returns the length of the averages. In an overload they start with its queue, because
// its plan cannot wait until the earlier load has left the window.
func (a *loadAverages) trackQueue(sample api.LoadSample) (window time.Duration) {
	wasQueueing := a.total.IsQueueing
	a.total.IsQueueing = sample.QueueMicros >= minQueueMicros || sample.RefusedCount > 0
	if !a.total.IsQueueing || !wasQueueing {
		a.queuedSince = a.observed
	}
	if a.total.QueuedSeconds = (a.observed - a.queuedSince).Seconds(); a.total.IsOverloaded() {
		return min(a.observed-a.queuedSince, averagingPeriod)
	}
	return averagingPeriod
}

func (s *slotAverage) addReading(latest reading, window time.Duration) {
	if len(s.readings) > 0 && latest.Operations < s.readings[len(s.readings)-1].Operations {
		s.readings = nil // The counters were reset.
	}
	for len(s.readings) > 1 && latest.takenAt-s.readings[1].takenAt > window-minSampleInterval {
		s.readings = slices.Delete(s.readings, 0, 1)
	}
	s.readings = append(s.readings, latest)
	s.rates = s.computeRates(0, latest.takenAt-s.readings[0].takenAt)
}

// computeRates divides the growth of the counters since a reading by elapsed.
func (s *slotAverage) computeRates(baselineIndex int, elapsed time.Duration) (rates api.Rates) {
	if baseline, latest := s.readings[baselineIndex], s.readings[len(s.readings)-1]; elapsed > 0 {
		rates.Add(api.Rates{
			OperationsPerSecond: float64(latest.Operations - baseline.Operations),
			WriteBytesPerSecond: float64(latest.WriteBytes - baseline.WriteBytes),
			CPUCores:            float64(latest.CPUMicros-baseline.CPUMicros) / 1e6,
			CostPerSecond:       latest.Cost - baseline.Cost,
		}, 1/elapsed.Seconds())
	}
	return rates
}

func (t *loadTracker) getRecentLoad() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int64(t.recent.GetLoad())
}

// addKeyCounts keeps exponential averages, because each sample names different keys.
func (a *loadAverages) addKeyCounts(counts []api.KeyCount, ownedSlots slot.Set, elapsed time.Duration) {
	weight := min(1, elapsed.Seconds()/min(a.observed, averagingPeriod).Seconds())
	for key := range a.keys {
		a.keys[key] *= 1 - weight
	}
	for _, count := range counts {
		a.keys[count.Key] += weight * float64(count.Operations) / elapsed.Seconds()
	}
	for rank, key := range a.listKeys(0) {
		if rank >= maxKeyCount || key.OperationsPerSecond < minKeyOperationsPerSecond || !ownedSlots.Contains(key.Slot) {
			delete(a.keys, key.Key)
		}
	}
}

// listKeys returns the tracked keys in descending order of operations.
func (a *loadAverages) listKeys(shard api.ShardID) []api.KeyLoad {
	var report api.LoadReport
	for key, rate := range a.keys {
		id := slot.HashKey([]byte(key))
		if average := a.slots[id]; average != nil {
			rate = min(rate, average.rates.OperationsPerSecond) // Keys are sampled, but slots are counted.
		}
		report.Keys = append(report.Keys, api.KeyLoad{Key: key, Slot: id, Shard: shard, OperationsPerSecond: rate})
	}
	report.KeepBusiest(0)
	return report.Keys
}

// getLoad estimates the sizes of slots only on request, because that takes a lookup for each.
func (a *agent) getLoad(_ context.Context, request api.LoadRequest) (report api.LoadReport, err error) {
	err = a.useLeader(func(shard *openShard) error {
		a.load.mutex.Lock()
		for id := range shard.GetOwnedSlots().All() {
			load := api.SlotLoad{Slot: id, Shard: shard.assignment.Shard}
			if average := a.load.slots[id]; average != nil {
				load.Rates = average.rates
			}
			report.Slots = append(report.Slots, load)
		}
		report.Keys = a.load.listKeys(shard.assignment.Shard)
		a.load.mutex.Unlock()
		report.KeepBusiest(request.Limit)
		estimateStoredBytes(report.Slots, shard.EstimateBytes)
		return nil
	})
	return report, err
}

func (a *agent) getFollowerLoad(context.Context, api.Empty) (report api.LoadReport, _ error) {
	a.useShard(func(shard *openShard) {
		a.load.mutex.Lock()
		defer a.load.mutex.Unlock()
		if a.load.isLeader {
			return
		}
		for id, average := range a.load.slots {
			if average.rates.OperationsPerSecond > 0 {
				report.Slots = append(report.Slots, api.SlotLoad{Slot: id, Shard: shard.assignment.Shard, Rates: average.rates})
			}
		}
		report.Keys = a.load.listKeys(shard.assignment.Shard)
	})
	return report, nil
}

// estimateStoredBytes sets sizes that add up to those of their ranges. The estimate of a slot alone includes
// a whole block of every table that overlaps it, so a block that it shares with its predecessor is subtracted.
func estimateStoredBytes(loads []api.SlotLoad, estimateBytes func(slot.Set) int64) {
	separateBytes := map[slot.ID]int64{}
	for _, load := range loads {
		separateBytes[load.Slot] = estimateBytes(slot.NewSet(load.Slot))
	}
	for index := range loads {
		load := &loads[index]
		load.StoredBytes = separateBytes[load.Slot]
		if predecessorBytes := separateBytes[load.Slot-1]; predecessorBytes > 0 && load.StoredBytes > 0 {
			// A flush or compaction between the estimates can change them.
			load.StoredBytes = min(max(estimateBytes(slot.NewSet(load.Slot-1, load.Slot))-predecessorBytes, 0), load.StoredBytes)
		}
	}
}
