package leaderplan

import "time"

const (
	minTransferBackoff = 4 * time.Second
	maxTransferBackoff = 5 * time.Minute
)

// TransferBackoff keeps the plans from handing a shard back again and again to a node that keeps losing it.
// The zero value has ended.
type TransferBackoff struct {
	endsAt   time.Time
	duration time.Duration
}

// HasEnded reports whether the shard may be transferred at now.
func (b TransferBackoff) HasEnded(now time.Time) bool { return !now.Before(b.endsAt) }

// AddTransfer doubles the backoff, unless the last one ended more than maxTransferBackoff ago.
func (b TransferBackoff) AddTransfer(now time.Time) TransferBackoff {
	if b.duration = min(2*b.duration, maxTransferBackoff); now.Sub(b.endsAt) > maxTransferBackoff {
		b.duration = minTransferBackoff
	}
	return TransferBackoff{now.Add(b.duration), b.duration}
}
