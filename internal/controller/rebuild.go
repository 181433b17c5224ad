package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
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

// staleness is the evidence that the replicated state is behind the cluster.
type staleness struct {
	reason string
	// reporter is the peer address of the node that supplied it.
	reporter string
}

// newError returns nil for a nil s, which is a current state.
func (s *staleness) newError() error {
	if s == nil {
		return nil
	}
	return transport.Errorf(transport.CodeUnavailable, "the controllers are behind the cluster and are rebuilding their state from the nodes: %s", s.reason)
}

// checkStaleness fails while the state is behind the cluster, and starts a rebuild if heartbeat shows that.
func (l *leader) checkStaleness(ctx context.Context, heartbeat api.Heartbeat) error {
	findReason := func(state *clusterstate.State) (string, error) {
		if rebuild, report := state.LastRebuild, heartbeat.Replica; rebuild != nil && report != nil && report.Leadership != nil &&
			slices.Contains(rebuild.UnreportedShards, report.Shard) && time.Since(rebuild.Time).Abs() > unreportedShardRetryInterval {
			return fmt.Sprintf("shard %d had not answered during the previous rebuild", report.Shard), nil
		}
		return state.FindStaleness(heartbeat), nil
	}
	reason, _ := readState(l, findReason)
	if previous := l.staleness.Load(); reason != "" && previous != nil {
		// The previous reporter may have stopped.
		l.staleness.CompareAndSwap(previous, &staleness{reason: previous.reason, reporter: heartbeat.PeerAddress})
	} else if reason != "" {
		// A follower may have published a command that this replica has not applied, or it is deposed.
		reason, err := queryState(ctx, l, findReason)
		if err != nil {
			return err
		}
		if reason != "" {
			l.markStale(reason, heartbeat.PeerAddress)
		}
	}
	l.checkHighestEpoch(heartbeat)
	return l.staleness.Load().newError()
}

// markStale starts a rebuild, and reports false if one is under way.
func (l *leader) markStale(reason, reporter string) bool {
	isMarked := l.staleness.CompareAndSwap(nil, &staleness{reason: reason, reporter: reporter})
	if isMarked {
		l.config.Logger.Error("the controllers are behind the cluster", "reason", reason)
	}
	return isMarked
}

// checkCommand keeps a state that is behind from changing. A command that assigns an ID or releases
// a replica first lets a new leader hear from the shards.
func (l *leader) checkCommand(ctx context.Context, command clusterstate.Command) error {
	switch command.(type) {
	case clusterstate.Rebuild, clusterstate.AdoptCluster:
		return nil
	case clusterstate.Admit, clusterstate.AddShard, clusterstate.RemoveShard, clusterstate.ReplaceReplica, clusterstate.StartPlan:
		l.waitForReports(ctx)
	}
	var err error
	if _, addsShard := command.(clusterstate.AddShard); addsShard {
		err = clock.Retry(ctx, reportingPeriod, reportPollInterval, l.checkShardIDsAreKnown)
	}
	return cmp.Or(l.staleness.Load().newError(), ctx.Err(), err)
}

func (l *leader) adoptCluster(ctx context.Context, request api.ClusterAdoption) (api.Empty, error) {
	if err := l.commitIdempotent(ctx, clusterstate.AdoptCluster{ClusterID: request.ClusterID}); err != nil {
		return api.Empty{}, err
	}
	if isFormed, _ := readState(l, func(state *clusterstate.State) (bool, error) { return state.IsFormed(), nil }); isFormed {
		return api.Empty{}, nil
	}
	evidence := &staleness{reason: "the controllers started with empty directories", reporter: request.Node}
	l.staleness.CompareAndSwap(nil, evidence)
	return api.Empty{}, evidence.newError() // The caller retries until the rebuild has committed.
}

func (l *leader) serveRebuildRequest(_ context.Context, request api.RebuildRequest) (api.Empty, error) {
	l.requestRebuildOnce(request.Reason, request.Node)
	return api.Empty{}, nil
}

// rebuildState collects the reports of the nodes if the state is behind, and commits what they hold.
func (l *leader) rebuildState(ctx context.Context) error {
	evidence := l.staleness.Load()
	if evidence == nil {
		return nil
	}
	command := l.collectNodeReports(ctx, evidence)
	err := errors.New("no node returned its ownership report")
	if len(command.Nodes) > 0 {
		err = l.commitIdempotent(ctx, command)
	}
	if err != nil {
		return errors.Join(err, clock.Sleep(ctx, rebuildRetryDelay))
	}
	l.staleness.Store(nil)
	l.config.Logger.Warn("rebuilt the cluster state from the nodes", "node_count", len(command.Nodes), "reason", evidence.reason)
	return nil
}

// collectNodeReports asks the reporter, and then every node that the state or an answer names. The reporter
// goes first, so that the others need not send the same map.
func (l *leader) collectNodeReports(ctx context.Context, evidence *staleness) clusterstate.Rebuild {
	command := clusterstate.Rebuild{Reason: evidence.reason}
	var request api.NodeReportRequest
	var named []string
	l.machine.read(func(state *clusterstate.State) {
		request.MapVersion, named = state.Version, slices.Collect(maps.Keys(state.Nodes))
	})
	isAsked := map[string]bool{}
	for round := []string{evidence.reporter}; len(round) > 0; {
		reports := concurrent.Collect(round, maxConcurrentNodeReports, func(address string) (api.NodeReport, error) {
			ctx, cancel := context.WithTimeout(ctx, nodeReportTimeout)
			defer cancel()
			return api.GetNodeReport.Call(ctx, l.config.Endpoint, address, request)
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
	l.machine.read(command.TrimHistory)
	l.machine.read(command.CompleteRecoveredShards)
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
func (l *leader) describeStaleness(state *clusterstate.State, status *api.ClusterStatus, warnings *warningList, now time.Time) {
	if evidence := l.staleness.Load(); evidence != nil {
		status.IsReady = false
		*warnings = slices.Insert(*warnings, 0, warning{"staleness", "the controllers are behind the cluster and are rebuilding their state from the nodes: " + evidence.reason})
	}
	for _, shard := range status.Shards {
		if l.staleness.Load() != nil || !l.isShardConfirmed(state, shard.ID) {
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
		heartbeat := l.heartbeats.get(node.PeerAddress)
		if !node.IsDown && keepsUnlistedReplica(node, heartbeat.Heartbeat) {
			warnings.add("node %s keeps its replica of shard %d until that shard confirms its release", node.ClientAddress, heartbeat.Replica.Shard)
		}
	}
}
