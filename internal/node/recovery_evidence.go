package node

import (
	"errors"
	"io/fs"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
)

const recoveryEvidenceFile, recoveryEvidenceFormat = "forced-recovery.json", 1

// recoveryEvidence is what other processes have reported for the last forced recovery. The survivor commits it only
// as a leader, so it is on the disk before the replica is forced.
type recoveryEvidence struct {
	Catalog        catalog.Catalog `json:"catalog,omitempty"`
	MigratingSlots slot.Set        `json:"migrating_slots"`
	// Generation is that of the replica before it is forced.
	Generation uint64 `json:"generation"`
}

// keepEarlierAttempt adds what a failed attempt has saved at path, because the controllers may have become silent since.
func (e *recoveryEvidence) keepEarlierAttempt(path string) {
	var earlier recoveryEvidence
	if fsutil.ReadStateFile(path, recoveryEvidenceFormat, &earlier) == nil && earlier.Generation == e.Generation {
		e.MigratingSlots = e.MigratingSlots.Union(earlier.MigratingSlots)
	}
}

func (h *shardHost) saveRecoveryEvidence(d *driver.Driver, evidence recoveryEvidence) error {
	evidence.keepEarlierAttempt(h.getPath(recoveryEvidenceFile))
	d.SetMigratingSlots(evidence.MigratingSlots)
	return fsutil.WriteStateFile(h.getPath(recoveryEvidenceFile), recoveryEvidenceFormat, evidence)
}

// loadRecoveryEvidence only logs an error, because the file outlasts the commit that supersedes it.
func (h *shardHost) loadRecoveryEvidence(d *driver.Driver) {
	var evidence recoveryEvidence
	if err := fsutil.ReadStateFile(h.getPath(recoveryEvidenceFile), recoveryEvidenceFormat, &evidence); err == nil {
		d.AdoptCatalog(evidence.Catalog)
		d.SetMigratingSlots(evidence.MigratingSlots)
	} else if !errors.Is(err, fs.ErrNotExist) {
		h.config.Logger.Error("ignoring the file of the last forced recovery", "error", err)
	}
}
