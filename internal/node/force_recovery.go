package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

const controllerStatusTimeout, routeTimeout = 2 * time.Second, 2 * time.Second

const mapPollInterval = 20 * time.Millisecond

var errMapMayBeStale = errors.New("the survivor may have missed a migration, and neither the controllers nor a majority of every " +
	"other shard has confirmed its slot map; recover the controllers first, or use --accept-stale-map, which may serve moved slots")

// forceRecovery also relays to controllers, because the CLI reaches only client ports.
func (h *shardHost) forceRecovery(ctx context.Context, request api.ForceRecoveryRequest) (api.ForceRecoveryResponse, error) {
	if request.Controller != "" {
		if !slices.Contains(h.config.Controllers, request.Controller) {
			return api.ForceRecoveryResponse{}, fmt.Errorf("%s is not among the controllers %v", request.Controller, h.config.Controllers)
		}
		status, err := replica.GetForceRecoveryMethod(controller.GroupName).Call(ctx, h.endpoint, request.Controller, struct{}{})
		return api.ForceRecoveryResponse{Replica: request.Controller, LastIndex: status.LastIndex}, err
	}
	hosted := h.current.Load()
	if hosted == nil {
		return api.ForceRecoveryResponse{}, errors.New("the node holds no replica")
	}
	s := hosted.Shard
	var refreshes sync.WaitGroup
	refreshes.Go(func() { hosted.driver.SetMigratingSlots(h.fetchMigratingSlots(ctx, s.ID())) })
	var hasControllerMap, hasShardMaps bool
	refreshes.Go(func() { hasControllerMap = h.refreshPeers(ctx, s) })
	refreshes.Go(func() { hasShardMaps = h.refreshSlotOwners(ctx, s.ID()) })
	refreshes.Wait()
	if !hasControllerMap && !hasShardMaps && !request.AcceptsStaleMap {
		return api.ForceRecoveryResponse{}, errMapMayBeStale
	}
	if err := controllerclient.SaveMap(h.config.Directory, h.view); err != nil {
		return api.ForceRecoveryResponse{}, fmt.Errorf("save the owners of the slots: %w", err)
	}
	err := s.GetReplica().ForceRecovery(ctx)
	return api.ForceRecoveryResponse{Replica: h.endpoint.GetAddress(), LastIndex: s.GetReplica().GetStatus().LastIndex}, err
}

// fetchMigratingSlots returns the slots of the active migrations of a shard, or none if the controllers do not answer.
func (h *shardHost) fetchMigratingSlots(ctx context.Context, id api.ShardID) (slots slot.Set) {
	ctx, cancel := context.WithTimeout(ctx, controllerStatusTimeout)
	defer cancel()
	migrations, _ := api.ListMigrations.CallLeader(ctx, h.controllers, api.ListMigrationsRequest{Shard: &id})
	for i := range migrations {
		if migrations[i].IsActive() {
			slots = slots.Union(migrations[i].Slots)
		}
	}
	return slots
}

// refreshSlotOwners merges the maps of all nodes that answer, so that the recovered leader holds the slots
// that have left its shard from its first command on, even without controllers.
// isConfirmed is the result of coversOtherShards for those nodes.
func (h *shardHost) refreshSlotOwners(ctx context.Context, ownID api.ShardID) (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	request := api.RouteRequest{Slots: slot.NewFullSet()}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	shardsByAddress := map[string]api.ShardID{}
	for _, node := range h.view.Export().Nodes {
		calls.Go(func() {
			route, err := api.GetRoute.Call(ctx, h.endpoint, node.PeerAddress, request)
			if err == nil {
				h.view.ObserveRanges(route.Slots)
				mutex.Lock()
				defer mutex.Unlock()
				shardsByAddress[node.PeerAddress] = route.Shard
			}
		})
	}
	calls.Wait()
	return coversOtherShards(shardsByAddress, h.view.Export().Shards, ownID)
}

// coversOtherShards reports whether shardsByAddress has a majority of each of shards but ownID. It is false
// without another shard, because no node could then tell of one that was added.
func coversOtherShards(shardsByAddress map[string]api.ShardID, shards []api.ShardRecord, ownID api.ShardID) bool {
	answerCounts := map[api.ShardID]int{}
	for _, id := range shardsByAddress {
		answerCounts[id]++
	}
	return len(shards) > 1 && !slices.ContainsFunc(shards, func(record api.ShardRecord) bool {
		return record.ID != ownID && answerCounts[record.ID] <= len(record.Replicas)/2
	})
}

// refreshPeers asks the controllers, if they answer, because a node that has just started from an old disk has an old map.
// It reports whether the view has reached their map.
func (h *shardHost) refreshPeers(ctx context.Context, s *shard.Shard) (isMapCurrent bool) {
	ctx, cancel := context.WithTimeout(ctx, controllerStatusTimeout)
	defer cancel()
	status, _ := api.GetClusterStatus.CallLeader(ctx, h.controllers, api.Empty{}) // A failed call lists no shard.
	for h.view.GetVersion() < status.MapVersion && ctx.Err() == nil {
		_ = clock.Sleep(ctx, mapPollInterval)
	}
	for _, listed := range status.Shards {
		if listed.ID == s.ID() && listed.Term > 0 && status.MapVersion >= h.view.GetVersion() {
			var peers []string
			for _, node := range listed.Replicas {
				peers = append(peers, node.PeerAddress)
			}
			s.GetReplica().SetPeers(peers)
		}
	}
	return status.IsFormed && h.view.GetVersion() >= status.MapVersion
}
