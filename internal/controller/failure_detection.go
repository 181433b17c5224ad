package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/liveness"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// nodeTimeout is the silence after which a node is marked down. The mark affects routing
	// hints and repair, never elections.
	nodeTimeout          = 3 * api.FollowerHeartbeatInterval
	failureCheckInterval = liveness.CheckInterval
	// heartbeatMargin is how late a heartbeat may be before it counts as overdue.
	heartbeatMargin = api.HeartbeatInterval / 2
)

func (l *leader) detectFailures(ctx context.Context) error {
	l.yieldToRaft() // The check is as late as a heartbeat that arrives now.
	now := time.Now()
	command := clusterstate.Observe{
		DownNodes: l.listSilentNodes(now, l.config.Endpoint.HasHandshakeBacklog() || l.observations.hasBacklog(now)),
	}
	// The outage is known before its nodes are marked down, so that no repair starts in between.
	l.machine.read(func(state *clusterstate.State) {
		for _, notice := range l.outages.assessState(state, command.DownNodes, now) {
			command.Events = append(command.Events, api.Event{Kind: api.EventOutage, Message: notice})
		}
		if l.heartbeats.measureTimeBehind(now) == 0 {
			command.Events = append(command.Events, l.recordAvailability(state, now)...)
		}
	})
	if len(command.DownNodes)+len(command.Events) == 0 {
		return nil
	}
	return l.commitIdempotent(ctx, command)
}

// listSilentNodes returns the nodes to mark down. A stale leader is behind too, because it refuses every heartbeat.
func (l *leader) listSilentNodes(now time.Time, hasBacklog bool) (silentNodes []string) {
	l.heartbeats.recordCheck(now, hasBacklog || l.staleness.Load() != nil)
	if l.heartbeats.measureTimeBehind(now) > 0 {
		return nil
	}
	l.machine.read(func(state *clusterstate.State) {
		var lateNodes []string
		upCount := 0
		for address, node := range state.Nodes {
			if node.IsDown {
				continue
			}
			upCount++
			if l.heartbeats.measureSilence(address, now) > nodeTimeout/2 {
				lateNodes = append(lateNodes, address)
			}
		}
		l.stalls.RecordCounts(len(lateNodes), upCount, now)
		silentNodes = slices.DeleteFunc(lateNodes, func(address string) bool {
			node, flaps := state.Nodes[address], l.heartbeats.get(address).flaps
			timeout := l.stalls.ExtendTimeout(flaps.ExtendTimeout(l.chooseNodeTimeout(state, node, now), now), now)
			return l.heartbeats.measureSilence(address, now) <= timeout || l.isStillFollowed(state, node, now)
		})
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
