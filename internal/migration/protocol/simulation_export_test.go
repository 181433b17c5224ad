package protocol

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// operationBytes is the size that the simulation charges for one operation.
const operationBytes = smallOperationBytes

var errInjected = errors.New("injected failure")

// simulatedStream is an ordered connection to one leader term of the destination.
type simulatedStream struct {
	peer                *simulatedLeader
	sendTail, replyTail time.Time
	isBroken            bool
}

// simulatedExport is the ExportHost of one Exporter.
type simulatedExport struct {
	world    *world
	leader   *simulatedLeader
	epoch    api.Epoch
	record   Export
	exporter *Exporter
	timerAt  time.Time
	stream   *simulatedStream
	// snapshotID and holdID identify the current transfer and hold, so that stale events are dropped.
	snapshotID, holdID int
	heldAt             time.Time
}

func startSimulatedExport(leader *simulatedLeader, epoch api.Epoch) *simulatedExport {
	x := &simulatedExport{world: leader.shard.world, leader: leader, epoch: epoch}
	x.exporter = StartExporter(x.world.now, x, x.world.limits, 0)
	x.runEvent(func(time.Time) {})
	return x
}

// postEvent runs handle after the events that are already due.
func (x *simulatedExport) postEvent(handle func(now time.Time)) {
	x.world.scheduleAfter(0, func() { x.runEvent(handle) })
}

func (x *simulatedExport) runEvent(handle func(now time.Time)) {
	if x.leader.isStopped || x.leader.state.exports[x.epoch] == nil {
		return
	}
	handle(x.world.now)
	if deadline := x.exporter.NextDeadline(); !deadline.Equal(x.timerAt) {
		x.timerAt = deadline
		x.world.scheduleAt(deadline, func() {
			if deadline.Equal(x.timerAt) {
				x.runEvent(x.exporter.HandleDeadline)
			}
		})
	}
	if x.exporter.isHoldTimed() {
		require.Less(x.world.t, x.world.now.Sub(x.heldAt), 400*time.Millisecond, "an undecided hold outlasts its deadline")
	}
}

func (x *simulatedExport) GetExport() Export {
	if record, isFound := x.leader.state.GetExport(x.epoch); isFound {
		x.record = record
	}
	return x.record
}

func (x *simulatedExport) Propose(entry *Entry) {
	x.leader.proposeEntry(entry, func(ack Ack) {
		x.postEvent(func(now time.Time) { x.exporter.HandleApplied(now, entry.Kind, ack) })
	})
}

func (x *simulatedExport) ReadChanges(start Position, maxBytes int) (Changes, error) {
	if start.Index < x.leader.shard.truncatedIndex {
		return Changes{}, errors.New("the log is truncated")
	}
	var effects []operation
	end := start
	for end.Index < x.leader.appliedIndex && end.ByteCount-start.ByteCount < uint64(maxBytes) {
		end.Index++
		if effect := x.leader.shard.log[end.Index]; effect != nil && x.record.Spec.Slots.Contains(effect.Slot) {
			effects = append(effects, *effect)
			end.WriteCount++
			end.ByteCount += effect.getBytes()
		}
	}
	return Changes{Payload: encodePayload(coalesceOperations(effects)), End: end, IsTruncated: end.Index < x.leader.appliedIndex}, nil
}

func (x *simulatedExport) GetLogBytes(index uint64) int64 {
	return (int64(x.leader.appliedIndex) - int64(index)) * operationBytes
}

func (x *simulatedExport) FindBusiestSlot() slot.ID {
	id, _ := x.record.Spec.Slots.FindNext(0)
	return id
}

func (x *simulatedExport) EstimateSnapshotFraction(Progress) float64 { return 0.5 }

// sendOnStream delivers entry and its acknowledgement in order. A broken stream delivers nothing
// more, and reports that only sometimes, as a partition does.
func (x *simulatedExport) sendOnStream(stream *simulatedStream, entry *Entry, handleAck func(Ack), handleFailure func()) {
	w, destination := x.world, x.record.Spec.Destination
	if stream.peer == nil {
		stream.peer = w.shards[destination].leader
	}
	if w.drawFault() && len(entry.Payload) > 0 {
		corrupted := *entry
		corrupted.Payload = bytes.Replace(entry.Payload, []byte(`"Value":`), []byte(`"Value":1`), 1)
		entry = &corrupted
	}
	w.scheduleDuplicate(destination, entry)
	transmit := func(tail *time.Time, deliver func()) {
		w.scheduleInOrder(tail, func() {
			if !stream.isBroken && (stream.peer.isStopped || w.drawFault()) {
				stream.isBroken = true
				if w.random.IntN(4) > 0 {
					handleFailure()
				}
			}
			if !stream.isBroken {
				deliver()
			}
		})
	}
	transmit(&stream.sendTail, func() {
		stream.peer.receiveEntry(entry, func(ack Ack) {
			ack.StagedBytes = w.stagedBytes
			transmit(&stream.replyTail, func() { handleAck(ack) })
		})
	})
}

func (x *simulatedExport) Send(entry *Entry) {
	if x.stream == nil {
		x.stream = &simulatedStream{}
	}
	stream := x.stream
	runIfCurrent := func(handle func(time.Time)) {
		if x.stream == stream {
			x.runEvent(handle)
		}
	}
	x.sendOnStream(stream, entry,
		func(ack Ack) { runIfCurrent(func(now time.Time) { x.exporter.HandleAck(now, ack) }) },
		func() { runIfCurrent(func(now time.Time) { x.exporter.HandleDisconnect(now, errInjected) }) })
}

func (x *simulatedExport) ProbeImportLimit() {
	stream := x.stream
	x.postEvent(func(now time.Time) {
		if x.stream == stream && !stream.peer.isStopped {
			x.exporter.HandleImportLimit(now, stream.peer.state.DescribeImport(x.epoch).Limit)
		}
	})
}

func (x *simulatedExport) Disconnect() { x.stream = nil }

type simulatedSnapshot struct {
	position Position
	puts     []operation
}

func (x *simulatedExport) takeSnapshot() simulatedSnapshot {
	position, err := ReadSnapshotPosition(x.epoch, x.leader.appliedIndex, func(key string) []byte { return x.leader.store.records[key] })
	require.NoError(x.world.t, err)
	return simulatedSnapshot{position, x.leader.store.data.selectSlots(x.record.Spec.Slots).listPuts()}
}

func (x *simulatedExport) StartSnapshot() {
	x.snapshotID++
	w, id, stream := x.world, x.snapshotID, &simulatedStream{}
	// A secondary sender's snapshot may be older or newer than the sender's, so each chunk comes from any of these.
	snapshots := []simulatedSnapshot{x.takeSnapshot()}
	endTransfer := func(cause error) {
		if x.snapshotID == id {
			x.snapshotID++
			x.runEvent(func(now time.Time) { x.exporter.HandleSnapshotEnd(now, cause) })
		}
	}
	route := &SnapshotRoute{EstimatedBytes: w.estimatedBytes, SecondarySender: "secondary"}
	var handleAck func(ack Ack)
	send := func(entry *Entry) {
		entry.Epoch = x.epoch
		x.sendOnStream(stream, entry, handleAck, func() { endTransfer(errInjected) })
	}
	handleAck = func(ack Ack) {
		switch {
		case x.snapshotID != id || x.leader.isStopped:
		case ack.Rejection != "":
			endTransfer(errors.New(ack.Rejection))
		case ack.Progress.IsSnapshotComplete:
			endTransfer(nil)
		default:
			if export, _ := x.leader.state.GetExport(x.epoch); len(snapshots) == 1 && export.Spec != nil && export.IsLive() && w.random.IntN(2) == 0 {
				snapshots = append(snapshots, x.takeSnapshot())
			}
			chosen := snapshots[w.random.IntN(len(snapshots))]
			position, puts := chosen.position, chosen.puts
			first, _ := slices.BinarySearchFunc(puts, ack.Progress.KeyCursor, func(put operation, cursor []byte) int {
				return bytes.Compare(formatCursor(put), cursor)
			})
			end := min(len(puts), first+1+w.random.IntN(ChooseEntryBytes(ack.Limit, w.limits.MaxBatchBytes)/operationBytes))
			chunk := Chunk{Payload: encodePayload(puts[first:end]), Snapshot: position, IsLast: end == len(puts)}
			if !chunk.IsLast {
				chunk.NextKey = formatCursor(puts[end])
			}
			if route.Limit = ack.Limit; !w.isStagingStuck {
				w.stageChunk(route, chunk, puts[first:end], func(chunk Chunk) { send(ack.Progress.AddChunk(chunk)) })
			}
		}
	}
	send(&Entry{Kind: KindBeginImport, Spec: x.record.Spec})
}

func (x *simulatedExport) StopSnapshot() { x.snapshotID++ }

func (x *simulatedExport) HasLongTransaction(arrivalLimit time.Time) bool {
	return x.leader.hasLongTransaction != nil && x.leader.hasLongTransaction(arrivalLimit)
}

func (x *simulatedExport) GetTransferLimit() string { return "the simulated link" }

func (x *simulatedExport) PauseBulkWork(time.Duration) { x.leader.slowCutoverCount++ }

func (x *simulatedExport) HasLongBacklog() bool { return false }

func (x *simulatedExport) HoldWrites() {
	x.holdID++
	id := x.holdID
	x.heldAt = x.world.now
	require.False(x.world.t, x.record.IsAwaitingRelease(), "a prepared export holds writes")
	postIfCurrent := func(handle func(time.Time)) {
		x.postEvent(func(now time.Time) {
			if x.holdID == id {
				handle(now)
			}
		})
	}
	if x.world.drawFault() || x.world.now.Before(x.leader.multiEntryWriteEnd) {
		x.leader.areMultiEntryWritesDelayed = true
		postIfCurrent(x.exporter.HandleMultiEntryWriteInProgress)
		return
	}
	x.leader.heldSlots = x.leader.heldSlots.Union(x.record.Spec.Slots)
	x.leader.propose(func(*simulatedLeader) { postIfCurrent(x.exporter.HandleDrained) })
}

// HoldReads has no effect, because the simulated reads are instantaneous.
func (x *simulatedExport) HoldReads() {}

func (x *simulatedExport) ReleaseHold() {
	x.leader.areMultiEntryWritesDelayed = false
	x.holdID++
	x.leader.heldSlots = x.leader.heldSlots.Subtract(x.record.Spec.Slots)
}

func (x *simulatedExport) Throttle(rate WriteRate) {
	if rate == (WriteRate{}) {
		x.leader.throttle = WriteBudget{}
	}
	require.False(x.world.t, x.record.IsAwaitingRelease(), "a prepared export throttles writes")
	x.leader.throttle.SetRate(x.world.now, rate)
	x.leader.throttledSlots = x.record.Spec.Slots
}

func (x *simulatedExport) GetThrottleExhaustionEnd() time.Time {
	return x.leader.throttle.GetExhaustionEnd()
}

func (x *simulatedExport) Report(status api.Migration) {
	w := x.world
	w.repeatUntil(2*time.Millisecond, func() bool {
		if !w.drawFault() {
			w.recordStatus(status)
		} else if status.State.IsTerminal() {
			return x.leader.isStopped
		}
		if status.State.IsTerminal() {
			// A late answer lets the next migration of the slots overtake this one's Purge.
			w.scheduleAfter(w.drawDelay()+w.drawDuration(100*time.Millisecond), func() { x.runEvent(x.exporter.HandleReported) })
		}
		return true
	})
}
