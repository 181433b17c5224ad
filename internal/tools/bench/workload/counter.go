package workload

import "fmt"

// counterState bounds a count that many connections increment at once. Without
// increments in flight or with an unknown outcome, both bounds are equal.
type counterState struct {
	begunCount, rejectedCount uint32
	acknowledgedCount         uint32
	highestObserved           uint32
}

func (s counterState) getFloor() uint32 { return max(s.acknowledgedCount, s.highestObserved) }

func (s counterState) getCeiling() int64 { return int64(s.begunCount - s.rejectedCount) }

func (s *counterState) observeCount(count, floor int64) error {
	if count < floor {
		return fmt.Errorf("stale read or lost write: the count is %d, expected at least %d", count, floor)
	}
	if ceiling := s.getCeiling(); count > ceiling {
		return fmt.Errorf("duplicated or refused write applied: the count is %d, expected at most %d", count, ceiling)
	}
	s.highestObserved = max(s.highestObserved, uint32(count))
	return nil
}

// counterTable checks one counter for each record.
type counterTable struct{ table[counterState] }

func newCounterTable(count uint32) *counterTable {
	return &counterTable{table[counterState]{states: make([]counterState, count)}}
}

func (t *counterTable) beginIncrement(o *Operation) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	state.begunCount++
	o.startState = startState{sequence: state.begunCount, floor: state.getFloor()}
}

// acknowledgeIncrement checks count, the value after the increment.
func (t *counterTable) acknowledgeIncrement(o *Operation, count int64) error {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	if err := state.observeCount(count, int64(o.startState.floor)+1); err != nil {
		return err
	}
	state.acknowledgedCount++
	return nil
}

func (t *counterTable) abandonIncrement(o *Operation, mayHaveApplied bool) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	if !mayHaveApplied {
		state.rejectedCount++
	}
	locked.recordOutcome(o.record, o.startState, mayHaveApplied)
}

func (t *counterTable) beginRead(o *Operation) { o.startState.floor = t.getState(o.record).getFloor() }

func (t *counterTable) getState(record uint32) counterState {
	state, locked := t.lockRecord(record)
	defer locked.Unlock()
	return *state
}

// checkRead checks a count of record that a read begun at floor returned.
func (t *counterTable) checkRead(record, floor uint32, count int64) error {
	state, locked := t.lockRecord(record)
	defer locked.Unlock()
	return state.observeCount(count, int64(floor))
}
