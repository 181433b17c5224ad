package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestLeaderTermTakesTheInexactIntervalsFromMemory(t *testing.T) {
	s := startSingleReplica(t)
	leaderTerm := s.GetLeader().LeaderTerm
	require.NoError(t, s.GetReplica().Abort()) // The test replaces the apply goroutine.
	applyIntervals := func(intervals hlc.InexactIntervals) {
		stateMachine{s}.Apply(s.store.GetAppliedIndex()+1, encodeInexactIntervals(intervals))
	}
	requireIntervalsWithoutTheStore := func(expected hlc.InexactIntervals) {
		s.store.Apply(effects.AppendDelete(nil, storage.MetadataSlot, inexactIntervalsKey))
		s.store.FinishEntry(s.store.GetAppliedIndex() + 1)
		require.Empty(t, s.ReadInexactIntervals())
		require.Equal(t, expected, newLeader(s, leaderTerm).sequencer.inexactIntervals)
	}
	applied := hlc.InexactIntervals{{ID: 1, First: 1}}
	applyIntervals(applied)
	requireIntervalsWithoutTheStore(applied)

	loaded := hlc.InexactIntervals{{ID: 1, First: 1, Last: 2}}
	applyIntervals(loaded)
	s.closed.encodedIntervals = nil
	s.loadClosedPosition()
	requireIntervalsWithoutTheStore(loaded)
}
