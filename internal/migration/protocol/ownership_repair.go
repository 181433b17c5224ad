package protocol

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A forced recovery may lose entries that changed the ownership. Each range of the cluster map stems from a committed
// handoff, so the map can replace those entries.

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

// repairOwnership leaves the imported slots empty, and ends the migrations of the changed slots. A slot
// that shard already owns only gets the epoch in owners.
func (s *State) repairOwnership(owners []api.Ownership, shard api.ShardID) {
	imported, exported := s.FindLostChanges(owners, shard)
	changed := imported.Union(exported)
	outcome := Outcome{State: api.MigrationFailed, Message: "a forced recovery has lost the outcome of the migration"}
	for _, epoch := range s.ListExportEpochs() {
		if export := s.exports[epoch]; export.IsLive() && export.Spec.Slots.Overlaps(changed) {
			export.Outcome = outcome
			s.saveExport(export)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(s.imports)) {
		if record := s.imports[epoch]; record.Spec.Slots.Overlaps(changed) {
			s.rollBackImport(record, outcome)
		}
	}
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).All() {
			if changed.Contains(id) || owner.Shard == shard {
				s.highestEpochs[id] = max(s.highestEpochs[id], owner.Epoch)
			}
		}
	}
	s.store.PutRecord(epochsKey, s.highestEpochs.encode())
	s.store.ClearSlots(changed)
	s.isInitialized = true
	s.setOwnedSlots(s.owned.Union(imported).Subtract(exported))
}
