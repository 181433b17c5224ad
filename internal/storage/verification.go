package storage

import "github.com/slotkv/slotkv/internal/storage/lsm"

// MayEndInsideRestore reports whether the store came here directly from a release before 0.3.0. Release 0.4.0 refused
// such a store if its MANIFEST seemed to end inside a restore, and served all others.
func (s *Store) MayEndInsideRestore() bool { return s.disk.HasFile(lsm.Release020FileName) }

// IsVerified reports whether release 0.5.0 or later has created or restored the store, or has called MarkVerified.
func (s *Store) IsVerified() bool { return s.isVerified.Load() }

// MarkVerified makes IsVerified true. If its file is lost, the store is only compared once more.
func (s *Store) MarkVerified() {
	if s.isVerified.Swap(true) {
		return
	}
	if err := s.disk.CreateEmptyFile(lsm.VerifiedFileName); err != nil {
		s.disk.Options.Logger.Warn("cannot record that the store is verified", "error", err)
	}
}

// MarkDiverged makes Open and OpenDamaged refuse the store.
func (s *Store) MarkDiverged() error { return s.disk.CreateEmptyFile(lsm.DivergedFileName) }
