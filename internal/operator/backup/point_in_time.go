package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxArchivingDelay is the age up to which a restore waits for the archive to reach its time.
	maxArchivingDelay   = 15 * time.Second
	archivePollInterval = 500 * time.Millisecond
)

// ListRestorableTimes returns the times at which the archive in options.Directory covers options.Slots. It needs no cluster.
func ListRestorableTimes(ctx context.Context, options Options) ([]api.TimeRange, error) {
	s, err := newSession(nil, options)
	if err != nil {
		return nil, err
	}
	_, reader, err := s.openArchive(ctx)
	if err == nil {
		err = reader.AuditFiles(ctx)
	}
	if err != nil {
		return nil, err
	}
	return reader.GetCoverage(s.Slots).Restorable, nil
}

func (s *session) isArchive() bool { return s.ToTime != nil }

func (s *session) openArchive(ctx context.Context) (archiveID string, _ *changelog.Reader, _ error) {
	archiveID, err := changelog.ReadArchiveID(ctx, s.store)
	if errors.Is(err, changelog.ErrNoArchive) {
		return "", nil, fmt.Errorf("%s is not a location of 'slotkv archive start': %w", s.Directory, err)
	} else if err != nil {
		return "", nil, err
	}
	reader := changelog.NewReader(s.store)
	reader.AllowsInexactTimes = s.AllowsInexactTime
	for _, damage := range s.damagedBases {
		reader.DamagedBases = append(reader.DamagedBases, damage.Name)
	}
	return archiveID, reader, reader.Refresh(ctx)
}

// openArchiveThrough is openArchive that waits for a recent s.ToTime.
func (s *session) openArchiveThrough(ctx context.Context) (archiveID string, _ *changelog.Reader, _ error) {
	archiveID, reader, err := s.openArchive(ctx)
	for age := time.Since(*s.ToTime); err == nil && age >= 0 && age <= maxArchivingDelay; age = time.Since(*s.ToTime) {
		if restorable := reader.GetCoverage(s.Slots).Restorable; len(restorable) > 0 && !restorable[len(restorable)-1].Last.Before(*s.ToTime) {
			break
		}
		err = clock.Sleep(ctx, archivePollInterval)
		if err == nil {
			err = reader.Refresh(ctx)
		}
	}
	return archiveID, reader, err
}

// planManifest describes the selected slots at s.ToTime as if they were a backup.
func (s *session) planManifest(ctx context.Context) (*archive.Manifest, error) {
	archiveID, reader, err := s.openArchiveThrough(ctx)
	if err != nil {
		return nil, err
	}
	toTime := s.ToTime.UTC()
	plan, err := reader.PlanRestore(ctx, hlc.ConvertTime(toTime), s.Slots)
	if s.excludeDamagedBase(err) {
		return s.planManifest(ctx)
	} else if err != nil {
		for _, damage := range s.damagedBases {
			err = fmt.Errorf("%w; %w", damage.Unwrap(), err)
		}
		return nil, fmt.Errorf("no key was changed: %w", err)
	}
	return &archive.Manifest{
		FormatVersion: archive.FormatVersion, ID: archiveID, ClusterID: changelog.GetClusterID(archiveID),
		StartedAt: toTime, FinishedAt: toTime, CutAt: toTime, ClusterVersion: plan.ClusterVersion, Parts: plan.Parts, Catalog: plan.Catalog,
	}, nil
}

// excludeDamagedBase reports whether err is the damage of a base, which the next plan then avoids.
func (s *session) excludeDamagedBase(err error) bool {
	damage, isDamage := errors.AsType[*changelog.DamagedBaseError](err)
	if isDamage {
		s.damagedBases = append(s.damagedBases, damage)
	}
	return isDamage
}

// readWithIntactBases repeats read, which changes no key, with an earlier base in place of each damaged one.
func (r *restorer) readWithIntactBases(ctx context.Context, read func() error) error {
	for {
		err := r.reserveTime(ctx)
		if err == nil {
			err = read()
		}
		if !r.excludeDamagedBase(err) {
			return err
		}
		manifest, err := r.planManifest(ctx)
		if err != nil {
			return err
		}
		r.releaseTime(ctx)
		r.manifest = manifest
	}
}

// reserveTime keeps the cluster from pruning what the restore reads. It does nothing for a backup.
func (r *restorer) reserveTime(ctx context.Context) error {
	if !r.isArchive() {
		return nil
	}
	reserved := hlc.ConvertTime(*r.ToTime)
	for _, damage := range r.damagedBases {
		reserved = min(reserved, damage.Timestamp-1) // Pruning past a base keeps only one earlier base.
	}
	r.reservation = changelog.FormatReservation(reserved, time.Now(), r.getReservationOwner())
	if err := r.writeMarker(ctx, r.reservation); err != nil {
		return fmt.Errorf("cannot write the file that keeps the cluster from pruning %s during the restore: %w; "+
			"allow the write, or use --without-marker", r.Directory, err)
	}
	return changelog.CheckHorizon(ctx, r.store, hlc.ConvertTime(*r.ToTime))
}

// getReservationOwner identifies the cluster, the selection and the time.
func (r *restorer) getReservationOwner() string {
	return fmt.Sprintf("%s-%d", strings.TrimPrefix(r.getMarkerName(), archive.RestoreMarkerPrefix), r.ToTime.UnixMicro())
}

// releaseTime keeps the reservation of a restore that has to be repeated.
func (r *restorer) releaseTime(ctx context.Context) {
	if r.reservation != "" && !r.needsRepetition && !r.IsDryRun {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), measureTimeout)
		defer cancel()
		_ = r.store.Delete(ctx, r.reservation) // A reservation that remains expires.
	}
}

// promisesUndo is false for a backup, whose cluster may have no archive, and once a check has given the undo up.
func (r *restorer) promisesUndo() bool {
	return r.isArchive() && r.manifest.ClusterID == r.status.Load().ClusterID && !r.isPresentUnarchived
}

// checkPresentIsArchived refuses a restore whose undo time would lie in a gap. It waits for a base that ends soon.
// A cluster that has stopped this archive gets no undo time.
func (r *restorer) checkPresentIsArchived(ctx context.Context) error {
	var deadline time.Time
	var losses []api.ArchiveLoss
	for unverified := r.Slots; r.promisesUndo(); {
		target, status, err := r.readArchiveTarget(ctx)
		if err != nil {
			return err
		} else if r.isPresentUnarchived = target.ArchiveID != r.manifest.ID; r.isPresentUnarchived {
			break
		}
		status.Shards = slices.DeleteFunc(status.Shards, func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(unverified) })
		if deadline.IsZero() {
			// An owner that finds a loss takes a new base. checkUndoIsReadable finds all other losses.
			losses = slices.Concat(slices.Collect(maps.Values(r.auditShards(ctx, status)))...)
			deadline = time.Now().Add(maxArchivingDelay)
		}
		protected, err := r.findProtectedSlots(ctx, target, status, losses)
		if err != nil {
			return err
		}
		unverified = unverified.Subtract(protected) // Continual migrations always leave some slots between two spans.
		index := slices.IndexFunc(status.Shards, func(shard api.ShardStatus) bool { return shard.Slots.Overlaps(unverified) })
		switch isLate := time.Now().After(deadline); {
		case index < 0:
			return nil
		case isLate && (r.AllowsInexactTime || r.ResumedID != 0):
			r.isPresentUnarchived = true
		case isLate:
			return fmt.Errorf("the restore could not be undone, because shard %d has not archived a base of all its slots; "+
				"wait until 'slotkv archive times' lists the present, or use --allow-inexact-time to restore without an undo", status.Shards[index].ID)
		default:
			if err := clock.Sleep(ctx, archivePollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// findProtectedSlots returns the slots that the next segments of the shards in status make restorable. Only a shard knows of a gap
// that it has not archived yet, and only the archive knows of one on a slot's previous owner.
func (r *restorer) findProtectedSlots(
	ctx context.Context, target catalog.ArchiveTarget, status api.ClusterStatus, losses []api.ArchiveLoss,
) (protected slot.Set, _ error) {
	reports := r.collectShardReports(ctx, target, status).Shards
	_, reader, err := r.openArchive(ctx)
	if err == nil {
		err = reader.ExcludeLosses(ctx, losses)
	}
	if err != nil {
		return protected, err
	}
	for _, report := range reports {
		if report.UnprotectedSlotCount == 0 {
			protected = protected.Union(reader.GetContinuableSlots(report.Shard))
		}
	}
	return protected, nil
}

// inspectClocks follows a first inspection. Its own shows whether each shard follows the highest timestamp of that one.
func (r *restorer) inspectClocks(ctx context.Context, checkUndo undoChecker) error {
	if err := r.checkPresentIsArchived(ctx); err != nil || !r.promisesUndo() {
		return err
	}
	_, err := r.runStep(ctx, api.RestoreStepInspect)
	if err = cmp.Or(err, r.checkUndoIsExact()); err != nil {
		return err
	}
	return r.checkUndoIsReadable(ctx, checkUndo)
}

func (r *restorer) checkUndoIsExact() error {
	if r.promisesUndo() && !r.inexactSlots.IsEmpty() && !r.AllowsInexactTime {
		return fmt.Errorf("the restore could not be undone, because the commit timestamps of slots %s are inexact or over %s behind those of others; "+
			"synchronize the clocks and see 'slotkv archive status', or use --allow-inexact-time to restore without an undo", r.inexactSlots, hlc.MaxOffset)
	}
	return nil
}

// chooseUndoTime returns a whole millisecond after all commits that the restore has seen, and before all its further ones.
// It returns the zero time if no such time exists.
func (r *restorer) chooseUndoTime() time.Time {
	if !r.promisesUndo() || !r.inexactSlots.IsEmpty() {
		return time.Time{}
	}
	undoTime := r.clock.GetLatest().ToTime().Truncate(time.Millisecond).Add(time.Millisecond)
	r.clock.ObserveTimestamp(hlc.ConvertTime(undoTime))
	return undoTime
}

// describeUndo continues the advice of an error message.
func describeUndo(undoTime time.Time) string {
	if undoTime.IsZero() {
		return ""
	}
	return fmt.Sprintf(", or undo it with --to-time %s", hlc.ConvertTime(undoTime))
}
