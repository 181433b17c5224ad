package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	rebuildCheckInterval     = 100 * time.Millisecond
	rebuildRetryDelay        = time.Second
	nodeReportTimeout        = 3 * time.Second
	maxConcurrentNodeReports = 128
	// unreportedShardRetryInterval spaces the rebuilds for a shard that sends heartbeats but no ownership report.
	unreportedShardRetryInterval = 5 * time.Second
	// rebuildNoticeDuration is how long the status mentions a rebuild.
	rebuildNoticeDuration = 10 * time.Minute
)

// stateRebuilder restores a replicated state that is behind the cluster from the reports of the nodes.
type stateRebuilder struct{ *term }

func (r *stateRebuilder) adoptCluster(ctx context.Context, request api.ClusterAdoption) (api.Empty, error) {
	if err := r.commitIdempotent(ctx, clusterstate.AdoptCluster{ClusterID: request.ClusterID}); err != nil {
		return api.Empty{}, err
	}
	if isFormed, _ := readState(r, func(state *clusterstate.State) (bool, error) { return state.IsFormed(), nil }); isFormed {
		return api.Empty{}, nil
	}
	evidence := &staleness{reason: "the controllers started with empty directories", reporter: request.Node}
	r.staleness.CompareAndSwap(nil, evidence)
	return api.Empty{}, evidence.newError() // The caller retries until the rebuild has committed.
}

func (r *stateRebuilder) serveRebuildRequest(_ context.Context, request api.RebuildRequest) (api.Empty, error) {
	r.requestRebuildOnce(request.Reason, request.Node)
	return api.Empty{}, nil
}

// rebuildState collects the reports of the nodes if the state is behind, and commits what they hold.
func (r *stateRebuilder) rebuildState(ctx context.Context) error {
	evidence := r.staleness.Load()
	if evidence == nil {
		return nil
	}
	command := r.collectNodeReports(ctx, evidence)
	err := errors.New("no node returned its ownership report")
	if len(command.Nodes) > 0 {
		err = r.commitIdempotent(ctx, command)
	}
	if err != nil {
		return errors.Join(err, clock.Sleep(ctx, rebuildRetryDelay))
	}
	r.staleness.Store(nil)
	r.config.Logger.Warn("rebuilt the cluster state from the nodes", "node_count", len(command.Nodes), "reason", evidence.reason)
	return nil
}

// collectNodeReports asks the reporter, and then every node that the state or an answer names. The reporter
// goes first, so that the others need not send the same map.
func (r *stateRebuilder) collectNodeReports(ctx context.Context, evidence *staleness) clusterstate.Rebuild {
	command := clusterstate.Rebuild{Reason: evidence.reason}
	var request api.NodeReportRequest
	var named []string
	r.machine.read(func(state *clusterstate.State) {
		request.MapVersion, named = state.Version, slices.Collect(maps.Keys(state.Nodes))
	})
	isAsked := map[string]bool{}
	for round := []string{evidence.reporter}; len(round) > 0; {
		reports := concurrent.Collect(round, maxConcurrentNodeReports, func(address string) (api.NodeReport, error) {
			ctx, cancel := context.WithTimeout(ctx, nodeReportTimeout)
			defer cancel()
			return api.GetNodeReport.Call(ctx, r.config.Endpoint, address, request)
		})
		for _, address := range round {
			isAsked[address] = true
			// The rebuild records the shards that did not answer.
			if report := reports[address]; report != nil && report.PeerAddress == address {
				named = append(named, listNamedNodes(*report)...)
				command.AddReport(*report)
			}
		}
		if command.Map != nil {
			request.MapVersion = command.Map.Version
		}
		slices.Sort(named)
		round, named = slices.DeleteFunc(slices.Compact(named), func(address string) bool { return isAsked[address] }), nil
	}
	command.DropDuplicateShards()
	command.AssignUnownedSlots()
	r.machine.read(command.TrimHistory)
	r.machine.read(command.CompleteRecoveredShards)
	return command
}

func listNamedNodes(report api.NodeReport) (addresses []string) {
	if report.Map != nil {
		for _, node := range report.Map.Nodes {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	if report.Replica != nil {
		addresses = append(addresses, report.Replica.Peers...)
	}
	if report.Leadership != nil {
		addresses = append(addresses, report.Leadership.Members...)
		for _, migration := range report.Leadership.Migrations {
			addresses = slices.Concat(addresses, migration.SourcePeers, migration.DestinationPeers)
		}
	}
	return addresses
}

// describeStaleness adds to status and warnings what the controllers know about their own state.
func (r *stateRebuilder) describeStaleness(state *clusterstate.State, status *api.ClusterStatus, warnings *warningList, now time.Time) {
	if evidence := r.staleness.Load(); evidence != nil {
		status.IsReady = false
		*warnings = slices.Insert(*warnings, 0, warning{"staleness", "the controllers are behind the cluster and are rebuilding their state from the nodes: " + evidence.reason})
	}
	for _, shard := range status.Shards {
		if r.staleness.Load() != nil || !r.isShardConfirmed(state, shard.ID) {
			status.UnconfirmedShards = append(status.UnconfirmedShards, shard.ID)
		}
	}
	if rebuild := state.LastRebuild; rebuild != nil {
		if now.Sub(rebuild.Time) < rebuildNoticeDuration {
			warnings.add("the controllers rebuilt their state from the nodes at %s, so check 'slotkv settings': %s", rebuild.Time.Format(time.RFC3339), rebuild.Reason)
		}
		for _, id := range rebuild.UnreportedShards {
			if state.Shards[id] != nil {
				warnings.add("the slots and replicas of shard %d are unconfirmed, because it did not answer during the controllers' rebuild", id)
			}
		}
	}
	for _, node := range state.ListNodes() {
		heartbeat := r.heartbeats.get(node.PeerAddress)
		if !node.IsDown && keepsUnlistedReplica(node, heartbeat.Heartbeat) {
			warnings.add("node %s keeps its replica of shard %d until that shard confirms its release", node.ClientAddress, heartbeat.Replica.Shard)
		}
	}
}
