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
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

const controllerStatusTimeout, routeTimeout = 2 * time.Second, 2 * time.Second

const mapPollInterval = 20 * time.Millisecond

var errMapMayBeStale = errors.New("the survivor may have missed a migration or another forced recovery, which only the controllers " +
	"and a leader of every other shard can rule out; recover the controllers and start the other shards first, " +
	"or use --accept-stale-map, which may serve moved slots")

// forceRecovery also relays to controllers, because the CLI reaches only client ports.
func (h *shardHost) forceRecovery(ctx context.Context, request api.ForceRecoveryRequest) (api.ForceRecoveryResponse, error) {
	if request.Controller != "" {
		controllers := h.controllerList.GetAddresses()
		if !slices.Contains(controllers, request.Controller) {
			return api.ForceRecoveryResponse{}, fmt.Errorf("%s is not among the controllers %v", request.Controller, controllers)
		} else if err := h.requireNoLeader(ctx, controllers); err != nil {
			return api.ForceRecoveryResponse{}, err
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
	var migratingSlots slot.Set
	refreshes.Go(func() { migratingSlots = h.fetchMigratingSlots(ctx, s.ID()) })
	var status *api.ClusterStatus
	var confirmations map[api.ShardID]bool
	refreshes.Go(func() { status = h.refreshPeers(ctx, s) })
	var reports []api.NodeReport
	refreshes.Go(func() { reports, confirmations = h.refreshSlotOwners(ctx, hosted.driver) })
	refreshes.Wait()
	replicaAddresses, err := listReportedReplicas(s.ID(), reports)
	if err != nil {
		return api.ForceRecoveryResponse{}, err
	}
	if !request.AcceptsStaleMap && !isMapConfirmed(s.ID(), status, confirmations) {
		return api.ForceRecoveryResponse{}, errMapMayBeStale
	}
	if status != nil && status.CatalogVersion > s.GetCatalog().GetVersion() {
		err := h.adoptControllerCatalog(ctx, hosted.driver)
		if err != nil && !request.AcceptsStaleMap {
			return api.ForceRecoveryResponse{}, fmt.Errorf("read the required watches from the controllers: %w; repeat the command", err)
		}
	}
	if err := controllerclient.SaveMap(h.config.Directory, h.view); err != nil {
		return api.ForceRecoveryResponse{}, fmt.Errorf("save the owners of the slots: %w", err)
	}
	if err := h.saveRecoveryEvidence(hosted.driver, recoveryEvidence{s.GetCatalog(), migratingSlots, s.GetReplica().GetStatus().Generation}); err != nil {
		return api.ForceRecoveryResponse{}, fmt.Errorf("save the required watches and the migrating slots: %w", err)
	}
	err = s.GetReplica().ForceRecovery(ctx, replicaAddresses...)
	return api.ForceRecoveryResponse{Replica: h.endpoint.GetAddress(), LastIndex: s.GetReplica().GetStatus().LastIndex}, err
}

func newLeaderFoundError(address string) error {
	return fmt.Errorf("the group needs no recovery: %s is its leader", address)
}

// requireNoLeader asks the controllers that this node knows, which a survivor with an old disk may not.
func (h *shardHost) requireNoLeader(ctx context.Context, controllers []string) error {
	answers := health.AskMembers(ctx, h.endpoint, controllers, api.HealthRequest{})
	for _, address := range controllers {
		if answer := answers[address]; answer != nil && answer.Leader != "" {
			return newLeaderFoundError(answer.Leader)
		}
	}
	return nil
}

// listReportedReplicas returns the nodes that any of reports names as replicas of shard id. It fails if one reports as its leader.
func listReportedReplicas(id api.ShardID, reports []api.NodeReport) (addresses []string, _ error) {
	for _, report := range reports {
		if report.Replica != nil && report.Replica.Shard == id {
			if report.Leadership != nil {
				return nil, newLeaderFoundError(report.PeerAddress)
			}
			addresses = append(append(addresses, report.PeerAddress), report.Replica.Peers...)
		}
		if report.Map != nil {
			for _, record := range report.Map.Shards {
				if record.ID == id {
					addresses = append(addresses, record.ListPeers()...)
				}
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

func (h *shardHost) adoptControllerCatalog(ctx context.Context, d *driver.Driver) error {
	ctx, cancel := context.WithTimeout(ctx, controllerStatusTimeout)
	defer cancel()
	status, err := api.SyncCatalog.CallLeader(ctx, h.controllers, api.Empty{})
	d.AdoptCatalog(status.Catalog)
	return err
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
// confirmations has each shard whose leader has reported its slots.
func (h *shardHost) refreshSlotOwners(ctx context.Context, d *driver.Driver) (reports []api.NodeReport, confirmations map[api.ShardID]bool) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	nodes := h.view.Export().Nodes
	reports = make([]api.NodeReport, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { reports[index] = h.mergeSlotOwners(ctx, d, node.PeerAddress) })
	}
	calls.Wait()
	confirmations = map[api.ShardID]bool{}
	for _, report := range reports {
		if report.Leadership != nil {
			confirmations[report.Replica.Shard] = true
		}
	}
	return reports, confirmations
}

// mergeSlotOwners also gives d the catalog of the node at address. It returns an empty report unless that node answers.
func (h *shardHost) mergeSlotOwners(ctx context.Context, d *driver.Driver, address string) api.NodeReport {
	route, _ := api.GetRoute.Call(ctx, h.endpoint, address, api.RouteRequest{Slots: slot.NewFullSet(), IncludesCatalog: true}) // A spare has no route.
	d.AdoptCatalog(route.Catalog)
	h.view.ObserveRanges(route.Slots)
	report, err := api.GetNodeReport.Call(ctx, h.endpoint, address, api.NodeReportRequest{MapVersion: h.view.GetVersion()})
	if err != nil {
		return api.NodeReport{}
	} else if report.Leadership != nil {
		h.view.ObserveRanges(report.Leadership.Slots)
	}
	return report
}

// isMapConfirmed requires the controllers, because no node need know of an added shard or of another survivor. It also requires a report
// from the leader of each shard but ownID, to this node or to the controllers' leader, because they may have had a forced recovery too.
func isMapConfirmed(ownID api.ShardID, status *api.ClusterStatus, confirmations map[api.ShardID]bool) bool {
	return status != nil && !slices.ContainsFunc(status.UnconfirmedShards, func(id api.ShardID) bool { return id != ownID && !confirmations[id] })
}

// refreshPeers asks the controllers, if they answer, because a node that has just started from an old disk has an old map.
// It returns their status, or nil unless the view has reached their map.
func (h *shardHost) refreshPeers(ctx context.Context, s *shard.Shard) *api.ClusterStatus {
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
	if !status.IsFormed || h.view.GetVersion() < status.MapVersion {
		return nil
	}
	return &status
}
