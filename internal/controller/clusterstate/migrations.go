package clusterstate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxActiveMigrationCount bounds the goroutines and connections of the controller's leader.
	// Admission fails at the limit.
	maxActiveMigrationCount = 1024
	// MaxShardMigrationCount bounds the exports of a shard, each of which reads its log and runs its own timers.
	// A shard may import as many, and one from every other shard. The leader checks it before it proposes.
	MaxShardMigrationCount = 32
	// maxFinishedMigrationCount bounds the history, which drops its oldest entries.
	maxFinishedMigrationCount = 2048
)

var errNotFormed = Refusef("the cluster has not formed yet")

// Migration is an admitted migration whose source has reported no outcome.
type Migration struct {
	api.MigrationSpec
	IsCancelRequested  bool `json:"is_cancel_requested,omitempty"`
	IsReleaseRequested bool `json:"is_release_requested,omitempty"`
}

// FindFinishedMigration returns nil unless the history has the migration.
func (s *State) FindFinishedMigration(id api.Epoch) *api.Migration {
	for index := len(s.FinishedMigrations) - 1; index >= 0; index-- {
		if finished := &s.FinishedMigrations[index]; finished.ID == id {
			return finished
		}
	}
	return nil
}

// FindActiveMigration returns nil if the migration is unknown or has finished.
func (s *State) FindActiveMigration(id api.Epoch) *Migration {
	index, isFound := slices.BinarySearchFunc(s.ActiveMigrations, id, func(m *Migration, id api.Epoch) int { return cmp.Compare(m.ID, id) })
	if !isFound {
		return nil
	}
	return s.ActiveMigrations[index]
}

// ListMigratingSlots returns the slots of all active migrations.
func (s *State) ListMigratingSlots() (slots slot.Set) {
	for _, migration := range s.ActiveMigrations {
		slots = slots.Union(migration.Slots)
	}
	return slots
}

// ListMigratingShards returns the sources and destinations of the active migrations that may cut over.
func (s *State) ListMigratingShards() map[api.ShardID]bool {
	shards := map[api.ShardID]bool{}
	for _, migration := range s.ActiveMigrations {
		if !migration.IsAwaitingRelease() {
			shards[migration.Source], shards[migration.Destination] = true, true
		}
	}
	return shards
}

// Admit creates a migration for each pair of source and destination in a request. Slots that their
// destination already owns are left out.
type Admit api.AdmitRequest

func (c Admit) apply(s *State, now time.Time) (ids []uint64, err error) {
	specs, err := c.SplitBySource(s)
	if err != nil {
		return nil, err
	}
	if len(s.ActiveMigrations)+len(specs) > maxActiveMigrationCount {
		return nil, Refusef("%d more migrations would exceed the limit of %d active ones", len(specs), maxActiveMigrationCount)
	}
	for _, spec := range specs {
		spec.PreparedUntil, spec.IsUrgent = computePreparedUntil(now, c.PrepareTimeout), c.IsUrgent && c.PrepareTimeout > 0
		ids = append(ids, uint64(s.createMigration(spec, now)))
	}
	return ids, nil
}

// SplitBySource validates the request and returns its migrations, without IDs.
func (c Admit) SplitBySource(s *State) (specs []api.MigrationSpec, err error) {
	if !s.IsFormed() {
		return nil, errNotFormed
	}
	if c.OnDivergence != "" && c.OnDivergence != api.PolicyThrottle && c.OnDivergence != api.PolicyRefuse {
		return nil, Refusef("divergence policy %q is neither throttle nor refuse", c.OnDivergence)
	}
	var requested slot.Set
	for _, move := range c.Moves {
		if err := s.checkMove(move, requested); err != nil {
			return nil, err
		}
		requested = requested.Union(move.Slots)
		slotsBySource := map[api.ShardID]*slot.Set{}
		for id := range move.Slots.All() {
			source := s.Slots[id].Shard
			if c.Source != nil && source != *c.Source {
				return nil, Refusef("slot %d belongs to shard %d, not to shard %d", id, source, *c.Source)
			}
			if slotsBySource[source] == nil {
				slotsBySource[source] = new(slot.Set)
			}
			slotsBySource[source].Add(id)
		}
		delete(slotsBySource, move.Destination)
		if len(slotsBySource) == 0 {
			return nil, Refusef("shard %d already owns slots %s", move.Destination, move.Slots)
		}
		for _, source := range slices.Sorted(maps.Keys(slotsBySource)) {
			specs = append(specs, api.MigrationSpec{Slots: *slotsBySource[source], Source: source, Destination: move.Destination, OnDivergence: c.OnDivergence})
		}
	}
	if len(specs) == 0 {
		return nil, Refusef("the request has no moves")
	}
	return specs, nil
}

func (s *State) checkMove(move api.Move, requested slot.Set) error {
	destination, err := s.FindShard(move.Destination)
	switch {
	case err != nil:
		return err
	case destination.IsDraining:
		return Refusef("shard %d is draining and accepts no slots", move.Destination)
	case move.Slots.IsEmpty():
		return Refusef("the move to shard %d has no slots", move.Destination)
	case move.Slots.Overlaps(requested):
		return Refusef("slots %s are in more than one move", move.Slots.Intersect(requested))
	}
	for _, migration := range s.ActiveMigrations {
		if migration.Slots.Overlaps(move.Slots) {
			return Refusef("slots %s are already migrating in migration %d", migration.Slots.Intersect(move.Slots), migration.ID)
		}
	}
	return nil
}

func (s *State) createMigration(spec api.MigrationSpec, now time.Time) api.Epoch {
	s.Epoch++
	spec.ID, spec.CreatedAt, spec.OnDivergence = s.Epoch, now, cmp.Or(spec.OnDivergence, api.PolicyThrottle)
	spec.SourcePeers, spec.DestinationPeers = s.Shards[spec.Source].ListPeers(), s.Shards[spec.Destination].ListPeers()
	s.ActiveMigrations = append(s.ActiveMigrations, &Migration{MigrationSpec: spec})
	s.recordMigrationEvent(spec, "started")
	return spec.ID
}

// RequestCancel makes every leader of the controller ask the source to abort. It decides nothing:
// the migration ends only by the source's report.
type RequestCancel api.CancelRequest

func (c RequestCancel) apply(s *State, _ time.Time) ([]uint64, error) {
	if migration := s.FindActiveMigration(c.ID); migration != nil {
		migration.IsCancelRequested = true
	}
	return nil, nil
}

// FinishMigration records the outcome that the source has committed, and publishes the new owner.
// A repeated or unknown outcome has no effect.
type FinishMigration struct {
	ID       api.Epoch             `json:"id"`
	State    api.MigrationState    `json:"state"`
	Message  string                `json:"message,omitempty"`
	Progress api.MigrationProgress `json:"progress"`
}

func (c FinishMigration) apply(s *State, now time.Time) ([]uint64, error) {
	if !c.State.IsTerminal() {
		return nil, Refusef("state %q of migration %d is not terminal", c.State, c.ID)
	}
	migration := s.FindActiveMigration(c.ID)
	if migration == nil {
		if finished := s.FindFinishedMigration(c.ID); finished != nil {
			finished.Progress.SlowestRequestMicros = max(finished.Progress.SlowestRequestMicros, c.Progress.SlowestRequestMicros)
		}
		return nil, nil
	}
	s.ActiveMigrations = slices.DeleteFunc(s.ActiveMigrations, func(m *Migration) bool { return m == migration })
	finished := api.Migration{MigrationSpec: migration.MigrationSpec, State: c.State, Message: c.Message, UpdatedAt: now, Progress: c.Progress}
	s.FinishedMigrations = keepLast(append(s.FinishedMigrations, finished), maxFinishedMigrationCount)
	s.recordMigrationEvent(finished.MigrationSpec, describeOutcome(finished))
	if c.State == api.MigrationSucceeded {
		for _, slotRange := range migration.Slots.ListRanges() {
			ownership := api.Ownership{Range: slotRange, Shard: migration.Destination, Epoch: migration.ID}
			s.Slots.Merge(ownership)
			s.pendingUpdate.Slots = append(s.pendingUpdate.Slots, ownership)
		}
	}
	s.finishMove(finished)
	return nil, nil
}
