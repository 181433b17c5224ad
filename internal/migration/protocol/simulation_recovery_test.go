package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// recoveryDelay exceeds the lifetime of any message.
const recoveryDelay = 4 * time.Second

// recoveryState is the part of a simulatedShard that only schedules with forced recoveries use.
type recoveryState struct {
	isRecovered bool
	// view is the slot map of the shard's nodes.
	view [slotCount]api.Ownership
	// survivors are the states at which a replica may have stopped.
	survivors []survivor
}

type survivor struct {
	store        *memoryStore
	appliedIndex uint64
	view         [slotCount]api.Ownership
}

func (s *simulatedShard) observeOwners(owners ...api.Ownership) {
	for _, owner := range owners {
		for id := owner.First; id <= owner.Last; id++ {
			if owner.Epoch > s.view[id].Epoch {
				s.view[id] = api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: owner.Shard, Epoch: owner.Epoch}
			}
		}
	}
}

func (s *simulatedShard) observeController() {
	for id := range slot.ID(slotCount) {
		s.observeOwners(api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: s.world.slotOwners[id], Epoch: max(s.world.slotEpochs[id], api.InitialEpoch)})
	}
}

func (l *simulatedLeader) recordApply() {
	s := l.shard
	for _, migration := range l.state.ListMigrations() {
		if migration.State == api.MigrationHandedOff || migration.State == api.MigrationSucceeded {
			for _, slotRange := range migration.Slots.ListRanges() {
				s.observeOwners(api.Ownership{Range: slotRange, Shard: migration.Destination, Epoch: migration.ID})
			}
		}
	}
	// A write makes an emptied slot newer than its lost copies.
	for id := range s.owned.Subtract(l.findOutdatedSlots()).All() {
		if s.isRecovered && !l.isDeposed && len(l.store.data.selectSlots(slot.NewSet(id))) == 0 {
			s.world.lastValue++
			l.applyWrite(operation{id, 0, s.world.lastValue})
		}
	}
	s.survivors = append(s.survivors, survivor{&memoryStore{maps.Clone(l.store.records), maps.Clone(l.store.data)}, l.appliedIndex, s.view})
}

func (l *simulatedLeader) findOutdatedSlots() (outdated slot.Set) {
	if l.shard.isRecovered {
		return l.state.FindOutdatedSlots(l.shard.view[:], l.shard.id)
	}
	return outdated
}

func (l *simulatedLeader) checkServedSlot(id slot.ID) {
	w, slots := l.shard.world, slot.NewSet(id)
	require.Equal(w.t, w.expected.selectSlots(slots), l.store.data.selectSlots(slots), "shard %d serves another copy of slot %d than the newest", l.shard.id, id)
}

// admitAfterRecovery is the driver's check of the first entry of an export. It returns nil for a refusal.
func (l *simulatedLeader) admitAfterRecovery(entry *Entry) *Entry {
	if !l.shard.isRecovered || entry.Kind != KindBeginExport && entry.Kind != KindAbort {
		return entry
	}
	if _, isRecorded := l.state.GetMigration(entry.Epoch); isRecorded {
		return entry
	}
	destination := l.shard.world.shards[entry.Spec.Destination].leader
	if destination.isDeposed || l.state.FindUnexportableSlots(l.shard.view[:], l.shard.id).Overlaps(entry.Spec.Slots) {
		return nil
	}
	if _, isKnown := destination.state.GetMigration(entry.Epoch); isKnown {
		entry.Kind = KindAbort
	}
	return entry
}

// loseMajority leaves a replica with an earlier or an empty state, which does not lead yet.
func (s *simulatedShard) loseMajority() {
	w := s.world
	chosen := survivor{store: newMemoryStore()}
	if count := len(s.survivors); w.random.IntN(8) > 0 {
		index := count - 1 - w.random.IntN(min(count, []int{4, 30, count}[w.random.IntN(3)]))
		chosen = s.survivors[index]
	}
	w.logEvent("shard %d: only index %d survives", s.id, chosen.appliedIndex)
	store, state, err := chosen.store.recoverState()
	require.NoError(w.t, err)
	s.leader.isDeposed, s.leader.isStopped = true, true
	s.leader = &simulatedLeader{shard: s, store: store, state: state, appliedIndex: chosen.appliedIndex, isDeposed: true, isStopped: true}
	s.owned, s.view, s.survivors = state.owned, chosen.view, nil
	s.leader.recordApply()
}

func (s *simulatedShard) forceRecovery() {
	s.world.logEvent("shard %d: forced recovery", s.id)
	s.observeController()
	for _, other := range s.world.shards {
		if s.world.random.IntN(2) == 0 { // Its nodes may be unreachable.
			s.observeOwners(other.view[:]...)
		}
	}
	l := &simulatedLeader{shard: s, store: s.leader.store, state: s.leader.state, appliedIndex: s.leader.appliedIndex, exports: map[api.Epoch]*simulatedExport{}}
	s.leader, s.isRecovered, s.log, s.truncatedIndex = l, true, s.log[:l.appliedIndex+1], l.appliedIndex
	var migrating slot.Set
	for _, migration := range s.world.migrations {
		if migration.IsActive() {
			migrating = migrating.Union(migration.Slots)
		}
	}
	l.applyEntry(l.state.NewSuspension(s.view[:], s.id, migrating))
	for _, epoch := range l.state.ListExportEpochs() {
		if export := l.state.exports[epoch]; export.IsLive() {
			l.applyEntry(&Entry{Kind: KindAbort, Epoch: epoch, Spec: export.Spec, ClusterVersion: clusterversion.Latest})
		}
	}
	l.notifyExports()
}

// repairOwnership is one round of the node's agent. Its queries are answered at different times.
func (l *simulatedLeader) repairOwnership(done func()) {
	s, w := l.shard, l.shard.world
	in := RepairInput{Shard: s.id, Misassigned: l.misassigned, Reports: map[api.ShardID]*api.OwnershipReport{}}
	for _, epoch := range l.state.ListExportEpochs() {
		if export := l.exports[epoch]; export != nil && export.exporter.IsImportLost() {
			in.LostHandoffs = append(in.LostHandoffs, epoch)
		}
	}
	s.observeController()
	if isDue := s.isRecovered && (!l.hasFinalPlan || l.state.NeedsRepair(s.view[:], s.id)); l.isDeposed || !isDue && len(in.LostHandoffs) == 0 {
		done()
		return
	}
	in.Owners = slices.Clone(s.view[:])
	var tail time.Time
	w.scheduleInOrder(&tail, func() {
		in.Listed, in.ControllerEpoch = map[api.ShardID]*slot.Set{}, w.epoch
		for _, shard := range w.shards {
			in.Listed[shard.id] = new(slot.Set)
		}
		for id, owner := range w.slotOwners {
			in.Listed[owner].Add(slot.ID(id))
		}
	})
	for _, index := range w.random.Perm(shardCount) {
		w.scheduleInOrder(&tail, func() {
			if other := w.shards[index]; other != s && !other.leader.isDeposed {
				in.Reports[other.id] = new(other.leader.state.BuildOwnershipReport(other.id))
				s.observeOwners(in.Reports[other.id].Slots...)
			}
		})
	}
	w.scheduleInOrder(&tail, func() {
		defer done()
		if l.isDeposed {
			return
		}
		plan := l.state.PlanRepair(in)
		if l.hasFinalPlan, l.misassigned = plan.IsFinal() && len(in.Reports) == shardCount-1, plan.Misassigned; plan.NeedsRebuild {
			w.rebuildMap()
		}
		if plan.Entry != nil {
			w.logEvent("shard %d: releases %q, keeps %q, empties %q, revokes %v", s.id, plan.Released, plan.Kept, plan.Emptied, plan.Entry.RevokedHandoffs)
			l.proposeEntry(plan.Entry, func(Ack) { s.observeOwners(plan.Entry.Owners...) })
		}
	})
}

func (s *simulatedShard) runAgent() {
	w := s.world
	for _, epoch := range slices.Sorted(maps.Keys(s.leader.state.imports)) {
		spec := s.leader.state.imports[epoch].Spec
		source := w.shards[spec.Source]
		if (s.isRecovered || source.isRecovered) && !source.leader.isDeposed && IsImportOrphaned(spec, new(source.leader.state.BuildOwnershipReport(source.id))) {
			s.leader.proposeEntry(&Entry{Kind: KindDiscard, Epoch: epoch, Spec: spec, Outcome: lostOutcome}, func(Ack) {})
		}
	}
	s.leader.repairOwnership(func() { w.scheduleAfter(10*time.Millisecond+w.drawDuration(time.Second), s.runAgent) })
}

// rebuildMap is clusterstate.Rebuild.
func (w *world) rebuildMap() {
	for _, s := range w.shards {
		if s.leader.isDeposed {
			continue
		}
		report := s.leader.state.BuildOwnershipReport(s.id)
		w.epoch = max(w.epoch, report.HighestEpoch)
		for _, owned := range report.Slots {
			for id := owned.First; id <= owned.Last; id++ {
				if owned.Epoch > max(w.slotEpochs[id], api.InitialEpoch) {
					w.slotOwners[id], w.slotEpochs[id] = s.id, owned.Epoch
				}
			}
		}
	}
	w.logEvent("controller: rebuilt the owners %v at epochs %v", w.slotOwners, w.slotEpochs)
}

// pollShards is the controller's reaction to heartbeats and to silent sources.
func (w *world) pollShards() (isDone bool) {
	if slices.ContainsFunc(w.shards, func(s *simulatedShard) bool {
		return !s.leader.isDeposed && s.leader.state.GetHighestEpoch() > max(w.epoch, api.InitialEpoch)
	}) {
		w.rebuildMap()
	}
	for _, migration := range w.migrations {
		if spec := migration.MigrationSpec; migration.IsActive() {
			w.deliverEntry(spec.Source, &Entry{Kind: KindBeginExport, Epoch: spec.ID, Spec: &spec}, func(Ack) {
				status, isRecorded := w.shards[spec.Source].leader.state.GetMigration(spec.ID)
				if !isRecorded {
					status = api.Migration{MigrationSpec: spec, State: api.MigrationFailed}
				}
				w.recordStatus(status)
			})
		}
	}
	return false
}

func (d dataset) findLatestValue(id slot.ID) (latest int) {
	for _, value := range d.selectSlots(slot.NewSet(id)) {
		latest = max(latest, value)
	}
	return latest
}

// completeHandoffs returns copies of the shards after every pending Activate, and the Purge of those that apply.
func (w *world) completeHandoffs() (stores []*memoryStore, states []*State) {
	var exports []*Export
	for _, s := range w.shards {
		store, state, err := s.leader.store.recoverState()
		require.NoError(w.t, err)
		stores, states, exports = append(stores, store), append(states, state), slices.AppendSeq(exports, maps.Values(state.exports))
	}
	slices.SortFunc(exports, func(a, b *Export) int { return cmp.Compare(a.Spec.ID, b.Spec.ID) })
	for _, export := range exports {
		activate := export.NewOutcomeEntry()
		if activate.ClusterVersion = w.clusterVersion; export.IsHandedOff() && states[export.Spec.Destination].Apply(0, activate).Rejection == "" {
			destination, source := export.Spec.Destination, export.Spec.Source
			for id := range findHandedOffData(export.Spec, states[source].ListMigrations()).Intersect(states[destination].owned).Subtract(states[source].owned).All() {
				require.GreaterOrEqual(w.t, stores[destination].data.findLatestValue(id), stores[source].data.findLatestValue(id),
					"an older copy of slot %d acknowledges migration %d", id, export.Spec.ID)
			}
			states[source].Apply(0, &Entry{Kind: KindPurge, Epoch: export.Spec.ID})
		}
	}
	return stores, states
}

// expectNewestCopies gives up the writes that no complete copy holds. A later write has a higher value.
func (w *world) expectNewestCopies() {
	w.expected = dataset{}
	stores, states := w.completeHandoffs()
	for id := range slot.ID(slotCount) {
		newest, newestValue := dataset{}, 0
		for index, state := range states {
			data := stores[index].data.selectSlots(slot.NewSet(id))
			if !state.GetImportingSlots().Overlaps(slot.NewSet(id)) && len(data) > 0 {
				if value := data.findLatestValue(id); value > newestValue {
					newest, newestValue = data, value
				}
			}
		}
		maps.Copy(w.expected, newest)
	}
}

func (w *world) isRepaired() bool {
	for _, s := range w.shards {
		var listed slot.Set
		for id, owner := range w.slotOwners {
			if owner == s.id {
				listed.Add(slot.ID(id))
			}
		}
		if s.leader.isDeposed || s.owned != listed || !s.leader.findOutdatedSlots().IsEmpty() {
			return false
		}
	}
	return w.isQuiescent()
}

func (w *world) describeShards() (description string) {
	for _, s := range w.shards {
		state := s.leader.state
		description += fmt.Sprintf("shard %d: owns %s, epochs %v, exports %v, imports %s, view", s.id, s.owned, state.highestEpochs[:slotCount], state.ListExportEpochs(), state.GetImportingSlots())
		for _, owner := range s.view {
			description += fmt.Sprintf(" %d@%d", owner.Shard, owner.Epoch)
		}
		description += "\n"
	}
	return description + fmt.Sprintf("controller: owners %v, epochs %v", w.slotOwners, w.slotEpochs)
}

// runRecoverySchedule twice lets random shards lose their majority during migrations, and forces each at its own time.
func runRecoverySchedule(t *testing.T, seed uint64) {
	w := newWorld(t, seed)
	w.clusterVersion, w.hasForcedRecoveries, w.limits.MaxBatchBytes = clusterversion.Latest, true, 2*operationBytes
	drawSlot := func() slot.ID { return slot.ID(w.random.IntN(slotCount)) }
	writeAllSlots := func() {
		for id := range slot.ID(slotCount) {
			w.writeKey(id, w.random.IntN(keysPerSlot))
		}
	}
	migrateSlots := func() {
		migration := w.admitMigration(slot.NewSet(drawSlot(), drawSlot(), drawSlot()), api.ShardID(w.random.IntN(shardCount)), api.PolicyThrottle)
		if migration != nil && w.random.IntN(6) == 0 {
			w.scheduleAfter(w.drawDuration(10*time.Millisecond), func() { w.cancelMigration(migration) })
		}
	}
	for _, s := range w.shards {
		s.runAgent()
	}
	w.repeatUntil(500*time.Millisecond, w.pollShards)
	writeAllSlots()
	w.runFor(10 * time.Millisecond)
	for _, s := range w.shards {
		s.survivors = nil
		s.leader.recordApply()
	}
	// In every other schedule, the second loss may interrupt the repair of the first.
	for _, isInterrupted := range []bool{seed%2 == 0, false} {
		w.faultRate = chooseFaultRate(seed) / 4
		for range 4 + w.random.IntN(20) {
			migrateSlots()
			writeAllSlots()
			w.runFor(w.drawDuration(20 * time.Millisecond))
		}
		for _, index := range w.random.Perm(shardCount)[w.random.IntN(shardCount):] {
			w.shards[index].loseMajority()
			w.scheduleAfter(recoveryDelay+w.drawDuration(2*time.Second), w.shards[index].forceRecovery)
		}
		w.faultRate = 0
		w.runFor(recoveryDelay)
		w.expectNewestCopies()
		for step := 0; step < 20 || !w.isRepaired(); step++ {
			if isInterrupted && !slices.ContainsFunc(w.shards, func(s *simulatedShard) bool { return s.leader.isDeposed }) && w.random.IntN(3) == 0 {
				break
			} else if step == 300 {
				require.FailNow(t, "the repair has not ended", w.describeShards())
			}
			if s := w.shards[w.random.IntN(shardCount)]; step < 20 && !s.leader.isDeposed && w.random.IntN(8) == 0 {
				s.replaceLeader(false)
			} else if step < 20 && w.random.IntN(4) == 0 {
				migrateSlots()
			}
			writeAllSlots()
			w.runFor(w.drawDuration(400 * time.Millisecond))
		}
	}
	w.hasForcedRecoveries = false
	clear(w.cancelled) // A forced recovery may lose an Abort.
	w.checkTermination()
}

// TestSimulationWithForcedRecoveries takes the flags of TestSimulation.
func TestSimulationWithForcedRecoveries(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*scheduleCount+4)/5; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if !*isSerial {
				t.Parallel()
			}
			runRecoverySchedule(t, seed)
		})
	}
}
