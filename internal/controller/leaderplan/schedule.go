package leaderplan

import "time"

// delay applies to a relief that is not urgent.
const delay = 2500 * time.Millisecond

// Schedule delays each small relief until its gain has lasted.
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
		if now.Sub(since) >= delay || relief.IsUrgent {
			due = append(due, relief)
		}
	}
	return due
}
