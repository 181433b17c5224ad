package workload

import "sync"

const stripeCount = 1024

// ticket is what an operation takes from its checker when it begins.
type ticket struct {
	// sequence numbers the writes of a record from 1.
	sequence uint32
	// floor is the lowest version or count that the operation may observe or, for a
	// register write, that reads may observe after it.
	floor uint32
}

// fate is the outcome of a write that ended without an acknowledgement.
type fate uint8

const (
	// fateUnknown may take effect at any later time, or never.
	fateUnknown fate = iota + 1
	// fateRejected must never take effect.
	fateRejected
)

type writeID struct{ record, sequence uint32 }

type stripe struct {
	sync.Mutex
	fates map[writeID]fate
	_     [48]byte // one cache line for each stripe
}

func (s *stripe) recordFate(record uint32, write ticket, mayHaveApplied bool) {
	if s.fates == nil {
		s.fates = map[writeID]fate{}
	}
	s.fates[writeID{record, write.sequence}] = fateRejected
	if mayHaveApplied {
		s.fates[writeID{record, write.sequence}] = fateUnknown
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

// getFate returns 0 for a write that was acknowledged or is in flight.
func (t *table[State]) getFate(record, sequence uint32) fate {
	_, locked := t.lockRecord(record)
	defer locked.Unlock()
	return locked.fates[writeID{record, sequence}]
}
