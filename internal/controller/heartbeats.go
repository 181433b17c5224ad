package controller

import (
	"context"
	"reflect"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func (l *leader) registerNode(ctx context.Context, request api.RegisterRequest) (api.Registration, error) {
	l.yieldToRaft()
	if err := l.checkStaleness(ctx, api.Heartbeat{PeerAddress: request.PeerAddress, MapVersion: request.MapVersion}); err != nil {
		return api.Registration{}, err
	}
	if err := l.forgetOutdatedRequest(ctx, request); err != nil {
		return api.Registration{}, err
	}
	l.machine.read(func(state *clusterstate.State) {
		if request.IsSpareIfFormed && state.IsFormed() {
			request.Shard = nil
		}
	})
	if err := l.checkRequestedShard(request); err != nil {
		return api.Registration{}, err
	}
	request.MapVersion, request.IsSpareIfFormed = 0, false
	if err := l.commitIdempotent(ctx, clusterstate.Register(request)); err != nil {
		return api.Registration{}, err
	}
	l.heartbeats.recordRun(request.PeerAddress, request.Process.StartedAt, time.Now())
	l.heartbeats.record(api.Heartbeat{PeerAddress: request.PeerAddress}, time.Now())
	return readState(l, func(state *clusterstate.State) (api.Registration, error) {
		return api.Registration{ClusterID: state.ClusterID, MapVersion: state.Version}, nil
	})
}

// forgetOutdatedRequest removes a node that has never had a replica and has restarted with another --shard, so that it registers as a new one.
func (l *leader) forgetOutdatedRequest(ctx context.Context, request api.RegisterRequest) error {
	isOutdated, _ := readState(l, func(state *clusterstate.State) (bool, error) {
		node := state.Nodes[request.PeerAddress]
		isWaiting := node != nil && node.Shard == nil && (node.RequestedShard != nil || !state.IsFormed())
		return isWaiting && !reflect.DeepEqual(node.RequestedShard, request.Shard), nil
	})
	if !isOutdated {
		return nil
	} else if err := l.commitIdempotent(ctx, clusterstate.Observe{DownNodes: []string{request.PeerAddress}, IsPlannedStop: true}); err != nil {
		return err
	} else if err := l.commitIdempotent(ctx, clusterstate.ForgetNode{Node: request.PeerAddress}); !transport.HasCode(err, api.CodeRefused) {
		return err
	}
	return nil // Its shard has formed meanwhile.
}

// receiveHeartbeat writes to the log only when a heartbeat changes the map.
func (l *leader) receiveHeartbeat(ctx context.Context, heartbeat api.Heartbeat) (reply api.HeartbeatReply, err error) {
	l.yieldToRaft()
	if heartbeat.IsFinal {
		ctx = l.leaderTerm.Context() // The sender may exit before the commit.
	}
	if err := l.checkStaleness(ctx, heartbeat); err != nil {
		return reply, err
	}
	changes, err := readState(l, func(state *clusterstate.State) (heartbeatChanges, error) {
		reply.MapVersion = state.Version
		l.recordLag(state, heartbeat, time.Now())
		l.recordUnreleasedReplica(state, heartbeat, time.Now())
		return interpretHeartbeat(state, heartbeat)
	})
	if err != nil || !l.heartbeats.record(heartbeat, time.Now()) {
		return reply, err
	}
	if report := heartbeat.Replica; report != nil && report.Leadership != nil {
		l.reportedShards.Store(report.Shard, nil)
	}
	if len(changes.observed.UpNodes) > 0 {
		l.heartbeats.recordReturn(heartbeat.PeerAddress, time.Now())
	}
	if len(changes.observed.Leaderships)+len(changes.observed.UpNodes) > 0 {
		err = l.observations.commitObservation(ctx, changes.observed)
	}
	if err == nil && changes.command != nil {
		err = l.commitIdempotent(ctx, changes.command)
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
