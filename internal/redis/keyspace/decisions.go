package keyspace

import (
	"encoding/binary"
	"fmt"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
)

// The decision summary is one byte, which is 1 while the slot has a Decision, followed by the abort horizon.
var decisionSummaryKey = []byte{decisionPrefix}

// Decision is the record of a transaction across slots in its decider slot.
type Decision struct {
	_msgpack struct{} `msgpack:",as_array"` //nolint:unused // It selects the encoding.
	Outcome  Outcome
	// Participants of a commit have a PreparedPart until they have applied it.
	Participants []slot.ID
	// PreparedAt of an abort is that of the part whose slot has asked for it.
	PreparedAt hlc.Timestamp
}

// ParseDecisionKey returns the transaction of a storage key that holds a Decision.
func ParseDecisionKey(storageKey []byte) (id TransactionID, isDecision bool) {
	return parseTransactionKey(decisionPrefix, storageKey)
}

// DecodeDecision returns a decision that does not alias value.
func DecodeDecision(value []byte) (decision Decision, _ error) {
	err := msgpack.Unmarshal(value, &decision)
	if err != nil {
		return decision, fmt.Errorf("decode a decision: %w", err)
	}
	return decision, nil
}

// PutDecision stores the decision of transaction id.
func (t *Transaction) PutDecision(id TransactionID, decision *Decision) {
	t.Txn.Put(makeTransactionKey(decisionPrefix, id), encodeRecord(decision))
}

// DeleteDecision deletes the decision of transaction id.
func (t *Transaction) DeleteDecision(id TransactionID) {
	t.Txn.Delete(makeTransactionKey(decisionPrefix, id))
}

// ReadDecisions returns the decisions of the slot, and the highest PreparedAt of the aborts that it has deleted.
func (t *Transaction) ReadDecisions() (decisions map[TransactionID]Decision, abortHorizon hlc.Timestamp, err error) {
	decisions, err = readTransactionRecords(t.Txn, decisionSummaryKey, func(summary []byte) bool {
		abortHorizon = hlc.Timestamp(binary.BigEndian.Uint64(summary[1:]))
		return summary[0] != 0
	}, DecodeDecision)
	return decisions, abortHorizon, err
}

// PutDecisionSummary describes the slot after the transaction. The host orders the calls like Commit.
func (t *Transaction) PutDecisionSummary(hasDecisions bool, abortHorizon hlc.Timestamp) {
	defer t.attachMeter(t.detachMeter())
	switch {
	case hasDecisions:
		t.Txn.Put(decisionSummaryKey, binary.BigEndian.AppendUint64([]byte{1}, uint64(abortHorizon)))
	case abortHorizon != 0:
		t.Txn.Put(decisionSummaryKey, binary.BigEndian.AppendUint64([]byte{0}, uint64(abortHorizon)))
	default:
		t.Txn.Delete(decisionSummaryKey)
	}
}
