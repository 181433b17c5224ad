package protocol

import (
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Controllers with an old state can assign an ID twice, and admit a second migration of a slot. The rules
// in this file keep the entries of one migration from acting on the records of another.

// checksIdentity is false for an entry that a replica of an earlier release may apply by its ID alone.
func (e *Entry) checksIdentity() bool { return e.ClusterVersion >= clusterversion.Release040 }

// checkIDIsUnused fails if the shard has a record of another migration with the ID of spec.
func (s *State) checkIDIsUnused(spec *api.MigrationSpec) error {
	if recorded, isRecorded := s.GetMigration(spec.ID); isRecorded && !recorded.IsSameMigration(spec) {
		return fmt.Errorf("the ID belongs to the migration of slots %s from shard %d to shard %d", recorded.Slots, recorded.Source, recorded.Destination)
	}
	return nil
}

// findActivatedImport returns the live import that an Activate entry ends, or nil. A shard begins
// at most one import of an ID for each slot, so the slots identify it.
func (s *State) findActivatedImport(entry *Entry) *Import {
	if record := s.imports[entry.Epoch]; record != nil && (!entry.checksIdentity() || record.Spec.Slots == *entry.Slots) {
		return record
	}
	return nil
}

// findAbortedImport returns the live import of slot id whose Abort entry proves, or nil. Only BeginImport is
// such a proof: its source owned the slot, which no shard does between a Handoff and its Activate.
func (s *State) findAbortedImport(entry *Entry, id slot.ID) *Import {
	switch {
	case !entry.checksIdentity():
		return s.imports[s.highestEpochs[id]]
	case entry.Kind == KindBeginImport:
		return s.findImport(id)
	}
	return nil
}

// mayHaveActivated reports whether the history shows the import of an Activate entry as complete, or has forgotten it.
func (s *State) mayHaveActivated(entry *Entry) bool {
	if ended := s.history[entry.Epoch]; ended != nil {
		return ended.State == api.MigrationSucceeded && ended.Slots == *entry.Slots
	}
	return entry.Epoch <= s.getForgottenEpoch()
}

// getForgottenEpoch returns the highest ID of the ended migrations that the history may lack.
func (s *State) getForgottenEpoch() api.Epoch {
	if len(s.history) < maxHistoryLength {
		return 0
	}
	return slices.Min(slices.Collect(maps.Keys(s.history))) - 1
}
