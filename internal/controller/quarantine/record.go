// Package quarantine decides how long leaders and imports stay away from a machine whose replicas have reported
// that they are degraded. It has no I/O and no clock.
package quarantine

import "time"

const (
	// minQuarantine doubles with each repeated degradation, at most maxDoublingCount times.
	minQuarantine    = 30 * time.Second
	maxDoublingCount = 7
	// trialDuration lets a fault that only the load of a leader reveals recur on one shard.
	trialDuration = 30 * time.Second
	// retention is how long after its trial a further degradation of a machine counts as repeated.
	retention = time.Hour
)

// Phase is the state of a machine. The zero value means that it has no record.
type Phase string

// The phases, in their order.
const (
	// Degraded lasts while a replica on the machine reports a fault.
	Degraded Phase = "degraded"
	// Quarantined follows the last such report.
	Quarantined Phase = "quarantined"
	// Trial lets the machine lead one shard.
	Trial Phase = "trial"
	// Recovered has no restriction.
	Recovered Phase = "recovered"
)

// Record is what the controllers store about a machine.
type Record struct {
	Phase Phase `json:"phase,omitempty"`
	// Fault is the last reported fault.
	Fault            string    `json:"fault,omitempty"`
	PhaseStartedAt   time.Time `json:"phase_started_at,omitzero"`
	DegradationCount int       `json:"degradation_count,omitempty"`
}

// IsAvoided reports whether the machine is to get no new replica and no import.
func (r Record) IsAvoided() bool { return r.Phase != "" && r.Phase != Recovered }

// GetQuarantineDuration returns the length of the phase Quarantined.
func (r Record) GetQuarantineDuration() time.Duration {
	return minQuarantine << min(max(r.DegradationCount-1, 0), maxDoublingCount)
}

// AdvancePhase returns the record at now. fault is what a replica on the machine reports, or "".
func (r Record) AdvancePhase(fault string, now time.Time) Record {
	switch elapsed := now.Sub(r.PhaseStartedAt); {
	case fault != "" && r.Phase != Degraded:
		r.Phase, r.Fault, r.DegradationCount = Degraded, fault, r.DegradationCount+1
	case fault == "" && r.Phase == Degraded:
		r.Phase = Quarantined
	case r.Phase == Quarantined && elapsed >= r.GetQuarantineDuration():
		r.Phase = Trial
	case r.Phase == Trial && elapsed >= trialDuration:
		r.Phase = Recovered
	case r.Phase == Recovered && elapsed >= retention:
		return Record{}
	default:
		return r
	}
	r.PhaseStartedAt = now
	return r
}
