package driver

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// followerPollInterval delays the first sample of a new leader.
	followerPollInterval = time.Second
	queueWarningInterval = 15 * time.Second
)

var errClientQueue = errors.New("the source no longer serves the rate that it had before the migration, so commands queue in its clients")

// watchClientQueue applies the divergence policies of the live exports while commands queue in the leader's clients.
func (d *Driver) watchClientQueue() {
	var queue protocol.ClientQueue
	var exports []*export
	warnings := rate.Sometimes{Interval: queueWarningInterval}
	for interval := followerPollInterval; clock.Sleep(d.lifetime, interval) == nil; {
		previousExports := exports
		exports = d.listLiveExports()
		// The demand of slots that have left would count as a shortfall.
		if slices.ContainsFunc(previousExports, func(x *export) bool { return !slices.Contains(exports, x) }) {
			queue = protocol.ClientQueue{}
		}
		var movingSlots, refusedSlots slot.Set
		for _, x := range exports {
			movingSlots = movingSlots.Union(x.spec.Slots)
		}
		traffic := d.config.ReadTraffic()
		if traffic.MovingWriteCount = d.shard.GetDirectWriteGate().CountWrites(movingSlots); queue.NeedsProcessorTime() {
			traffic.IdleTime, traffic.TotalTime = readProcessorTime()
		}
		switch {
		case len(exports) > 0:
			interval = protocol.QueueSampleInterval
		case d.shard.GetLeader() != nil:
			interval = protocol.BaselineSampleInterval
		default:
			interval, queue = followerPollInterval, protocol.ClientQueue{}
		}
		if queue.AddSample(time.Now(), traffic, len(exports) > 0) {
			refusedSlots = applyDivergencePolicies(exports)
		}
		if d.shard.GetDirectWriteGate().SetRefusedSlots(refusedSlots); !refusedSlots.IsEmpty() {
			warnings.Do(func() {
				d.config.Logger.Warn("refusing writes to the moving slots, because commands queue in the clients", "slots", refusedSlots)
			})
		}
	}
}

func applyDivergencePolicies(exports []*export) (refusedSlots slot.Set) {
	for _, x := range exports {
		if x.spec.OnDivergence == api.PolicyRefuse {
			x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleSourceFailure(now, errClientQueue) })
		} else {
			refusedSlots = refusedSlots.Union(x.spec.Slots)
		}
	}
	return refusedSlots
}

func (d *Driver) listLiveExports() (exports []*export) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for epoch, x := range d.exports {
		if record, isRecorded := d.state.GetExport(epoch); isRecorded && record.IsLive() && x.lifetime.Err() == nil {
			exports = append(exports, x)
		}
	}
	return exports
}
