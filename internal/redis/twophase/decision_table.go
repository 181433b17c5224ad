package twophase

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// DecisionTimeout is the age at which the decider slot finishes a transaction in place of its router. It exceeds
// IdleTimeout, so the abort horizon passes only transactions whose parts are overdue.
const DecisionTimeout = 2 * IdleTimeout

type decisionEntry struct {
	keyspace.Decision
	storedAt  time.Time
	isOverdue bool
}

// DecisionTable holds the decisions of one slot. The zero value is empty. It is not safe for concurrent use.
type DecisionTable struct {
	entries map[keyspace.TransactionID]*decisionEntry
	// AbortHorizon stands for the deleted aborts: no transaction with a part that was prepared up to it may commit any more.
	AbortHorizon hlc.Timestamp
}

// IsEmpty reports whether the table has no decision.
func (t *DecisionTable) IsEmpty() bool { return len(t.entries) == 0 }

// GetOutcome returns the outcome that is stored for transaction id.
func (t *DecisionTable) GetOutcome(id keyspace.TransactionID) keyspace.Outcome {
	if entry := t.entries[id]; entry != nil {
		return entry.Outcome
	}
	return keyspace.OutcomePending
}

// MayCommit reports whether no participant can have learned of an abort of the transaction of a Decide step.
func (t *DecisionTable) MayCommit(step *Step) bool {
	return t.GetOutcome(step.ID) == keyspace.OutcomePending && step.PreparedAt > t.AbortHorizon
}

// AddDecision records a stored decision.
func (t *DecisionTable) AddDecision(id keyspace.TransactionID, decision keyspace.Decision, now time.Time) {
	if t.entries == nil {
		t.entries = map[keyspace.TransactionID]*decisionEntry{}
	}
	t.entries[id] = &decisionEntry{Decision: decision, storedAt: now}
}

// RemoveDecision requires that the table has a decision for id.
func (t *DecisionTable) RemoveDecision(id keyspace.TransactionID) {
	if entry := t.entries[id]; entry.Outcome == keyspace.OutcomeAbort {
		t.AbortHorizon = max(t.AbortHorizon, entry.PreparedAt)
	}
	delete(t.entries, id)
}

// ExpireDecisions returns the decisions that have become overdue since the last call.
func (t *DecisionTable) ExpireDecisions(now time.Time) map[keyspace.TransactionID]keyspace.Decision {
	overdue := map[keyspace.TransactionID]keyspace.Decision{}
	for id, entry := range t.entries {
		if !entry.isOverdue && now.Sub(entry.storedAt) >= DecisionTimeout {
			entry.isOverdue, overdue[id] = true, entry.Decision
		}
	}
	return overdue
}
