package capacity

import (
	"math"
	"slices"
	"time"
)

// Resource is something that a machine has a limited amount of.
type Resource int

// The resources. Their values are stored.
const (
	CPU Resource = iota
	Link
	Disk
	resourceCount
)

// String returns the name in reports and metrics.
func (r Resource) String() string { return [resourceCount]string{"cpu", "link", "disk"}[r] }

// Amounts has cores of CPU time, and bytes a second of the other resources.
type Amounts [resourceCount]float64

const (
	// A limit holds for minHoldTime after the last queue, doubled with each repetition up to maxRepetitionCount.
	minHoldTime        = 30 * time.Second
	maxRepetitionCount = 7
	// It then doubles every doublingTime, and ends after growthTime.
	doublingTime = 10 * time.Second
	growthTime   = 3 * doublingTime
	// retention is how long after its end a new limit counts as a repetition.
	retention = time.Hour
)

// Limit is the capacity that a queue has revealed. No counter tells that of a link or a disk. The zero value has ended.
type Limit struct {
	Capacity float64 `json:"capacity,omitempty"`
	// QueuedAt is the last time at which the queue was seen.
	QueuedAt        time.Time `json:"queued_at,omitzero"`
	RepetitionCount int       `json:"repetition_count,omitempty"`
}

// Limits are those of one machine.
type Limits [resourceCount]Limit

// IsActive reports whether any of the limits has not ended.
func (l Limits) IsActive(now time.Time) bool {
	return slices.ContainsFunc(l[:], func(limit Limit) bool { return limit.IsActive(now) })
}

// GetHoldTime returns the time from QueuedAt until the limit grows.
func (l Limit) GetHoldTime() time.Duration { return minHoldTime << l.RepetitionCount }

// IsActive reports whether the limit has not ended.
func (l Limit) IsActive(now time.Time) bool { return now.Sub(l.QueuedAt) < l.GetHoldTime()+growthTime }

func (l Limit) isForgotten(now time.Time) bool { return !l.IsActive(now.Add(-retention)) }

func (l Limit) computeCapacity(now time.Time) float64 {
	if !l.IsActive(now) {
		return math.Inf(1)
	}
	return l.Capacity * math.Exp2(max(now.Sub(l.QueuedAt)-l.GetHoldTime(), 0).Seconds()/doublingTime.Seconds())
}

// recordQueue returns the limit of a resource that has just shown capacity.
func (l Limit) recordQueue(capacity float64, now time.Time) Limit {
	if l.isForgotten(now) {
		l.RepetitionCount = 0
	} else if now.Sub(l.QueuedAt) > l.GetHoldTime() {
		l.RepetitionCount = min(l.RepetitionCount+1, maxRepetitionCount)
	}
	l.Capacity, l.QueuedAt = capacity, now
	return l
}
