package controllerclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// A node probes at most maxProbeCount shards in each probeInterval, whatever the cluster's size.
	probeInterval = 100 * time.Millisecond
	maxProbeCount = 4
	probeTimeout  = 250 * time.Millisecond
	// probeDelay outlasts an election of the controllers. Each probe costs a handshake, and a zone's loss leaves no CPU time for those.
	probeDelay = 4 * time.Second
)

// updateMapDuringOutages asks other nodes while no controller is reachable.
func (a *agent) updateMapDuringOutages(ctx context.Context) error {
	for {
		outageContext, endOutage := context.WithCancel(ctx)
		go a.elections.CompareWithPeers(outageContext)
		go a.searchControllers(outageContext)
		a.probeShards(ctx)
		endOutage()
		select {
		case <-ctx.Done():
			return nil
		case <-a.outageBegun:
		}
	}
}

// probeShards finds the slots that have moved, until a controller answers. It asks only about shards that clients have been told of.
func (a *agent) probeShards(ctx context.Context) {
	for range probeDelay / probeInterval {
		if a.isLeaderReachable.Load() || !sleepWithJitter(ctx, probeInterval) {
			return
		}
	}
	var listedShards []api.ShardID
	for !a.isLeaderReachable.Load() {
		if len(listedShards) == 0 && a.config.View.TakeIsListed() {
			listedShards = a.config.View.ListShardIDs()
		}
		// Half of the probes are kept for the listed shards, so that redirects cannot starve them.
		ids := a.config.View.TakeRedirectedShards(maxProbeCount - min(len(listedShards), maxProbeCount/2))
		listedCount := min(len(listedShards), maxProbeCount-len(ids))
		ids, listedShards = append(ids, listedShards[:listedCount]...), listedShards[listedCount:]
		slices.Sort(ids)
		var probes sync.WaitGroup
		for _, id := range slices.Compact(ids) {
			probes.Go(func() { a.probeShard(ctx, id) })
		}
		probes.Wait()
		if !sleepWithJitter(ctx, probeInterval) {
			return
		}
	}
}

// probeShard asks one replica after another until the shard's leader has answered.
func (a *agent) probeShard(ctx context.Context, id api.ShardID) {
	shard, _ := a.config.View.GetShard(id)
	followers := slices.DeleteFunc(shard.ListPeers(), func(address string) bool { return address == shard.Primary.PeerAddress })
	var request api.RouteRequest
	for _, ownership := range a.config.View.ListOwnership(id) {
		request.Slots.AddRange(ownership.Range)
	}
	for _, address := range append([]string{shard.Primary.PeerAddress}, followers...) {
		callContext, cancel := context.WithTimeout(ctx, probeTimeout)
		route, err := api.GetRoute.Call(callContext, a.config.Endpoint, address, request)
		cancel()
		if err != nil {
			continue
		}
		a.config.View.ObserveLeader(route.Shard, route.Leader, route.Term)
		a.config.View.ObserveRanges(route.Slots)
		if route.Shard == id && route.Leader == address {
			return
		}
	}
}

func (a *agent) getRoute(_ context.Context, request api.RouteRequest) (route api.ShardRoute, err error) {
	isOpen := a.useShard(func(shard *openShard) {
		status := shard.GetReplica().GetStatus()
		id := shard.assignment.Shard
		route = api.ShardRoute{Shard: id, Leader: status.Leader, Term: status.Term, Slots: a.config.View.ListOwnershipWith(id, request.Slots)}
		if request.IncludesCatalog {
			route.Catalog = shard.GetCatalog()
		}
	})
	if !isOpen {
		return route, transport.Errorf(transport.CodeUnavailable, "node %s holds no replica", a.config.Endpoint.GetAddress())
	}
	return route, nil
}
