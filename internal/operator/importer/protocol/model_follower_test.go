package protocol

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"
)

// followerFiles are the durable state of an assignment.
type followerFiles struct {
	state      FollowerState
	snapshot   map[int]hash
	spool      []write
	checkpoint *Checkpoint
}

// modelFollower is the volatile state of an assignment. Each of its methods is one atomic step.
type modelFollower struct {
	*model
	id         int
	files      *followerFiles
	state      FollowerState
	comparison Comparison
	writeCount int64
	// scanKeys remain to be compared by the scan with scanID.
	scanKeys []int
	scanID   int
	// round is nil between rounds. Its source values are read first, then those of the destination, and then it ends.
	round                           *Round
	sourceValues, destinationValues map[int]hash
}

func (m *model) loadFollower(id int) *modelFollower {
	if m.files[id] == nil {
		m.files[id] = &followerFiles{}
	}
	f := &modelFollower{model: m, id: id, files: m.files[id], state: m.files[id].state, comparison: Comparison{MaxPendingBytes: m.maxPendingBytes}}
	if checkpoint := f.files.checkpoint; checkpoint != nil && f.comparison.Restore(checkpoint, &f.state) {
		for offset := checkpoint.Offset; offset < f.state.AppliedOffset; offset++ {
			f.comparison.RecordWrites(f.files.spool[offset].getScope())
		}
	}
	return f
}

func (f *modelFollower) getAssignment() *Assignment { return f.plan.FindAssignment(f.id) }

func (f *modelFollower) selectShard() *modelShard {
	assignment := f.getAssignment()
	assignment.Primary = assignment.SelectShard(f.listShards()).Primary
	return f.shards[slices.IndexFunc(f.shards, func(s *modelShard) bool { return s.Primary == assignment.Primary })]
}

func (f *modelFollower) isCurrent() bool {
	return f.getAssignment().ListCurrentSlots(&f.state, f.listShards()) == f.getAssignment().Slots
}

func (f *modelFollower) hasZeroLag() bool {
	shard := f.selectShard()
	return f.state.Phase == Streaming && f.state.ReplicationID == shard.replicationID && f.state.AppliedOffset == int64(len(shard.stream))
}

func (f *modelFollower) replicate() {
	shard, keys := f.selectShard(), listKeys(f.getAssignment().Slots)
	switch {
	case f.state.Phase == Receiving:
		f.generationCount++
		f.files.snapshot, f.files.spool = maps.Clone(shard.data), slices.Clone(shard.stream)
		f.state.RecordSnapshot(shard.replicationID, int64(len(shard.stream)), f.generationCount)
		f.files.state = f.state
	case f.state.ReplicationID != shard.replicationID:
		f.state.DiscardSnapshot()
		f.comparison.Reset()
		f.files.state, f.writeCount = f.state, f.writeCount+1
		for _, key := range keys {
			f.isReloadExplained[key] = true
		}
	case f.state.Phase == Loading && f.random.IntN(8) > 0: // A load takes several steps.
	case f.state.Phase == Loading:
		for _, key := range keys {
			require.True(f.t, f.isReloadExplained[key], "key %d is loaded again although its slots have not moved", key)
			f.isReloadExplained[key], f.destination[key], f.positions[key] = false, f.files.snapshot[key], f.state.SnapshotOffset
			if f.drawFault() {
				f.destination[key] = hash{-1}
			}
		}
		f.state.RecordLoad(0, f.state.ForeignSlots)
		f.files.state = f.state
	case f.state.AppliedOffset < f.state.ReceivedOffset:
		f.applyWrite(keys, f.files.spool[f.state.AppliedOffset])
	default:
		f.files.spool, f.state.ReceivedOffset = slices.Clone(shard.stream), int64(len(shard.stream))
		f.files.state = f.state
	}
}

func (f *modelFollower) applyWrite(keys []int, w write) {
	if f.state.AppliedOffset++; w.kind == trimSlots {
		f.state.LostSlots = f.state.LostSlots.Union(getSlots(w.key).Intersect(f.getAssignment().Slots))
		f.isReloadExplained[w.key] = f.isReloadExplained[w.key] || slices.Contains(keys, w.key)
		return
	}
	if slices.Contains(keys, w.key) && !f.state.LostSlots.Overlaps(getSlots(w.key)) && f.state.AppliedOffset > f.positions[w.key] {
		if f.positions[w.key] = f.state.AppliedOffset; !w.isMisapplied {
			w.applyTo(f.destination)
		}
	}
	f.comparison.RecordWrites(w.getScope())
	f.writeCount++
}

func compareScope(scope Scope, source, destination hash) (differences []Difference) {
	difference := Difference{Scope: Scope{Key: scope.Key}}
	for field := range fieldCount {
		name := []byte{byte(field)}
		if source[field] != destination[field] && (scope.IsWhole || slices.ContainsFunc(scope.Names, func(n []byte) bool { return n[0] == name[0] })) {
			difference.Names = append(difference.Names, name)
			differences = []Difference{difference}
		}
	}
	return differences
}

func (f *modelFollower) scan() {
	switch {
	case len(f.scanKeys) > 0:
		key := f.scanKeys[0]
		differences := compareScope(Scope{Key: []byte{byte(key)}, IsWhole: true}, f.selectShard().data[key], f.destination[key])
		if f.scanKeys = f.scanKeys[1:]; f.random.IntN(2) == 0 && !f.comparison.RecordScanResults(f.scanID, differences) {
			f.scanKeys = nil
		} else if f.comparison.RecordScanResults(f.scanID, differences); len(f.scanKeys) == 0 {
			f.comparison.EndScan(f.scanID)
		}
	case f.comparison.GetPhase() != Scanned: // The snapshot may have been discarded since the wait for zero lag.
		f.scanID, f.scanKeys = f.comparison.StartScan(&f.state), listKeys(f.getAssignment().Slots)
	}
}

// advanceRound returns the differences of a round that it ends.
func (f *modelFollower) advanceRound(isFinal bool) (differences []Difference) {
	switch {
	case f.round == nil && f.hasZeroLag():
		round := f.comparison.StartRound(isFinal)
		f.round, f.sourceValues, f.destinationValues = &round, nil, nil
		for _, difference := range round.Confirmed {
			if key := int(difference.Key[0]); f.isCurrent() && f.getAssignment().Slots.Overlaps(getSlots(key)) {
				require.NotEqual(f.t, f.selectShard().data[key], f.destination[key], "key %d is reported although it is equal", key)
			}
		}
	case f.round == nil:
	case !isFinal && f.random.IntN(20) == 0:
		f.comparison.AbortRound(*f.round)
		f.round = nil
	case f.sourceValues == nil:
		f.sourceValues = maps.Clone(f.selectShard().data)
	case f.destinationValues == nil:
		f.destinationValues = maps.Clone(f.destination)
	default:
		for _, scope := range f.round.Scopes {
			if key := int(scope.Key[0]); f.getAssignment().Slots.Overlaps(getSlots(key)) {
				differences = append(differences, compareScope(scope, f.sourceValues[key], f.destinationValues[key])...)
			}
		}
		f.comparison.EndRound(*f.round, differences)
		f.round = nil
	}
	return differences
}

func (f *modelFollower) runRandomStep() {
	switch choice := f.random.IntN(10); {
	case choice < 5:
		f.replicate()
	case choice < 6:
		f.scan()
	case choice < 9:
		f.advanceRound(false)
	default:
		f.files.checkpoint = f.comparison.MakeCheckpoint(&f.state)
	}
}
