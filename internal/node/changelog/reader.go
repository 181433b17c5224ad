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
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const maxConcurrentRequests = 16

// Reader knows which slots an archive covers at which times. Only Refresh changes it, and that leaves a copy of it unchanged.
type Reader struct {
	// AllowsInexactTimes makes the times restorable at which wrong clocks have parted the timestamps from real time.
	AllowsInexactTimes bool
	// DamagedBases are names from a DamagedBaseError, which Refresh treats as lost.
	DamagedBases []string

	root objectstore.Root
	// spansByName and basesByName cache the immutable records.
	spansByName map[string]*api.Span
	basesByName map[string]*baseSummary
	listedSpans []listedSpan
	// horizon is the time before which pruning may have deleted data.
	horizon hlc.Timestamp
	history
}

// baseSummary is a Base whose slots share their memory with those of the shard's other bases.
type baseSummary struct {
	shard               api.ShardID
	timeline, timestamp hlc.Timestamp
	slots               unique.Handle[slot.Set]
	fileCount           int
}

func summarizeBase(base *Base) *baseSummary {
	return &baseSummary{base.Shard, base.Timeline, base.Timestamp, unique.Make(base.Slots), base.FileCount}
}

func (b *baseSummary) getName() string { return formatName(b.timestamp, b.shard) }

// NewReader returns a reader that knows nothing until Refresh.
func NewReader(root objectstore.Root) *Reader { return &Reader{root: root} }

// Refresh reads the spans and bases that have been added, and the end of each open span.
// It assumes that their files exist; see AuditFiles.
func (r *Reader) Refresh(ctx context.Context) error {
	return r.RefreshShards(ctx, func(api.ShardID) bool { return true })
}

// listRecords returns the names in directory that belong to the selected shards.
func (r *Reader) listRecords(ctx context.Context, directory string, isSelected func(api.ShardID) bool) ([]string, error) {
	names, err := r.root.OpenSubdirectory(directory).List(ctx)
	return slices.DeleteFunc(names, func(name string) bool {
		var id api.SpanID
		_, err := fmt.Sscanf(name, "%d-%d", &id.Start, &id.Shard)
		return err != nil || !isSelected(id.Shard)
	}), err
}

// RefreshShards is Refresh for a reader that ignores the other shards.
func (r *Reader) RefreshShards(ctx context.Context, isSelected func(api.ShardID) bool) (err error) {
	spanNames, err := r.listRecords(ctx, spanDirectory, isSelected)
	if err != nil {
		return err
	}
	baseNames, err := r.listRecords(ctx, baseDirectory, isSelected)
	if err != nil {
		return err
	}
	r.spansByName, err = loadRecords(ctx, spanNames, r.spansByName, func(ctx context.Context, name string) (*api.Span, error) {
		span := &api.Span{}
		return span, readRecord(ctx, r.root, path.Join(spanDirectory, name), span)
	})
	if err != nil {
		return err
	}
	r.basesByName, err = loadRecords(ctx, baseNames, r.basesByName, func(ctx context.Context, name string) (*baseSummary, error) {
		var base Base
		err := readRecord(ctx, r.root, path.Join(baseDirectory, name), &base)
		return summarizeBase(&base), err
	})
	if err != nil {
		return err
	}
	r.listedSpans, err = r.findSpanEnds(ctx, spanNames)
	if err != nil {
		return err
	}
	if r.inexactMarkers, err = r.listInexactMarkers(ctx); err != nil {
		return err
	}
	return r.ExcludeLosses(ctx, nil)
}

// loadRecords skips a record that is damaged or has just been pruned. The times that need it are then not restorable.
func loadRecords[Record any](
	ctx context.Context, names []string, cached map[string]*Record, read func(context.Context, string) (*Record, error),
) (map[string]*Record, error) {
	records, missing := map[string]*Record{}, []string{}
	for _, name := range names {
		if record := cached[name]; record != nil {
			records[name] = record
		} else if isRecordName(name) {
			missing = append(missing, name)
		}
	}
	var mutex sync.Mutex
	return records, runConcurrently(ctx, missing, func(ctx context.Context, name string) error {
		record, err := read(ctx, name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
			return nil
		} else if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			records[name] = record
		}
		return err
	})
}

func runConcurrently[Input any](ctx context.Context, inputs []Input, run func(context.Context, Input) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, input := range inputs {
		if groupContext.Err() == nil {
			group.Go(func() error { return run(groupContext, input) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// findSpanEnds takes the listing of spanDirectory.
func (r *Reader) findSpanEnds(ctx context.Context, names []string) ([]listedSpan, error) {
	ends := map[api.SpanID]hlc.Timestamp{}
	for _, name := range names {
		if id, end, isMarker := parseEndMarker(name); isMarker {
			ends[id] = end
		}
	}
	var open []*listedSpan
	spans := make([]listedSpan, len(r.spansByName))
	for i, name := range slices.Sorted(maps.Keys(r.spansByName)) {
		span := &spans[i]
		span.Span = r.spansByName[name]
		span.end, span.hasEnded = ends[span.SpanID]
		if !span.hasEnded {
			open = append(open, span)
		}
	}
	return spans, runConcurrently(ctx, open, r.findOpenEnd)
}

// findOpenEnd sets span.end to the highest timestamp that the archive has of it.
func (r *Reader) findOpenEnd(ctx context.Context, span *listedSpan) error {
	idle, err := r.readHead(ctx, span.SpanID)
	if err != nil {
		return err
	}
	span.end = max(span.Start, idle.End)
	hours, err := r.listHours(ctx, span.SpanID)
	var segments []api.Segment
	for ; err == nil && len(hours) > 0 && len(segments) == 0; hours = hours[:len(hours)-1] {
		segments, err = r.listSegments(ctx, span.SpanID, hours[len(hours)-1])
	}
	for _, segment := range segments {
		span.end = max(span.end, segment.End)
	}
	return err
}

// FindSpanEnd returns the highest timestamp that root has of a span, or its start. It is that of an entry of the span's log.
func FindSpanEnd(ctx context.Context, root objectstore.Root, span *api.Span) (hlc.Timestamp, error) {
	listed := &listedSpan{Span: span}
	err := NewReader(root).findOpenEnd(ctx, listed)
	return listed.end, err
}

// FindShardEnd returns the highest timestamp that root has of any span of shard, or 0.
func FindShardEnd(ctx context.Context, root objectstore.Root, shard api.ShardID) (end hlc.Timestamp, _ error) {
	reader := NewReader(root)
	err := reader.RefreshShards(ctx, func(id api.ShardID) bool { return id == shard })
	for _, span := range reader.listedSpans {
		end = max(end, span.end)
	}
	return end, err
}

// readHead returns the zero value for a head that is absent or damaged.
func (r *Reader) readHead(ctx context.Context, id api.SpanID) (idle head, _ error) {
	err := readOptionalRecord(ctx, r.root, path.Join(formatLogPath(id), headName), &idle)
	if errors.Is(err, errDamaged) {
		return head{}, nil
	}
	return idle, err
}

// listHours returns the sorted directories of a span's segments.
func (r *Reader) listHours(ctx context.Context, id api.SpanID) ([]string, error) {
	names, err := r.root.OpenSubdirectory(formatLogPath(id)).List(ctx)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, "/") }), err
}

// listSegments orders the segments by their ends.
func (r *Reader) listSegments(ctx context.Context, id api.SpanID, hour string) (segments []api.Segment, _ error) {
	names, err := r.root.OpenSubdirectory(path.Join(formatLogPath(id), hour)).List(ctx)
	for _, name := range names {
		if segment, isSegment := parseSegmentName(name); isSegment {
			segments = append(segments, segment)
		}
	}
	slices.SortFunc(segments, func(a, b api.Segment) int { return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Start, b.Start)) })
	return segments, err
}

// listRefusedIntervals returns the covered times of slots that only AllowsInexactTimes admits.
func (r *Reader) listRefusedIntervals(slots slot.Set) []interval {
	if r.AllowsInexactTimes {
		return nil
	}
	return r.listInexactIntervals(slots)
}

// GetCoverage returns the times, in ascending order, at which the archive covers all of slots.
func (r *Reader) GetCoverage(slots slot.Set) api.ArchiveCoverage {
	coverage, refused := r.computeCoverage(slots, r.horizon), r.listRefusedIntervals(slots)
	coverage.Restorable = subtractIntervals(coverage.Restorable, refused)
	for _, inexact := range refused {
		if inexact.last >= r.horizon {
			coverage.Inexact = append(coverage.Inexact, api.TimeRange{First: inexact.first.ToTime(), Last: inexact.last.ToTime()})
		}
	}
	return coverage
}
