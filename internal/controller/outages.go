package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/outage"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// outageMonitor applies an outage.Tracker to the replicated state. It is safe for concurrent use.
type outageMonitor struct {
	mutex   sync.Mutex
	tracker outage.Tracker
}

func newOutageNode(identity api.NodeIdentity, isDown bool) outage.Node {
	return outage.Node{Machine: identity.GetMachine(), Zone: api.NormalizeLabel(identity.Zone), IsDown: isDown}
}

// assessNodes counts silentNodes as down.
func assessNodes(state *clusterstate.State, silentNodes []string) outage.Assessment {
	silentNodes = slices.Sorted(slices.Values(silentNodes))
	hasFailure := len(silentNodes) > 0
	for _, node := range state.Nodes {
		hasFailure = hasFailure || node.IsDown
	}
	if !hasFailure {
		return outage.Assessment{}
	}
	nodes := make([]outage.Node, 0, len(state.Nodes))
	for address, node := range state.Nodes {
		_, isSilent := slices.BinarySearch(silentNodes, address)
		described := newOutageNode(node.NodeIdentity, node.IsDown || isSilent)
		described.HasReplica = node.Shard != nil
		nodes = append(nodes, described)
	}
	return outage.AssessNodes(nodes)
}

func (m *outageMonitor) inheritState(state *clusterstate.State, now time.Time) {
	m.tracker = outage.NewTracker(assessNodes(state, nil), now)
}

func (m *outageMonitor) assessState(state *clusterstate.State, silentNodes []string, now time.Time) (notices []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.tracker.RecordAssessment(assessNodes(state, silentNodes), now)
}

// getTracker returns a copy.
func (m *outageMonitor) getTracker() *outage.Tracker {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return new(m.tracker)
}

func (m *outageMonitor) overridePause(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tracker.OverridePause(now)
}

// suspectsMassFailure covers the seconds until the nodes of a mass failure are marked down, in which the survivors are busiest.
// It counts each replica that is overdue, or that this leader has not heard yet.
func (t *term) suspectsMassFailure(state *clusterstate.State, now time.Time) bool {
	var silentNodes []string
	for _, shard := range state.Shards {
		for _, address := range shard.Replicas {
			if t.heartbeats.get(address).receivedAt.IsZero() || t.heartbeats.isOverdue(shard, address, now) {
				silentNodes = append(silentNodes, address)
			}
		}
	}
	return assessNodes(state, silentNodes).IsMassFailure
}

// addOutageWarnings returns a predicate for the nodes that need no warning of their own.
func (d *failureDetector) addOutageWarnings(w *warningList, now time.Time) (isExplained func(api.NodeStatus) bool) {
	tracker := d.outages.getTracker()
	for _, found := range tracker.Outages {
		w.addVarying(found.String(), "%s", found.Describe())
	}
	if tracker.IsPaused() {
		w.add("plans and automatic repairs wait while many nodes are down; 'slotkv rebalance resume' and 'slotkv replica replace' still work")
	} else if tracker.IsMassFailure {
		w.add("automatic repairs wait while many nodes are down; 'slotkv replica replace' still works")
	}
	if d.heartbeats.measureTimeBehind(now) > nodeTimeout && d.staleness.Load() == nil {
		w.add("the controllers' leader is behind on heartbeats, so it marks no node as down; check its CPU time and disk")
	}
	return func(node api.NodeStatus) bool { return tracker.Explains(newOutageNode(node.NodeIdentity, node.IsDown)) }
}

// inheritAvailability continues the periods of earlier leaders, also of a shard whose majority has stopped just before the last of them.
func inheritAvailability(state *clusterstate.State) outage.Availability {
	availability := outage.NewAvailability(state.Events)
	for _, event := range slices.Backward(state.Events) {
		if event.Kind != api.EventProcess || len(event.Shards) != 1 || state.Shards[event.Shards[0]] == nil {
			continue
		}
		shard := state.Shards[event.Shards[0]]
		running := slices.DeleteFunc(slices.Clone(shard.ListPeers()), func(address string) bool { return state.Nodes[address].IsDown })
		if shard.Leader != "" && len(running) <= api.ReplicaCount/2 {
			availability.BeginPeriod(shard.ID, event.Time)
		}
	}
	return availability
}

func (d *failureDetector) recordAvailability(state *clusterstate.State, now time.Time) []api.Event {
	getTerm := func(id api.ShardID) uint64 {
		if shard := state.Shards[id]; shard != nil {
			return shard.Term
		}
		return 0
	}
	return d.availability.RecordShards(d.listUnavailableShards(state, now), getTerm, now)
}

// listUnavailableShards returns the argument of outage.Availability.RecordShards. A leader that only
// cannot reach the controllers still serves.
func (d *failureDetector) listUnavailableShards(state *clusterstate.State, now time.Time) map[api.ShardID]time.Time {
	lastReportTimes := map[api.ShardID]time.Time{}
	for id, shard := range state.Shards {
		isHeard := slices.ContainsFunc(shard.Replicas, func(address string) bool { return !d.heartbeats.isOverdue(shard, address, now) })
		if shard.Leader == "" || isHeard && d.heartbeats.getLeaderReport(shard, now) != nil && !d.heartbeats.isLeaderLost(shard, now) {
			continue
		}
		receivedAt := d.heartbeats.get(shard.Leader).receivedAt
		isAwaited := receivedAt.IsZero() && d.heartbeats.measureSilence(shard.Leader, now) <= nodeTimeout && !d.availability.IsUnavailable(id)
		isFollowed := slices.ContainsFunc(shard.Replicas, func(address string) bool { return d.heartbeats.isFollowing(shard, address, now) })
		if !isAwaited && !isFollowed {
			lastReportTimes[id] = now.Add(-max(d.heartbeats.measureSilence(shard.Leader, now), d.heartbeats.measureTimeWithoutQuorum(id, now)))
		}
	}
	return lastReportTimes
}
