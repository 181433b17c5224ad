package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxBaseDuration is the age from which a base without its record counts as failed.
	maxBaseDuration = 6 * time.Hour
	// reservationDuration is how long a restore that has not succeeded keeps its time restorable.
	reservationDuration = 48 * time.Hour
	reservationFormat   = archive.RestoreMarkerPrefix + "%d-since-%d"
	ownerSeparator      = "-by-"
)

// A restore writes its reservation and then reads the horizon. Prune writes the horizon and then lists the reservations.
// So one of them always notices the other.

// FormatReservation names the empty file that keeps timestamp restorable. owner is equal for a restore and its repetitions.
func FormatReservation(timestamp hlc.Timestamp, now time.Time, owner string) string {
	return fmt.Sprintf(reservationFormat, timestamp, hlc.ConvertTime(now)) + ownerSeparator + owner
}

// DeleteReservations follows the success of a restore. It deletes those of its earlier attempts too.
func DeleteReservations(ctx context.Context, root objectstore.Root, owner string) error {
	return deleteFiles(ctx, root, func(name string) bool {
		return strings.HasPrefix(name, archive.RestoreMarkerPrefix) && strings.HasSuffix(name, ownerSeparator+owner)
	})
}

// readHorizon returns 0 for a file that is absent or damaged. The next Prune replaces it, and until then pruned files count as lost.
func readHorizon(ctx context.Context, store objectstore.Store) (horizon hlc.Timestamp, _ error) {
	err := readOptionalRecord(ctx, store, horizonName, &horizon)
	if errors.Is(err, errDamaged) {
		return 0, nil
	}
	return horizon, err
}

// CheckHorizon follows the write of a reservation. It fails if pruning may already have passed timestamp.
func CheckHorizon(ctx context.Context, store objectstore.Store, timestamp hlc.Timestamp) error {
	horizon, err := readHorizon(ctx, store)
	if err == nil && timestamp < horizon {
		return fmt.Errorf("time %s has just left the retention period, which now starts at %s", timestamp, horizon)
	}
	return err
}

// limitByReservations returns the lowest of horizon and the reserved times. It deletes the reservations that have expired at now.
func (r *Reader) limitByReservations(ctx context.Context, horizon, now hlc.Timestamp) (hlc.Timestamp, error) {
	names, err := r.root.List(ctx)
	for _, name := range names {
		var reserved, since hlc.Timestamp
		_, parseErr := fmt.Sscanf(name, reservationFormat, &reserved, &since)
		switch {
		case err != nil || parseErr != nil:
		case now.GetDurationSince(since) > reservationDuration:
			err = r.root.Delete(ctx, name)
		default:
			horizon = min(horizon, reserved)
		}
	}
	return horizon, err
}

// Prune deletes what no restore to the last retention needs. That period ends at now, or at the last restorable time if
// that is earlier, so an archive that has stopped growing loses nothing. Inexact times do not count towards it.
func (r *Reader) Prune(ctx context.Context, now hlc.Timestamp, retention time.Duration) error {
	covered := r.computeCoverage(slot.NewFullSet(), 0).Restorable
	if len(covered) == 0 {
		return nil
	}
	end := min(now, hlc.ConvertTime(covered[len(covered)-1].Last))
	horizon, err := r.limitByReservations(ctx, r.subtractExactDuration(end, retention), now)
	if err == nil && horizon > r.horizon {
		err = writeRecord(ctx, r.root, horizonName, horizon)
	}
	if err == nil {
		horizon, err = r.limitByReservations(ctx, horizon, now)
	}
	if err != nil {
		return err
	}
	chains, err := r.findChainsToKeep(ctx, horizon)
	if err != nil {
		return err
	}
	neededBases, neededAfter := map[string]bool{}, map[api.SpanID]hlc.Timestamp{}
	for _, span := range r.spans {
		if span.end >= horizon {
			neededAfter[span.SpanID] = horizon.AddDuration(-time.Microsecond)
		}
	}
	for _, c := range chains {
		neededBases[c.base.getName()] = true
		for _, needed := range c.ranges {
			if after, isListed := neededAfter[needed.Span]; !isListed || needed.After < after {
				neededAfter[needed.Span] = needed.After
			}
		}
	}
	err = runConcurrently(ctx, r.spans, func(ctx context.Context, span *linkedSpan) error {
		if after, isNeeded := neededAfter[span.SpanID]; isNeeded {
			return r.deleteSegments(ctx, span.SpanID, after)
		}
		return r.deleteSpan(ctx, span)
	})
	if err == nil {
		err = r.deleteInexactMarkers(ctx, horizon)
	}
	if err != nil {
		return err
	}
	return r.deleteBases(ctx, neededBases, horizon, r.subtractExactDuration(end, maxBaseDuration))
}

// findChainsToKeep adds the chains that a restore takes in place of an incomplete base. It keeps that base too, in case its listing was wrong.
// Each base also keeps its predecessor, because no listing shows damage, and a base can be damaged after any read.
func (r *Reader) findChainsToKeep(ctx context.Context, horizon hlc.Timestamp) (kept []chain, _ error) {
	var losses []api.ArchiveLoss
	for remaining := r.history; ; {
		chains, _ := remaining.findChains(horizon, slot.NewFullSet())
		bases := map[*baseSummary]bool{}
		for _, c := range chains {
			bases[c.base] = true
			earlier, _ := remaining.findChains(c.base.timestamp-1, c.slots)
			kept = append(kept, earlier...)
		}
		found, err := r.findIncompleteBases(ctx, slices.Collect(maps.Keys(bases)))
		if kept = append(kept, chains...); err != nil || len(found) == 0 {
			return kept, err
		}
		losses = append(losses, found...)
		remaining = linkHistory(r.listedSpans, slices.Collect(maps.Values(r.basesByName)), losses)
	}
}

// deleteSegments deletes the segments that end at or before through.
func (r *Reader) deleteSegments(ctx context.Context, id api.SpanID, through hlc.Timestamp) error {
	if through <= id.Start {
		return nil
	}
	hours, err := r.listHours(ctx, id)
	if err != nil {
		return err
	}
	for _, hour := range slices.DeleteFunc(hours, func(hour string) bool { return hour > formatHour(through) }) {
		err := deleteFiles(ctx, r.root.OpenSubdirectory(path.Join(formatLogPath(id), hour)), func(name string) bool {
			segment, isSegment := parseSegmentName(name)
			return isSegment && segment.End <= through
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteSpan deletes the record last, so that the next run completes an interrupted one.
func (r *Reader) deleteSpan(ctx context.Context, span *linkedSpan) error {
	err := r.deleteSegments(ctx, span.SpanID, span.end)
	if err == nil {
		err = r.root.OpenSubdirectory(formatLogPath(span.SpanID)).Delete(ctx, headName)
	}
	if err == nil {
		err = r.root.Delete(ctx, formatEndMarkerPath(span.SpanID, span.end))
	}
	if err == nil {
		err = r.root.Delete(ctx, formatSpanPath(span.SpanID))
	}
	return err
}

// deleteBases deletes the bases before horizon that are not needed, and the files of incomplete ones before failedBefore.
func (r *Reader) deleteBases(ctx context.Context, needed map[string]bool, horizon, failedBefore hlc.Timestamp) error {
	names, err := r.root.OpenSubdirectory(baseDirectory).List(ctx)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var expired []*Base
	for _, name := range names {
		var id api.SpanID
		if _, err := fmt.Sscanf(name, "%d-%d", &id.Start, &id.Shard); err != nil {
			continue
		}
		baseName := formatName(id.Start, id.Shard)
		_, isComplete := slices.BinarySearch(names, baseName+recordSuffix)
		isExpired := r.basesByName[name] != nil && id.Start < horizon && !needed[baseName]
		if isExpired || !isComplete && id.Start < failedBefore {
			expired = append(expired, &Base{Shard: id.Shard, Timestamp: id.Start})
		}
	}
	return runConcurrently(ctx, expired, func(ctx context.Context, base *Base) error { return DeleteBase(ctx, r.root, base) })
}

// DeleteBase deletes a complete or failed base.
func DeleteBase(ctx context.Context, root objectstore.Root, base *Base) error {
	err := deleteFiles(ctx, root.OpenSubdirectory(base.GetDirectory()), func(name string) bool {
		return name == manifestName || name == archive.IDName || strings.HasPrefix(strings.TrimPrefix(name, "."), archive.PartPrefix)
	})
	if err != nil {
		return err
	}
	return root.Delete(ctx, base.GetDirectory()+recordSuffix)
}

func deleteFiles(ctx context.Context, directory objectstore.Root, isSelected func(name string) bool) error {
	names, err := directory.List(ctx)
	for _, name := range names {
		if err == nil && isSelected(name) {
			err = directory.Delete(ctx, name)
		}
	}
	return err
}
