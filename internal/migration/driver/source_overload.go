package driver

import (
	"errors"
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

var errSourceOverload = errors.New("the source has no CPU time to spare for the migration, so commands queue in its clients")

// watchSourceOverload applies the divergence policies of the live exports while they overload the leader.
func (d *Driver) watchSourceOverload() {
	var overload protocol.SourceOverload
	warnings := rate.Sometimes{Interval: queueWarningInterval}
	for interval := followerPollInterval; clock.Sleep(d.lifetime, interval) == nil; {
		var refusedSlots slot.Set
		exports := d.listLiveExports()
		switch {
		case len(exports) > 0:
			interval = protocol.OverloadSampleInterval
		case d.shard.GetLeader() != nil:
			interval = protocol.BaselineSampleInterval
		default:
			interval, overload = followerPollInterval, protocol.SourceOverload{}
		}
		if overload.AddSample(time.Now(), d.shard.GetQueueDelay(), len(exports) > 0, len(exports) > 0 && d.config.LacksCPUTime()) {
			refusedSlots = applyDivergencePolicies(exports)
		}
		if d.shard.RefuseDirectWrites(refusedSlots); !refusedSlots.IsEmpty() {
			warnings.Do(func() {
				d.config.Logger.Warn("refusing writes to the moving slots, because the source has no CPU time to spare", "slots", refusedSlots)
			})
		}
	}
}

func applyDivergencePolicies(exports []*export) (refusedSlots slot.Set) {
	for _, x := range exports {
		if x.spec.OnDivergence == api.PolicyRefuse {
			x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleSourceFailure(now, errSourceOverload) })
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
		if record, isRecorded := d.state.GetExport(epoch); isRecorded && record.IsLive() && !record.IsAwaitingRelease() && x.lifetime.Err() == nil {
			exports = append(exports, x)
		}
	}
	return exports
}
