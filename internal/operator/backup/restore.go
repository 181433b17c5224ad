package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// cancelTimeout bounds the removal of the fences after a failure that has deleted nothing. It outlasts the leases
// of a leader that does not answer.
const cancelTimeout = api.RestoreLeaseDuration + 5*time.Second

// markerTimeout bounds the retries of writing the restore marker, which a full bucket refuses with a transient error.
const markerTimeout = 15 * time.Second

// probeName protects nothing, so one that a killed dry run leaves does not stop pruning.
const probeName = "dry-run"

var errAlreadyRestored = errors.New("nothing was changed, because the previous restore of this backup is complete and its slots serve commands; " +
	"only to load it again, which deletes all writes since, use --replace --reload")

// Restore replaces options.Slots of the cluster of client by the backup in options.Directory. It changes
// nothing if the backup is damaged or incomplete, if it exceeds the disks, or if the slots have keys and
// ReplacesKeys is false. None of them serves clients from before the first deletion until all are loaded.
func Restore(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	r, err := newRestorer(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	defer r.releaseTime(ctx)
	var selected api.SlotTotals
	err = r.readWithIntactBases(ctx, func() (err error) {
		selected, err = r.checkSelection(ctx)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	inspection, err := r.runStep(ctx, api.RestoreStepInspect)
	if err != nil {
		return Summary{}, err
	}
	r.inspectedIDs = inspection.SlotsByRestoreID
	if inspection.Fenced.IsEmpty() {
		if err := r.inspectClocks(ctx, r.checkUndoOfSlots); err != nil {
			return Summary{}, fmt.Errorf("no key was changed: %w", err)
		}
	}
	// After an interrupted release, loading again would delete the writes to the released slots.
	needsLoad := inspection.Loaded != r.Slots || r.Reloads
	if r.IsDryRun {
		return r.predictRestore(ctx, selected, inspection, needsLoad)
	} else if needsLoad {
		err := r.checkEmpty(inspection)
		if err == nil {
			err = r.checkSpaceForLoad(ctx, inspection)
		}
		if err == nil {
			err = r.loadSlots(ctx, inspection.Fenced.IsEmpty())
		}
		if err != nil {
			return Summary{}, err
		}
	} else if inspection.Fenced.IsEmpty() {
		r.releaseBackup(ctx)
		return Summary{}, errAlreadyRestored
	} else if len(r.inspectedIDs) == 1 {
		r.restoreID = slices.Collect(maps.Keys(r.inspectedIDs))[0] // This command continues that restore.
	}
	if _, err := r.runStep(ctx, api.RestoreStepRelease); err != nil {
		return Summary{}, fmt.Errorf("all data is loaded, but some slots may still refuse commands; repeat the restore, without --reload: %w", err)
	}
	r.needsRepetition = false
	r.releaseBackup(ctx)
	summary := r.summarize()
	summary.KeyCount, summary.RecordBytes, summary.UndoTime = selected.KeyCount, selected.RecordBytes, r.undoTime
	return summary, r.confirmRestore(ctx, summary)
}

func (r *restorer) checkSpaceForLoad(ctx context.Context, inspection api.RestoreInspection) error {
	// Slots that a restore has fenced have nothing to lose, and the logs may occupy space that clearing frees.
	if inspection.Fenced.Subtract(inspection.Importing) == r.Slots {
		return nil
	}
	return r.checkDiskSpace(ctx)
}

// predictRestore fails as Restore would, except that it only reports the need for ReplacesKeys.
func (r *restorer) predictRestore(ctx context.Context, selected api.SlotTotals, inspection api.RestoreInspection, needsLoad bool) (Summary, error) {
	summary := r.summarize()
	summary.KeyCount, summary.RecordBytes = selected.KeyCount, selected.RecordBytes
	if !needsLoad && inspection.Fenced.IsEmpty() {
		return Summary{}, errAlreadyRestored
	} else if !needsLoad {
		return summary, nil
	} else if err := r.checkEmpty(inspection); err != nil {
		summary.Refusal = err.Error()
	}
	summary.PresentKeyCount = inspection.KeyCount
	if err := r.checkSpaceForLoad(ctx, inspection); err != nil {
		return summary, err
	} else if err := r.restoreKeyPatterns(ctx); err != nil {
		return summary, err
	}
	return summary, r.reserveBackup(ctx)
}

// confirmRestore reports summary, and then lets the next restore of this backup run without Reloads.
func (r *restorer) confirmRestore(ctx context.Context, summary Summary) error {
	if r.ReportSuccess != nil {
		if err := r.ReportSuccess(summary); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cancelTimeout)
	defer cancel()
	first, _ := r.Slots.FindNext(0)
	r.Slots, r.OnProgress = slot.NewSet(first), func(Progress) {}
	_, _ = r.runStep(ctx, api.RestoreStepConfirm) // After a failure, the next restore gets errAlreadyRestored.
	return nil
}

func newRestorer(ctx context.Context, client *admin.Client, options Options) (*restorer, error) {
	s, err := openSession(ctx, client, options)
	if err != nil {
		return nil, err
	} else if err := s.resolveLink(); err != nil {
		return nil, err
	}
	status, err := s.awaitStatus(ctx)
	if err != nil {
		return nil, err
	} else if !status.IsFormed {
		return nil, errors.New("the cluster has not assigned its slots yet")
	}
	r := &restorer{session: s, restoreID: newRestoreID(s.manifest, s.Slots), undoReader: changelog.NewReader(s.store)}
	r.status.Store(&status)
	return r, nil
}

// newRestoreID returns an ID whose high 32 bits identify the backup and the selection of its slots.
func newRestoreID(manifest *archive.Manifest, slots slot.Set) uint64 {
	hasher := xxh3.New()
	for _, part := range manifest.Parts {
		_, _ = hasher.WriteString(part.SHA256) // A hash never fails.
	}
	if manifest.Parts[0].Replay != nil {
		_, _ = fmt.Fprint(hasher, manifest.ID, manifest.CutAt.UnixMicro())
	}
	_, _ = hasher.WriteString(slot.NewFullSet().Subtract(slots).String())
	return hasher.Sum64()<<32 | uint64(rand.Uint32()) | 1
}

// checkSelection reads all that the restore will load, and sets slotBytes.
func (r *restorer) checkSelection(ctx context.Context) (selected api.SlotTotals, err error) {
	var mutex sync.Mutex
	err = r.visitParts(ctx, "checking", r.Slots, func(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) error {
		totals, err := r.checkPart(ctx, part, slots, onProgress)
		mutex.Lock()
		defer mutex.Unlock()
		for id, total := range totals {
			selected.KeyCount, selected.RecordBytes = selected.KeyCount+total.KeyCount, selected.RecordBytes+total.RecordBytes
			if id < slot.Count {
				r.slotBytes[id] = total.StoredBytes
			}
		}
		return err
	})
	return selected, err
}

func (r *restorer) checkEmpty(inspection api.RestoreInspection) error {
	switch {
	case r.ReplacesKeys:
	case !inspection.Fenced.IsEmpty():
		return fmt.Errorf("%d slots belong to an incomplete restore or live import; --replace deletes them", inspection.Fenced.Len())
	case !inspection.WithKeys.IsEmpty():
		return fmt.Errorf("%d of the slots have keys; --replace deletes them", inspection.WithKeys.Len())
	}
	return nil
}

// fenceSlots fails if another restore has taken over some slots, as it can while this process is paused.
func (r *restorer) fenceSlots(ctx context.Context) error {
	if _, err := r.runStep(ctx, api.RestoreStepFence); err != nil {
		return err
	}
	inspection, err := r.runStep(ctx, api.RestoreStepInspect)
	if delete(inspection.SlotsByRestoreID, r.restoreID); err == nil && (inspection.Fenced != r.Slots || len(inspection.SlotsByRestoreID) > 0) {
		return errors.New("some slots were flushed or fenced by another restore meanwhile")
	}
	return err
}

// getMarkerName is equal for a restore and its repetitions.
func (r *restorer) getMarkerName() string {
	return fmt.Sprintf("%s%s-%08x", archive.RestoreMarkerPrefix, r.status.Load().ClusterID, cmp.Or(r.markerID, uint32(r.restoreID>>32)))
}

// reserveBackup keeps Prune from deleting the backup. No failure removes the marker, because an earlier or a
// concurrent attempt, which shares it, may have deleted keys.
func (r *restorer) reserveBackup(ctx context.Context) error {
	if r.isArchive() {
		return nil
	}
	if err := r.writeMarker(ctx, r.getMarkerName()); err != nil {
		return fmt.Errorf("cannot write the file that keeps 'slotkv backup prune' from deleting %s during the restore: %w; "+
			"allow the write, or suspend pruning until the restore has succeeded and use --without-marker", r.Directory, err)
	}
	return archive.CheckNotExpiring(ctx, r.store, r.Directory, r.manifest.ID)
}

// writeMarker writes an empty file, which needs no block of a full disk. A dry run writes and deletes probeName instead.
func (r *restorer) writeMarker(ctx context.Context, name string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	if !r.IsDryRun {
		err = r.store.Put(ctx, name, nil)
	} else if !r.IsMarkerOptional {
		if err = r.store.Put(ctx, probeName, nil); err == nil {
			_ = r.store.Delete(ctx, probeName) // A restore does not need to delete its marker either.
		}
	}
	if r.IsMarkerOptional {
		return nil
	}
	return err
}

func (r *restorer) releaseBackup(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), measureTimeout)
	defer cancel()
	if r.isArchive() {
		_ = changelog.DeleteReservations(ctx, r.store, r.getReservationOwner()) // A reservation that remains expires.
		return
	}
	_ = r.store.Delete(ctx, r.getMarkerName()) // Prune lists a backup whose marker remains.
}

// startCleanup returns the context for the requests that follow a failure or an interruption.
func (r *restorer) startCleanup(ctx context.Context) (context.Context, context.CancelFunc) {
	r.StallTimeout = cancelTimeout
	return context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
}

// loadSlots fences every slot, and only then deletes and writes data. Only a restore of intact slots can be undone.
func (r *restorer) loadSlots(ctx context.Context, areIntact bool) error {
	if err := r.reserveBackup(ctx); err != nil {
		return fmt.Errorf("no key was deleted: %w", err)
	}
	if err := r.restoreKeyPatterns(ctx); err != nil {
		return fmt.Errorf("no key was deleted: %w", err)
	}
	err := r.fenceSlots(ctx)
	if err == nil && areIntact {
		err = r.secureUndoTime(ctx)
	}
	if err != nil {
		ctx, cancel := r.startCleanup(ctx)
		defer cancel()
		if _, cancelErr := r.runStep(ctx, api.RestoreStepCancel); cancelErr != nil {
			return fmt.Errorf("no key was deleted, but some slots may refuse commands until a restore with --replace succeeds: %w", err)
		}
		return fmt.Errorf("no key was deleted: %w", err)
	}
	r.needsRepetition = true
	r.BeforeFirstChange("repeat it with --replace" + describeUndo(r.undoTime))
	_, err = r.runStep(ctx, api.RestoreStepClear)
	if err == nil {
		err = r.reclaimDiskSpace(ctx)
	}
	if err == nil {
		err = r.visitParts(ctx, "restoring", r.Slots, r.loadPart)
	}
	if err != nil {
		return fmt.Errorf("the slots are partly restored and refuse commands; repeat the restore with --replace%s: %w", describeUndo(r.undoTime), err)
	}
	return nil
}
