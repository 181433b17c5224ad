package changelog

import (
	"cmp"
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

// listedSpan is a span as its files describe it.
type listedSpan struct {
	*api.Span
	// end is the last archived timestamp. It is final if hasEnded.
	end      hlc.Timestamp
	hasEnded bool
}

// linkedSpan is a span, or a part of it between missing segments.
type linkedSpan struct {
	listedSpan
	// first is the start of the span, or the end of the missing segments before this part.
	first hlc.Timestamp
	// bases are ordered by their timestamps.
	bases []*baseSummary
	links []spanLink
	// outdated slots have no history here, because a repair of the ownership has revoked this copy of them.
	outdated slot.Set
	// restorable are the slots that have a base in this span or in their predecessors, and no successor yet.
	restorable slot.Set
}

// spanLink says that slots are restorable at the end of predecessor, and did not change until the start of the linked span.
type spanLink struct {
	predecessor *linkedSpan
	slots       slot.Set
}

// linkHistory takes the losses of a span in ascending order.
func linkHistory(listed []listedSpan, bases []*baseSummary, losses []api.ArchiveLoss) history {
	lossesBySpan, isBaseLost := map[api.SpanID][]api.ArchiveLoss{}, map[string]bool{}
	for _, loss := range losses {
		lossesBySpan[loss.Span], isBaseLost[loss.Base] = append(lossesBySpan[loss.Span], loss), true
	}
	var spans []*linkedSpan
	for _, span := range listed {
		spans = append(spans, splitSpan(span, lossesBySpan[span.SpanID])...)
	}
	slices.SortStableFunc(spans, func(a, b *linkedSpan) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Shard, b.Shard))
	})
	markOutdatedSlots(spans)
	attachBases(spans, slices.DeleteFunc(bases, func(base *baseSummary) bool { return isBaseLost[base.getName()] }))
	spansByEnd := map[hlc.Timestamp][]*linkedSpan{}
	for _, span := range spans {
		if span.first == span.Start {
			span.linkSlots(span.Kept, spansByEnd[span.Start])
			span.linkSlots(span.Imported.Subtract(span.outdated), spansByEnd[span.HandoffTimestamp])
		}
		for _, base := range span.bases {
			span.restorable = span.restorable.Union(base.slots.Value().Subtract(span.outdated))
		}
		if span.hasEnded {
			spansByEnd[span.end] = append(spansByEnd[span.end], span)
		}
	}
	return history{spans: spans}
}

func splitSpan(span listedSpan, losses []api.ArchiveLoss) (parts []*linkedSpan) {
	first := span.Start
	for _, loss := range losses {
		if loss.Through <= span.end {
			parts, first = append(parts, &linkedSpan{listedSpan: listedSpan{Span: span.Span, end: loss.After}, first: first}), loss.Through
		}
	}
	return append(parts, &linkedSpan{listedSpan: span, first: first})
}

// markOutdatedSlots follows each revoked slot back to its import or to the start of its timeline.
func markOutdatedSlots(spans []*linkedSpan) {
	later := map[api.SpanID]*linkedSpan{}
	for _, span := range slices.Backward(spans) {
		timeline := api.SpanID{Shard: span.Shard, Start: span.Timeline}
		if next := later[timeline]; next != nil && next.Span == span.Span {
			span.outdated = next.outdated
		} else if next != nil {
			span.outdated = next.outdated.Intersect(next.Kept).Union(next.Revoked)
		}
		later[timeline] = span
	}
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
		count := sort.Search(len(timeline), func(i int) bool { return timeline[i].first > base.timestamp })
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

// GetContinuableSlots returns the slots that are restorable at the end of the last span of shard, and have no later owner.
func (h history) GetContinuableSlots(shard api.ShardID) slot.Set {
	for _, span := range slices.Backward(h.spans) {
		if span.Shard == shard {
			return span.restorable
		}
	}
	return slot.Set{}
}

// coverageChange starts or ends the restorable times of slots in one span.
type coverageChange struct {
	timestamp hlc.Timestamp
	slots     []slot.Range
	delta     int
}

func (h history) listCoverageChanges(slots slot.Set) (changes []coverageChange) {
	for _, span := range h.spans {
		uncovered := slots.Subtract(span.outdated)
		coverSlots := func(added slot.Set, first hlc.Timestamp) {
			if ranges := added.Intersect(uncovered).ListRanges(); len(ranges) > 0 {
				changes = append(changes, coverageChange{first, ranges, 1}, coverageChange{span.end + 1, ranges, -1})
			}
			uncovered = uncovered.Subtract(added)
		}
		for _, link := range span.links {
			coverSlots(link.slots, link.predecessor.end+1)
		}
		for _, base := range span.bases {
			coverSlots(base.slots.Value(), base.timestamp)
		}
	}
	slices.SortFunc(changes, func(a, b coverageChange) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return changes
}

// computeCoverage is the one definition of a restorable time from horizon on: each of slots has exactly one history at it.
func (h history) computeCoverage(slots slot.Set, horizon hlc.Timestamp) (coverage api.ArchiveCoverage) {
	changes, historyCounts, unrestorable := h.listCoverageChanges(slots), make([]int, slot.Count), slots
	var forked slot.Set
	var gap api.ArchiveGap
	for i, change := range changes {
		for _, r := range change.slots {
			for id := r.First; id <= r.Last; id++ {
				historyCounts[id] += change.delta
				setMembership(&unrestorable, id, historyCounts[id] != 1)
				setMembership(&forked, id, historyCounts[id] > 1)
			}
		}
		if i+1 == len(changes) || changes[i+1].timestamp <= max(change.timestamp, horizon) {
			continue
		}
		times, count := api.TimeRange{First: max(change.timestamp, horizon).ToTime(), Last: (changes[i+1].timestamp - 1).ToTime()}, len(coverage.Restorable)
		switch {
		case !unrestorable.IsEmpty():
			gap = api.ArchiveGap{
				TimeRange: api.TimeRange{First: cmp.Or(gap.First, times.First), Last: times.Last},
				Slots:     gap.Slots.Union(unrestorable), IsFork: gap.IsFork || !forked.IsEmpty(),
			}
			continue
		case count == 0:
			coverage.Restorable = []api.TimeRange{times}
		case gap.Slots.IsEmpty():
			coverage.Restorable[count-1].Last = times.Last
		default:
			coverage.Restorable, coverage.Gaps = append(coverage.Restorable, times), append(coverage.Gaps, gap)
		}
		gap = api.ArchiveGap{}
	}
	return coverage
}

func setMembership(set *slot.Set, id slot.ID, isMember bool) {
	if isMember {
		set.Add(id)
	} else {
		set.Remove(id)
	}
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
			if found := slots.Intersect(uncovered).Intersect(base.slots.Value()).Subtract(span.outdated); base.timestamp <= through && !found.IsEmpty() {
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
		if timestamp <= span.end { // A part that starts later has neither a base nor a link before timestamp.
			walkBack(span, span.Slots, timestamp, nil)
		}
	}
	return chains, uncovered
}
