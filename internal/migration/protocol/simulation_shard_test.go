package protocol

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// simulatedShard is a Raft group reduced to its committed log and its leader.
type simulatedShard struct {
	world *world
	id    api.ShardID
	// log holds the applied effect of each index, or nil.
	log            []*operation
	truncatedIndex uint64
	wasRebuilt     bool
	owned          slot.Set
	leader         *simulatedLeader
	// importFreeAt is when the import limit admits the next entry.
	importFreeAt time.Time
	// diskBytesPerSecond, unless 0, bounds imports like an import limit that the source cannot see.
	diskBytesPerSecond uint64
	// commitLatency is the least time of a commit.
	commitLatency time.Duration
	recoveryState
}

// simulatedLeader is one leader term. Once deposed it commits nothing, but it keeps running on a frozen
// copy of the state until it learns of that.
type simulatedLeader struct {
	shard                *simulatedShard
	store                *memoryStore
	state                *State
	appliedIndex         uint64
	isDeposed, isStopped bool
	// uncommitted is the log suffix, and commitTail the commit time of its last entry.
	uncommitted []func(*simulatedLeader)
	commitTail  time.Time

	exports        map[api.Epoch]*simulatedExport
	heldSlots      slot.Set
	throttle       WriteBudget
	throttledSlots slot.Set
	// hasLongTransaction, if set, implements ExportHost.HasLongTransaction.
	hasLongTransaction func(arrivalLimit time.Time) bool
	// multiEntryWriteEnd is the time until which every hold meets a multi-entry write.
	multiEntryWriteEnd         time.Time
	areMultiEntryWritesDelayed bool
	// slowCutoverCount counts the calls of ExportHost.PauseBulkWork.
	slowCutoverCount int
	// hasFinalPlan is RepairPlan.IsFinal of the last plan.
	hasFinalPlan bool
	misassigned  slot.Set
}

func newSimulatedShard(w *world, id api.ShardID, slots slot.Set) *simulatedShard {
	shard := &simulatedShard{world: w, id: id, log: []*operation{nil}}
	store := newMemoryStore()
	shard.leader = &simulatedLeader{shard: shard, store: store, state: NewState(store), exports: map[api.Epoch]*simulatedExport{}}
	shard.leader.applyEntry(&Entry{Kind: KindInitialize, Slots: &slots})
	return shard
}

// replaceLeader elects a replica that recovers its state from storage and commits any prefix of the
// old leader's suffix. A rebuilt replica lacks the retained log.
func (s *simulatedShard) replaceLeader(isRebuilt bool) {
	w, old := s.world, s.leader
	survivorCount := w.random.IntN(len(old.uncommitted) + 1)
	w.logEvent("shard %d: failover; %d of %d uncommitted entries survive", s.id, survivorCount, len(old.uncommitted))
	store, state, err := old.store.recoverState()
	require.NoError(w.t, err)
	require.Equal(w.t, old.state.ListMigrations(), state.ListMigrations())
	require.True(w.t, old.state.highestEpochs == state.highestEpochs && old.state.owned == state.owned)
	old.isDeposed = true
	w.scheduleAfter(w.drawDelay()*time.Duration(w.random.IntN(20)), func() { old.isStopped = true })
	s.leader = &simulatedLeader{shard: s, store: store, state: state, appliedIndex: old.appliedIndex, exports: map[api.Epoch]*simulatedExport{}}
	if isRebuilt {
		s.truncatedIndex, s.wasRebuilt = old.appliedIndex, true
	}
	for _, apply := range old.uncommitted[:survivorCount] {
		apply(s.leader)
	}
	s.leader.appendToLog(nil)
	s.leader.notifyExports()
}

func (l *simulatedLeader) propose(apply func(*simulatedLeader)) {
	l.uncommitted = append(l.uncommitted, apply)
	l.commitTail = chooseLaterTime(l.commitTail, l.shard.world.now.Add(l.shard.commitLatency))
	l.shard.world.scheduleInOrder(&l.commitTail, func() {
		if !l.isDeposed {
			l.uncommitted = l.uncommitted[1:]
			apply(l)
		}
	})
}

// proposeEntry calls done only if the entry commits in this leader term.
func (l *simulatedLeader) proposeEntry(entry *Entry, done func(Ack)) {
	decoded, err := DecodeEntry(entry.Append(nil))
	require.NoError(l.shard.world.t, err)
	if decoded = l.admitAfterRecovery(decoded); decoded == nil {
		return
	}
	decoded.ClusterVersion = l.shard.world.clusterVersion
	l.propose(func(applier *simulatedLeader) {
		if ack := applier.applyEntry(decoded); applier == l {
			l.notifyExports()
			done(ack)
		}
	})
}

func (l *simulatedLeader) appendToLog(effect *operation) {
	s := l.shard
	s.log = append(s.log, effect)
	l.appliedIndex++
	s.truncatedIndex = max(s.truncatedIndex, min(l.appliedIndex-1, l.state.GetRetainedIndex()))
}

func (l *simulatedLeader) applyEntry(entry *Entry) Ack {
	s := l.shard
	l.appendToLog(nil)
	ack := l.state.Apply(l.appliedIndex, entry)
	s.owned = l.state.GetOwnedSlots()
	s.world.logEvent("shard %d: index %d: %s(%d) %s", s.id, l.appliedIndex, entry.Kind, entry.Epoch, ack.Rejection)
	if entry.Kind != KindImportChunk && entry.Kind != KindImportChanges {
		s.world.checkOwners()
	}
	if s.world.hasForcedRecoveries {
		l.recordApply()
	}
	return ack
}

// executeWrite proposes effect if the leader serves its slot. Under faults it also ignores the
// hold, as a defective producer of effects would: Handoff must be safe by itself.
func (l *simulatedLeader) executeWrite(effect operation) {
	w := l.shard.world
	if !l.shard.owned.Contains(effect.Slot) || l.heldSlots.Contains(effect.Slot) && w.random.Float64() >= 10*w.faultRate {
		return
	}
	if w.hasForcedRecoveries && (l.isDeposed || l.findOutdatedSlots().Overlaps(slot.NewSet(effect.Slot))) {
		return
	}
	if l.throttle.rate != (WriteRate{}) && l.throttledSlots.Contains(effect.Slot) {
		l.throttle.ChargeWrite(w.now, effect.getBytes())
	}
	l.propose(func(applier *simulatedLeader) { applier.applyWrite(effect) })
}

func (l *simulatedLeader) applyWrite(effect operation) {
	if !l.shard.owned.Contains(effect.Slot) {
		l.appendToLog(nil)
		return
	}
	if l.shard.world.hasForcedRecoveries {
		l.checkServedSlot(effect.Slot)
	}
	l.appendToLog(&effect)
	l.store.data.applyOperation(effect)
	l.shard.world.expected.applyOperation(effect)
	l.state.RecordEffects(l.appliedIndex, func(spec *api.MigrationSpec) (writeCount, byteCount uint64) {
		if spec.Slots.Contains(effect.Slot) {
			return 1, effect.getBytes()
		}
		return 0, 0
	})
}

// notifyExports starts an Exporter for each new record and tells the others of a change.
func (l *simulatedLeader) notifyExports() {
	for _, epoch := range l.state.ListExportEpochs() {
		if export := l.exports[epoch]; export != nil {
			export.postEvent(func(now time.Time) { export.exporter.HandleRecordChange(now) })
		} else {
			l.exports[epoch] = startSimulatedExport(l, epoch)
		}
	}
}

// receiveEntry is the destination's end of a stream.
func (l *simulatedLeader) receiveEntry(entry *Entry, done func(Ack)) {
	w, limit := l.shard.world, l.state.ImportLimit().KeysPerSecond
	if limit == 0 && l.shard.diskBytesPerSecond == 0 || limit > 0 && entry.Kind == KindImportChanges && entry.IsLast {
		l.proposeEntry(entry, done)
		return
	}
	effects, _ := decodePayload(entry.Payload) // Entries without a payload cost nothing.
	if l.shard.importFreeAt.Before(w.now) {
		l.shard.importFreeAt = w.now
	}
	cost := uint64(len(effects))
	if limit == 0 {
		cost, limit = 0, l.shard.diskBytesPerSecond
		for _, effect := range effects {
			cost += effect.getBytes()
		}
	}
	l.shard.importFreeAt = l.shard.importFreeAt.Add(time.Duration(cost) * time.Second / time.Duration(limit))
	w.scheduleAt(l.shard.importFreeAt, func() { l.proposeEntry(entry, done) })
}

// askForOutcome is what a request for an importing slot makes the destination do.
func (s *simulatedShard) askForOutcome(id slot.ID) {
	if record, isImporting := s.leader.state.FindImport(id); isImporting {
		export, isFound := s.world.shards[record.Spec.Source].leader.state.GetExport(record.Spec.ID)
		if isFound && !export.IsLive() {
			s.world.deliverEntry(s.id, export.NewOutcomeEntry(), func(Ack) {})
		}
	}
}
