package api

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// SlotCounters are the cumulative counters of a slot on one node.
type SlotCounters struct {
	Slot       slot.ID
	Operations uint64
	WriteBytes uint64
	CPUMicros  uint64
	// Cost is the modelled work, in units of one cached read.
	Cost float64
}

// KeyCount estimates the operations on a key.
type KeyCount struct {
	Key        string
	Operations uint64
}

// LoadSample is a reading of a replica's load counters.
type LoadSample struct {
	// Slots may omit the slots whose counters are zero.
	Slots []SlotCounters
	// HotKeys and LatencyMicros cover the time since the previous sample.
	HotKeys []KeyCount
	// LatencyMicros is the mean time from executing a request to confirming it, or 0.
	LatencyMicros float64
	// QueueMicros is the mean wait of a request for its execution, or 0, and RefusedCount the number of
	// requests that have waited too long. Both cover the time since the previous sample.
	QueueMicros  float64
	RefusedCount uint64
}

// Rates are moving averages over the last few seconds.
type Rates struct {
	OperationsPerSecond float64 `json:"operations_per_second,omitempty"`
	WriteBytesPerSecond float64 `json:"write_bytes_per_second,omitempty"`
	// CPUCores is execution time per second.
	CPUCores float64 `json:"cpu_cores,omitempty"`
	// CostPerSecond is the number of cached reads that would take as much work.
	CostPerSecond float64 `json:"cost_per_second,omitempty"`
}

// GetLoad returns the figure that plans balance. No operation costs less than a cached read.
func (r Rates) GetLoad() float64 { return max(r.CostPerSecond, r.OperationsPerSecond) }

// ListComparableLoads returns the load of each of rates in one unit: operations if a busy leader reports no cost.
func ListComparableLoads(rates []Rates) []float64 {
	lacksCost := slices.ContainsFunc(rates, func(r Rates) bool { return r.OperationsPerSecond > 0 && r.CostPerSecond == 0 })
	loads := make([]float64, len(rates))
	for index, r := range rates {
		if loads[index] = r.GetLoad(); lacksCost {
			loads[index] = r.OperationsPerSecond
		}
	}
	return loads
}

// Add adds other, multiplied by weight, to r.
func (r *Rates) Add(other Rates, weight float64) {
	r.OperationsPerSecond += weight * other.OperationsPerSecond
	r.WriteBytesPerSecond += weight * other.WriteBytesPerSecond
	r.CPUCores += weight * other.CPUCores
	r.CostPerSecond += weight * other.CostPerSecond
}

// ShardLoad is the load of all slots that a shard owns.
type ShardLoad struct {
	Rates
	StoredBytes   int64   `json:"stored_bytes"`
	LatencyMicros float64 `json:"latency_micros,omitempty"`
	// MeasuredSeconds is the time in whole seconds that the leader has measured, up to the length of the averages. Release 0.6.0 omits it.
	MeasuredSeconds float64 `json:"measured_seconds,omitempty"`
	// QueuedSeconds is the time from the first to the last of the consecutive samples in which requests have
	// queued, if IsQueueing. Rates then cover no earlier time.
	IsQueueing    bool    `json:"is_queueing,omitempty"`
	QueuedSeconds float64 `json:"queued_seconds,omitempty"`
}

// overloadDelay is longer than the queue of a checkpoint, a cutover or a burst of requests lasts.
const overloadDelay = 1400 * time.Millisecond

// IsOverloaded reports whether requests have queued for longer than a burst explains.
func (l ShardLoad) IsOverloaded() bool { return l.QueuedSeconds >= overloadDelay.Seconds() }

// SlotLoad is the load of one slot.
type SlotLoad struct {
	Slot  slot.ID `json:"slot"`
	Shard ShardID `json:"shard"`
	Rates
	StoredBytes int64 `json:"stored_bytes,omitempty"`
}

// KeyLoad is the estimated load of one key.
type KeyLoad struct {
	Key                 string  `json:"key"`
	Slot                slot.ID `json:"slot"`
	Shard               ShardID `json:"shard"`
	OperationsPerSecond float64 `json:"operations_per_second"`
}

// LoadRequest selects the entries of a LoadReport.
type LoadRequest struct {
	// Limit is the number of slots and of keys to return. 0 returns all.
	Limit int `json:"limit,omitempty"`
	// Timeout, if set, bounds the controller's wait for all shards together. It then does not ask a
	// shard that is known to have no serving leader.
	Timeout time.Duration `json:"timeout_ns,omitempty"`
}

// LoadReport lists slots and keys in descending order of load.
type LoadReport struct {
	Slots []SlotLoad `json:"slots"`
	Keys  []KeyLoad  `json:"keys"`
	// UnreachableShards are missing from the report.
	UnreachableShards []ShardID `json:"unreachable_shards,omitempty"`
}

// AddFollower adds the reads of a follower to the report of its leader, which has every slot of the shard.
func (r *LoadReport) AddFollower(follower LoadReport) {
	slotIndexes, keyIndexes := map[slot.ID]int{}, map[string]int{}
	for index, load := range r.Slots {
		slotIndexes[load.Slot] = index
	}
	for index, load := range r.Keys {
		keyIndexes[load.Key] = index
	}
	for _, load := range follower.Slots {
		if index, isOwned := slotIndexes[load.Slot]; isOwned {
			r.Slots[index].Add(load.Rates, 1)
		}
	}
	for _, load := range follower.Keys {
		if index, isListed := keyIndexes[load.Key]; isListed {
			r.Keys[index].OperationsPerSecond += load.OperationsPerSecond
		} else if _, isOwned := slotIndexes[load.Slot]; isOwned {
			r.Keys = append(r.Keys, load)
		}
	}
}

// KeepBusiest sorts the report and, unless limit is 0, drops the slots and keys beyond it.
func (r *LoadReport) KeepBusiest(limit int) {
	slices.SortFunc(r.Slots, func(a, b SlotLoad) int {
		return cmp.Or(cmp.Compare(b.GetLoad(), a.GetLoad()), cmp.Compare(a.Slot, b.Slot))
	})
	slices.SortFunc(r.Keys, func(a, b KeyLoad) int {
		return cmp.Or(cmp.Compare(b.OperationsPerSecond, a.OperationsPerSecond), cmp.Compare(a.Key, b.Key))
	})
	if limit > 0 {
		r.Slots, r.Keys = r.Slots[:min(limit, len(r.Slots))], r.Keys[:min(limit, len(r.Keys))]
	}
}

const (
	// GetShardLoad is served by a shard's leader.
	GetShardLoad = transport.Method[LoadRequest, LoadReport]("node.load")
	// GetFollowerLoad returns the slots for which a follower has answered reads, without their sizes.
	GetFollowerLoad = transport.Method[Empty, LoadReport]("node.follower_load")
	// GetClusterLoad is served by the controller's leader.
	GetClusterLoad = transport.Method[LoadRequest, LoadReport]("cluster.load")
)
