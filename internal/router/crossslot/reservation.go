package crossslot

import (
	"context"
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

// isOnlyToken reports whether the part has no command besides the ONCE of the transaction. Its time then affects no other part.
func (p *part) isOnlyToken() bool { return p.isToken && len(p.commandIndexes) == 1 }

// checkValidity reports whether the parts have shared an instant. Otherwise the next attempts reserve their tags.
func (t *transaction) checkValidity(common twophase.Validity) (isValid bool) {
	t.needsReservation = t.needsReservation || common.IsEmpty()
	return !common.IsEmpty()
}

// reserveTags locks the tags of all parts if needsReservation is set, and selects a.atMillis, the time from which all are locked.
// Nothing can expire under the locks, so every part can then run at that time. The attempt calls release at its end.
func (a *attempt) reserveTags(ctx context.Context) (release func()) {
	if !a.needsReservation {
		return func() {}
	}
	reservation := a.newAttempt(false)
	reservation.id = a.id
	for _, target := range a.parts {
		if !target.isOnlyToken() {
			reservation.startPart(ctx, target, reservation.newStep(twophase.Reserve))
		}
	}
	// After a failure the parts run at their own times, and find its cause again.
	if reservation.awaitFirstRound(ctx) {
		firstMillis := int64(math.MaxInt64)
		for _, result := range reservation.results {
			firstMillis, a.atMillis = min(firstMillis, result.Validity.StartMillis), max(a.atMillis, result.Validity.StartMillis)
		}
		// No part runs ahead of its own clock, so the slowest clock must reach atMillis. The parts notice a cancellation.
		_ = clock.Sleep(ctx, min(time.Duration(a.atMillis-firstMillis)*time.Millisecond, twophase.ContendedTimeout, time.Until(a.Template.Deadline)/2))
	}
	return func() { reservation.releaseParts(twophase.Validate) }
}
