package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxConcurrentRepairs bounds the rebuild traffic after the loss of a machine or a zone.
const maxConcurrentRepairs = 16

func (l *leader) addShard(ctx context.Context, request api.AddShardRequest) (api.ShardRecord, error) {
	if err := l.awaitSpareLiveness(ctx); err != nil {
		return api.ShardRecord{}, err
	}
	faults := l.confirmSpareFaults(ctx, "")
	defer l.lockReservations(faults)()
	command := clusterstate.AddShard{Nodes: request.Nodes}
	if l.replica.GetClusterVersion() >= clusterversion.Release040 {
		command.UnusableSpares = faults.listUnusable()
	}
	return l.commitShardChange(ctx, request.RequestID, command, faults)
}

func (l *leader) replaceReplica(ctx context.Context, request api.ReplaceReplicaRequest) (api.ShardRecord, error) {
	if err := l.awaitSpareLiveness(ctx); err != nil {
		return api.ShardRecord{}, err
	}
	shardLeader, storedBytes := l.findShardLeader(request.Node)
	faults := l.confirmSpareFaults(ctx, shardLeader)
	if request.Spare == "" { // storedBytes includes overwritten data, so a named spare may suffice.
		l.addDiskFaults(faults, storedBytes)
	}
	defer l.lockReservations(faults)()
	return l.commitShardChange(ctx, request.RequestID, l.newReplacement(request.Node, request.Spare, faults), faults)
}

// awaitSpareLiveness returns once each spare has shown that it runs, or is marked down. One that has just
// died, as with the machine whose replica is being replaced, would stall the change for the repair delay.
func (l *leader) awaitSpareLiveness(ctx context.Context) error {
	start := time.Now()
	listUnconfirmed := func() (addresses []string) {
		l.machine.read(func(state *clusterstate.State) {
			for address, node := range state.Nodes {
				if node.IsSpare() && !node.IsDown && l.heartbeats.get(address).receivedAt.Before(start) {
					addresses = append(addresses, address)
				}
			}
		})
		return addresses
	}
	answers := health.AskMembers(ctx, l.config.Endpoint, listUnconfirmed(), api.HealthRequest{})
	isSilent := func(address string) bool { return answers[address] == nil }
	// A stale or deposed leader marks no node down, and the commit then reports that.
	for l.staleness.Load() == nil && l.leaderTerm.Context().Err() == nil && slices.ContainsFunc(listUnconfirmed(), isSilent) {
		if err := clock.Sleep(ctx, failureCheckInterval); err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) commitShardChange(ctx context.Context, requestID string, command clusterstate.Command, faults spareFaults) (api.ShardRecord, error) {
	ids, err := l.commit(ctx, requestID, command)
	if err != nil {
		return api.ShardRecord{}, l.explainRefusal(err, faults)
	}
	return l.getShardRecord(api.ShardID(ids[0]))
}

func (l *leader) getShardRecord(id api.ShardID) (api.ShardRecord, error) {
	return readState(l, func(state *clusterstate.State) (api.ShardRecord, error) {
		shard, err := state.FindShard(id)
		if err != nil {
			return api.ShardRecord{}, err
		}
		return shard.ShardRecord, nil
	})
}

func (l *leader) removeShard(ctx context.Context, request api.ShardRequest) (api.Empty, error) {
	return api.Empty{}, l.commitIdempotent(ctx, clusterstate.RemoveShard(request))
}

func (l *leader) isImportAbandoned(ctx context.Context, spec api.MigrationSpec) (bool, error) {
	if err := l.staleness.Load().newError(); err != nil {
		return false, err
	}
	return queryState(ctx, l, func(state *clusterstate.State) (bool, error) { return state.IsAbandoned(spec), nil })
}

func (l *leader) undrainShard(ctx context.Context, request api.ShardRequest) (api.Empty, error) {
	return api.Empty{}, l.commitIdempotent(ctx, clusterstate.UndrainShard(request))
}

func (l *leader) forgetNode(ctx context.Context, request api.ForgetNodeRequest) (api.Empty, error) {
	_, err := l.commit(ctx, request.RequestID, clusterstate.ForgetNode{Node: request.Node})
	return api.Empty{}, err
}

// repairReplicas replaces a replica that has been silent or in a crash loop for the repair delay. It repairs only
// shards that are serving, so a controller that is itself cut off changes nothing.
func (l *leader) repairReplicas(ctx context.Context) (failure error) {
	isTried := map[string]bool{}
	for {
		var deadNode string
		l.machine.read(func(state *clusterstate.State) { deadNode = l.findRepair(state, isTried, time.Now()) })
		if deadNode == "" {
			return failure
		}
		isTried[deadNode] = true
		shardLeader, storedBytes := l.findShardLeader(deadNode)
		spare, faults := "", l.probeSpares(ctx, l.listRunningSpares(), shardLeader)
		for address := range faults {
			if l.heartbeats.get(address).MapVersion == 0 {
				faults[address] = "has not reported its disk space yet"
			} else if l.heartbeats.measureCrashLoop(address) > 0 {
				faults[address] = "is in a crash loop"
			}
		}
		l.addDiskFaults(faults, storedBytes)
		unlock := l.lockReservations(faults)
		l.machine.read(func(state *clusterstate.State) {
			if l.needsRepair(state, deadNode, time.Now()) { // The node may have returned during the probes.
				spare = chooseRepairSpare(state, deadNode, faults)
			}
		})
		if spare != "" {
			failure = cmp.Or(failure, l.commitIdempotent(ctx, l.newReplacement(deadNode, spare, faults)))
		}
		unlock()
	}
}

func (l *leader) newReplacement(address, spare string, faults spareFaults) clusterstate.ReplaceReplica {
	command := clusterstate.ReplaceReplica{Node: address, Spare: spare}
	if l.replica.GetClusterVersion() < clusterversion.Release040 {
		return command
	}
	command.UnusableSpares = faults.listUnusable()
	l.machine.read(func(state *clusterstate.State) {
		if node, err := state.FindNode(address); err == nil && node.Shard != nil {
			report := l.heartbeats.getLeaderReport(state.Shards[*node.Shard], time.Now())
			command.HasOneVoter = report != nil && len(report.Voters) == 1
			command.IsNonVoter = report != nil && !slices.Contains(report.Voters, node.PeerAddress)
		}
	})
	return command
}

// findRepair returns the peer address of the next replica to replace, or "".
func (l *leader) findRepair(state *clusterstate.State, isTried map[string]bool, now time.Time) string {
	hasSpare, repairCount := false, 0
	for _, node := range state.Nodes {
		hasSpare = hasSpare || node.IsSpare() && !node.IsDown
	}
	for _, shard := range state.Shards {
		repairCount += min(len(shard.Retiring), 1)
	}
	if state.Settings.RepairDelay == 0 || !hasSpare {
		return ""
	}
	for _, shard := range state.ListShards() {
		if repairCount >= maxConcurrentRepairs && len(shard.Retiring) == 0 || l.heartbeats.getLeaderReport(shard, now) == nil {
			continue
		}
		for _, address := range shard.Replicas {
			if !isTried[address] && l.needsRepair(state, address, now) {
				return address
			}
		}
	}
	return ""
}

func (l *leader) needsRepair(state *clusterstate.State, address string, now time.Time) bool {
	node, delay := state.Nodes[address], state.Settings.RepairDelay
	if node == nil || node.Shard == nil {
		return false
	}
	return node.IsDown && l.heartbeats.measureSilence(address, now) > delay || l.heartbeats.measureCrashLoop(address) > delay ||
		l.isBlockingRepair(state, state.Shards[*node.Shard], address, now)
}

// isBlockingRepair reports whether the node at address should take over from a replica that is down, has no vote yet,
// and has a full disk or an unreleased replica.
func (l *leader) isBlockingRepair(state *clusterstate.State, shard *clusterstate.Shard, address string, now time.Time) bool {
	report, leadership := l.heartbeats.get(address).Replica, l.heartbeats.getLeaderReport(shard, now)
	return l.replica.GetClusterVersion() >= clusterversion.Release040 &&
		(report != nil && report.IsDiskFull || l.isReleaseOverdue(address)) && leadership != nil && !slices.Contains(leadership.Voters, address) &&
		slices.ContainsFunc(shard.Retiring, func(retiring string) bool { return state.Nodes[retiring].IsDown })
}
