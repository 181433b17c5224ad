package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// Release 0.2.0 wrote no restore marker. So a store of any earlier release may have lost the second ingestion of a
// restore without a trace, and only a comparison with its peers can tell. These empty files record the result.
const (
	verifiedFileName = "VERIFIED"
	divergedFileName = "DIVERGED"
	// copyFileName marks the result of RunUnverifiedRestore.
	copyFileName = "UNVERIFIED-COPY"
	// release020FileName outlasts the OPTIONS file of that release, which each open replaces.
	release020FileName = "RELEASE-0.2.0"
)

// release020BlockSize is in Pebble's OPTIONS file if release 0.2.0 or 0.1.0 was the last to write to the store.
const release020BlockSize = "\n  block_size=8192\n"

// ErrUnverified is the refusal to copy data out of a store before IsVerified.
var ErrUnverified = errors.New("the replica is comparing the store of an earlier release with its peers")

// CheckSource returns ErrUnverified unless the store was verified when the snapshot was taken. Only a comparison
// and the rebuild of a peer may read the records of a snapshot without this check.
func (s *Snapshot) CheckSource() error {
	if !s.isVerified {
		return ErrUnverified
	}
	return nil
}

// MayEndInsideRestore reports whether the store came here directly from a release before 0.3.0. Release 0.4.0 refused
// such a store if its MANIFEST seemed to end inside a restore, and served all others.
func (s *Store) MayEndInsideRestore() bool { return s.disk.mayEndInsideRestore() }

func (d *disk) mayEndInsideRestore() bool {
	return !d.hasFile(verifiedFileName) && !d.hasFile(copyFileName) && (d.hasFile(release020FileName) || d.hasOptionsOfRelease020())
}

// recordRelease020 precedes pebble.Open.
func (d *disk) recordRelease020() error {
	if !d.hasOptionsOfRelease020() {
		return nil
	}
	return d.createEmptyFile(release020FileName)
}

func (d *disk) hasOptionsOfRelease020() bool {
	description, err := pebble.Peek(d.options.Directory, d.options.FS)
	return err == nil && bytes.Contains(integrity.ReadFileOrNil(d.options.FS, description.OptionsFilename), []byte(release020BlockSize))
}

// checkSalvageSource refuses what MayEndInsideRestore describes, because the result of a salvage would not show it.
func (d *disk) checkSalvageSource() error {
	if d.mayEndInsideRestore() {
		return fmt.Errorf("%w: no peer has confirmed this store of a release before 0.3.0", ErrCorruption)
	}
	return d.checkDivergence()
}

// RunUnverifiedRestore calls restore, which restores the contents of an unverified store. This store is an unverified
// copy from then on, even if restore fails. MarkVerified must not run concurrently.
func (s *Store) RunUnverifiedRestore(restore func() error) error {
	s.isRestoreUnverified.Store(true)
	defer s.isRestoreUnverified.Store(false)
	if err := s.disk.createEmptyFile(copyFileName); err != nil {
		return err
	}
	s.isVerified.Store(false)
	if err := s.disk.removeFile(verifiedFileName); err != nil {
		return err
	}
	return restore()
}

// IsUnverifiedCopy reports whether the contents come from RunUnverifiedRestore, so that they cannot confirm their origin.
func (s *Store) IsUnverifiedCopy() bool { return !s.IsVerified() && s.disk.hasFile(copyFileName) }

// IsVerified reports whether release 0.5.0 or later has created the store, has restored it from a verified one, or has called MarkVerified.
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

func (d *disk) removeFile(name string) error {
	if err := d.options.FS.Remove(d.options.FS.PathJoin(d.options.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.syncDirectory(d.options.Directory)
}
