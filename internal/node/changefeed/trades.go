package changefeed

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// tradeJoiner delivers a transaction across slots as one, at the position of its decision. Its other parts are
// later in the log, so the joiner holds back that decision and all that follows until they have arrived.
type tradeJoiner struct {
	slots slot.Set
	// held starts with a decision of openTrades.
	held       []*loggedTransaction
	openTrades map[keyspace.TransactionID]*openTrade
}

type openTrade struct {
	decision     *loggedTransaction
	missingCount int
}

// joinTrades takes the next transactions up to through, and returns those that are complete, with their own limit.
func (j *tradeJoiner) joinTrades(transactions []loggedTransaction, through hlc.Timestamp) (complete []loggedTransaction, _ hlc.Timestamp) {
	for index := range transactions {
		j.addTransaction(&transactions[index])
	}
	for _, trade := range j.openTrades {
		through = min(through, trade.decision.Timestamp-1)
	}
	for ; len(j.held) > 0 && j.held[0].Timestamp <= through; j.held = j.held[1:] {
		complete = append(complete, *j.held[0])
	}
	return complete, through
}

func (j *tradeJoiner) addTransaction(t *loggedTransaction) {
	step, isStep := changelog.FindTransactionStep(t.records)
	if isStep {
		t.transactionID = step.ID.String()
	}
	switch trade := j.openTrades[step.ID]; {
	case !isStep, !j.slots.Contains(step.ID.GetDeciderSlot()):
		j.held = append(j.held, t)
	case step.Kind == changelog.StepDecision:
		j.held = append(j.held, t)
		participants := slices.DeleteFunc(step.Participants, func(id slot.ID) bool { return !j.slots.Contains(id) })
		if len(participants) > 0 {
			j.openTrades[step.ID] = &openTrade{t, len(participants)}
		}
	case trade == nil:
		// The decision precedes the cursor, or the part was aborted.
	case step.Kind == changelog.StepEndOfDecision:
		delete(j.openTrades, step.ID)
	default:
		trade.decision.records = append(slices.Clip(trade.decision.records), t.records...)
		trade.missingCount--
		if trade.missingCount == 0 {
			delete(j.openTrades, step.ID)
		}
	}
}
