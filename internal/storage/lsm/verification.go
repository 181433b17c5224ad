package lsm

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// Release 0.2.0 wrote no restore marker. So a store of any earlier release may have lost the second ingestion of a
// restore without a trace, and only a comparison with its peers can tell. These empty files record the result.
const (
	VerifiedFileName = "VERIFIED"
	DivergedFileName = "DIVERGED"
	// Release020FileName outlasts the OPTIONS file of that release, which each open replaces.
	Release020FileName = "RELEASE-0.2.0"
)

// ErrUnverified is the refusal to copy data out of a store before IsVerified.
var ErrUnverified = errors.New("the replica is comparing the store of an earlier release with its peers")

// release020BlockSize is in Pebble's OPTIONS file if release 0.2.0 or 0.1.0 was the last to write to the store.
const release020BlockSize = "\n  block_size=8192\n"

// recordRelease020 precedes pebble.Open.
func (d *Disk) recordRelease020() error {
	if !d.hasOptionsOfRelease020() {
		return nil
	}
	return d.CreateEmptyFile(Release020FileName)
}

func (d *Disk) hasOptionsOfRelease020() bool {
	description, err := pebble.Peek(d.Options.Directory, d.Options.FS)
	return err == nil && bytes.Contains(integrity.ReadFileOrNil(d.Options.FS, description.OptionsFilename), []byte(release020BlockSize))
}

// checkSalvageSource refuses what MayEndInsideRestore describes, because no comparison follows a salvage.
func (d *Disk) checkSalvageSource() error {
	if !d.HasFile(VerifiedFileName) && (d.HasFile(Release020FileName) || d.hasOptionsOfRelease020()) {
		return fmt.Errorf("%w: no peer has confirmed this store of a release before 0.3.0", ErrCorruption)
	}
	return d.CheckDivergence()
}

func (d *Disk) CheckDivergence() error {
	if d.HasFile(DivergedFileName) {
		return fmt.Errorf("%w: the store has differed from those of its peers", ErrCorruption)
	}
	return nil
}

func (d *Disk) HasFile(name string) bool {
	_, err := d.Options.FS.Stat(d.Options.FS.PathJoin(d.Options.Directory, name))
	return err == nil
}

func (d *Disk) CreateEmptyFile(name string) error {
	file, err := d.Options.FS.Create(d.Options.FS.PathJoin(d.Options.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.syncDirectory(d.Options.Directory))
}
