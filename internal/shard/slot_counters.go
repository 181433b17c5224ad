package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// GetSlotCounters returns the cumulative counters of a slot on this replica.
func (s *Shard) GetSlotCounters(id slot.ID) api.SlotCounters {
	counters := &s.load.slots[id]
	return api.SlotCounters{
		Slot:       id,
		Operations: counters.operationCount.Load(),
		WriteBytes: counters.writeBytes.Load(),
		CPUMicros:  counters.cpuNanos.Load() / uint64(time.Microsecond),
	}
}
