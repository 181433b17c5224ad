// Package clock holds cancellable waits and the wall clock, which fault tests can shift.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration, or returns the cause of ctx as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
