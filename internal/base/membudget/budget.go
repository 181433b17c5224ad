// Package membudget accounts for memory that many holders draw from one limit.
package membudget

import (
	"errors"
	"sync/atomic"
)

// ErrExhausted is the RESP error of a command whose memory does not fit the budget.
var ErrExhausted = errors.New("OOM the memory for client buffers is exhausted; the command was not executed")

// Budget bounds the bytes that all its reservations hold together.
type Budget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// GetUsedBytes returns the sum of the reservations.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// IsUnderPressure is true from half of the limit on. Stalled connections may
// keep that half; the other stays free for commands that make progress.
func (b *Budget) IsUnderPressure() bool { return b.usedBytes.Load() >= b.LimitBytes/2 }

// IsNearLimit reports whether the reservations, without ownBytes, hold over three quarters of the limit.
func (b *Budget) IsNearLimit(ownBytes int) bool {
	return b.usedBytes.Load()-int64(ownBytes) > b.LimitBytes*3/4
}

// IsExceeded is true while bytes that could not be refused are above the limit.
func (b *Budget) IsExceeded() bool { return b.usedBytes.Load() > b.LimitBytes }

// IsExceededBy reports whether the reservations are more than percent above the limit.
func (b *Budget) IsExceededBy(percent int64) bool {
	return b.usedBytes.Load() > b.LimitBytes*(100+percent)/100
}

// Reservation is one holder's part of a Budget. It is not safe for concurrent use.
type Reservation struct {
	Budget    *Budget
	byteCount int
}

// GetBytes returns the size of the reservation.
func (r *Reservation) GetBytes() int { return r.byteCount }

// TryGrow reserves byteCount more bytes if they fit the budget.
func (r *Reservation) TryGrow(byteCount int) bool {
	r.Grow(byteCount)
	if r.Budget.IsExceeded() {
		r.Grow(-byteCount)
		return false
	}
	return true
}

// Grow accounts for bytes that cannot be refused, or returns some if byteCount is negative.
func (r *Reservation) Grow(byteCount int) {
	r.byteCount += byteCount
	r.Budget.usedBytes.Add(int64(byteCount))
}

// Release returns all bytes of the reservation.
func (r *Reservation) Release() {
	if r.byteCount != 0 {
		r.Grow(-r.byteCount)
	}
}
