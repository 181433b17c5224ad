// Package liveness measures the silence of nodes in the time during which the controllers' leader could have heard
// them. It has no I/O and no clock of its own.
package liveness

import "time"

const (
	// CheckInterval is the period of Clock.RecordCheck.
	CheckInterval = 500 * time.Millisecond
	// A longer gap between two checks shows that the leader was paused or short of CPU time.
	maxCheckGap = CheckInterval * 3 / 2
)

// Clock advances only while the leader keeps up with heartbeats. So its own delays never count as the silence of a node.
type Clock struct {
	elapsed   time.Duration
	checkedAt time.Time
	// behindSince is zero unless the last check found the leader behind.
	behindSince time.Time
}

// NewClock returns a clock that reads 0 at now.
func NewClock(now time.Time) Clock { return Clock{checkedAt: now} }

// RecordCheck counts the time since the previous check, unless this one is late or the leader has a backlog
// of connections or heartbeats.
func (c *Clock) RecordCheck(now time.Time, hasBacklog bool) {
	switch gap := now.Sub(c.checkedAt); {
	case gap <= maxCheckGap && !hasBacklog:
		c.elapsed, c.behindSince = c.elapsed+gap, time.Time{}
	case c.behindSince.IsZero():
		c.behindSince = c.checkedAt
	}
	c.checkedAt = now
}

// MeasureTimeBehind returns for how long the leader has been behind, or 0. An overdue check counts, because
// another task may run first after a pause.
func (c *Clock) MeasureTimeBehind(now time.Time) time.Duration {
	switch {
	case !c.behindSince.IsZero():
		return now.Sub(c.behindSince)
	case now.Sub(c.checkedAt) > maxCheckGap:
		return now.Sub(c.checkedAt)
	}
	return 0
}

// ReadTime returns the time that has counted. The next check may take back the part since the last one.
func (c *Clock) ReadTime(now time.Time) time.Duration {
	if c.MeasureTimeBehind(now) > 0 {
		return c.elapsed
	}
	return c.elapsed + now.Sub(c.checkedAt)
}
