package driver

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

const slowestRequestInterval = 250 * time.Millisecond

// requestWatches finds the slowest request on the slots of each migration of a shard, from its start
// until api.SlowestRequestWindow after its end. It is safe for concurrent use, and its mutex is innermost.
type requestWatches struct {
	latencies *shard.RequestLatencies

	mutex   sync.Mutex
	watches map[api.Epoch]*requestWatch
	tracked slot.Set
	// hasReporter is true from the first watch until listUnreported finds none.
	hasReporter bool
}

type requestWatch struct {
	slots slot.Set
	// endedAt is zero while the shard has a record of the migration.
	endedAt time.Time
	// reported is what the controller's leader has received, and stored what it has committed.
	slowest, reported, stored time.Duration
}

// setLive takes all migrations that the shard has a record of. Only a leader starts watches, because a
// replay of the log passes through old migrations. The result is true if the caller must start a reporter.
func (w *requestWatches) setLive(now time.Time, live map[api.Epoch]*slot.Set, isLeader bool) (needsReporter bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for epoch, watch := range w.watches {
		if live[epoch] == nil && watch.endedAt.IsZero() {
			watch.endedAt = now
		}
	}
	for epoch, slots := range live {
		if !isLeader || w.watches[epoch] != nil {
			continue
		}
		w.collectLatencies()
		for _, earlier := range w.watches {
			if !earlier.endedAt.IsZero() {
				earlier.slots = earlier.slots.Subtract(*slots)
			}
		}
		w.watches[epoch] = &requestWatch{slots: *slots}
		w.tracked = w.tracked.Union(*slots)
		w.latencies.SetTracked(w.tracked)
		for id := range slots.All() {
			w.latencies.TakeSlowest(id) // A request may have ended just after an earlier watch.
		}
		needsReporter, w.hasReporter = needsReporter || !w.hasReporter, true
	}
	return needsReporter
}

// collectLatencies requires w.mutex.
func (w *requestWatches) collectLatencies() {
	for id := range w.tracked.All() {
		if latency := w.latencies.TakeSlowest(id); latency > 0 {
			for _, watch := range w.watches {
				if watch.slots.Contains(id) {
					watch.slowest = max(watch.slowest, latency)
				}
			}
		}
	}
}

// listUnreported returns what the controller lacks, and drops the watches whose window has passed.
func (w *requestWatches) listUnreported(now time.Time) (requests []api.SlowestRequest, hasWatches bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.collectLatencies()
	w.tracked = slot.Set{}
	maps.DeleteFunc(w.watches, func(epoch api.Epoch, watch *requestWatch) bool {
		hasEnded := !watch.endedAt.IsZero()
		if watch.slowest > watch.reported || hasEnded && watch.slowest > watch.stored {
			requests = append(requests, api.SlowestRequest{ID: epoch, Duration: watch.slowest})
		}
		if hasEnded && now.Sub(watch.endedAt) >= api.SlowestRequestWindow {
			return true
		}
		w.tracked = w.tracked.Union(watch.slots)
		return false
	})
	w.latencies.SetTracked(w.tracked)
	w.hasReporter = len(w.watches) > 0
	return requests, w.hasReporter
}

func (w *requestWatches) markReported(answers []api.SlowestRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, answer := range answers {
		if watch := w.watches[answer.ID]; watch != nil {
			if watch.reported = answer.Duration; answer.IsStored {
				watch.stored = answer.Duration
			}
		}
	}
}

// watchRequests follows each change of the migrations' records and of the leader. d.mutex is held.
func (d *Driver) watchRequests() {
	live := map[api.Epoch]*slot.Set{}
	for _, epoch := range d.state.ListExportEpochs() {
		record, _ := d.state.GetExport(epoch)
		live[epoch] = &record.Spec.Slots
	}
	for _, spec := range d.state.ListImports() {
		live[spec.ID] = &spec.Slots
	}
	if d.requestWatches.setLive(time.Now(), live, d.leader != nil && d.leader.Context().Err() == nil) {
		go d.reportSlowestRequests()
	}
}

func (d *Driver) reportSlowestRequests() {
	for hasWatches := true; hasWatches && clock.Sleep(d.lifetime, slowestRequestInterval) == nil; {
		var requests []api.SlowestRequest
		if requests, hasWatches = d.requestWatches.listUnreported(time.Now()); len(requests) > 0 {
			ctx, cancel := context.WithTimeout(d.lifetime, reportTimeout)
			answers, _ := api.ReportSlowestRequests.CallLeader(ctx, d.config.Controllers, requests) // The next report replaces a lost one.
			cancel()
			d.requestWatches.markReported(answers)
		}
	}
}
