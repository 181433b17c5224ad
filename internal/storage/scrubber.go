package storage

import (
	"errors"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// runScrubber finds damage in tables that nothing else reads, while the other replicas can still repair it.
func (s *Store) runScrubber() {
	for clock.Sleep(s.disk.Closing, lsm.ScrubPassDelay) == nil {
		switch err := s.disk.ScrubTables(s.disk.Closing, lsm.ScrubReadInterval); {
		case err == nil || s.disk.Closing.Err() != nil:
		case errors.Is(err, lsm.ErrCorruption):
			s.disk.Options.OnDamage(err)
			return
		default:
			s.disk.Options.Logger.Warn("cannot check the tables", "error", err)
		}
	}
}
