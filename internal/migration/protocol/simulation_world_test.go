package protocol

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	shardCount = 3
	slotCount  = 6
)

type event struct {
	time time.Time
	run  func()
}

// world is a deterministic cluster: a scheduler, shards that run the real State and Exporter, a
// controller, and the data that the acknowledged writes must have produced.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	events []event
	trace  []string
	limits Limits
	// clusterVersion is that of every proposal.
	clusterVersion clusterversion.Version
	// faultRate is the probability of a fault at each opportunity.
	faultRate float64
	// extraDelay is added to every message and commit that has no fault.
	extraDelay time.Duration
	// estimatedBytes is the size that a SnapshotRoute assumes.
	estimatedBytes int64
	// While isStagingStuck, no chunk is proposed. The destinations report stagedBytes.
	isStagingStuck bool
	stagedBytes    uint64

	shards     []*simulatedShard
	expected   dataset
	lastValue  int
	slotOwners [slotCount]api.ShardID
	migrations []*api.Migration
	// cancelled holds the migrations whose cancel was answered OK.
	cancelled map[api.Epoch]bool
	// prepareTimeout, unless it is 0, makes the admitted migrations prepared. released holds those whose release was sent.
	prepareTimeout time.Duration
	released       map[api.Epoch]bool
	// epoch is the highest one that the controller knows, and slotEpochs are those of slotOwners above api.InitialEpoch.
	epoch      api.Epoch
	slotEpochs [slotCount]api.Epoch
	// hasForcedRecoveries allows outdated copies of a slot, and migrations whose two shards disagree on the outcome.
	hasForcedRecoveries bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0).UTC(), limits: NewDefaultLimits(),
		expected: dataset{}, cancelled: map[api.Epoch]bool{}, released: map[api.Epoch]bool{},
	}
	// A third of the schedules drain the whole stream before Handoff, and a third do so for many changes.
	w.limits.MaxFinalChangeBytes = []int{0, 128, w.limits.MaxFinalChangeBytes}[seed%3]
	w.clusterVersion = []clusterversion.Version{clusterversion.Latest, clusterversion.Release030}[seed/4%2]
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("last events:\n%s", strings.Join(w.trace[max(0, len(w.trace)-*traceLength):], "\n"))
		}
		// The parent test retains this closure until all schedules end, and a world holds megabytes.
		*w = world{}
	})
	for id := range api.ShardID(shardCount) {
		var slots slot.Set
		for slotID := slot.ID(id); slotID < slotCount; slotID += shardCount {
			slots.Add(slotID)
			w.slotOwners[slotID] = id
		}
		w.shards = append(w.shards, newSimulatedShard(w, id, slots))
	}
	return w
}

func (w *world) logEvent(format string, arguments ...any) {
	w.trace = append(w.trace, w.now.Format("04:05.000000 ")+fmt.Sprintf(format, arguments...))
}

// scheduleAt keeps events of equal time in the order of their scheduling.
func (w *world) scheduleAt(when time.Time, run func()) {
	index := sort.Search(len(w.events), func(index int) bool { return w.events[index].time.After(when) })
	w.events = slices.Insert(w.events, index, event{when, run})
}

func (w *world) scheduleAfter(delay time.Duration, run func()) { w.scheduleAt(w.now.Add(delay), run) }

// scheduleInOrder delays run, but not past later events of the queue whose last time is tail.
func (w *world) scheduleInOrder(tail *time.Time, run func()) {
	if when := w.now.Add(w.drawDelay()); when.After(*tail) {
		*tail = when
	}
	w.scheduleAt(*tail, run)
}

// repeatUntil runs step at random intervals until it returns true.
func (w *world) repeatUntil(meanInterval time.Duration, step func() (isDone bool)) {
	w.scheduleAfter(w.drawDuration(2*meanInterval), func() {
		if !step() {
			w.repeatUntil(meanInterval, step)
		}
	})
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *world) drawFault() bool { return w.random.Float64() < w.faultRate }

func (w *world) drawDelay() time.Duration {
	if w.drawFault() {
		return w.drawDuration([]time.Duration{10, 300, 1500}[w.random.IntN(3)] * time.Millisecond)
	}
	return w.extraDelay + 100*time.Microsecond + w.drawDuration(600*time.Microsecond)
}

// runUntil runs events until isDone, and reports whether that happened within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := w.now.Add(timeout); !isDone(); {
		if len(w.events) == 0 || w.events[0].time.After(deadline) {
			w.now = deadline
			return false
		}
		next := w.events[0]
		w.events = w.events[1:]
		if next.time.After(w.now) {
			w.now = next.time
		}
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// deliverEntry proposes entry at the leader of target after a delay. A faulty network loses it, or
// delivers it again much later.
func (w *world) deliverEntry(target api.ShardID, entry *Entry, done func(Ack)) {
	w.scheduleDuplicate(target, entry)
	if !w.drawFault() {
		w.scheduleAfter(w.drawDelay(), func() { w.shards[target].leader.proposeEntry(entry, done) })
	}
}

func (w *world) scheduleDuplicate(target api.ShardID, entry *Entry) {
	if w.random.Float64() < 2*w.faultRate {
		w.scheduleAfter(w.drawDuration([]time.Duration{5, 50, 1000}[w.random.IntN(3)]*time.Millisecond), func() {
			w.shards[target].leader.proposeEntry(entry, func(Ack) {})
		})
	}
}

func (w *world) writeKey(id slot.ID, key int) {
	w.lastValue++
	w.submitWrite(operation{id, key, w.lastValue})
}

// submitWrite is a client that drops a write if the throttle refuses it.
func (w *world) submitWrite(effect operation) {
	for _, shard := range w.shards {
		if !shard.leader.throttle.GetExhaustionEnd().After(w.now) {
			shard.leader.executeWrite(effect)
		}
	}
}

// admitMigration acts as the controller, which admits one migration of a slot at a time.
func (w *world) admitMigration(slots slot.Set, destination api.ShardID, policy api.DivergencePolicy) *api.Migration {
	first, _ := slots.FindNext(0)
	source := w.slotOwners[first]
	for id := range slots.All() {
		if w.slotOwners[id] != source {
			slots.Remove(id)
		}
	}
	isBusy := func(other *api.Migration) bool { return !other.State.IsTerminal() && other.Slots.Overlaps(slots) }
	if source == destination || slices.ContainsFunc(w.migrations, isBusy) {
		return nil
	}
	var preparedUntil time.Time
	if w.prepareTimeout > 0 {
		preparedUntil = w.now.Add(w.prepareTimeout)
	}
	return w.startMigration(api.MigrationSpec{
		ID: max(w.epoch, api.InitialEpoch+api.Epoch(len(w.migrations))) + 1, Slots: slots, Source: source, Destination: destination,
		OnDivergence: policy, CreatedAt: w.now, PreparedUntil: preparedUntil,
	})
}

func (w *world) startMigration(spec api.MigrationSpec) *api.Migration {
	migration := &api.Migration{MigrationSpec: spec, State: api.MigrationConnecting}
	w.migrations, w.epoch = append(w.migrations, migration), max(w.epoch, spec.ID)
	w.logEvent("controller: admit %d, slots %s from %d to %d", spec.ID, spec.Slots, spec.Source, spec.Destination)
	isBegun := false
	w.repeatUntil(2*time.Millisecond, func() bool {
		if !isBegun && !migration.State.IsTerminal() {
			w.deliverEntry(spec.Source, &Entry{Kind: KindBeginExport, Epoch: spec.ID, Spec: &spec}, func(Ack) { isBegun = true })
		}
		return isBegun || migration.State.IsTerminal()
	})
	return migration
}

func (w *world) cancelMigration(migration *api.Migration) {
	spec := migration.MigrationSpec
	entry := &Entry{Kind: KindAbort, Epoch: spec.ID, Spec: &spec, Outcome: Outcome{State: api.MigrationCancelled}}
	w.deliverEntry(spec.Source, entry, func(ack Ack) {
		if ack.Rejection == "" {
			w.cancelled[spec.ID] = true
			status, _ := w.shards[spec.Source].leader.state.GetMigration(spec.ID)
			w.recordStatus(status)
		}
	})
}

// releaseMigration repeats the entry until it has committed, as the controller does.
func (w *world) releaseMigration(migration *api.Migration) {
	spec, isCommitted := migration.MigrationSpec, false
	w.released[spec.ID] = true
	w.repeatUntil(2*time.Millisecond, func() bool {
		w.deliverEntry(spec.Source, &Entry{Kind: KindRelease, Epoch: spec.ID, Spec: &spec}, func(Ack) { isCommitted = true })
		return isCommitted || migration.State.IsTerminal()
	})
}

func (w *world) recordStatus(status api.Migration) {
	migration := w.migrations[slices.IndexFunc(w.migrations, func(m *api.Migration) bool { return m.IsSameMigration(&status.MigrationSpec) })]
	if migration.State.IsTerminal() {
		if status.State.IsTerminal() && !w.hasForcedRecoveries {
			require.Equal(w.t, migration.State, status.State, "migration %d has two outcomes", status.ID)
		}
		return
	}
	*migration = status
	if status.State == api.MigrationSucceeded {
		require.True(w.t, !status.IsPrepared() || w.released[status.ID], "migration %d has handed off without its release", status.ID)
		require.True(w.t, w.hasForcedRecoveries || w.shards[status.Destination].owned.ContainsAll(status.Slots), "migration %d published before Activate", status.ID)
		for id := range status.Slots.All() {
			if status.ID >= w.slotEpochs[id] {
				w.slotOwners[id], w.slotEpochs[id] = status.Destination, status.ID
			}
		}
	}
}

// checkOwners asserts that a slot has at most one owner, which has exactly the acknowledged data.
func (w *world) checkOwners() {
	if w.hasForcedRecoveries {
		return // checkServedSlot replaces it until the repairs have ended.
	}
	var owned slot.Set
	for _, shard := range w.shards {
		require.False(w.t, owned.Overlaps(shard.owned), "a slot has two owners")
		owned = owned.Union(shard.owned)
		if expected, actual := w.expected.selectSlots(shard.owned), shard.leader.store.data.selectSlots(shard.owned); !maps.Equal(expected, actual) {
			require.Equal(w.t, expected, actual, "the data of shard %d differs from the acknowledged writes", shard.id)
		}
	}
}

func (w *world) isQuiescent() bool {
	return !slices.ContainsFunc(w.migrations, func(m *api.Migration) bool { return !m.State.IsTerminal() }) &&
		!slices.ContainsFunc(w.shards, func(s *simulatedShard) bool {
			return len(s.leader.state.exports)+len(s.leader.state.imports) > 0
		})
}

// checkTermination ends the faults and asserts that every migration then completes or rolls back.
func (w *world) checkTermination() {
	w.faultRate = 0
	require.True(w.t, w.runUntil(time.Minute, w.isQuiescent), "a migration has not ended")
	w.runFor(2 * time.Second) // Late duplicates arrive.
	require.True(w.t, w.isQuiescent(), "a late message has revived a migration")
	w.checkOwners()
	for id, owner := range w.slotOwners {
		require.True(w.t, w.shards[owner].owned.Contains(slot.ID(id)), "shard %d does not own slot %d of the slot map", owner, id)
	}
	for _, shard := range w.shards {
		require.Equal(w.t, w.expected.selectSlots(shard.owned), shard.leader.store.data, "shard %d keeps keys of other slots", shard.id)
		require.Empty(w.t, shard.leader.heldSlots.String(), "shard %d holds writes", shard.id)
		require.Zero(w.t, shard.leader.throttle, "shard %d throttles writes", shard.id)
	}
	for _, migration := range w.migrations {
		require.False(w.t, w.cancelled[migration.ID] && migration.State == api.MigrationSucceeded, "cancelled migration %d succeeded", migration.ID)
	}
}
