package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// replaysPerChain lets several jobs work on one base. Each of them reads the index of every segment.
	replaysPerChain = 4
	maxListedRanges = 4
)

// Plan is the state of some slots at one time. ReadPart reads its parts like those of a backup.
type Plan struct {
	// Parts have a Replay. Their sizes and key counts are those of the bases.
	Parts          []api.BackupPart
	ClusterVersion clusterversion.Version
	Catalog        catalog.Catalog
}

// UncoveredError refuses a time that is in a gap or outside the archive.
type UncoveredError struct {
	Timestamp hlc.Timestamp
	Slots     slot.Set
	// Restorable are the times of all requested slots.
	Restorable []api.TimeRange
	isFork     bool
}

func (e *UncoveredError) countEarlierRanges() (count int) {
	for count < len(e.Restorable) && e.Restorable[count].First.Before(e.Timestamp.ToTime()) {
		count++
	}
	return count
}

func (e *UncoveredError) Error() string {
	if len(e.Restorable) == 0 {
		return fmt.Sprintf("the archive has no complete base of slots %s yet", e.Slots)
	}
	count, position := e.countEarlierRanges(), "in a gap"
	if count == 0 {
		position = "before the start"
	} else if count == len(e.Restorable) {
		position = "after the end"
	} else if e.isFork {
		position = "in a fork, where two shards served the same slots after a forced recovery,"
	}
	var nearest []string
	for _, r := range e.Restorable[max(count-maxListedRanges/2, 0):min(count+maxListedRanges/2, len(e.Restorable))] {
		nearest = append(nearest, r.String())
	}
	return fmt.Sprintf("time %s is %s of the archive for slots %s; the nearest restorable times are %s",
		e.Timestamp, position, e.Slots, strings.Join(nearest, ", and "))
}

// spanLog is what the archive has of a span from some time on.
type spanLog struct {
	needed   api.LogRange
	segments []api.Segment
	idle     head
}

// PlanRestore returns the state of slots at timestamp, or an *UncoveredError. It lists only the files that it needs, unless
// that fails: an earlier base may replace an incomplete one, and a refusal names restorable times.
func (r *Reader) PlanRestore(ctx context.Context, timestamp hlc.Timestamp, slots slot.Set) (*Plan, error) {
	plan, err := r.planFromHistory(ctx, timestamp, slots)
	isIncomplete := errors.Is(err, ErrIncomplete)
	if _, isUncovered := errors.AsType[*UncoveredError](err); !isUncovered && !isIncomplete {
		return plan, err
	} else if err := r.AuditFiles(ctx); err != nil {
		return nil, err
	}
	plan, auditedErr := r.planFromHistory(ctx, timestamp, slots)
	if auditedErr != nil && isIncomplete {
		return nil, fmt.Errorf("%w; %w", err, auditedErr)
	}
	return plan, auditedErr
}

func (r *Reader) checkCoverage(timestamp hlc.Timestamp, slots, withoutChain slot.Set) error {
	coverage, toTime := r.GetCoverage(slots), timestamp.ToTime()
	containsTime := func(times api.TimeRange) bool { return !toTime.Before(times.First) && !toTime.After(times.Last) }
	if slices.ContainsFunc(coverage.Restorable, containsTime) {
		return nil
	}
	uncovered := &UncoveredError{Timestamp: timestamp, Slots: cmp.Or(withoutChain, slots), Restorable: coverage.Restorable}
	for _, gap := range coverage.Gaps {
		if gap.IsFork && containsTime(gap.TimeRange) {
			uncovered.Slots, uncovered.isFork = gap.Slots, true
		}
	}
	return uncovered
}

func (r *Reader) planFromHistory(ctx context.Context, timestamp hlc.Timestamp, slots slot.Set) (*Plan, error) {
	for _, inexact := range r.listRefusedIntervals(slots) {
		if inexact.first <= timestamp && timestamp <= inexact.last {
			return nil, fmt.Errorf("time %s is inexact: wrong or unconfirmed clocks have parted the commit timestamps from real time from %s to %s; "+
				"choose another time, or use --allow-inexact-time to restore by those timestamps", timestamp, inexact.first, inexact.last)
		}
	}
	chains, uncovered := r.findChains(timestamp, slots)
	if err := r.checkCoverage(timestamp, slots, uncovered); err != nil {
		return nil, err
	}
	logs, manifests := map[api.SpanID]*spanLog{}, map[string]*BaseManifest{}
	for _, c := range chains {
		manifests[c.base.getName()] = &BaseManifest{}
		for _, needed := range c.ranges {
			if log := logs[needed.Span]; log != nil {
				needed.After, needed.Through = min(needed.After, log.needed.After), max(needed.Through, log.needed.Through)
			}
			logs[needed.Span] = &spanLog{needed: needed}
		}
	}
	if err := runConcurrently(ctx, slices.Collect(maps.Values(logs)), r.listLog); err != nil {
		return nil, err
	}
	err := runConcurrently(ctx, slices.Sorted(maps.Keys(manifests)), func(ctx context.Context, name string) error {
		if err := r.checkBaseFiles(ctx, r.basesByName[name+recordSuffix]); err != nil {
			return err
		}
		return wrapBaseDamage(name, readRecord(ctx, r.root, path.Join(baseDirectory, name, manifestName), manifests[name]))
	})
	if err != nil {
		return nil, err
	}
	plan, ends := &Plan{}, map[api.ShardID]hlc.Timestamp{}
	for id, log := range logs {
		ends[id.Shard] = max(ends[id.Shard], log.needed.Through)
	}
	if plan.ClusterVersion, err = findLogVersion(ctx, r.root, ends); err != nil {
		return nil, err
	}
	for _, c := range chains {
		for i := range c.ranges {
			if err := logs[c.ranges[i].Span].selectSegments(&c.ranges[i]); err != nil {
				return nil, err
			}
		}
		if err := plan.addChain(c, manifests[c.base.getName()], timestamp); err != nil {
			return nil, err
		}
	}
	return plan, r.mergeCatalogChanges(ctx, plan)
}

// mergeCatalogChanges adds the changes of the catalog that follow the bases of plan.
func (r *Reader) mergeCatalogChanges(ctx context.Context, plan *Plan) error {
	var ranges []api.LogRange
	for _, part := range plan.Parts {
		if part.Slots.IsEmpty() {
			ranges = append(ranges, part.Replay.Ranges...)
		}
	}
	return ReadChanges(ctx, r.root, ranges, &Filter{HasCatalog: true}, func(change Change) (err error) {
		plan.Catalog, err = mergeCatalog(plan.Catalog, change)
		return err
	})
}

// listLog reads the head first, because a segment may replace it meanwhile.
func (r *Reader) listLog(ctx context.Context, log *spanLog) (err error) {
	log.idle, err = r.readHead(ctx, log.needed.Span)
	if err != nil {
		return err
	}
	hours, err := r.listHours(ctx, log.needed.Span)
	for _, hour := range hours {
		isComplete := hour > formatHour(log.needed.Through) && log.selectSegments(new(log.needed)) == nil
		if err == nil && !isComplete && hour >= formatHour(log.needed.After) {
			var segments []api.Segment
			segments, err = r.listSegments(ctx, log.needed.Span, hour)
			log.segments = append(log.segments, segments...)
		}
	}
	return err
}

// selectSegments sets r.Segments. It fails unless they and the head cover r.
func (l *spanLog) selectSegments(r *api.LogRange) error {
	covered := l.idle.skipIdleTime(r.After)
	for _, segment := range l.segments {
		if covered < r.Through && segment.Start <= covered && covered < segment.End {
			r.Segments, covered = append(r.Segments, segment), l.idle.skipIdleTime(segment.End)
		}
	}
	if covered < r.Through {
		return fmt.Errorf("%w: directory %s lacks the segment that follows time %s", ErrIncomplete, formatLogPath(r.Span), covered)
	}
	return nil
}

func (p *Plan) addChain(c chain, manifest *BaseManifest, timestamp hlc.Timestamp) error {
	p.ClusterVersion, p.Catalog = max(p.ClusterVersion, manifest.ClusterVersion), p.Catalog.Merge(manifest.Catalog)
	addPart := func(slots slot.Set, replay api.Replay) {
		part := api.BackupPart{Name: fmt.Sprintf("%s at %d", replay.Base, timestamp), Slots: slots, Shard: c.base.shard, Replay: &replay}
		for _, basePart := range replay.Parts {
			part.KeyCount, part.RecordBytes = part.KeyCount+basePart.KeyCount, part.RecordBytes+basePart.RecordBytes
		}
		p.Parts = append(p.Parts, part)
	}
	scripts, missing := api.Replay{Slots: c.slots, Base: c.base.getName()}, c.slots
	for _, part := range manifest.Parts {
		missing = missing.Subtract(part.Slots)
		if part.Slots.IsEmpty() {
			scripts.Parts = append(scripts.Parts, part)
		}
	}
	if !missing.IsEmpty() {
		return newDamageError(path.Join(baseDirectory, scripts.Base, manifestName), fmt.Errorf("slots %s are in no part", missing))
	}
	for _, r := range c.ranges {
		r.Segments = slices.DeleteFunc(slices.Clone(r.Segments), func(segment api.Segment) bool { return !segment.HasScripts })
		if len(r.Segments) > 0 {
			scripts.Ranges = append(scripts.Ranges, r)
		}
	}
	if len(scripts.Parts)+len(scripts.Ranges) > 0 {
		addPart(slot.Set{}, scripts)
	}
	for ids := range slices.Chunk(slices.Collect(c.slots.All()), (c.base.slots.Value().Len()+replaysPerChain-1)/replaysPerChain) {
		slots := slot.NewSet(ids...)
		parts := slices.DeleteFunc(slices.Clone(manifest.Parts), func(part api.BackupPart) bool { return !part.Slots.Overlaps(slots) })
		addPart(slots, api.Replay{Slots: slots, Base: scripts.Base, Parts: parts, Ranges: c.ranges})
	}
	return nil
}
