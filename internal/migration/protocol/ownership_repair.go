package protocol

import (
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A forced recovery may lose entries that changed the ownership. Each range of the cluster map stems from a committed
// handoff, so the map can replace those entries.

var lostOutcome = Outcome{State: api.MigrationFailed, Message: "a forced recovery has lost the outcome of the migration"}

// FindLostChanges returns the slots that shard, the owner of s, has imported or exported according to owners but not
// according to s. The caller must confirm them with the other shards, because an Activate may still be pending.
func (s *State) FindLostChanges(owners []api.Ownership, shard api.ShardID) (imported, exported slot.Set) {
	importing := s.GetImportingSlots()
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).All() {
			switch isOwned := s.owned.Contains(id); {
			case owner.Shard == shard && !isOwned:
				imported.Add(id) // An export that failed for lack of the slot may have raised its epoch.
			case owner.Epoch < s.highestEpochs[id]:
			case owner.Shard != shard && (isOwned && owner.Epoch > api.InitialEpoch || importing.Contains(id) && owner.Epoch > s.highestEpochs[id]):
				exported.Add(id)
			}
		}
	}
	return imported, exported
}

// FindOutdatedSlots returns the suspended slots, and the owned ones that have left shard according to owners, even if they
// have returned. Another shard may have a newer copy, so they must be neither served nor exported.
func (s *State) FindOutdatedSlots(owners []api.Ownership, shard api.ShardID) slot.Set {
	_, outdated := s.FindLostChanges(owners, shard)
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).All() {
			if owner.Epoch > max(s.highestEpochs[id], api.InitialEpoch) {
				outdated.Add(id)
			}
		}
	}
	return outdated.Intersect(s.owned).Union(s.suspended)
}

// FindUnexportableSlots adds the importing slots to FindOutdatedSlots, because a repeated Activate may bring an outdated copy.
// The record of an export would make that pass for a current one.
func (s *State) FindUnexportableSlots(owners []api.Ownership, shard api.ShardID) slot.Set {
	return s.FindOutdatedSlots(owners, shard).Union(s.GetImportingSlots())
}

// NewSuspension returns the first entry after a forced recovery. It suspends the outdated slots, and those whose Handoff
// may be in the lost log: the slots of live exports, and migrating, which are those of the controllers' active migrations.
func (s *State) NewSuspension(owners []api.Ownership, shard api.ShardID, migrating slot.Set) *Entry {
	for _, export := range s.exports {
		if export.IsLive() {
			migrating = migrating.Union(export.Spec.Slots)
		}
	}
	return &Entry{Kind: KindRepairOwnership, Shard: shard, Slots: new(s.FindOutdatedSlots(owners, shard).Union(migrating).Intersect(s.GetOwnedSlots()))}
}

// IsImportOrphaned reports whether source, which was read after the import of spec began, will never end it.
func IsImportOrphaned(spec *api.MigrationSpec, source *api.OwnershipReport) bool {
	return !slices.ContainsFunc(source.Migrations, func(m api.Migration) bool { return m.IsSameMigration(spec) && m.IsActive() })
}

// fenceLostImport makes the rejection of an Activate final, so that its source may keep the slots. The Handoff
// supersedes the earlier imports of those slots too.
func (s *State) fenceLostImport(entry *Entry, rejection error) error {
	if rejection == nil || !entry.checksIdentity() {
		return rejection
	}
	for id := range entry.Slots.Subtract(s.owned).All() {
		if record := s.findImport(id); record != nil && record.Spec.ID <= entry.Epoch {
			s.rollBackImport(record, lostOutcome)
		}
		s.highestEpochs[id] = max(s.highestEpochs[id], entry.Epoch)
	}
	s.store.PutRecord(epochsKey, s.highestEpochs.encode())
	return fmt.Errorf("%w: %w", errImportLost, rejection)
}

// resetActivatedEpochs keeps an Activate that is repeated after a forced recovery from making its copy as new as
// the later migrations whose Discard has arrived meanwhile.
func (s *State) resetActivatedEpochs(entry *Entry) {
	isChanged := false
	for id := range entry.Slots.All() {
		if entry.checksIdentity() && s.highestEpochs[id] > entry.Epoch {
			s.highestEpochs[id], isChanged = entry.Epoch, true
		}
	}
	if isChanged {
		s.store.PutRecord(epochsKey, s.highestEpochs.encode())
	}
}

// findHandedOffData returns the slots of a handed-off export whose data no later import or ownership has replaced.
func findHandedOffData(export *api.MigrationSpec, migrations []api.Migration) slot.Set {
	slots := export.Slots
	for i := range migrations {
		later := &migrations[i]
		if later.ID > export.ID && (later.Destination == export.Source || later.State == api.MigrationHandedOff || later.State == api.MigrationSucceeded) {
			slots = slots.Subtract(later.Slots)
		}
	}
	return slots
}

// revokeHandoffs makes the handed-off exports among epochs fail, and returns the slots whose data they had kept.
func (s *State) revokeHandoffs(epochs []api.Epoch) (stored slot.Set) {
	migrations := s.ListMigrations()
	for _, epoch := range epochs {
		if export := s.exports[epoch]; export != nil && export.IsHandedOff() {
			stored = stored.Union(findHandedOffData(export.Spec, migrations))
			export.Outcome.State, export.Outcome.Message = api.MigrationFailed, "rolled back after a forced recovery of the destination"
			s.saveExport(export)
		}
	}
	return stored.Subtract(s.owned)
}

// repairOwnership leaves the imported slots empty, unless a revoked handoff has their data, and ends the migrations of
// the changed slots. A slot that the shard already owns only gets its epoch in entry.Owners.
func (s *State) repairOwnership(entry *Entry) {
	owners, shard, revoked := entry.Owners, entry.Shard, s.revokeHandoffs(entry.RevokedHandoffs)
	imported, exported := s.FindLostChanges(owners, shard)
	changed, suspended := imported.Union(exported), s.suspended
	if entry.Slots != nil {
		suspended = suspended.Union(*entry.Slots)
	}
	for _, epoch := range s.ListExportEpochs() {
		if export := s.exports[epoch]; export.IsLive() && export.Spec.Slots.Overlaps(changed) {
			export.Outcome = lostOutcome
			s.saveExport(export)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(s.imports)) {
		if record := s.imports[epoch]; record.Spec.Slots.Overlaps(changed) {
			s.rollBackImport(record, lostOutcome)
		}
	}
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).All() {
			if owner.Shard == shard {
				suspended.Remove(id)
			}
			if changed.Contains(id) || owner.Shard == shard {
				s.highestEpochs[id] = max(s.highestEpochs[id], owner.Epoch)
			}
		}
	}
	s.store.PutRecord(epochsKey, s.highestEpochs.encode())
	s.store.ClearSlots(changed.Union(revoked).Subtract(imported.Intersect(revoked)))
	s.isInitialized = true
	s.setOwnedSlots(s.owned.Union(imported).Subtract(exported))
	s.setSuspendedSlots(suspended)
}
