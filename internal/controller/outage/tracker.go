package outage

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Unlimited is each limit in normal operation.
	Unlimited = math.MaxInt
	// After a pause, the limit starts at firstWorkLimit and doubles doublingCount times.
	firstWorkLimit   = 4
	doublingInterval = 2 * time.Second
	doublingCount    = 8
	// recoveryTime lets the nodes that have returned catch up and accept their connections before a plan continues.
	recoveryTime = 10 * time.Second
	// settlingTime exceeds the spread of the times at which the nodes of one outage are marked down.
	settlingTime = 4 * time.Second
)

// Tracker follows the assessments of a cluster. Its zero value is ready for use.
type Tracker struct {
	Assessment
	// resumedAt is the end of the last pause, or zero.
	resumedAt time.Time
	// failureEndedAt is the end of the last mass failure, or zero. An override does not change it.
	failureEndedAt time.Time
	// isOverridden ends with the mass failure.
	isOverridden bool
	episodes     []episode
}

type episode struct {
	Domain
	startedAt   time.Time
	isAnnounced bool
}

// NewTracker returns the tracker of a new leader, whose predecessor has announced the outages of inherited.
func NewTracker(inherited Assessment, now time.Time) Tracker {
	tracker := Tracker{Assessment: inherited}
	for _, outage := range inherited.Outages {
		tracker.episodes = append(tracker.episodes, episode{Domain: outage.Domain, startedAt: now, isAnnounced: true})
	}
	return tracker
}

// RecordAssessment returns the sentences for the cluster's history. Each outage has one, and its end another.
func (t *Tracker) RecordAssessment(assessment Assessment, now time.Time) (notices []string) {
	wasPaused := t.IsPaused()
	if t.IsMassFailure && !assessment.IsMassFailure {
		t.failureEndedAt = now
	}
	t.Assessment, t.isOverridden = assessment, t.isOverridden && assessment.IsMassFailure
	switch {
	case t.IsPaused() && !wasPaused:
		notices = append(notices, "many nodes have failed together, so plans and repairs wait")
	case wasPaused && !t.IsPaused():
		t.resumedAt, notices = now, append(notices, "plans and repairs resume gradually")
	}
	var episodes []episode
	for _, outage := range assessment.Outages {
		current := episode{Domain: outage.Domain, startedAt: now}
		if index := slices.IndexFunc(t.episodes, func(e episode) bool { return e.Domain == outage.Domain }); index >= 0 {
			current = t.episodes[index]
		}
		if !current.isAnnounced && now.Sub(current.startedAt) >= settlingTime {
			current.isAnnounced, notices = true, append(notices, outage.Describe())
		}
		episodes = append(episodes, current)
	}
	for _, previous := range t.episodes {
		switch {
		case !previous.isAnnounced || assessment.hasOutage(previous.Domain):
		case assessment.failedMachines[previous.Domain]:
			episodes = append(episodes, previous) // The outage of its zone includes it.
		default:
			notices = append(notices, fmt.Sprintf("the outage of %s has ended", previous.Domain))
		}
	}
	t.episodes = episodes
	return notices
}

// Describe returns one sentence.
func (o Outage) Describe() string {
	return fmt.Sprintf("%s has an outage: %d of its %d nodes are down", o.Domain, o.DownCount, o.NodeCount)
}

// IsPaused reports whether no migration of a plan may start.
func (t *Tracker) IsPaused() bool { return t.IsMassFailure && !t.isOverridden }

// OverridePause resumes plans for the rest of the current mass failure, if there is one.
func (t *Tracker) OverridePause(now time.Time) {
	if t.IsPaused() {
		t.isOverridden, t.resumedAt = true, now
	}
}

// GetMigrationLimit returns how many migrations may be active when a plan starts another.
func (t *Tracker) GetMigrationLimit(now time.Time) int {
	if t.IsPaused() {
		return 0
	}
	if t.isOverridden {
		return computeWorkLimit(now.Sub(t.resumedAt))
	}
	return computeWorkLimit(now.Sub(t.resumedAt.Add(recoveryTime)))
}

// GetRepairLimit returns how many repairs may be active. The nodes of a zone return one by one, so the
// last ones get a full repairDelay from the end of the mass failure.
func (t *Tracker) GetRepairLimit(now time.Time, repairDelay time.Duration) int {
	if t.IsMassFailure {
		return 0
	}
	return computeWorkLimit(now.Sub(t.failureEndedAt.Add(repairDelay)))
}

func computeWorkLimit(sinceResumption time.Duration) int {
	switch {
	case sinceResumption < 0:
		return 0
	case sinceResumption >= doublingCount*doublingInterval:
		return Unlimited
	}
	return firstWorkLimit << (sinceResumption / doublingInterval)
}
