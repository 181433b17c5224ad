package workload

import "fmt"

// registerState checks reads of a key that many connections overwrite at once,
// in constant space.
//
// Concurrent writes may apply in any order. But every write that had ended when
// write w began precedes w, so once w is acknowledged or read, nothing older than
// the oldest write then in flight may be read again. That version is w's floor.
// Writes in flight are counted in two generations, so the floor keeps rising
// even if the key is never idle. Without concurrent writes the check is exact.
type registerState struct {
	lastVersion, floor       uint32
	olderStart, olderCount   uint32
	recentStart, recentCount uint32
}

// registerTable checks one register for each record. Version 0 is the loaded state.
type registerTable struct{ table[registerState] }

func newRegisterTable(count uint32) *registerTable {
	return &registerTable{table[registerState]{states: make([]registerState, count)}}
}

func (t *registerTable) beginWrite(o *Operation) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	state.lastVersion++
	if state.olderCount == 0 {
		state.olderStart, state.olderCount = state.recentStart, state.recentCount
		state.recentStart, state.recentCount = state.lastVersion, 0
	}
	state.recentCount++
	o.startState = startState{sequence: state.lastVersion, floor: state.recentStart}
	if state.olderCount > 0 {
		o.startState.floor = state.olderStart
	}
}

func (s *registerState) endWrite(write startState) {
	if write.sequence >= s.recentStart {
		s.recentCount--
	} else {
		s.olderCount--
	}
}

func (t *registerTable) acknowledgeWrite(o *Operation) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	state.endWrite(o.startState)
	state.floor = max(state.floor, o.startState.floor)
}

func (t *registerTable) abandonWrite(o *Operation, mayHaveApplied bool) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	state.endWrite(o.startState)
	locked.recordOutcome(o.record, o.startState, mayHaveApplied)
}

func (t *registerTable) beginRead(o *Operation) {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	o.startState.floor = state.floor
}

func (t *registerTable) checkRead(o *Operation, observed startState) error {
	state, locked := t.lockRecord(o.record)
	defer locked.Unlock()
	switch outcome := locked.outcomes[writeID{o.record, observed.sequence}]; {
	case observed.sequence > state.lastVersion:
		return fmt.Errorf("read version %d, but the last one written is %d", observed.sequence, state.lastVersion)
	case outcome == outcomeRejected:
		return fmt.Errorf("read version %d, which the server had refused", observed.sequence)
	case observed.sequence < o.startState.floor && outcome != outcomeUnknown:
		return fmt.Errorf("stale read or lost write: read version %d, expected %d to %d",
			observed.sequence, o.startState.floor, state.lastVersion)
	}
	state.floor = max(state.floor, observed.floor)
	return nil
}
