package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/node/archiver"
	"github.com/slotkv/slotkv/internal/node/comparison"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/node/salvage"
	"github.com/slotkv/slotkv/internal/node/snapshotservice"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shard/warmup"
)

// hostedShard is the node's open replica. It implements controllerclient.Shard.
type hostedShard struct {
	*shard.Shard
	driver     *driver.Driver
	inspection snapshotservice.Service
	archiver   *archiver.Archiver
	warmer     *warmup.Service
	comparer   *comparison.Comparer
	salvager   *salvage.Salvager
	// damage receives the one call of storage.Options.OnDamage.
	damage chan error
	// stopRepair waits until repairStore has returned.
	stopRepair func()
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

func (s *hostedShard) IsFenced(id slot.ID) bool { return keyspace.IsSlotFenced(s.Store(), id) }

func (s *hostedShard) CountRestoreSteps() uint64 { return s.inspection.CountRestoreSteps() }

func (s *hostedShard) GetOwnership() controllerclient.Ownership { return s.driver }

func (s *hostedShard) ListLastLogHolders(ctx context.Context, leaving []string) []string {
	return s.archiver.ListLastLogHolders(ctx, leaving)
}

func (s *hostedShard) PrepareFollowers(ctx context.Context, peerAddress string) {
	s.warmer.PrepareFollowers(ctx, peerAddress)
}

func (s *hostedShard) ConfirmLeadership(ctx context.Context) error {
	if leader := s.GetLeader(); leader == nil || leader.ConfirmAndWait(ctx) != nil {
		return transport.NewNotLeaderError("")
	}
	return nil
}
