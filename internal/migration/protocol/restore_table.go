package protocol

import (
	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/slot"
)

// RestoredBatches names the batches of a restore that one staged table replaces.
type RestoredBatches struct {
	RestoreID     uint64 `json:"restore_id"`
	FirstSequence uint64 `json:"first_sequence"`
	Count         uint64 `json:"count"`
}

// AllowsRestoreTable reports whether slot id may take data that bypasses the log. A migration and the archive would miss it.
func (s *State) AllowsRestoreTable(id slot.ID) bool {
	owned := s.GetOwnedSlots()
	return owned.Contains(id) && s.checkExportable(slot.NewSet(id)) == nil && catalog.Archive.DecodeValue(s.catalog).RunID == ""
}
