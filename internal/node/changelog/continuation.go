package changelog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxPageSegments bounds the time of one page that selects little.
	maxPageSegments = 32
	// maxSpanDelay is how long a removed shard tries to archive its last span.
	maxSpanDelay = time.Hour
)

var (
	// ErrGap is wrapped by the error for changes that the archive will never have.
	ErrGap = errors.New("the archive lacks the changes")
	// ErrNotArchived is wrapped by the error for changes that a later Refresh may find.
	ErrNotArchived = errors.New("the archive does not have the changes yet")
)

// getFirstTimestamp returns the timestamp after which span has every change of slot id. An imported slot has had none since
// its handoff, unless it was activated a second time after a forced recovery.
func getFirstTimestamp(span *api.Span, id slot.ID) hlc.Timestamp {
	if span.Imported.Contains(id) && span.Timeline <= span.HandoffTimestamp {
		return span.HandoffTimestamp
	}
	return span.Start
}

// ReadPage returns the next changes of the first slot of request, and of its other slots that are in the same span.
func (r *Reader) ReadPage(ctx context.Context, request api.LogPageRequest) (page api.LogPage, _ error) {
	span, err := r.findContinuation(&request)
	if err != nil {
		return page, err
	}
	through := max(request.After, span.Start)
	log := &spanLog{needed: api.LogRange{Span: span.SpanID, After: through, Through: min(span.end, through.AddDuration(time.Hour))}}
	if err := r.listLog(ctx, log); err != nil {
		return page, err
	}
	selected := log.needed
	incomplete := log.selectSegments(&selected)
	builder, filter := &PageBuilder{Request: &request}, &Filter{Slots: request.Slots, HasScripts: request.HasEffects, HasCatalog: request.HasEffects}
	through = log.idle.skipIdleTime(through)
	for _, segment := range selected.Segments[:min(len(selected.Segments), maxPageSegments)] {
		ranges := []api.LogRange{{Span: span.SpanID, After: through, Through: segment.End, Segments: []api.Segment{segment}}}
		err := ReadChanges(ctx, r.root, ranges, filter, func(change Change) error {
			builder.AddChange(change)
			return nil
		})
		if errors.Is(err, ErrIncomplete) || errors.Is(err, errDamaged) {
			return page, newGapError(&request, err.Error())
		} else if err != nil {
			return page, err
		}
		if through = log.idle.skipIdleTime(segment.End); builder.IsFull() {
			break
		}
	}
	if through == request.After {
		return page, newGapError(&request, fmt.Sprint(incomplete))
	}
	return builder.BuildPage(through), nil
}

func newGapError(request *api.LogPageRequest, cause string) error {
	return fmt.Errorf("%w of slots %.200s after %s: %s", ErrGap, request.Slots, request.After, cause)
}

// findContinuation returns the one span that has the changes directly after request.After, and narrows request.Slots to it.
func (r *Reader) findContinuation(request *api.LogPageRequest) (*linkedSpan, error) {
	if request.After < r.horizon {
		return nil, newGapError(request, fmt.Sprintf("the retention period starts at %s", r.horizon))
	}
	id, _ := request.Slots.FindNext(0)
	var covered slot.Set
	var current, previous, next *linkedSpan
	var currentSlots slot.Set
	for _, span := range r.spans {
		slots := span.Slots.Subtract(span.outdated)
		if slots.Contains(id) && getFirstTimestamp(span.Span, id) <= request.After {
			previous, next = span, nil
		} else if slots.Contains(id) && next == nil {
			next = span
		}
		if span.end <= request.After {
			continue
		}
		slots = slots.Intersect(SelectContinuedSlots(span.Span, request.After)).Intersect(request.Slots)
		if covered.Overlaps(slots) {
			return nil, newGapError(request, "two shards served the same slots after a forced recovery")
		} else if covered = covered.Union(slots); slots.Contains(id) {
			current, currentSlots = span, slots
		}
	}
	if current != nil {
		request.Slots = currentSlots
		return current, nil
	}
	request.Slots = request.Slots.Subtract(covered)
	switch {
	case previous != nil && r.mayContinue(id, previous, next):
		return nil, fmt.Errorf("%w, of slots %.200s after %s", ErrNotArchived, request.Slots, request.After)
	case next != nil:
		return nil, newGapError(request, fmt.Sprintf("it continues at %s", next.Start.AddDuration(time.Millisecond)))
	}
	return nil, newGapError(request, "it has no later changes yet")
}

// SelectContinuedSlots returns the slots of span whose first timestamp is at most after.
func SelectContinuedSlots(span *api.Span, after hlc.Timestamp) slot.Set {
	if span.Start <= after {
		return span.Slots
	} else if id, isFound := span.Imported.FindNext(0); isFound && getFirstTimestamp(span, id) <= after {
		return span.Imported
	}
	return slot.Set{}
}

// mayContinue reports whether a shard may still archive the changes of slot id between two of its spans. next may be nil.
func (r *Reader) mayContinue(id slot.ID, previous, next *linkedSpan) bool {
	if next != nil && getFirstTimestamp(next.Span, id) == next.Start {
		return false
	}
	for _, span := range r.spans {
		hasRestarted := span.Shard == previous.Shard && span.Timeline > previous.Timeline && !previous.hasEnded
		// The span in between is unknown, so any shard may have lost it.
		isOverdue := next != nil && (span.Timeline > next.HandoffTimestamp && previous.hasEnded || span.end > next.Start.AddDuration(maxSpanDelay))
		if hasRestarted || isOverdue {
			return false
		}
	}
	return true
}
