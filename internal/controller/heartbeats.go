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

const (
	// nodeTimeout is the silence after which a node is marked down. The mark affects routing
	// hints and repair, never elections.
	nodeTimeout          = 3 * api.FollowerHeartbeatInterval
	failureCheckInterval = 500 * time.Millisecond
	// heartbeatMargin is how late a heartbeat may be before it counts as overdue.
	heartbeatMargin = api.HeartbeatInterval / 2
)

type receivedHeartbeat struct {
	api.Heartbeat
	receivedAt time.Time
}

// heartbeatTable holds the last heartbeat of each node. It is safe for concurrent use.
type heartbeatTable struct {
	mutex  sync.Mutex
	latest map[string]receivedHeartbeat
	runs   map[string]runHistory
	// lastCheckAt and listeningSince detect a pause of this process, which is not the nodes' silence.
	lastCheckAt, listeningSince time.Time
}

func newHeartbeatTable(now time.Time) *heartbeatTable {
	return &heartbeatTable{latest: map[string]receivedHeartbeat{}, runs: map[string]runHistory{}, lastCheckAt: now, listeningSince: now}
}

// record ignores a heartbeat that its process's final one has overtaken.
func (t *heartbeatTable) record(heartbeat api.Heartbeat, now time.Time) (isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest := t.latest[heartbeat.PeerAddress]; latest.IsFinal && !heartbeat.IsFinal && latest.Process.StartedAt.Equal(heartbeat.Process.StartedAt) {
		return false
	}
	t.latest[heartbeat.PeerAddress] = receivedHeartbeat{heartbeat, now}
	return true
}

func (t *heartbeatTable) get(peerAddress string) receivedHeartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest[peerAddress]
}

// beginCheck must precede each round of measureSilence calls by the failure detector.
func (t *heartbeatTable) beginCheck(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastCheckAt) > api.FollowerHeartbeatInterval {
		t.listeningSince = now
	}
	t.lastCheckAt = now
}

// restartListening discounts the silence before now.
func (t *heartbeatTable) restartListening(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listeningSince = now
}

// measureSilence returns how long this leader has listened without hearing from the node.
func (t *heartbeatTable) measureSilence(peerAddress string, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(now.Sub(t.latest[peerAddress].receivedAt), now.Sub(t.listeningSince))
}

// getLeaderReport returns the latest report of the shard's current leader, or nil if the shard is
// not known to be serving.
func (t *heartbeatTable) getLeaderReport(shard *clusterstate.Shard, now time.Time) *api.LeaderReport {
	heartbeat := t.get(shard.Leader)
	report := heartbeat.Replica
	if report == nil || report.Shard != shard.ID || report.Term != shard.Term || now.Sub(heartbeat.receivedAt) > nodeTimeout {
		return nil
	}
	return report.Leadership
}

// isOverdue reports whether a replica of shard has missed a heartbeat.
func (t *heartbeatTable) isOverdue(shard *clusterstate.Shard, peerAddress string, now time.Time) bool {
	interval := api.FollowerHeartbeatInterval
	if peerAddress == shard.Leader {
		interval = api.HeartbeatInterval
	}
	return t.measureSilence(peerAddress, now) > interval+heartbeatMargin
}

// isLeaderLost reports whether the leader of shard is overdue, and another replica has since reported
// that it has no leader. Without a majority, no election replaces that leader's report before nodeTimeout.
func (t *heartbeatTable) isLeaderLost(shard *clusterstate.Shard, now time.Time) bool {
	return t.isOverdue(shard, shard.Leader, now) && slices.ContainsFunc(shard.ListPeers(), func(address string) bool {
		heartbeat := t.get(address)
		report := heartbeat.Replica
		return report != nil && report.Leader == "" && report.Term >= shard.Term && heartbeat.receivedAt.After(t.get(shard.Leader).receivedAt)
	})
}

func (l *leader) registerNode(ctx context.Context, request api.RegisterRequest) (api.Registration, error) {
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
	if heartbeat.IsFinal {
		ctx = l.leaderTerm.Context() // The sender may exit before the commit.
	}
	if err := l.checkStaleness(ctx, heartbeat); err != nil {
		return reply, err
	}
	commands, err := readState(l, func(state *clusterstate.State) ([]clusterstate.Command, error) {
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
	for _, command := range commands {
		if err := l.commitIdempotent(ctx, command); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

func interpretHeartbeat(state *clusterstate.State, heartbeat api.Heartbeat) (commands []clusterstate.Command, err error) {
	node := state.Nodes[heartbeat.PeerAddress]
	if node == nil {
		return nil, transport.Errorf(api.CodeUnknownNode, "node %s is not registered", heartbeat.PeerAddress)
	}
	if startedAt := heartbeat.Process.StartedAt; !startedAt.IsZero() && !node.Process.StartedAt.IsZero() && !startedAt.Equal(node.Process.StartedAt) {
		// The sender registers again, which restores its client address.
		return nil, transport.Errorf(api.CodeUnknownNode, "another process has registered as node %s", heartbeat.PeerAddress)
	}
	if heartbeat.IsFinal {
		return []clusterstate.Command{clusterstate.Observe{DownNodes: []string{node.PeerAddress}, IsPlannedStop: true}}, nil
	}
	if node.IsDown {
		commands = append(commands, clusterstate.Observe{UpNodes: []string{node.PeerAddress}})
	}
	report := heartbeat.Replica
	if report == nil {
		return commands, nil
	}
	if leadership := (clusterstate.Leadership{Shard: report.Shard, Leader: report.Leader, Term: report.Term}); state.IsNewLeadership(leadership) {
		commands = append(commands, clusterstate.Observe{Leaderships: []clusterstate.Leadership{leadership}})
	}
	if report.Leadership != nil && len(report.Leadership.Learners) == 0 {
		finish := clusterstate.FinishReplacement{Shard: report.Shard, Voters: report.Leadership.Voters, MapVersion: heartbeat.MapVersion}
		if finish.IsDue(state) && report.Term >= state.Shards[report.Shard].Term {
			commands = append(commands, finish)
		}
	}
	return commands, nil
}

func (l *leader) detectFailures(ctx context.Context) error {
	silentNodes := l.listSilentNodes(time.Now())
	if len(silentNodes) == 0 {
		return nil
	}
	return l.commitIdempotent(ctx, clusterstate.Observe{DownNodes: silentNodes})
}

// listSilentNodes returns the nodes to mark down. A stale leader refuses every heartbeat, so it lists none.
func (l *leader) listSilentNodes(now time.Time) (silentNodes []string) {
	l.heartbeats.beginCheck(now)
	if l.staleness.Load() != nil {
		return nil
	}
	l.machine.read(func(state *clusterstate.State) {
		for address, node := range state.Nodes {
			if !node.IsDown && l.heartbeats.measureSilence(address, now) > l.chooseNodeTimeout(state, node, now) && !l.isStillFollowed(state, node, now) {
				silentNodes = append(silentNodes, address)
			}
		}
	})
	return silentNodes
}

// chooseNodeTimeout is short for a replica that its leader cannot reach either. Clients that read from replicas
// use it for as long as it is listed, and node-redis waits for ever for one that its refresh after 5 s still finds.
func (l *leader) chooseNodeTimeout(state *clusterstate.State, node *clusterstate.Node, now time.Time) time.Duration {
	if node.Shard != nil && state.Shards[*node.Shard] != nil {
		if report := l.heartbeats.getLeaderReport(state.Shards[*node.Shard], now); report != nil && slices.Contains(report.InactiveMembers, node.PeerAddress) {
			return nodeTimeout / 2
		}
	}
	return nodeTimeout
}

// isStillFollowed reports whether another replica currently names node as its leader. Clients would close their
// connections to a leader that is marked down only because it cannot reach the controllers.
func (l *leader) isStillFollowed(state *clusterstate.State, node *clusterstate.Node, now time.Time) bool {
	if node.Shard == nil || state.Shards[*node.Shard] == nil {
		return false
	}
	shard := state.Shards[*node.Shard]
	return shard.Leader == node.PeerAddress && slices.ContainsFunc(shard.ListPeers(), func(address string) bool { return l.heartbeats.isFollowing(shard, address, now) })
}

// isFollowing reports whether a current heartbeat of the node at peerAddress names the leader of shard.
func (t *heartbeatTable) isFollowing(shard *clusterstate.Shard, peerAddress string, now time.Time) bool {
	heartbeat := t.get(peerAddress)
	report := heartbeat.Replica
	return report != nil && report.Leader == shard.Leader && report.Term == shard.Term &&
		now.Sub(heartbeat.receivedAt) <= api.FollowerHeartbeatInterval+heartbeatMargin
}
