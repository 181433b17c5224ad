package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMigrationShortensOnlyABacklogThatHasBeenFull(t *testing.T) {
	var limit backlogLimit
	recordSlowCommit := func(backlogBytes int64) {
		limit.recordCommit(maxBatchBytes, backlogBytes, time.Second, time.Millisecond)
	}
	recordSlowCommit(maxBacklogBytes)
	recordSlowCommit(maxBacklogBytes / 4)
	limit.migrationCount.Add(1)
	recordSlowCommit(maxBacklogBytes / 4)
	require.EqualValues(t, maxBacklogBytes, limit.getBytes())
	recordSlowCommit(maxBacklogBytes)
	recordSlowCommit(minBacklogBytes)
	require.EqualValues(t, minBacklogBytes, limit.getBytes())
}
