package statuspage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// leaderTimeout covers an election of the controllers, and their wait for the first heartbeats.
	leaderTimeout = 3 * time.Second
	// loadTimeout bounds the wait for a shard that has failed since its last heartbeat.
	loadTimeout = 750 * time.Millisecond
	// maxProbedNodeCount bounds the random sample in which the fetcher looks for a running node.
	maxProbedNodeCount = 32
)

// Fetcher reads snapshots on a controller.
type Fetcher struct {
	Endpoint    *transport.Endpoint
	Controllers *transport.Group
	// ReadLocalState calls api.GetLocalState on this controller.
	ReadLocalState func(context.Context) (api.LocalState, error)
}

// FetchSnapshot asks the controllers' leader, or the nodes if no leader answers.
func (f Fetcher) FetchSnapshot(ctx context.Context) (snapshot Snapshot) {
	local, err := f.ReadLocalState(ctx)
	if err != nil {
		snapshot.addProblem("this controller's state", err)
		return snapshot
	}
	if local.LeaderLostAt.IsZero() || time.Since(local.LeaderLostAt) < leaderTimeout {
		if snapshot, err = f.fetchFromLeader(ctx); err == nil {
			snapshot.Events = local.Events
			return snapshot
		}
	}
	snapshot, err = f.fetchFromNodes(ctx, local.NodeAddresses)
	snapshot.addProblem("the state of the shards", err)
	snapshot.Events, snapshot.LacksLeader, snapshot.LeaderLostAt = local.Events, true, local.LeaderLostAt
	return snapshot
}

func (f Fetcher) fetchFromLeader(ctx context.Context) (snapshot Snapshot, statusErr error) {
	callContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var loadErr, migrationsErr error
	var calls sync.WaitGroup
	calls.Go(func() {
		snapshot.Status, statusErr = api.GetClusterStatus.CallLeader(callContext, f.Controllers, api.Empty{})
	})
	calls.Go(func() {
		snapshot.Load, loadErr = api.GetClusterLoad.CallLeader(callContext, f.Controllers, api.LoadRequest{Timeout: loadTimeout})
	})
	calls.Go(func() {
		snapshot.Migrations, migrationsErr = api.ListMigrations.CallLeader(callContext, f.Controllers, api.ListMigrationsRequest{})
	})
	calls.Wait()
	snapshot.probeUnreachableShards(func(addresses []string) health.Answers {
		return health.AskMembers(ctx, f.Endpoint, addresses, api.HealthRequest{})
	})
	snapshot.addProblem("the load of the slots", loadErr)
	snapshot.addProblem("the migrations", migrationsErr)
	return snapshot, statusErr
}

// fetchFromNodes takes the status from one node, which asks every process, and the load from the shards' leaders.
func (f Fetcher) fetchFromNodes(ctx context.Context, addresses []string) (snapshot Snapshot, err error) {
	rand.Shuffle(len(addresses), func(first, second int) { addresses[first], addresses[second] = addresses[second], addresses[first] })
	err = errors.New("no node answers this controller")
	for address := range health.AskMembers(ctx, f.Endpoint, takeFirst(addresses, maxProbedNodeCount), api.HealthRequest{}) {
		if snapshot.Status, err = api.GetDirectStatus.Call(ctx, f.Endpoint, address, api.Empty{}); err == nil {
			break
		}
	}
	if err != nil {
		return Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	shards := snapshot.Status.Shards
	for index, report := range concurrent.Map(shards, len(shards), func(shard api.ShardStatus) *api.LoadReport { return f.fetchShardLoad(ctx, shard) }) {
		snapshot.addShardLoad(&shards[index], report)
	}
	return snapshot, nil
}

// fetchShardLoad returns nil unless the leader of shard answers.
func (f Fetcher) fetchShardLoad(ctx context.Context, shard api.ShardStatus) *api.LoadReport {
	for _, node := range shard.Replicas {
		if node.ClientAddress == shard.Leader {
			if report, err := api.GetShardLoad.Call(ctx, f.Endpoint, node.PeerAddress, api.LoadRequest{}); err == nil {
				return &report
			}
		}
	}
	return nil
}

func (s *Snapshot) addProblem(subject string, err error) {
	if err != nil {
		s.Problems = append(s.Problems, fmt.Sprintf("Cannot read %s: %v", subject, err))
	}
}
