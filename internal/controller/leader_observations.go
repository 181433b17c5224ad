package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/capacity"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// observedShard is what the leaderBalancer knows about a shard. A running transfer counts as complete.
type observedShard struct {
	capacity.Shard
	// members has an element for each of Replicas.
	members []observedMember
	// successor is an index of members.
	successor         int
	reportedSuccessor string
	acceptsSuccessor  bool
	// isMovable is false for a shard that must keep its leader. isTransferCostly means that a transfer would restart work, or repeat one.
	isMovable, isTransferCostly, mustMove bool
}

type observedMember struct {
	address, zone string
	// isVoting means that it counts for a quorum now. isEligible adds that it may lead, and isCaughtUp that it could at once.
	isVoting, isEligible, isCaughtUp, hasJustReturned bool
}

func (s *observedShard) getLeader() capacity.Node { return s.Replicas[s.Leader] }

func (s *observedShard) describeForPlanner(estimate capacity.Estimate, leaderUtilization float64) leaderplan.Shard {
	described := leaderplan.Shard{Leader: s.Leader, Successor: s.successor, MustMove: s.mustMove, IsTransferCostly: s.isTransferCostly}
	isMovable := s.mustMove || s.isMovable && (!s.isTransferCostly || leaderUtilization >= overloadedUtilization)
	origin := estimate.GetMachine(s.getLeader().Machine)
	for index, member := range s.members {
		isReady := !member.hasJustReturned || s.mustMove || leaderUtilization >= collapsedUtilization
		isReady = isReady && (s.mustMove || estimate.GetMachine(s.Replicas[index].Machine).MayRelieve(origin))
		described.Replicas = append(described.Replicas, leaderplan.Replica{
			Machine:    estimate.FindMachine(s.Replicas[index].Machine),
			CanLead:    isMovable && member.isEligible && member.isCaughtUp && isReady,
			CanSucceed: member.isEligible && (!member.hasJustReturned || member.isCaughtUp && leaderUtilization >= busyUtilization),
		})
	}
	return described
}

// findZones returns the zone of each machine that has one.
func findZones(shards []observedShard) map[string]string {
	zones := map[string]string{}
	for _, shard := range shards {
		for index, member := range shard.members {
			if member.zone != "" {
				zones[shard.Replicas[index].Machine] = member.zone
			}
		}
	}
	return zones
}

// observeShards omits a shard that has never had a leader.
func (b *leaderBalancer) observeShards(state *clusterstate.State, now time.Time) (shards []observedShard) {
	maps.DeleteFunc(b.absenceTimes, func(_ string, absentAt time.Time) bool { return now.Sub(absentAt) >= reconnectDelay })
	maps.DeleteFunc(b.startTimes, func(address string, _ time.Time) bool { return state.Nodes[address] == nil })
	maps.DeleteFunc(b.histories, func(id api.ShardID, _ *leadershipHistory) bool { return state.Shards[id] == nil })
	supportsSuccessors := b.clusterVersion.Supports(clusterversion.Successors)
	isMigrating, isDraining := state.ListMigratingShards(), state.ListDrainingNodes()
	for _, shard := range state.ListShards() {
		addresses, report := shard.ListPeers(), b.heartbeats.getLeaderReport(shard, now)
		observed := observedShard{Shard: capacity.Shard{ID: shard.ID, Term: shard.Term, Leader: slices.Index(addresses, shard.Leader)}}
		if observed.Leader < 0 {
			continue
		}
		for _, address := range addresses {
			node, member := b.observeMember(shard, state.Nodes[address], report, now)
			member.isEligible = member.isEligible && !isDraining[address]
			observed.Replicas, observed.members = append(observed.Replicas, node), append(observed.members, member)
		}
		history := b.histories[shard.ID]
		if history == nil {
			history = &leadershipHistory{}
			b.histories[shard.ID] = history
		}
		if report != nil {
			observed.Load, observed.reportedSuccessor = new(b.heartbeats.sumShardLoad(shard, report, now)), report.Successor
		}
		if observed.successor = slices.Index(addresses, history.successor); observed.successor < 0 {
			observed.successor = slices.Index(addresses, observed.reportedSuccessor)
		}
		if next, isRunning := b.runningTransfers.Load(shard.ID); isRunning && slices.Contains(addresses, next.(string)) {
			observed.Leader = slices.Index(addresses, next.(string))
		} else if report != nil {
			observed.acceptsSuccessor = supportsSuccessors && b.heartbeats.get(shard.Leader).Process.SupportedVersion.Supports(clusterversion.Successors)
			isSettled := now.Sub(history.transferredAt) >= warmingTime
			// The leaders leave a draining machine ahead of their replicas, whose transfers may take hours.
			observed.mustMove = isSettled && isDraining[shard.Leader] && !isMigrating[shard.ID] && shard.ReplacementReason != api.ReasonRepair
			observed.isMovable = isSettled && state.Settings.IsSpreadingLeaders && !b.isPinned(shard, now)
			observed.isTransferCostly = isMigrating[shard.ID] || len(shard.Retiring) > 0 || isRebuilding(report) || !history.backoff.HasEnded(now)
		}
		shards = append(shards, observed)
	}
	return shards
}

// isRebuilding reports whether the next leader would send a running learner or log-only replica its snapshot again.
func isRebuilding(report *api.LeaderReport) bool {
	isActive := func(address string) bool { return !slices.Contains(report.InactiveMembers, address) }
	return slices.ContainsFunc(report.Learners, isActive) || slices.ContainsFunc(report.LogOnlyMembers, isActive)
}

// observeMember takes a report that may be nil.
func (b *leaderBalancer) observeMember(shard *clusterstate.Shard, node *clusterstate.Node, report *api.LeaderReport, now time.Time) (capacity.Node, observedMember) {
	address, heartbeat := node.PeerAddress, b.heartbeats.get(node.PeerAddress)
	measured, member := capacity.Node{Machine: node.GetMachine(), DiskID: heartbeat.DiskID}, observedMember{address: address, zone: api.NormalizeLabel(node.Zone)}
	// The heartbeats of a starved machine are late, so its last reports count until it is down.
	isCurrent := heartbeat.Replica != nil && !node.IsDown && now.Sub(heartbeat.receivedAt) <= api.FollowerHeartbeatInterval+heartbeatMargin
	if heartbeat.Replica != nil && !node.IsDown {
		measured.Usage, measured.Fault = heartbeat.Usage, heartbeat.Replica.Degradation
		measured.Age = now.Sub(heartbeat.receivedAt)
	}
	previousStart, isKnown := b.startTimes[address]
	isAbsent := node.IsDown || isKnown && !previousStart.Equal(node.Process.StartedAt)
	b.startTimes[address] = node.Process.StartedAt
	if member.isVoting = isCurrent && !heartbeat.Replica.HasNoVote; report != nil {
		isInactive := slices.Contains(report.InactiveMembers, address)
		// A starved leader also finds healthy followers inactive.
		isAbsent = isAbsent || isInactive && !b.heartbeats.isFollowing(shard, address, now)
		member.isVoting = !node.IsDown && !isInactive && slices.Contains(report.Voters, address)
		member.isCaughtUp = slices.Contains(report.Candidates, address)
	}
	if _, member.hasJustReturned = b.absenceTimes[address]; isAbsent {
		b.absenceTimes[address] = now
	}
	member.isEligible = member.isVoting && isCurrent && measured.Fault == "" && slices.Contains(shard.Replicas, address) && b.canLead(node) &&
		(report == nil || !slices.Contains(report.LogOnlyMembers, address))
	return measured, member
}
