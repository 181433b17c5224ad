package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ErrIncomplete is wrapped by the error for a missing file.
var ErrIncomplete = errors.New("the archive is incomplete")

// DamagedBaseError names a base that an earlier one may replace; see Reader.DamagedBases.
type DamagedBaseError struct {
	error
	Name      string
	Timestamp hlc.Timestamp
}

func (e *DamagedBaseError) Unwrap() error { return e.error }

// wrapBaseDamage also wraps the error for a missing file, which no listing shows in a base of release 0.5.0. It returns any other result unchanged.
func wrapBaseDamage(name string, err error) error {
	if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	damage := &DamagedBaseError{error: err, Name: name}
	_, _ = fmt.Sscanf(name, "%d-", &damage.Timestamp) // formatName has made it.
	return damage
}

// FindLosses lists all files of the shards for which isSelected is true, and returns what is missing, also because of pruning.
func (r *Reader) FindLosses(ctx context.Context, isSelected func(api.ShardID) bool) (losses []api.ArchiveLoss, _ error) {
	var mutex sync.Mutex
	addLoss := func(loss api.ArchiveLoss) {
		mutex.Lock()
		defer mutex.Unlock()
		losses = append(losses, loss)
	}
	spans := slices.DeleteFunc(slices.Clone(r.listedSpans), func(span listedSpan) bool { return !isSelected(span.Shard) })
	err := runConcurrently(ctx, spans, func(ctx context.Context, span listedSpan) error {
		log, err := r.listWholeLog(ctx, span)
		for _, loss := range log.findMissingRanges() {
			addLoss(loss)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	bases := slices.DeleteFunc(slices.Collect(maps.Values(r.basesByName)), func(base *baseSummary) bool { return !isSelected(base.shard) })
	lostBases, err := r.findIncompleteBases(ctx, bases)
	losses = append(losses, lostBases...)
	slices.SortFunc(losses, func(a, b api.ArchiveLoss) int {
		return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Base, b.Base))
	})
	return losses, err
}

func (r *Reader) findIncompleteBases(ctx context.Context, bases []*baseSummary) (losses []api.ArchiveLoss, _ error) {
	var mutex sync.Mutex
	err := runConcurrently(ctx, bases, func(ctx context.Context, base *baseSummary) error {
		err := r.checkBaseFiles(ctx, base)
		if !errors.Is(err, ErrIncomplete) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		losses = append(losses, api.ArchiveLoss{Base: base.getName()})
		return nil
	})
	return losses, err
}

// listWholeLog is listLog for all hours of span, which it lists concurrently.
func (r *Reader) listWholeLog(ctx context.Context, span listedSpan) (log *spanLog, err error) {
	log = &spanLog{needed: api.LogRange{Span: span.SpanID, After: span.Start, Through: span.end}}
	if log.idle, err = r.readHead(ctx, span.SpanID); err != nil {
		return log, err
	}
	hours, err := r.listHours(ctx, span.SpanID)
	var mutex sync.Mutex
	return log, cmp.Or(err, runConcurrently(ctx, hours, func(ctx context.Context, hour string) error {
		segments, err := r.listSegments(ctx, span.SpanID, hour)
		mutex.Lock()
		defer mutex.Unlock()
		log.segments = append(log.segments, segments...)
		return err
	}))
}

// findMissingRanges returns the parts of l.needed that neither a segment nor the head covers.
func (l *spanLog) findMissingRanges() (losses []api.ArchiveLoss) {
	segments := append(slices.Clone(l.segments), api.Segment{Start: l.idle.Start, End: l.idle.End}, api.Segment{Start: l.needed.Through})
	slices.SortFunc(segments, func(a, b api.Segment) int { return cmp.Compare(a.Start, b.Start) })
	covered := l.needed.After
	for _, segment := range segments {
		if covered < segment.Start && segment.Start <= l.needed.Through {
			losses = append(losses, api.ArchiveLoss{Span: l.needed.Span, After: covered, Through: segment.Start})
		}
		covered = max(covered, segment.Start, segment.End)
	}
	return losses
}

func countBaseFiles(ctx context.Context, directory objectstore.Root) (count int, _ error) {
	names, err := directory.List(ctx)
	for _, name := range names {
		if name == manifestName || strings.HasPrefix(name, archive.PartPrefix) {
			count++
		}
	}
	return count, err
}

func (r *Reader) checkBaseFiles(ctx context.Context, base *baseSummary) error {
	directory := path.Join(baseDirectory, base.getName())
	count, err := countBaseFiles(ctx, r.root.OpenSubdirectory(directory))
	if expected := max(base.fileCount, 1); err == nil && count < expected {
		return fmt.Errorf("%w: directory %s has %d of its %d files", ErrIncomplete, directory, count, expected)
	}
	return err
}

// ExcludeLosses takes results of FindLosses, and makes the times that need them unrestorable until the next Refresh.
func (r *Reader) ExcludeLosses(ctx context.Context, losses []api.ArchiveLoss) (err error) {
	losses = slices.Clone(losses)
	for _, name := range r.DamagedBases {
		losses = append(losses, api.ArchiveLoss{Base: name})
	}
	r.spans = linkHistory(r.listedSpans, slices.Collect(maps.Values(r.basesByName)), losses).spans
	// Pruning writes the horizon first, so this one explains all that the listings lack because of it.
	r.horizon, err = readHorizon(ctx, r.root)
	return err
}

// AuditFiles excludes the losses of all shards.
func (r *Reader) AuditFiles(ctx context.Context) error {
	losses, err := r.FindLosses(ctx, func(api.ShardID) bool { return true })
	if err != nil {
		return err
	}
	return r.ExcludeLosses(ctx, losses)
}

// FindBrokenSlots returns the slots that have a base according to progress, but that no later segment can make restorable.
func (r *Reader) FindBrokenSlots(progress *api.ArchiveProgress, losses []api.ArchiveLoss) slot.Set {
	_, broken := r.findChains(max(progress.SegmentEnd, progress.Span.Start+1), progress.Span.Slots.Subtract(progress.PendingSlots))
	for _, base := range r.basesByName {
		if base.timeline == progress.Span.Timeline && base.timestamp > progress.SegmentEnd && !slices.Contains(losses, api.ArchiveLoss{Base: base.getName()}) {
			broken = broken.Subtract(base.slots.Value())
		}
	}
	return broken
}
