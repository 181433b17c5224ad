package changelog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Each segment and head repeats the names of its shard's inexact markers, so a marker is known while any later part of its
// timeline exists. Only the latest copy counts, because an earlier one may be open although pruning has deleted its end.

// markersKey, in storage.MetadataSlot, holds the names of a segment's markers, separated by spaces.
const markersKey = "inexact_markers"

// maxUnreadableSegments bounds the failed reads of one span, all of whose segments may be in a cold storage class.
const maxUnreadableSegments = 8

// SetInexactMarkers follows Reset.
func (b *SegmentBuilder) SetInexactMarkers(markers []InexactMarker) {
	for _, marker := range markers {
		b.markerNames = append(b.markerNames, marker.formatName())
	}
}

// embedMarkers follows the last entry of a segment.
func (b *SegmentBuilder) embedMarkers() {
	if len(b.markerNames) > 0 {
		put := effects.AppendPut(nil, storage.MetadataSlot, []byte(markersKey), []byte(strings.Join(b.markerNames, " ")))
		b.addChange(b.segment.End, effects.Group{Slot: storage.MetadataSlot, Effects: put})
	}
}

// listEmbeddedMarkers returns the names in the latest intact file of each timeline.
func (r *Reader) listEmbeddedMarkers(ctx context.Context) (names []string, _ error) {
	spansByTimeline := map[api.SpanID][]api.SpanID{}
	var timelines []api.SpanID
	for _, span := range r.listedSpans {
		timeline := api.SpanID{Shard: span.Shard, Start: span.Timeline}
		if spansByTimeline[timeline] == nil {
			timelines = append(timelines, timeline)
		}
		spansByTimeline[timeline] = append(spansByTimeline[timeline], span.SpanID)
	}
	var mutex sync.Mutex
	err := runConcurrently(ctx, timelines, func(ctx context.Context, timeline api.SpanID) error {
		for _, id := range slices.Backward(spansByTimeline[timeline]) {
			if found, isFound := r.readLatestMarkers(ctx, id); isFound {
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, found...)
				break
			}
		}
		return nil
	})
	return names, err
}

// readLatestMarkers returns those of the head or the last intact segment of a span, whichever ends later.
// It skips an unreadable file like a damaged one, because most restores do not need it, and markerDirectories have its markers too.
func (r *Reader) readLatestMarkers(ctx context.Context, id api.SpanID) (names []string, isFound bool) {
	idle, _ := r.readHead(ctx, id)
	hours, _ := r.listHours(ctx, id)
	unreadableCount := 0
	for _, hour := range slices.Backward(hours) {
		segments, _ := r.listSegments(ctx, id, hour)
		for _, segment := range slices.Backward(segments) {
			if segment.End <= idle.End || unreadableCount == maxUnreadableSegments {
				return idle.MarkerNames, idle.End != 0
			}
			names, err := readSegmentMarkers(ctx, r.root, id, segment)
			if err == nil {
				return names, true
			} else if !errors.Is(err, errDamaged) && !errors.Is(err, ErrIncomplete) {
				unreadableCount++
			}
		}
	}
	return idle.MarkerNames, idle.End != 0
}

func readSegmentMarkers(ctx context.Context, store objectstore.Store, id api.SpanID, segment api.Segment) (names []string, _ error) {
	ranges := []api.LogRange{{Span: id, After: segment.Start, Through: segment.End, Segments: []api.Segment{segment}}}
	err := ReadChanges(ctx, store, ranges, &Filter{HasCatalog: true}, func(change Change) error {
		for put := range change.Effects.IterateOperations() {
			if string(put.Key) == markersKey {
				names = strings.Fields(string(put.Value))
			}
		}
		return nil
	})
	return names, err
}
