package deduplication

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *testShard) expireResults() {
	for _, id := range s.table.ListRouters() {
		s.applyEffects(s.table.ExpireResults(id))
	}
}

func (s *testShard) countRecordsWith(text string) (count int) {
	for _, value := range s.records {
		count += bytes.Count(value, []byte(text))
	}
	return count
}

func TestResultsExpireWithoutAWrongAnswerToAFence(t *testing.T) {
	s := newTestShard(t, DefaultLimits)
	for sequence := range uint64(10) {
		require.NoError(t, s.recordResult(s.newID(1, sequence+1, 1), 0, fmt.Sprint("resolved", sequence)))
	}
	last, unsent := s.newID(1, 11, 11), s.newID(1, 12, 11)
	require.NoError(t, s.recordResult(last, 0, "last"))
	s.expireResults()
	require.Zero(t, s.countRecordsWith("resolved"))
	require.Equal(t, 1, s.countRecordsWith("last"))
	s.expireResults()
	require.Zero(t, s.countRecordsWith("last"))

	s.changeLeader()
	require.ErrorIs(t, s.recordResult(s.newID(1, 10, 1), 0, "late"), ErrFenced)
	_, err := s.fenceAttempt(last)
	require.ErrorIs(t, err, ErrEvicted)
	results, err := s.fenceAttempt(unsent)
	require.NoError(t, err)
	require.Empty(t, results.Lengths)
}
