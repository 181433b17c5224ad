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
	isExport := map[api.Epoch]bool{}
	for i := range report.Migrations {
		isExport[report.Migrations[i].ID] = report.Migrations[i].Source == shard
	}
	for id := range s.owned.All() {
		epoch := max(s.highestEpochs[id], api.InitialEpoch)
		if isExport[epoch] {
			epoch-- // A forced recovery may have replaced a Handoff by an Abort, and then the destination has that epoch.
		}
		for _, export := range s.exports {
			if export.IsLive() && export.Spec.Slots.Contains(id) {
				epoch = export.Spec.ID - 1 // The destination may still gain the slot at the export's epoch.
			}
		}
		report.Slots = appendOwnership(report.Slots, api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: shard, Epoch: epoch})
	}
	return report
}

// appendOwnership extends the last of owners if next continues it.
func appendOwnership(owners []api.Ownership, next api.Ownership) []api.Ownership {
	if len(owners) > 0 {
		if last := &owners[len(owners)-1]; last.Last+1 == next.First && last.Shard == next.Shard && last.Epoch == next.Epoch {
			last.Last = next.Last
			return owners
		}
	}
	return append(owners, next)
}
