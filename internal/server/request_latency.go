package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shard"
)

// trackedSlots lists the slots of a batch whose latency the shard reports for a migration.
type trackedSlots struct {
	latencies *shard.RequestLatencies
	ids       []slot.ID
}

func (t *trackedSlots) addOperation(op *operation) {
	if op.shard == nil || !op.route.hasSlot {
		return
	}
	if latencies := op.shard.GetRequestLatencies(); latencies.IsTracked(op.route.slot) {
		t.latencies, t.ids = latencies, append(t.ids, op.route.slot)
	}
}

// recordLatency counts the latency of the whole batch for each slot, because its replies leave together.
func (t *trackedSlots) recordLatency(arrival time.Time) {
	if t.latencies == nil {
		return
	}
	latency := time.Since(arrival)
	for _, id := range t.ids {
		t.latencies.Record(id, latency)
	}
	t.latencies, t.ids = nil, t.ids[:0]
}
