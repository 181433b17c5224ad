package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// longTransaction describes a request that has done reportsPerSlice of work and is still running or committing.
type longTransaction struct {
	slot    slot.ID
	arrival time.Time
}

// HasLongTransaction reports whether a client's request on slots that arrived before arrivalLimit has run for about
// 1 ms and is still running or committing. A cutover would abort it, or spend its attempts on the commit.
func (l *Leader) HasLongTransaction(slots slot.Set, arrivalLimit time.Time) bool {
	for _, value := range l.longTransactions.Range {
		if transaction := value.(longTransaction); transaction.slot < slot.Count && slots.Contains(transaction.slot) && transaction.arrival.Before(arrivalLimit) {
			return true
		}
	}
	return false
}

func (x *execution) registerLongTransaction() {
	if r := x.request; r != nil && !r.isMaintenance() {
		x.isLongTransaction = true
		x.leader.longTransactions.Store(x, longTransaction{r.Slot, r.Arrival})
	}
}

// registerLongCommit lists the long transaction r until future, which has its effects, is resolved.
func (l *Leader) registerLongCommit(r *Request, future CommitFuture) {
	transaction := &longTransaction{r.Slot, r.Arrival}
	l.longTransactions.Store(transaction, *transaction)
	go func() {
		defer l.longTransactions.Delete(transaction)
		select {
		case <-future.batch.resolved:
		case <-l.Context().Done():
		}
	}()
}

func (x *execution) unregisterLongTransaction() {
	if x.isLongTransaction {
		x.isLongTransaction = false
		x.leader.longTransactions.Delete(x)
	}
}
