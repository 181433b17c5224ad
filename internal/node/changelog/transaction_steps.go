package changelog

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// StepKind is the role of a change in a transaction across slots. The changes of one transaction have this order.
type StepKind uint8

const (
	// StepDecision commits the transaction, together with the decider's part.
	StepDecision StepKind = iota
	// StepEndOfPart applies another part, or discards it if there was no StepDecision.
	StepEndOfPart
	// StepEndOfDecision follows all parts.
	StepEndOfDecision
)

// TransactionStep describes a change that belongs to a transaction across slots.
type TransactionStep struct {
	Kind StepKind
	ID   keyspace.TransactionID
	// Participants are the slots of the other parts of a StepDecision.
	Participants []slot.ID
}

// FindTransactionStep takes the effects or the event records of one change.
func FindTransactionStep(records effects.Effects) (_ TransactionStep, isFound bool) {
	for operation := range records.IterateOperations() {
		if step, isStep := parseTransactionStep(operation); isStep {
			return step, true
		}
	}
	return TransactionStep{}, false
}

func parseTransactionStep(operation effects.Operation) (_ TransactionStep, isStep bool) {
	// The checksum of the log has covered the record.
	if id, decision, _ := keyspace.ParseCommit(operation); decision != nil {
		return TransactionStep{StepDecision, id, decision.Participants}, true
	}
	if operation.Kind != effects.OperationDelete {
		return TransactionStep{}, false
	}
	if id, isPart := keyspace.ParsePartKey(operation.Key); isPart {
		return TransactionStep{Kind: StepEndOfPart, ID: id}, true
	}
	id, isDecision := keyspace.ParseDecisionKey(operation.Key)
	return TransactionStep{Kind: StepEndOfDecision, ID: id}, isDecision
}
