package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
)

// pacedShard feeds a pacer with one client batch in each millisecond.
type pacedShard struct {
	pacer
	now   time.Time
	stats shard.CommitStats
}

func (s *pacedShard) confirmBatches(count int, latency time.Duration) {
	s.now = s.now.Add(time.Duration(count) * time.Millisecond)
	s.stats.BatchCount += uint64(count)
	s.stats.TotalLatency += time.Duration(count) * latency
}

func newBusyShard(latency time.Duration) *pacedShard {
	s := &pacedShard{now: time.Unix(1, 0)}
	for range 1000 {
		s.confirmBatches(1, latency)
		s.observeEntry(func() time.Time { return s.now }, func() shard.CommitStats { return s.stats })
	}
	return s
}

func TestPaceSettlesAtTheToleratedSlowdown(t *testing.T) {
	const bytesPerSecondAtTolerance = 300 << 20
	s := newBusyShard(time.Millisecond)
	pace := s.updatePace(s.now, s.stats, 0)
	require.EqualValues(t, minPace, pace)
	for range 100 {
		slowdown := 1 + (toleratedSlowdown-1)*pace/bytesPerSecondAtTolerance
		s.confirmBatches(30, time.Duration(slowdown*float64(time.Millisecond)))
		pace = s.updatePace(s.now, s.stats, int(pace*0.03))
	}
	require.InEpsilon(t, bytesPerSecondAtTolerance, pace, 0.02)
}

func TestPaceKeepsItsMinimumUnderOverload(t *testing.T) {
	s := newBusyShard(time.Millisecond)
	for range 100 {
		require.EqualValues(t, minPace, s.updatePace(s.now, s.stats, minPace))
		s.confirmBatches(30, time.Second)
	}
}

func TestIdleShardIsNotPaced(t *testing.T) {
	s := newBusyShard(time.Millisecond)
	require.EqualValues(t, maxPace, s.updatePace(s.now.Add(time.Minute), s.stats, 0))
}

func TestPaceStaysNearTheRateOfASlowSender(t *testing.T) {
	const senderBytesPerSecond = 100 << 20
	s, pace := newBusyShard(time.Millisecond), 0.0
	for range 100 {
		s.confirmBatches(50, time.Millisecond)
		pace = s.updatePace(s.now, s.stats, senderBytesPerSecond/20)
	}
	require.InEpsilon(t, maxPaceLead*senderBytesPerSecond, pace, 0.02)
}
