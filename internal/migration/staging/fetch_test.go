package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopFetchingStopsAReplicaThatLacksATable(t *testing.T) {
	a := startReplicatedAreas(t)[0]
	s := a.config.Shard
	staged := a.startFetchIfMissing(ImportID{Epoch: 7}, Table{Name: "ABC234"})
	require.NotNil(t, staged)
	require.Eventually(t, func() bool { return s.GetReplica().GetStatus().IsIncomplete }, time.Minute, time.Millisecond)
	require.False(t, s.GetReplica().IsStopped())
	a.StopFetching()
	require.Eventually(t, s.GetReplica().IsStopped, time.Minute, time.Millisecond)
}
