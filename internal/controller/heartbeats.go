package controller

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// nodeRegistry receives the registrations and the heartbeats of the nodes.
type nodeRegistry struct {
	*term
	observations *observationQueue
	// laggingReplicas maps the peer address of a replica that is behind its leader to its replicaLag.
	laggingReplicas sync.Map
	// unreleasedSince maps a peer address to the first of its consecutive heartbeats for which keepsUnlistedReplica holds.
	unreleasedSince sync.Map
}

func (r *nodeRegistry) registerNode(ctx context.Context, request api.RegisterRequest) (api.Registration, error) {
	r.yieldToRaft()
	if err := r.checkStaleness(ctx, api.Heartbeat{PeerAddress: request.PeerAddress, MapVersion: request.MapVersion}); err != nil {
		return api.Registration{}, err
	}
	if err := r.forgetOutdatedRequest(ctx, request); err != nil {
		return api.Registration{}, err
	}
	r.machine.read(func(state *clusterstate.State) {
		if request.IsSpareIfFormed && state.IsFormed() {
			request.Shard = nil
		}
	})
	if err := r.checkRequestedShard(request); err != nil {
		return api.Registration{}, err
	}
	if err := r.forgetDeadWaitingNodes(ctx, request); err != nil {
		return api.Registration{}, err
	}
	request.MapVersion, request.IsSpareIfFormed = 0, false
	request.MayExchangeAddress = true
	if err := r.commitIdempotent(ctx, clusterstate.Register(request)); err != nil {
		return api.Registration{}, err
	}
	r.heartbeats.recordRun(request.PeerAddress, request.Process.StartedAt, time.Now())
	r.heartbeats.record(api.Heartbeat{PeerAddress: request.PeerAddress}, time.Now())
	return readState(r, func(state *clusterstate.State) (api.Registration, error) {
		return api.Registration{ClusterID: state.ClusterID, MapVersion: state.Version}, nil
	})
}

// forgetOutdatedRequest removes a node that has never had a replica and has restarted with another --shard, so that it registers as a new one.
func (r *nodeRegistry) forgetOutdatedRequest(ctx context.Context, request api.RegisterRequest) error {
	isOutdated, _ := readState(r, func(state *clusterstate.State) (bool, error) {
		node := state.Nodes[request.PeerAddress]
		isWaiting := node != nil && node.Shard == nil && (node.RequestedShard != nil || !state.IsFormed())
		return isWaiting && !reflect.DeepEqual(node.RequestedShard, request.Shard), nil
	})
	if !isOutdated {
		return nil
	} else if err := r.commitIdempotent(ctx, clusterstate.Observe{DownNodes: []string{request.PeerAddress}, IsPlannedStop: true}); err != nil {
		return err
	} else if err := r.commitIdempotent(ctx, clusterstate.ForgetNode{Node: request.PeerAddress}); !transport.HasCode(err, api.CodeRefused) {
		return err
	}
	return nil // Its shard has formed meanwhile.
}

// forgetDeadWaitingNodes keeps an added shard from forming with a node that is down, because its first election needs all
// replicas. Such a node has no data, and registers again when it returns.
func (r *nodeRegistry) forgetDeadWaitingNodes(ctx context.Context, request api.RegisterRequest) error {
	addresses, _ := readState(r, func(state *clusterstate.State) ([]string, error) {
		if request.Shard == nil || !state.IsFormed() || state.Shards[*request.Shard] != nil {
			return nil, nil
		}
		return slices.DeleteFunc(state.GroupWaitingNodes()[*request.Shard], func(address string) bool {
			return address == request.PeerAddress || !state.Nodes[address].IsDown
		}), nil
	})
	for _, address := range addresses {
		// A refusal means that the node has returned meanwhile.
		if err := r.commitIdempotent(ctx, clusterstate.ForgetNode{Node: address}); err != nil && !transport.HasCode(err, api.CodeRefused) {
			return err
		}
	}
	return nil
}

// receiveHeartbeat writes to the log only when a heartbeat changes the map.
func (r *nodeRegistry) receiveHeartbeat(ctx context.Context, heartbeat api.Heartbeat) (reply api.HeartbeatReply, err error) {
	r.yieldToRaft()
	if heartbeat.IsFinal {
		ctx = r.leaderTerm.Context() // The sender may exit before the commit.
	}
	if err := r.checkStaleness(ctx, heartbeat); err != nil {
		return reply, err
	}
	changes, err := readState(r, func(state *clusterstate.State) (heartbeatChanges, error) {
		reply.MapVersion, reply.Controllers = state.Version, *r.changedAddresses.Load()
		r.recordLag(state, heartbeat, time.Now())
		r.recordUnreleasedReplica(state, heartbeat, time.Now())
		return interpretHeartbeat(state, heartbeat)
	})
	if err != nil || !r.heartbeats.record(heartbeat, time.Now()) {
		return reply, err
	}
	if report := heartbeat.Replica; report != nil && report.Leadership != nil {
		r.reportedShards.Store(report.Shard, nil)
	}
	if len(changes.observed.UpNodes) > 0 {
		r.heartbeats.recordReturn(heartbeat.PeerAddress, time.Now())
	}
	if len(changes.observed.Leaderships)+len(changes.observed.UpNodes) > 0 {
		err = r.observations.commitObservation(ctx, changes.observed)
	}
	if err == nil && changes.command != nil {
		err = r.commitIdempotent(ctx, changes.command)
	}
	return reply, err
}

// heartbeatChanges is what a heartbeat changes in the state. command may be nil.
type heartbeatChanges struct {
	observed clusterstate.Observe
	command  clusterstate.Command
}

func interpretHeartbeat(state *clusterstate.State, heartbeat api.Heartbeat) (changes heartbeatChanges, err error) {
	node := state.Nodes[heartbeat.PeerAddress]
	if node == nil {
		return changes, transport.Errorf(api.CodeUnknownNode, "node %s is not registered", heartbeat.PeerAddress)
	}
	if startedAt := heartbeat.Process.StartedAt; !startedAt.IsZero() && !node.Process.StartedAt.IsZero() && !startedAt.Equal(node.Process.StartedAt) {
		// The sender registers again, which restores its client address.
		return changes, transport.Errorf(api.CodeUnknownNode, "another process has registered as node %s", heartbeat.PeerAddress)
	}
	if heartbeat.IsFinal {
		return heartbeatChanges{command: clusterstate.Observe{DownNodes: []string{node.PeerAddress}, IsPlannedStop: true}}, nil
	}
	if node.IsDown {
		changes.observed.UpNodes = []string{node.PeerAddress}
	}
	report := heartbeat.Replica
	if report == nil {
		return changes, nil
	}
	if leadership := (clusterstate.Leadership{Shard: report.Shard, Leader: report.Leader, Term: report.Term}); state.IsNewLeadership(leadership) {
		changes.observed.Leaderships = []clusterstate.Leadership{leadership}
	}
	if report.Leadership != nil && len(report.Leadership.Learners) == 0 {
		finish := clusterstate.FinishReplacement{Shard: report.Shard, Voters: report.Leadership.Voters, MapVersion: heartbeat.MapVersion}
		if finish.IsDue(state) && report.Term >= state.Shards[report.Shard].Term {
			changes.command = finish
		}
	}
	return changes, nil
}

func keepsUnlistedReplica(node *clusterstate.Node, heartbeat api.Heartbeat) bool {
	report := heartbeat.Replica
	return report != nil && heartbeat.MapVersion >= node.AssignedVersion && (node.Shard == nil || *node.Shard != report.Shard)
}

func (r *nodeRegistry) recordUnreleasedReplica(state *clusterstate.State, heartbeat api.Heartbeat, now time.Time) {
	if node := state.Nodes[heartbeat.PeerAddress]; node != nil && keepsUnlistedReplica(node, heartbeat) {
		r.unreleasedSince.LoadOrStore(heartbeat.PeerAddress, now)
	} else {
		r.unreleasedSince.Delete(heartbeat.PeerAddress)
	}
}

// isReleaseOverdue reports whether the node at address has waited for more than nodeTimeout to delete its former replica.
// It can open no other until then.
func (r *nodeRegistry) isReleaseOverdue(address string) bool {
	since, isWaiting := r.unreleasedSince.Load(address)
	return isWaiting && r.heartbeats.get(address).receivedAt.Sub(since.(time.Time)) > nodeTimeout
}
