package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

const controllerStatusTimeout, routeTimeout = 2 * time.Second, 2 * time.Second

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
	refreshes.Go(func() { h.refreshPeers(ctx, s) })
	refreshes.Go(func() { h.refreshSlotOwners(ctx) })
	refreshes.Wait()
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
func (h *shardHost) refreshSlotOwners(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	request := api.RouteRequest{Slots: slot.NewFullSet()}
	var calls sync.WaitGroup
	for _, node := range h.view.Export().Nodes {
		calls.Go(func() {
			if route, err := api.GetRoute.Call(ctx, h.endpoint, node.PeerAddress, request); err == nil {
				h.view.ObserveRanges(route.Slots)
			}
		})
	}
	calls.Wait()
}

// refreshPeers asks the controllers, if they answer, because a node that has just started from an old disk has an old map.
func (h *shardHost) refreshPeers(ctx context.Context, s *shard.Shard) {
	ctx, cancel := context.WithTimeout(ctx, controllerStatusTimeout)
	defer cancel()
	status, _ := api.GetClusterStatus.CallLeader(ctx, h.controllers, api.Empty{}) // A failed call lists no shard.
	for _, listed := range status.Shards {
		if listed.ID == s.ID() && listed.Term > 0 && status.MapVersion >= h.view.GetVersion() {
			var peers []string
			for _, node := range listed.Replicas {
				peers = append(peers, node.PeerAddress)
			}
			s.GetReplica().SetPeers(peers)
		}
	}
}
