package driver

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/shard"
)

// export runs one protocol.Exporter for one leader term, and implements its protocol.ExportHost. An
// event runs on the goroutine that produced it, which saves a wake-up at each step of a cutover.
type export struct {
	driver *Driver
	leader *shard.Leader
	spec   *api.MigrationSpec
	logger *slog.Logger
	// estimatedBytes is the stored size of the moving slots when run started.
	estimatedBytes int64
	// lifetime ends with the leader term or at Purge.
	lifetime context.Context
	cancel   context.CancelFunc

	lastStatus  atomic.Pointer[api.Migration]
	isReporting atomic.Bool
	// changeFlow paces the change stream toward recipients, the healthy replicas of the destination.
	changeFlow *transfer.Flow
	recipients atomic.Pointer[[]string]
	// snapshotLimit is nil unless the sender of a running snapshot has reported one.
	snapshotLimit atomic.Pointer[string]
	// isImportLost is protocol.Exporter.IsImportLost.
	isImportLost atomic.Bool
	// slotWriteCounts decays with each FindBusiestSlot. Driver.mutex guards it.
	slotWriteCounts [slot.Count]uint32
	// gatesReleased is set while only this export may change the gates of its slots. Driver.mutex guards it.
	gatesReleased chan struct{}

	// mutex serializes the events and guards the remaining fields.
	mutex    sync.Mutex
	exporter *protocol.Exporter
	timer    *time.Timer
	record   protocol.Export
	changes  changeReader
	throttle *writeThrottle
	versions versionGuard
	// wakeupLimit is set while the hold waits for the clients that are woken before it.
	wakeupLimit time.Time
	// hasEstimateTimedOut ends the estimates of the progress, which delay all events.
	hasEstimateTimedOut bool
	hasShortenedBacklog bool
	// snapshotCount counts the transfers that were started.
	snapshotCount int
	// Cancelling one of these activities suppresses its events.
	outbox       chan *protocol.Entry
	limitProbes  chan struct{}
	disconnect   context.CancelFunc
	stopSnapshot context.CancelFunc
	stopHolding  func()
}

func newExport(d *Driver, leader *shard.Leader, record protocol.Export) *export {
	x := &export{
		driver: d, leader: leader, spec: record.Spec, record: record, logger: d.config.Logger.With("migration", record.Spec.ID),
	}
	x.versions.source, x.changeFlow = d.shard.GetReplica(), d.newExportFlow(record.Spec.ID, 0)
	x.lifetime, x.cancel = context.WithCancel(leader.Context())
	return x
}

// run starts the Exporter and returns once no event runs any more.
func (x *export) run() {
	defer context.AfterFunc(x.driver.lifetime, x.cancel)()
	limits := protocol.NewDefaultLimits()
	estimatedBytes, err := readWithTimeout(x, limits.StallTimeout, func() int64 { return x.driver.shard.Store().EstimateBytes(x.spec.Slots) })
	x.estimatedBytes = estimatedBytes
	x.logger.Info("driving export", "slots", x.spec.Slots, "destination", x.spec.Destination, "estimated_bytes", x.estimatedBytes)
	x.mutex.Lock()
	x.exporter = protocol.StartExporter(time.Now(), x, limits, x.estimatedBytes)
	x.timer = time.AfterFunc(time.Until(x.exporter.NextDeadline()), func() { x.runEvent(x.lifetime, (*protocol.Exporter).HandleDeadline) })
	x.mutex.Unlock()
	if err != nil {
		x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleSourceFailure(now, err) })
	}

	x.driver.startTask(x.watchLogSpace)
	x.watchDestination()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.timer.Stop()
}

// readWithTimeout runs read, which may wait for a stalled disk, so that the Exporter can still end the export.
func readWithTimeout[T any](x *export, timeout time.Duration, read func() T) (value T, _ error) {
	result := make(chan T, 1)
	x.driver.startTask(func() {
		failpoint.RunHook(StepEstimate, string(protocol.KindBeginExport))
		result <- read()
	})
	select {
	case value = <-result:
		return value, nil
	case <-x.lifetime.Done():
		return value, context.Cause(x.lifetime)
	case <-time.After(timeout):
		return value, fmt.Errorf("a read of the store of the source's leader %s has not returned within %v", x.driver.config.Endpoint.GetAddress(), timeout)
	}
}

// runEvent passes an event to the Exporter, unless activity has ended. An Exporter that has not
// started yet reads the current state when it does.
func (x *export) runEvent(activity context.Context, handle func(*protocol.Exporter, time.Time)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if activity.Err() == nil && x.exporter != nil {
		handle(x.exporter, time.Now())
		x.timer.Reset(time.Until(x.exporter.NextDeadline()))
	}
}

func (x *export) GetExport() protocol.Export {
	if record, isRecorded := x.driver.getExport(x.spec.ID); isRecorded {
		x.record = record
	}
	return x.record
}

func (x *export) Propose(entry *protocol.Entry) {
	failpoint.RunHook(StepPropose, string(entry.Kind))
	x.leader.Propose(x.driver.encodeProposal(*entry), func(outcome replica.Outcome, result any) {
		if outcome == replica.Committed {
			go x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleApplied(now, entry.Kind, result.(protocol.Ack)) })
		}
	})
}

func (x *export) ReadChanges(start protocol.Position, maxBytes int) (protocol.Changes, error) {
	// The record is updated before the store counts its entry as applied.
	lastIndex := max(x.GetExport().Changes.Index, x.driver.shard.Store().GetAppliedIndex())
	return x.changes.readChanges(x.driver.shard.GetReplica(), &x.spec.Slots, start, lastIndex, maxBytes)
}

func (x *export) GetLogBytes(index uint64) int64 {
	return x.driver.shard.GetReplica().CountLogBytesAfter(index)
}

func (x *export) FindBusiestSlot() slot.ID {
	x.driver.mutex.Lock()
	defer x.driver.mutex.Unlock()
	busiest, _ := x.spec.Slots.FindNext(0)
	var highestCount uint32
	for id := range x.spec.Slots.All() {
		count := x.slotWriteCounts[id]
		if count > highestCount {
			busiest, highestCount = id, count
		}
		x.slotWriteCounts[id] = count - count/8
	}
	return busiest
}

func (x *export) Send(entry *protocol.Entry) {
	// Only the cutover needs a short backlog. A prediction alone cannot replace the limit, because a backlog can fill within one commit.
	if entry.Kind == protocol.KindImportChanges && !entry.IsAwaitingRelease && !x.hasShortenedBacklog {
		x.hasShortenedBacklog = true
		x.leader.ShortenBacklog(x.lifetime)
	}
	if x.outbox == nil {
		var connection context.Context
		connection, x.disconnect = context.WithCancel(x.lifetime)
		// The Exporter keeps fewer entries in flight than this capacity.
		x.outbox = make(chan *protocol.Entry, maxUnacknowledgedEntries)
		x.limitProbes = make(chan struct{}, 1)
		go x.runConnection(connection, x.outbox, x.limitProbes)
	}
	x.outbox <- entry
}

func (x *export) Disconnect() {
	if x.outbox != nil {
		x.disconnect()
		x.outbox = nil
	}
}

func (x *export) runConnection(connection context.Context, outbox <-chan *protocol.Entry, limitProbes <-chan struct{}) {
	stream, err := x.driver.dialImportStream(connection, x.spec)
	if err == nil {
		go x.receiveAcks(connection, stream)
		go x.sendLimitProbes(connection, stream.peerTerm, limitProbes)
	}
	for err == nil {
		select {
		case entry := <-outbox:
			if err = x.waitToSend(connection, entry); err == nil {
				err = stream.writeEntry(entry)
			}
		case <-connection.Done():
			return
		}
	}
	x.reportDisconnect(connection, err)
}

func (x *export) receiveAcks(connection context.Context, stream *stream) {
	for {
		ack, err := stream.readAck()
		if err != nil {
			x.reportDisconnect(connection, err)
			return
		}
		x.runEvent(connection, func(e *protocol.Exporter, now time.Time) {
			x.versions.observeAck(&ack)
			x.observeRecipients(&ack)
			if err := x.driver.checkTimestampLimit(ack.TimestampLimit); err != nil {
				e.HandleSourceFailure(now, err)
			}
			e.HandleAck(now, ack.Ack)
			x.isImportLost.Store(e.IsImportLost())
		})
	}
}

func (x *export) reportDisconnect(connection context.Context, cause error) {
	x.runEvent(connection, func(e *protocol.Exporter, now time.Time) {
		x.logger.Info("lost the connection to the destination", "error", cause)
		e.HandleDisconnect(now, cause)
	})
}

func (x *export) StartSnapshot() {
	sending, stop := context.WithCancel(x.lifetime)
	x.stopSnapshot = stop
	attempt := x.snapshotCount
	x.snapshotCount++
	x.driver.startTask(func() {
		defer stop()
		err := x.transferFromChosenReplica(sending, attempt)
		x.runEvent(sending, func(e *protocol.Exporter, now time.Time) {
			if err != nil {
				x.logger.Info("snapshot transfer interrupted", "error", err)
			}
			e.HandleSnapshotEnd(now, err)
		})
	})
}

func (x *export) StopSnapshot() { x.stopSnapshot() }
