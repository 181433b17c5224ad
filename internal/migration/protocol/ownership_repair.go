package protocol

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A forced recovery may lose entries that changed the ownership. Each range of the cluster map stems from a committed
// handoff, so one that is at least as new as the shard's own history of a slot replaces those entries.

// FindLostChanges returns the slots that shard, the owner of s, has imported or exported according to owners but not
// according to s. It skips the slots of unfinished migrations.
func (s *State) FindLostChanges(owners []api.Ownership, shard api.ShardID) (imported, exported slot.Set) {
	moving := s.GetImportingSlots()
	for _, export := range s.exports {
		moving = moving.Union(export.Spec.Slots)
	}
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).Subtract(moving).All() {
			switch isOwned := s.owned.Contains(id); {
			case owner.Epoch < s.highestEpochs[id]:
			case owner.Shard == shard && !isOwned:
				imported.Add(id)
			case owner.Shard != shard && isOwned && owner.Epoch > api.InitialEpoch:
				exported.Add(id)
			}
		}
	}
	return imported, exported
}

// repairOwnership leaves the imported slots empty.
func (s *State) repairOwnership(owners []api.Ownership, shard api.ShardID) {
	imported, exported := s.FindLostChanges(owners, shard)
	changed := imported.Union(exported)
	for _, owner := range owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).Intersect(changed).All() {
			s.highestEpochs[id] = owner.Epoch
		}
	}
	s.store.PutRecord(epochsKey, s.highestEpochs.encode())
	s.store.ClearSlots(changed)
	s.isInitialized = true
	s.setOwnedSlots(s.owned.Union(imported).Subtract(exported))
}
