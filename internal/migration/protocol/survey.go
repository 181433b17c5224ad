package protocol

import (
	"maps"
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

// SurveyOwnership describes the slots and migrations of the shard, whose ID is shard.
func (s *State) SurveyOwnership(shard api.ShardID) api.ShardSurvey {
	survey := api.ShardSurvey{HighestEpoch: s.GetHighestEpoch(), Migrations: s.ListMigrations()}
	if len(s.history) == maxHistoryLength {
		survey.ForgottenEpoch = slices.Min(slices.Collect(maps.Keys(s.history))) - 1
	}
	for id := range s.owned.All() {
		epoch := max(s.highestEpochs[id], api.InitialEpoch)
		if export := s.exports[epoch]; export != nil && export.IsLive() {
			epoch-- // The destination may still gain the slot at the export's epoch.
		}
		if last := len(survey.Slots) - 1; last >= 0 && survey.Slots[last].Last == id-1 && survey.Slots[last].Epoch == epoch {
			survey.Slots[last].Last = id
			continue
		}
		survey.Slots = append(survey.Slots, api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: shard, Epoch: epoch})
	}
	return survey
}
