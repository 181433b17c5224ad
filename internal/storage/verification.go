package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Release 0.2.0 wrote no restore marker. So a store of any earlier release may have lost the second ingestion of a
// restore without a trace, and only a comparison with its peers can tell. These empty files record the result.
const (
	verifiedFileName = "VERIFIED"
	divergedFileName = "DIVERGED"
)

// IsVerified reports whether release 0.5.0 or later has created or restored the store, or has called MarkVerified.
func (s *Store) IsVerified() bool { return s.isVerified.Load() }

// MarkVerified makes IsVerified true. If its file is lost, the store is only compared once more.
func (s *Store) MarkVerified() {
	if s.isVerified.Swap(true) {
		return
	}
	if err := s.disk.createEmptyFile(verifiedFileName); err != nil {
		s.disk.options.Logger.Warn("cannot record that the store is verified", "error", err)
	}
}

// MarkDiverged makes Open and OpenDamaged refuse the store.
func (s *Store) MarkDiverged() error { return s.disk.createEmptyFile(divergedFileName) }

func (d *disk) checkDivergence() error {
	if d.hasFile(divergedFileName) {
		return fmt.Errorf("%w: the store has differed from those of its peers", ErrCorruption)
	}
	return nil
}

func (d *disk) hasFile(name string) bool {
	_, err := d.options.FS.Stat(d.options.FS.PathJoin(d.options.Directory, name))
	return err == nil
}

func (d *disk) createEmptyFile(name string) error {
	file, err := d.options.FS.Create(d.options.FS.PathJoin(d.options.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.syncDirectory(d.options.Directory))
}
