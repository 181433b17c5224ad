package changelog

import (
	"cmp"
	"context"
	"errors"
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

	root objectstore.Root
	// spansByName and basesByName cache the immutable records.
	spansByName map[string]*api.Span
	basesByName map[string]*baseSummary
	// horizon is the time before which pruning may have deleted data.
	horizon hlc.Timestamp
	history
}

// baseSummary is a Base whose slots share their memory with those of the shard's other bases.
type baseSummary struct {
	shard               api.ShardID
	timeline, timestamp hlc.Timestamp
	slots               unique.Handle[slot.Set]
}

func summarizeBase(base *Base) *baseSummary {
	return &baseSummary{base.Shard, base.Timeline, base.Timestamp, unique.Make(base.Slots)}
}

func (b *baseSummary) getName() string { return formatName(b.timestamp, b.shard) }

// NewReader returns a reader that knows nothing until Refresh.
func NewReader(root objectstore.Root) *Reader { return &Reader{root: root} }

// Refresh reads the spans and bases that have been added, and the end of each open span.
func (r *Reader) Refresh(ctx context.Context) (err error) {
	spanNames, err := r.root.OpenSubdirectory(spanDirectory).List(ctx)
	if err != nil {
		return err
	}
	baseNames, err := r.root.OpenSubdirectory(baseDirectory).List(ctx)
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
	spans, err := r.findSpanEnds(ctx, spanNames)
	if err != nil {
		return err
	}
	r.history = linkHistory(spans, slices.Collect(maps.Values(r.basesByName)))
	if r.inexactMarkers, err = r.listInexactMarkers(ctx); err != nil {
		return err
	}
	return readOptionalRecord(ctx, r.root, horizonName, &r.horizon)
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
func (r *Reader) findSpanEnds(ctx context.Context, names []string) (spans []*linkedSpan, _ error) {
	ends := map[api.SpanID]hlc.Timestamp{}
	for _, name := range names {
		if id, end, isMarker := parseEndMarker(name); isMarker {
			ends[id] = end
		}
	}
	var open []*linkedSpan
	for _, name := range slices.Sorted(maps.Keys(r.spansByName)) {
		span := &linkedSpan{Span: r.spansByName[name]}
		span.end, span.hasEnded = ends[span.SpanID]
		if !span.hasEnded {
			open = append(open, span)
		}
		spans = append(spans, span)
	}
	return spans, runConcurrently(ctx, open, r.findOpenEnd)
}

// findOpenEnd sets span.end to the highest timestamp that the archive has of it.
func (r *Reader) findOpenEnd(ctx context.Context, span *linkedSpan) error {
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

// ListRestorableTimes returns the times, in ascending order, at which the archive covers all of slots.
func (r *Reader) ListRestorableTimes(slots slot.Set) (ranges []api.TimeRange) {
	for _, covered := range subtractIntervals(r.listCoveredIntervals(slots), r.listRefusedIntervals(slots)) {
		if covered.last >= r.horizon {
			ranges = append(ranges, api.TimeRange{First: max(covered.first, r.horizon).ToTime(), Last: covered.last.ToTime()})
		}
	}
	return ranges
}
