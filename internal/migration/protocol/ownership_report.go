package protocol

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// GetHighestEpoch returns the ID of the newest migration that the shard has seen, or 0 if it is retired.
func (s *State) GetHighestEpoch() api.Epoch {
	if s.IsRetired() {
		return 0
	}
	return slices.Max(s.highestEpochs[:])
}

// BuildOwnershipReport describes the slots and migrations of the shard, whose ID is shard.
func (s *State) BuildOwnershipReport(shard api.ShardID) api.OwnershipReport {
	report := api.OwnershipReport{HighestEpoch: s.GetHighestEpoch(), Migrations: s.ListMigrations(), ForgottenEpoch: s.getForgottenEpoch()}
	for id := range s.owned.All() {
		epoch := max(s.highestEpochs[id], api.InitialEpoch)
		for _, export := range s.exports {
			if export.IsLive() && export.Spec.Slots.Contains(id) {
				epoch = export.Spec.ID - 1 // The destination may still gain the slot at the export's epoch.
			}
		}
		if last := len(report.Slots) - 1; last >= 0 && report.Slots[last].Last == id-1 && report.Slots[last].Epoch == epoch {
			report.Slots[last].Last = id
			continue
		}
		report.Slots = append(report.Slots, api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: shard, Epoch: epoch})
	}
	return report
}
