package clock

import (
	"context"
	"fmt"
	"time"
)

// Retry calls attempt every interval until it succeeds. After timeout, or when ctx ends, it returns the last error.
func Retry(ctx context.Context, timeout, interval time.Duration, attempt func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no success within %s", timeout))
	defer cancel()
	for {
		err := attempt()
		if err == nil {
			return nil
		} else if cause := Sleep(ctx, interval); cause != nil {
			return fmt.Errorf("%w: %w", cause, err)
		}
	}
}
