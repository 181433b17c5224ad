package leaderplan

import "time"

const (
	// A relief waits until its Urgency times its age reaches minUrgentTime, and at most maxDelay.
	minUrgentTime = 100 * time.Millisecond
	maxDelay      = 2500 * time.Millisecond
)

// Schedule delays each relief until the gain has lasted, so that a brief error of an estimate moves no leader.
// The zero value is ready for use.
type Schedule[Key comparable] struct {
	// proposedSince has the first of the consecutive plans with a relief of each machine.
	proposedSince map[Key]time.Time
}

// SelectDue returns the reliefs of the newest plan that may start. machineKeys has a lasting name for each element of Cluster.Machines.
func (s *Schedule[Key]) SelectDue(reliefs []Relief, machineKeys []Key, now time.Time) (due []Relief) {
	previous := s.proposedSince
	s.proposedSince = map[Key]time.Time{}
	for _, relief := range reliefs {
		key := machineKeys[relief.Origin]
		since, wasProposed := previous[key]
		if !wasProposed {
			since = now
		}
		s.proposedSince[key] = since
		if age := now.Sub(since); age >= maxDelay || relief.Urgency*float64(age+1) >= float64(minUrgentTime) {
			due = append(due, relief)
		}
	}
	return due
}
