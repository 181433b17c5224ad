package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// samplePeriod is the mean number of operations per timed operation.
	samplePeriod    = 64
	maxHotKeys      = 32
	maxSampledKeys  = 1024
	maxHotKeyLength = 512
	// maxSampleDuration keeps a descheduled goroutine from being scaled up as CPU time.
	maxSampleDuration = 2 * time.Millisecond
)

// The cost model, in nanoseconds of CPU time on all replicas. It counts work instead of timing it, so that a slot weighs the
// same on a busy machine as on an idle one. journal/slot-cost.md has the measurements.
const (
	operationCost   = 30_000
	progressCost    = 250_000
	diskReadCost    = 45_000
	writtenByteCost = 64
	replyByteCost   = 2
	// streamedElementCost is one of the 1,024 steps of a progress report, as for an element of a buffered reply.
	streamedElementCost = progressCost / 1024
)

type slotCounters struct{ operationCount, writeBytes, cpuNanos, additionalCost atomic.Uint64 }

// requestWork is what one request has done besides writing.
type requestWork struct {
	progressReportCount, replyBytes int
	hasReadDisk                     bool
}

func (w requestWork) computeCost() uint64 {
	cost := w.progressReportCount*progressCost + max(w.replyBytes, 0)*replyByteCost
	if w.hasReadDisk {
		cost += diskReadCost
	}
	return uint64(cost)
}

// RecordStreamedPart implements command.StreamObserver.
func (c *slotCounters) RecordStreamedPart(byteCount, elementCount int) {
	c.additionalCost.Add(requestWork{replyBytes: byteCount}.computeCost() + uint64(elementCount)*streamedElementCost)
}

// sumVariableCost omits the operationCost of each operation.
func (c *slotCounters) sumVariableCost() uint64 {
	return c.additionalCost.Load() + c.writeBytes.Load()*writtenByteCost
}

type loadTracker struct {
	slots           [slot.Count]slotCounters
	expiredKeyCount atomic.Int64
	// These cover the time since the previous CollectLoad.
	queueNanos, queuedCount, refusedCount atomic.Uint64

	mutex sync.Mutex
	// keyCounts covers the samples since the previous CollectLoad.
	keyCounts map[string]uint64
}

// operationSample describes one operation in samplePeriod.
type operationSample struct {
	startedAt time.Time
	// key is the first key of a command other than ONCE, cut after maxHotKeyLength+1 bytes.
	key string
}

func (s *operationSample) recordCommand(cmd *command.Command, args [][]byte) {
	if s.key != "" || cmd.IsOnce() {
		return
	}
	if keys := cmd.AppendKeys(nil, args); len(keys) > 0 {
		s.key = string(keys[0][:min(len(keys[0]), maxHotKeyLength+1)])
	}
}

// observeOperation attaches the tracker to c until stopObserving. It returns nil unless the operation is sampled.
func (t *loadTracker) observeOperation(c *command.Context, id slot.ID) *operationSample {
	c.StreamObserver = &t.slots[id]
	if rand.Uint32()%samplePeriod != 0 {
		return nil
	}
	sample := &operationSample{startedAt: time.Now()}
	c.OnRun = sample.recordCommand
	return sample
}

// stopObserving keeps an idle connection from retaining the shard.
func stopObserving(c *command.Context) { c.StreamObserver, c.OnRun = nil, nil }

func (t *loadTracker) recordOperation(r *Request, work requestWork, sample *operationSample) {
	t.slots[r.Slot].operationCount.Add(1)
	t.slots[r.Slot].additionalCost.Add(work.computeCost())
	if sample == nil {
		return
	}
	t.slots[r.Slot].cpuNanos.Add(uint64(min(time.Since(sample.startedAt), maxSampleDuration)) * samplePeriod)
	if sample.key == "" && len(r.Key) <= maxHotKeyLength {
		sample.key = string(r.Key)
	}
	if sample.key != "" && len(sample.key) <= maxHotKeyLength {
		t.countKey(sample.key)
	}
}

// GetQueueDelay returns the recent mean wait of a request for its turn, outside hot tags. It is 0 on an idle node.
func (s *Shard) GetQueueDelay() time.Duration {
	if s.config.GetQueueDelay == nil {
		return 0
	}
	return s.config.GetQueueDelay()
}

// RecordQueueWait samples the time for which a request has waited before Execute.
func (s *Shard) RecordQueueWait(wait time.Duration) {
	if rand.Uint32()%samplePeriod == 0 {
		s.load.queueNanos.Add(uint64(wait))
		s.load.queuedCount.Add(1)
	}
}

// RecordRefusal counts a request that overload has kept from running. It counts as an average operation of
// slot id, so that a plan sees the demand.
func (s *Shard) RecordRefusal(id slot.ID) {
	counters := &s.load.slots[id]
	counters.additionalCost.Add(counters.sumVariableCost() / max(counters.operationCount.Add(1)-1, 1))
	s.load.refusedCount.Add(1)
}

// countKey maintains a Misra-Gries summary, which keeps every key that has more than
// 1/maxSampledKeys of the samples.
func (t *loadTracker) countKey(key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.keyCounts[key]++; len(t.keyCounts) <= maxSampledKeys {
		return
	}
	for other, count := range t.keyCounts {
		if count == 1 {
			delete(t.keyCounts, other)
		} else {
			t.keyCounts[other] = count - 1
		}
	}
}

// CollectLoad returns the cumulative counters of the owned slots, and the busiest keys since the
// previous call. CPU time and keys are estimated from a sample.
func (s *Shard) CollectLoad() (sample api.LoadSample) {
	for id := range s.slots.Load().owned.All() {
		if counters := s.GetSlotCounters(id); counters.Operations > 0 {
			sample.Slots = append(sample.Slots, counters)
		}
	}
	sample.QueueMicros = float64(s.load.queueNanos.Swap(0)) / float64(max(s.load.queuedCount.Swap(0), 1)) / float64(time.Microsecond)
	sample.RefusedCount = s.load.refusedCount.Swap(0)
	s.load.mutex.Lock()
	keyCounts := s.load.keyCounts
	s.load.keyCounts = map[string]uint64{}
	s.load.mutex.Unlock()
	for key, count := range keyCounts {
		sample.HotKeys = append(sample.HotKeys, api.KeyCount{Key: key, Operations: count * samplePeriod})
	}
	slices.SortFunc(sample.HotKeys, func(a, b api.KeyCount) int { return cmp.Compare(b.Operations, a.Operations) })
	sample.HotKeys = sample.HotKeys[:min(len(sample.HotKeys), maxHotKeys)]
	return sample
}

// GetSlotCounters returns the cumulative counters of a slot on this replica.
func (s *Shard) GetSlotCounters(id slot.ID) api.SlotCounters {
	counters := &s.load.slots[id]
	return api.SlotCounters{
		Slot:       id,
		Operations: counters.operationCount.Load(),
		WriteBytes: counters.writeBytes.Load(),
		CPUMicros:  counters.cpuNanos.Load() / uint64(time.Microsecond),
		Cost:       float64(counters.operationCount.Load()) + float64(counters.sumVariableCost())/operationCost,
	}
}

// EstimateKeyCount sums the key counts of the owned slots without a lock or a quorum. A new leader
// omits the slots that its sweeper has not visited yet.
func (l *Leader) EstimateKeyCount() (keyCount int64) {
	for id := range l.shard.slots.Load().owned.All() {
		keyCount += l.slots[id].counters.GetKeyCount()
	}
	return keyCount
}

// CountExpiredKeys returns the number of expired keys that this replica has deleted as the leader.
func (s *Shard) CountExpiredKeys() int64 { return s.load.expiredKeyCount.Load() }
