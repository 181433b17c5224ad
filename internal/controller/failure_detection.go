package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/liveness"
	"github.com/slotkv/slotkv/internal/controller/outage"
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

// failureDetector marks silent nodes as down, and records outages.
type failureDetector struct {
	*term
	nodes        *nodeRegistry
	stalls       liveness.StallDetector
	availability outage.Availability
}

func (d *failureDetector) detectFailures(ctx context.Context) error {
	d.yieldToRaft() // The check is as late as a heartbeat that arrives now.
	now := time.Now()
	command := clusterstate.Observe{
		DownNodes: d.listSilentNodes(now, d.config.Endpoint.HasHandshakeBacklog() || d.nodes.observations.hasBacklog(now)),
	}
	// The outage is known before its nodes are marked down, so that no repair starts in between.
	d.machine.read(func(state *clusterstate.State) {
		for _, notice := range d.outages.assessState(state, command.DownNodes, now) {
			command.Events = append(command.Events, api.Event{Kind: api.EventOutage, Message: notice})
		}
		if d.heartbeats.measureTimeBehind(now) == 0 {
			command.Events = append(command.Events, d.recordAvailability(state, now)...)
		}
	})
	if len(command.DownNodes)+len(command.Events) == 0 {
		return nil
	}
	return d.commitIdempotent(ctx, command)
}

// listSilentNodes returns the nodes to mark down. A stale leader is behind too, because it refuses every heartbeat.
func (d *failureDetector) listSilentNodes(now time.Time, hasBacklog bool) (silentNodes []string) {
	d.heartbeats.recordCheck(now, hasBacklog || d.staleness.Load() != nil)
	if d.heartbeats.measureTimeBehind(now) > 0 {
		return nil
	}
	d.machine.read(func(state *clusterstate.State) {
		var lateNodes []string
		upCount := 0
		for address, node := range state.Nodes {
			if node.IsDown {
				continue
			}
			upCount++
			if d.heartbeats.measureSilence(address, now) > nodeTimeout/2 {
				lateNodes = append(lateNodes, address)
			}
		}
		d.stalls.RecordCounts(len(lateNodes), upCount, now)
		silentNodes = slices.DeleteFunc(lateNodes, func(address string) bool {
			node, flaps := state.Nodes[address], d.heartbeats.get(address).flaps
			timeout := d.stalls.ExtendTimeout(flaps.ExtendTimeout(d.chooseNodeTimeout(state, node, now), now), now)
			return d.heartbeats.measureSilence(address, now) <= timeout || d.isStillFollowed(state, node, now)
		})
	})
	return silentNodes
}

// chooseNodeTimeout is short for a replica that its leader cannot reach either. Clients that read from replicas
// use it for as long as it is listed, and node-redis waits for ever for one that its refresh after 5 s still finds.
func (d *failureDetector) chooseNodeTimeout(state *clusterstate.State, node *clusterstate.Node, now time.Time) time.Duration {
	if node.Shard != nil && state.Shards[*node.Shard] != nil {
		if report := d.heartbeats.getLeaderReport(state.Shards[*node.Shard], now); report != nil && slices.Contains(report.InactiveMembers, node.PeerAddress) {
			return nodeTimeout / 2
		}
	}
	return nodeTimeout
}

// isStillFollowed reports whether another replica currently names node as its leader. Clients would close their
// connections to a leader that is marked down only because it cannot reach the controllers.
func (d *failureDetector) isStillFollowed(state *clusterstate.State, node *clusterstate.Node, now time.Time) bool {
	if node.Shard == nil || state.Shards[*node.Shard] == nil {
		return false
	}
	shard := state.Shards[*node.Shard]
	return shard.Leader == node.PeerAddress && slices.ContainsFunc(shard.ListPeers(), func(address string) bool { return d.heartbeats.isFollowing(shard, address, now) })
}
