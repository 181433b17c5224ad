package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// cancelTimeout bounds the removal of the fences after a failure that has deleted nothing.
const cancelTimeout = 15 * time.Second

// Restore replaces the contents of the cluster of client by the backup in options.Directory. It changes
// nothing if the backup is damaged or incomplete, if it exceeds the disks, or if the cluster has keys and
// ReplacesKeys is false. No slot serves clients from before the first deletion until all are loaded.
func Restore(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	options = options.applyDefaults()
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	slotBytes, err := checkParts(ctx, manifest, options)
	if err != nil {
		return Summary{}, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	} else if !status.IsFormed {
		return Summary{}, errors.New("the cluster has not assigned its slots yet")
	}
	r := &restorer{Options: options, client: client, manifest: manifest, slotBytes: slotBytes, restoreID: newRestoreID(manifest)}
	r.status.Store(&status)
	survey, err := r.runStep(ctx, api.RestoreStepSurvey)
	if err != nil {
		return Summary{}, err
	}
	// After an interrupted release, loading again would delete the writes to the released slots.
	if survey.Fenced.IsEmpty() || survey.Loaded != slot.NewFullSet() {
		err := r.checkEmpty(survey)
		// A cluster that is already fenced has nothing to lose, and its logs may occupy space that clearing frees.
		if err == nil && survey.Fenced != slot.NewFullSet() {
			err = r.checkDiskSpace(ctx)
		}
		if err == nil {
			err = r.loadSlots(ctx)
		}
		if err != nil {
			return Summary{}, err
		}
	}
	if _, err := r.runStep(ctx, api.RestoreStepRelease); err != nil {
		return Summary{}, fmt.Errorf("all data is loaded, but some slots still refuse commands; repeat the restore: %w", err)
	}
	return manifest.summarize(options.Directory), nil
}

// newRestoreID returns an ID whose high 32 bits identify the backup.
func newRestoreID(manifest *Manifest) uint64 {
	hasher := xxh3.New()
	for _, part := range manifest.Parts {
		_, _ = hasher.WriteString(part.SHA256) // A hash never fails.
	}
	return hasher.Sum64()<<32 | uint64(rand.Uint32()) | 1
}

func (r *restorer) checkEmpty(survey api.RestoreSurvey) error {
	switch {
	case r.ReplacesKeys:
	case !survey.Fenced.IsEmpty():
		return fmt.Errorf("%d slots belong to an incomplete restore; --replace deletes them", survey.Fenced.Len())
	case !survey.WithKeys.IsEmpty():
		return fmt.Errorf("%d slots of the cluster have keys; --replace deletes them", survey.WithKeys.Len())
	}
	return nil
}

// loadSlots fences every slot, and only then deletes and writes data.
func (r *restorer) loadSlots(ctx context.Context) error {
	if _, err := r.runStep(ctx, api.RestoreStepFence); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer cancel()
		if _, cancelErr := r.runStep(ctx, api.RestoreStepCancel); cancelErr != nil {
			return fmt.Errorf("no key was deleted, but some slots may refuse commands until a restore with --replace succeeds: %w", err)
		}
		return fmt.Errorf("no key was deleted: %w", err)
	}
	_, err := r.runStep(ctx, api.RestoreStepClear)
	if err == nil {
		err = r.reclaimDiskSpace(ctx)
	}
	if err == nil {
		err = visitParts(ctx, "restoring", r.manifest, r.Options, r.restorePart)
	}
	if err != nil {
		return fmt.Errorf("the cluster is partly restored and refuses commands; repeat the restore with --replace: %w", err)
	}
	return nil
}
