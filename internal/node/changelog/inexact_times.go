package changelog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	inexactDirectory    = "inexact"
	inexactMarkerFormat = "%d-%d.timeline-%d.from-%d-to-%d"
)

// markerDirectories each hold every marker. Without spanDirectory no time is restorable.
var markerDirectories = []string{spanDirectory, inexactDirectory}

// interval includes both of its ends.
type interval struct{ first, last hlc.Timestamp }

// InexactMarker names a file in each of markerDirectories. An open one applies up to the end of Timeline, unless a closed one has its Shard and ID.
type InexactMarker struct {
	hlc.InexactInterval
	Shard    api.ShardID
	Timeline hlc.Timestamp
}

func (m InexactMarker) formatName() string {
	return fmt.Sprintf(inexactMarkerFormat, m.ID, m.Shard, m.Timeline, m.First, m.Last)
}

func (m InexactMarker) isClosedBy(other InexactMarker) bool {
	return m.Last == 0 && other.Last != 0 && m.Shard == other.Shard && m.ID == other.ID
}

// WriteInexactMarker precedes each segment that has entries of the marker's interval.
func WriteInexactMarker(ctx context.Context, store objectstore.Store, marker InexactMarker) error {
	for _, directory := range markerDirectories {
		// Some programs skip or delete empty files.
		if err := store.Put(ctx, path.Join(directory, marker.formatName()), []byte("\n")); err != nil {
			return err
		}
	}
	return nil
}

// listInexactMarkers follows the search for the ends of the spans, so it has the markers of all their segments.
func (r *Reader) listInexactMarkers(ctx context.Context) (markers []InexactMarker, _ error) {
	var names []string
	for _, directory := range markerDirectories {
		listed, err := r.root.OpenSubdirectory(directory).List(ctx)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	embedded, err := r.listEmbeddedMarkers(ctx)
	if err != nil {
		return nil, err
	}
	names = append(names, embedded...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		var m InexactMarker
		if _, err := fmt.Sscanf(name, inexactMarkerFormat, &m.ID, &m.Shard, &m.Timeline, &m.First, &m.Last); err == nil && name == m.formatName() {
			markers = append(markers, m)
		}
	}
	return markers, nil
}

// deleteInexactMarkers deletes those that end before horizon, the open ones first.
func (r *Reader) deleteInexactMarkers(ctx context.Context, horizon hlc.Timestamp) error {
	expired := slices.DeleteFunc(slices.Clone(r.inexactMarkers), func(m InexactMarker) bool { return m.Last == 0 || m.Last >= horizon })
	open := slices.DeleteFunc(slices.Clone(r.inexactMarkers), func(m InexactMarker) bool { return !slices.ContainsFunc(expired, m.isClosedBy) })
	for _, marker := range append(open, expired...) {
		for _, directory := range markerDirectories {
			if err := r.root.Delete(ctx, path.Join(directory, marker.formatName())); err != nil {
				return err
			}
		}
	}
	return nil
}

// listInexactIntervals returns the disjoint intervals, in ascending order, in which the timestamps of some of slots are inexact.
func (h history) listInexactIntervals(slots slot.Set) (merged []interval) {
	var intervals []interval
	for _, marker := range h.inexactMarkers {
		if !slices.ContainsFunc(h.inexactMarkers, marker.isClosedBy) {
			isMarked := h.selectMarkedSpans(marker)
			for _, span := range h.spans {
				intervals = append(intervals, span.listMarkedIntervals(marker, isMarked, slots)...)
			}
		}
	}
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.first, b.first) })
	for _, next := range intervals {
		if count := len(merged); count > 0 && next.first <= merged[count-1].last+1 {
			merged[count-1].last = max(merged[count-1].last, next.last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// selectMarkedSpans returns a predicate for the spans to which marker applies. A timeline with entries of the interval has its own
// marker of that ID. Any other may hold entries that the shard has lost, and counts only if the interval covers times before its ID.
func (h history) selectMarkedSpans(marker InexactMarker) func(*linkedSpan) bool {
	hasMarker := map[hlc.Timestamp]bool{}
	for _, other := range h.inexactMarkers {
		if other.Shard == marker.Shard && other.ID == marker.ID {
			hasMarker[other.Timeline] = true
		}
	}
	return func(span *linkedSpan) bool {
		return span.Shard == marker.Shard && (marker.Last != 0 || span.Timeline <= marker.Timeline) && (hasMarker[span.Timeline] || marker.First < marker.ID)
	}
}

// listMarkedIntervals returns the times of the span that marker makes inexact for slots. They include those from a handoff to
// the start of the span, if the timestamp of either is inexact.
func (s *linkedSpan) listMarkedIntervals(marker InexactMarker, isMarked func(*linkedSpan) bool, slots slot.Set) (intervals []interval) {
	addInterval := func(first, last hlc.Timestamp) {
		if first <= last {
			intervals = append(intervals, interval{first, last})
		}
	}
	first, markerLast := s.first, cmp.Or(marker.Last, math.MaxInt64)
	for _, link := range s.links {
		if end := link.predecessor.end; link.slots.Overlaps(slots) {
			first = min(first, end+1)
			if isMarked(link.predecessor) && marker.First <= end && end <= markerLast {
				addInterval(end+1, s.Start)
			}
		}
	}
	if isMarked(s) && s.Slots.Subtract(s.outdated).Overlaps(slots) {
		addInterval(max(first, marker.First), min(s.end, markerLast))
	}
	return intervals
}

// subtractIntervals takes and returns disjoint times in ascending order.
func subtractIntervals(ranges []api.TimeRange, excluded []interval) (remaining []api.TimeRange) {
	for _, r := range ranges {
		first, last := hlc.ConvertTime(r.First), hlc.ConvertTime(r.Last)
		for _, e := range excluded {
			if e.first <= last && first <= e.last {
				if first < e.first {
					remaining = append(remaining, api.TimeRange{First: first.ToTime(), Last: (e.first - 1).ToTime()})
				}
				first = e.last + 1
			}
		}
		if first <= last {
			remaining = append(remaining, api.TimeRange{First: first.ToTime(), Last: r.Last})
		}
	}
	return remaining
}

// subtractExactDuration returns the time that precedes end by duration, without counting inexact times. So no step of the clocks shortens a period.
func (h history) subtractExactDuration(end hlc.Timestamp, duration time.Duration) hlc.Timestamp {
	start := end.AddDuration(-duration)
	for _, inexact := range slices.Backward(h.listInexactIntervals(slot.NewFullSet())) {
		if inexact.first < end && inexact.last > start {
			start -= min(min(inexact.last, end)-inexact.first, start)
		}
	}
	return start
}
