package changelog

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// history links the spans of all shards by their slots. It has no I/O.
type history struct {
	// spans are ordered by their starts, so each follows its predecessors.
	spans          []*linkedSpan
	inexactMarkers []InexactMarker
}

type linkedSpan struct {
	*api.Span
	// end is the last archived timestamp. It is final if hasEnded.
	end      hlc.Timestamp
	hasEnded bool
	// bases are ordered by their timestamps.
	bases []*baseSummary
	links []spanLink
	// restorable are the slots that have a base in this span or in their predecessors, and no successor yet.
	restorable slot.Set
}

// spanLink says that slots are restorable at the end of predecessor, and did not change until the start of the linked span.
type spanLink struct {
	predecessor *linkedSpan
	slots       slot.Set
}

func linkHistory(spans []*linkedSpan, bases []*baseSummary) history {
	slices.SortFunc(spans, func(a, b *linkedSpan) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Shard, b.Shard))
	})
	attachBases(spans, bases)
	spansByEnd := map[hlc.Timestamp][]*linkedSpan{}
	for _, span := range spans {
		span.linkSlots(span.Kept, spansByEnd[span.Start])
		span.linkSlots(span.Imported, spansByEnd[span.HandoffTimestamp])
		for _, base := range span.bases {
			span.restorable = span.restorable.Union(base.slots.Value())
		}
		if span.hasEnded {
			spansByEnd[span.end] = append(spansByEnd[span.end], span)
		}
	}
	return history{spans: spans}
}

// attachBases skips a base whose entry the archive does not have yet.
func attachBases(spans []*linkedSpan, bases []*baseSummary) {
	spansByTimeline := map[api.SpanID][]*linkedSpan{}
	for _, span := range spans {
		timeline := api.SpanID{Shard: span.Shard, Start: span.Timeline}
		spansByTimeline[timeline] = append(spansByTimeline[timeline], span)
	}
	slices.SortFunc(bases, func(a, b *baseSummary) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for _, base := range bases {
		timeline := spansByTimeline[api.SpanID{Shard: base.shard, Start: base.timeline}]
		count := sort.Search(len(timeline), func(i int) bool { return timeline[i].Start > base.timestamp })
		if count > 0 && base.timestamp <= timeline[count-1].end {
			timeline[count-1].bases = append(timeline[count-1].bases, base)
		}
	}
}

// linkSlots gives each slot of a predecessor one successor. After a forced recovery, a destination may activate an import
// a second time, and the slots may have had other contents in between.
func (s *linkedSpan) linkSlots(slots slot.Set, predecessors []*linkedSpan) {
	for _, predecessor := range predecessors {
		if linked := slots.Intersect(predecessor.restorable); !linked.IsEmpty() {
			s.links = append(s.links, spanLink{predecessor, linked})
			s.restorable, predecessor.restorable = s.restorable.Union(linked), predecessor.restorable.Subtract(linked)
		}
	}
}

// interval includes both of its ends.
type interval struct{ first, last hlc.Timestamp }

func (h history) listCoveredIntervals(slots slot.Set) (intervals []interval) {
	// countChanges holds the change of the number of covered slots at each timestamp.
	countChanges := map[hlc.Timestamp]int{}
	for _, span := range h.spans {
		uncovered := slots
		coverSlots := func(added slot.Set, first hlc.Timestamp) {
			count := added.Intersect(uncovered).Len()
			uncovered = uncovered.Subtract(added)
			countChanges[first] += count
			countChanges[span.end+1] -= count
		}
		for _, link := range span.links {
			coverSlots(link.slots, link.predecessor.end+1)
		}
		for _, base := range span.bases {
			coverSlots(base.slots.Value(), base.timestamp)
		}
	}
	missingCount := slots.Len()
	for _, timestamp := range slices.Sorted(maps.Keys(countChanges)) {
		wasCovered := missingCount <= 0
		missingCount -= countChanges[timestamp]
		if isCovered := missingCount <= 0; isCovered && !wasCovered {
			intervals = append(intervals, interval{first: timestamp})
		} else if wasCovered && !isCovered {
			intervals[len(intervals)-1].last = timestamp - 1
		}
	}
	return intervals
}

// chain leads slots from a base to some time. Its ranges are in commit order, and have no segments yet.
type chain struct {
	slots  slot.Set
	base   *baseSummary
	ranges []api.LogRange
}

// findChains returns the shortest chains to timestamp, and the slots that have none.
func (h history) findChains(timestamp hlc.Timestamp, slots slot.Set) (chains []chain, uncovered slot.Set) {
	uncovered = slots
	// walkBack takes the ranges that follow span, the latest first.
	var walkBack func(span *linkedSpan, slots slot.Set, through hlc.Timestamp, later []api.LogRange)
	walkBack = func(span *linkedSpan, slots slot.Set, through hlc.Timestamp, later []api.LogRange) {
		for _, base := range slices.Backward(span.bases) {
			if found := slots.Intersect(uncovered).Intersect(base.slots.Value()); base.timestamp <= through && !found.IsEmpty() {
				ranges := append(slices.Clone(later), api.LogRange{Span: span.SpanID, After: base.timestamp, Through: through})
				slices.Reverse(ranges)
				chains, uncovered = append(chains, chain{found, base, ranges}), uncovered.Subtract(found)
			}
		}
		if through > span.Start {
			later = append(later, api.LogRange{Span: span.SpanID, After: span.Start, Through: through})
		}
		for _, link := range span.links {
			if linked := slots.Intersect(uncovered).Intersect(link.slots); link.predecessor.end < through && !linked.IsEmpty() {
				walkBack(link.predecessor, linked, link.predecessor.end, later)
			}
		}
	}
	for _, span := range slices.Backward(h.spans) {
		if timestamp <= span.end {
			walkBack(span, span.Slots, timestamp, nil)
		}
	}
	return chains, uncovered
}
