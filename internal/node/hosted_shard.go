package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/agent"
	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/inspect"
	"github.com/slotkv/slotkv/internal/mover"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/transport"
)

// hostedShard is the node's open replica. It implements agent.Shard.
type hostedShard struct {
	*shard.Shard
	mover      *mover.Mover
	inspection inspect.Service
	// commitCount and commitNanos cover the time since the previous CollectLoad.
	commitCount, commitNanos atomic.Int64
}

func (s *hostedShard) recordCommit(latency time.Duration) {
	s.commitCount.Add(1)
	s.commitNanos.Add(int64(latency))
}

func (s *hostedShard) CollectLoad() api.LoadSample {
	sample := s.Shard.CollectLoad()
	if count := s.commitCount.Swap(0); count > 0 {
		sample.LatencyMicros = float64(s.commitNanos.Swap(0)) / float64(count) / float64(time.Microsecond)
	}
	return sample
}

func (s *hostedShard) EstimateBytes(slots slot.Set) int64 { return s.Store().EstimateBytes(slots) }

func (s *hostedShard) GetOwnership() agent.Ownership { return s.mover }

func (s *hostedShard) ConfirmLeadership(ctx context.Context) error {
	if leader := s.GetLeader(); leader == nil || leader.ConfirmAndWait(ctx) != nil {
		return transport.NewNotLeaderError("")
	}
	return nil
}
