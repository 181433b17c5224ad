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

// leaderReportTimeout covers an election and the new leader's first heartbeat.
const leaderReportTimeout = 3 * time.Second

func (l *leader) addShard(ctx context.Context, request api.AddShardRequest) (api.ShardRecord, error) {
	if err := l.awaitSpareLiveness(ctx); err != nil {
		return api.ShardRecord{}, err
	}
	faults := l.confirmSpareFaults(ctx, "")
	defer l.lockReservations(faults)()
	command := clusterstate.AddShard{Nodes: request.Nodes, UnusableSpares: faults.listUnusable(), IsPlaced: l.supportsFailureDomains()}
	return l.commitShardChange(ctx, request.RequestID, command, faults, func(state *clusterstate.State) (clusterstate.Command, error) {
		return command.Place(state, request.AllowsUnsafePlacement)
	})
}

func (l *leader) supportsFailureDomains() bool {
	return l.replica.GetClusterVersion().Supports(clusterversion.FailureDomains)
}

// checkShardLeader refuses if the node at address is a replica of a shard that has no leader to change its membership.
func (l *leader) checkShardLeader(state *clusterstate.State, address string) error {
	node, _ := state.FindNode(address) // The command reports an unknown node.
	if node == nil || node.Shard == nil || l.heartbeats.getLeaderReport(state.Shards[*node.Shard], time.Now()) != nil {
		return nil
	}
	return clusterstate.Refusef("shard %d has no serving leader, and a membership change needs a quorum; see 'slotkv status'", *node.Shard)
}

func (l *leader) waitForShardLeader(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, leaderReportTimeout)
	defer cancel()
	for {
		var err error
		l.machine.read(func(state *clusterstate.State) { err = l.checkShardLeader(state, address) })
		if err == nil || clock.Sleep(ctx, failureCheckInterval) != nil {
			return
		}
	}
}

func (l *leader) replaceReplica(ctx context.Context, request api.ReplaceReplicaRequest) (api.ShardRecord, error) {
	if err := l.awaitSpareLiveness(ctx); err != nil {
		return api.ShardRecord{}, err
	}
	l.waitForShardLeader(ctx, request.Node)
	shardLeader, storedBytes := l.findShardLeader(request.Node)
	faults := l.confirmSpareFaults(ctx, shardLeader)
	if request.Spare == "" { // storedBytes includes overwritten data, so a named spare may suffice.
		l.addDiskFaults(faults, storedBytes)
	}
	defer l.lockReservations(faults)()
	command := l.newReplacement(request.Node, request.Spare, faults)
	return l.commitShardChange(ctx, request.RequestID, command, faults, func(state *clusterstate.State) (clusterstate.Command, error) {
		placed, err := command.Place(state, request.AllowsUnsafePlacement)
		return placed, cmp.Or(err, l.checkShardLeader(state, request.Node))
	})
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

// commitShardChange commits command as placeCommand completes it, unless an earlier attempt of requestID has applied.
func (l *leader) commitShardChange(
	ctx context.Context, requestID string, command clusterstate.Command, faults spareFaults,
	placeCommand func(*clusterstate.State) (clusterstate.Command, error),
) (api.ShardRecord, error) {
	// A state that is behind the cluster must not decide a refusal either.
	if err := l.checkCommand(ctx, command); err != nil {
		return api.ShardRecord{}, err
	}
	ids, err := queryState(ctx, l, func(state *clusterstate.State) (_ []uint64, err error) {
		if ids, isApplied := state.FindReceipt(requestID); isApplied {
			return ids, nil
		}
		command, err = placeCommand(state)
		return nil, err
	})
	if err == nil && command != nil {
		ids, err = l.commit(ctx, requestID, command)
	}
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

func (l *leader) newReplacement(address, spare string, faults spareFaults) clusterstate.ReplaceReplica {
	command := clusterstate.ReplaceReplica{Node: address, Spare: spare, UnusableSpares: faults.listUnusable(), IsPlaced: l.supportsFailureDomains()}
	l.machine.read(func(state *clusterstate.State) {
		if node, err := state.FindNode(address); err == nil && node.Shard != nil {
			report := l.heartbeats.getLeaderReport(state.Shards[*node.Shard], time.Now())
			command.HasOneVoter = report != nil && len(report.Voters) == 1
			command.IsNonVoter = report != nil && !slices.Contains(report.Voters, node.PeerAddress)
		}
	})
	return command
}
