package rebalance

import (
	"fmt"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Window is a daily period in UTC, which may span midnight. The zero value is never open.
type Window struct {
	start, length time.Duration
}

// ParseWindow parses a period such as "22:30-04:00", or the empty string.
func ParseWindow(text string) (Window, error) {
	if text == "" {
		return Window{}, nil
	}
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := time.Parse("15:04", startText)
	end, endErr := time.Parse("15:04", endText)
	if startErr != nil || endErr != nil || start.Equal(end) {
		return Window{}, fmt.Errorf("window %q is not a period such as 02:00-05:00", text)
	}
	return Window{start: start.Sub(start.Truncate(day)), length: (end.Sub(start) + day) % day}, nil
}

// FindOpening returns the latest start of the window up to now, and whether it is still open.
func (w Window) FindOpening(now time.Time) (openedAt time.Time, isOpen bool) {
	openedAt = now.Add(-w.start).Truncate(day).Add(w.start)
	return openedAt, now.Sub(openedAt) < w.length
}
