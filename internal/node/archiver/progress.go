package archiver

import (
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// minRenewalBytes of segments renew the bases of a shard that stores less.
const minRenewalBytes = 256 << 20

// progress holds the transitions of an api.ArchiveProgress, without I/O or a clock.
type progress struct{ api.ArchiveProgress }

func (p *progress) addSegment(result segmentResult) {
	p.Index, p.Timestamp, p.SegmentEnd = result.Through.Index, result.Through.Timestamp, result.SegmentEnd
	p.SegmentBytes += int64(result.ByteCount)
}

// startSpan follows the segment that ends at change, and returns the added slots. They need a base even if they continue a
// history, because this shard knows neither the age of their last one nor whether their source has had a gap since.
func (p *progress) startSpan(change *protocol.OwnershipChange) (added slot.Set) {
	added, removed := change.Slots.Subtract(p.Span.Slots), p.Span.Slots.Subtract(change.Slots)
	p.Span = api.Span{
		SpanID: api.SpanID{Shard: p.Span.Shard, Start: change.Timestamp}, Timeline: p.Span.Timeline,
		Slots: change.Slots, Kept: change.Slots.Subtract(added),
	}
	if change.IsRepair && p.Generation != 0 {
		p.Span.Revoked = removed
	}
	p.PendingSlots, p.UnprotectedSlots = p.PendingSlots.Intersect(change.Slots).Union(added), p.UnprotectedSlots.Intersect(change.Slots)
	// The log before a gap may have held an earlier activation of the same import, and writes after it.
	isHandoffBeforeGap := (p.Generation != 0 || p.GapCount > 0) && change.HandoffTimestamp < p.Span.Timeline
	if change.HandoffTimestamp != 0 && !isHandoffBeforeGap {
		p.Span.Imported, p.Span.HandoffTimestamp = added, change.HandoffTimestamp
	} else {
		p.UnprotectedSlots = p.UnprotectedSlots.Union(added)
	}
	return added
}

func (p *progress) addBase(slots slot.Set) {
	p.PendingSlots, p.UnprotectedSlots = p.PendingSlots.Subtract(slots), p.UnprotectedSlots.Subtract(slots)
}

// renewBasesIfDue bounds the log that a restore replays, by its duration and by the size of the shard's data.
func (p *progress) renewBasesIfDue(interval time.Duration, storedBytes int64) {
	// The golden ratio spreads any number of shards evenly over the last quarter of the interval.
	_, phase := math.Modf(float64(p.Span.Shard) * math.Phi)
	isOld := p.Timestamp.GetDurationSince(p.RenewedAt).Seconds() >= interval.Seconds()*(1-phase/4)
	if isOld || p.SegmentBytes >= max(storedBytes, minRenewalBytes) {
		p.PendingSlots, p.RenewedAt, p.SegmentBytes = p.Span.Slots, p.Timestamp, 0
	}
}

// chooseBaseSlots returns up to maxCount of candidates from first on, and wraps around. So every slot gets its
// turn even if the renewals are faster than the bases.
func chooseBaseSlots(candidates slot.Set, first slot.ID, maxCount int) (chosen slot.Set, next slot.ID) {
	for offset := slot.ID(0); offset < slot.Count && maxCount > 0; offset++ {
		if id := (first + offset) % slot.Count; candidates.Contains(id) {
			chosen.Add(id)
			next, maxCount = (id+1)%slot.Count, maxCount-1
		}
	}
	return chosen, next
}
