package keyspace

import (
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A backup or a time of an archive may hold a PreparedPart. It counts as committed if the decider slot has a
// commit Decision in the same backup or at the same time. See docs/design/transactions.md.

// GetPartRange returns the storage keys of the prepared parts.
func GetPartRange() KeyRange { return getPrefixRange(partPrefix) }

// GetDecisionRange returns the storage keys of the decisions.
func GetDecisionRange() KeyRange { return getPrefixRange(decisionPrefix) }

// ParsePendingPart returns the part that put stores, or nil unless it is one whose outcome is pending.
func ParsePendingPart(put effects.Operation) (id TransactionID, _ *PreparedPart, _ error) {
	id, isPart := ParsePartKey(put.Key)
	if !isPart || put.Kind != effects.OperationPut {
		return id, nil, nil
	}
	part, err := DecodePart(put.Value)
	if err != nil || part.Outcome != OutcomePending {
		return id, nil, err
	}
	return id, part, nil
}

// ParseCommit returns the decision that put stores, or nil unless it is one that commits.
func ParseCommit(put effects.Operation) (id TransactionID, _ *Decision, _ error) {
	id, isDecision := ParseDecisionKey(put.Key)
	if !isDecision || put.Kind != effects.OperationPut {
		return id, nil, nil
	}
	decision, err := DecodeDecision(put.Value)
	if err != nil || decision.Outcome != OutcomeCommit {
		return id, nil, err
	}
	return id, &decision, nil
}

// Encode returns the value of the record of p.
func (p *PreparedPart) Encode() []byte { return encodeRecord(p) }

// PendingPartError is the error of CollectTag for a tag that a part with a pending outcome would change.
type PendingPartError struct {
	// Put holds the record of that part.
	Put effects.Effects
}

func (*PendingPartError) Error() string {
	return "the hash tag is in a transaction across slots whose outcome is pending"
}

// readCommittedParts adds the effects of the committed parts of tag to c.spilled.
func (c *tagCollector) readCommittedParts(tag Tag) error {
	return c.read([]KeyRange{GetPartRange()}, func(put effects.Operation) error {
		if _, isPart := ParsePartKey(put.Key); !isPart {
			return nil
		}
		part, err := DecodePart(put.Value)
		switch {
		case err != nil:
			return err
		case len(part.Effects) == 0 || !part.Lock.Overlaps(&Lock{Tags: []Tag{tag}}):
		case part.Outcome == OutcomePending:
			return &PendingPartError{effects.AppendPut(nil, put.Slot, put.Key, put.Value)}
		case part.Outcome == OutcomeCommit:
			c.spilled = append(c.spilled, part.Effects...)
		}
		return nil
	})
}
