package workload

import "sync"

const stripeCount = 1024

// startState is what an operation takes from its checker when it begins.
type startState struct {
	// sequence numbers the writes of a record from 1.
	sequence uint32
	// floor is the lowest version or count that the operation may observe or, for a
	// register write, that reads may observe after it.
	floor uint32
}

// outcome classifies a write that ended without an acknowledgement.
type outcome uint8

const (
	// outcomeUnknown may take effect at any later time, or never.
	outcomeUnknown outcome = iota + 1
	// outcomeRejected must never take effect.
	outcomeRejected
)

type writeID struct{ record, sequence uint32 }

type stripe struct {
	sync.Mutex
	outcomes map[writeID]outcome
	_        [48]byte // one cache line for each stripe
}

func (s *stripe) recordOutcome(record uint32, write startState, mayHaveApplied bool) {
	if s.outcomes == nil {
		s.outcomes = map[writeID]outcome{}
	}
	s.outcomes[writeID{record, write.sequence}] = outcomeRejected
	if mayHaveApplied {
		s.outcomes[writeID{record, write.sequence}] = outcomeUnknown
	}
}

// table holds one State for each record, under striped locks.
type table[State any] struct {
	states  []State
	stripes [stripeCount]stripe
}

// lockRecord returns the record's state and its locked stripe.
func (t *table[State]) lockRecord(record uint32) (*State, *stripe) {
	locked := &t.stripes[record%stripeCount]
	locked.Lock()
	return &t.states[record], locked
}

func (t *table[State]) setState(record uint32, initial State) {
	state, locked := t.lockRecord(record)
	defer locked.Unlock()
	*state = initial
}

// getOutcome returns 0 for a write that was acknowledged or is in flight.
func (t *table[State]) getOutcome(record, sequence uint32) outcome {
	_, locked := t.lockRecord(record)
	defer locked.Unlock()
	return locked.outcomes[writeID{record, sequence}]
}
