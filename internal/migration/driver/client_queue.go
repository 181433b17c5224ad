package driver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const demandTimeout = time.Second

// getSlotDemand returns the part of the source leader's usual demand that belongs to the slots of an export.
const getSlotDemand = transport.Method[exportRequest, protocol.Demand]("export.demand")

var errClientQueue = errors.New("the source no longer serves the rate that it had before the migration, so commands queue in its clients")

// queueGuard holds a leader's protocol.ClientQueue. Its mutex is innermost.
type queueGuard struct {
	// signal ends an idle interval.
	signal   chan struct{}
	warnings rate.Sometimes

	mutex sync.Mutex
	queue protocol.ClientQueue
	// arrivals are the imports whose demand is known, until api.SlowestRequestWindow after their end.
	arrivals []*arrival
}

type arrival struct {
	spec   *api.MigrationSpec
	demand protocol.Demand
	// endedAt is zero while the import is live.
	endedAt time.Time
}

// runQueueGuard applies the divergence policy of the moving slots while their clients queue.
func (d *Driver) runQueueGuard() {
	timer := time.NewTimer(protocol.IdleSampleInterval)
	defer timer.Stop()
	var exports []*export
	for {
		select {
		case <-timer.C:
		case <-d.guard.signal:
		case <-d.lifetime.Done():
			return
		}
		previousExports := exports
		exports = d.listLiveExports()
		for _, x := range previousExports {
			if !slices.Contains(exports, x) && !d.ownsSlots(x.spec.Slots) {
				d.guard.removeDemand(d.computeShare(x))
			}
		}
		refused, isImporting := d.updateArrivals()
		// The interval in which a migration starts is no sample of the usual demand.
		isMoving := len(exports) > 0 || !refused.IsEmpty()
		moving, traffic := refused, d.config.ReadTraffic()
		for _, x := range exports {
			moving = moving.Union(x.spec.Slots)
		}
		traffic.MovingWriteCount = d.shard.CountWrites(moving)
		isTooLong := d.guard.addSample(traffic, isMoving)
		if isMoving || isImporting {
			timer.Reset(protocol.QueueSampleInterval)
		} else {
			timer.Reset(protocol.IdleSampleInterval)
		}
		if !isTooLong {
			continue
		}
		for _, x := range exports {
			if x.spec.OnDivergence == api.PolicyRefuse {
				x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleSourceFailure(now, errClientQueue) })
			} else {
				refused = refused.Union(x.spec.Slots)
			}
		}
		d.shard.RefuseWrites(refused, 2*protocol.QueueSampleInterval)
		d.guard.warnings.Do(func() {
			d.config.Logger.Warn("refusing writes to the moving slots, because commands queue in the clients", "slots", refused)
		})
	}
}

func (g *queueGuard) addSample(traffic protocol.Traffic, isMoving bool) (isTooLong bool) {
	if isMoving {
		traffic.IdleTime, traffic.TotalTime = readProcessorTime()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.AddSample(time.Now(), traffic, isMoving)
}

func (g *queueGuard) removeDemand(share float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.queue.RemoveDemand(share)
}

func (d *Driver) ownsSlots(slots slot.Set) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.GetOwnedSlots().ContainsAll(slots)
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

// updateArrivals returns the slots that have arrived lately, whose policy allows refusals, and whether more are about to.
func (d *Driver) updateArrivals() (arrived slot.Set, isImporting bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	g := &d.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.arrivals = slices.DeleteFunc(g.arrivals, func(a *arrival) bool {
		if _, isLive := d.state.GetImport(a.spec.ID); isLive {
			isImporting = true
			return false
		} else if !d.state.GetOwnedSlots().ContainsAll(a.spec.Slots) {
			return true
		} else if a.endedAt.IsZero() {
			a.endedAt = time.Now()
			g.queue.AddDemand(a.endedAt, a.demand)
		}
		if a.spec.OnDivergence != api.PolicyRefuse {
			arrived = arrived.Union(a.spec.Slots)
		}
		return time.Since(a.endedAt) >= api.SlowestRequestWindow
	})
	return arrived, isImporting
}

// fetchDemand precedes the cutover of an import. Without an answer, the slots are not guarded after it.
func (d *Driver) fetchDemand(ctx context.Context, spec *api.MigrationSpec) {
	ctx, cancel := context.WithTimeout(ctx, demandTimeout)
	defer cancel()
	demand, err := getSlotDemand.CallLeader(ctx, d.getPeerGroup(spec.Source, spec.SourcePeers), exportRequest{spec.Source, spec.ID})
	if err != nil {
		return
	}
	g := &d.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.arrivals = append(slices.DeleteFunc(g.arrivals, func(a *arrival) bool { return a.spec.ID == spec.ID }), &arrival{spec: spec, demand: demand})
	concurrent.Signal(g.signal)
}

func (d *Driver) serveSlotDemand(_ context.Context, request exportRequest) (protocol.Demand, error) {
	if err := d.checkShard(request.Source); err != nil {
		return protocol.Demand{}, err
	} else if _, err := d.getLeader(); err != nil {
		return protocol.Demand{}, err
	}
	d.mutex.Lock()
	x := d.exports[request.ID]
	d.mutex.Unlock()
	if x == nil {
		return protocol.Demand{}, nil
	}
	share := d.computeShare(x)
	d.guard.mutex.Lock()
	defer d.guard.mutex.Unlock()
	return d.guard.queue.GetUsualDemand().Scale(share), nil
}

// computeShare returns the part of the shard's operations since the start of x that its slots have had.
func (d *Driver) computeShare(x *export) float64 {
	initial, counts := x.getInitialCounts(), d.countOperations(x.spec.Slots)
	return float64(counts.moving-initial.moving) / float64(max(counts.total-initial.total, 1))
}

type operationCounts struct{ moving, total uint64 }

func (d *Driver) countOperations(movingSlots slot.Set) (counts operationCounts) {
	for id := range slot.ID(slot.Count) {
		count := d.shard.GetSlotCounters(id).Operations
		if counts.total += count; movingSlots.Contains(id) {
			counts.moving += count
		}
	}
	return counts
}
