package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// leaderReportTimeout covers an election and the new leader's first heartbeat.
const leaderReportTimeout = 3 * time.Second

// replicaPlacer adds and removes shards, and moves their replicas to spares.
type replicaPlacer struct {
	*term
	nodes *nodeRegistry
	stops *stopCoordinator
}

func (p *replicaPlacer) addShard(ctx context.Context, request api.AddShardRequest) (api.ShardRecord, error) {
	if err := cmp.Or(p.checkNoVersionHold(), p.awaitSpareLiveness(ctx)); err != nil {
		return api.ShardRecord{}, err
	}
	faults := p.confirmSpareFaults(ctx, "")
	defer p.lockReservations(faults)()
	command := clusterstate.AddShard{Nodes: request.Nodes, UnusableSpares: faults.listUnusable(), IsPlaced: true}
	return p.commitShardChange(ctx, request.RequestID, command, faults, func(state *clusterstate.State) (clusterstate.Command, error) {
		return command.Place(state, request.AllowsUnsafePlacement)
	})
}

func (p *replicaPlacer) addShards(ctx context.Context, request api.AddShardsRequest) (added api.AddedShards, _ error) {
	if err := cmp.Or(p.checkNoVersionHold(), p.awaitSpareLiveness(ctx)); err != nil {
		return added, err
	}
	faults := p.confirmSpareFaults(ctx, "")
	defer p.lockReservations(faults)()
	template := clusterstate.AddShard{Nodes: request.Nodes, UnusableSpares: faults.listUnusable()}
	ids, err := p.commitPlacement(ctx, request.RequestID, template, faults, func(state *clusterstate.State) (clusterstate.Command, error) {
		shards, err := state.PlaceShards(template, request.Count, request.AllowsUnsafePlacement)
		if request.IsDryRun {
			added.Replicas = shards
			return nil, err
		}
		return clusterstate.NewAddShards(shards), err
	})
	for _, id := range ids {
		added.IDs = append(added.IDs, api.ShardID(id))
	}
	return added, err
}

// checkShardLeader refuses if the node at address is a replica of a shard that has no leader to change its membership.
func (p *replicaPlacer) checkShardLeader(state *clusterstate.State, address string) error {
	node, _ := state.FindNode(address) // The command reports an unknown node.
	if node == nil || node.Shard == nil || p.heartbeats.getLeaderReport(state.Shards[*node.Shard], time.Now()) != nil {
		return nil
	}
	return clusterstate.Refusef("shard %d has no serving leader, and a membership change needs a quorum; see 'slotkv status'", *node.Shard)
}

func (p *replicaPlacer) waitForShardLeader(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, leaderReportTimeout)
	defer cancel()
	for {
		var err error
		p.machine.read(func(state *clusterstate.State) { err = p.checkShardLeader(state, address) })
		if err == nil || clock.Sleep(ctx, failureCheckInterval) != nil {
			return
		}
	}
}

func (p *replicaPlacer) replaceReplica(ctx context.Context, request api.ReplaceReplicaRequest) (api.ShardRecord, error) {
	if err := p.awaitSpareLiveness(ctx); err != nil {
		return api.ShardRecord{}, err
	}
	p.waitForShardLeader(ctx, request.Node)
	shardLeader, storedBytes := p.findShardLeader(request.Node)
	faults := p.confirmSpareFaults(ctx, shardLeader)
	if request.Spare == "" { // storedBytes includes overwritten data, so a named spare may suffice.
		p.addDiskFaults(faults, storedBytes)
	}
	defer p.lockReservations(faults)()
	command := p.newReplacement(request.Node, request.Spare, api.ReasonOperator, faults)
	return p.commitShardChange(ctx, request.RequestID, command, faults, func(state *clusterstate.State) (clusterstate.Command, error) {
		placed, err := command.Place(state, request.AllowsUnsafePlacement)
		return placed, cmp.Or(err, p.checkShardLeader(state, request.Node))
	})
}

// awaitSpareLiveness returns once each spare has shown that it runs, or is marked down. One that has just
// died, as with the machine whose replica is being replaced, would stall the change for the repair delay.
func (p *replicaPlacer) awaitSpareLiveness(ctx context.Context) error {
	start := time.Now()
	listUnconfirmed := func() (addresses []string) {
		p.machine.read(func(state *clusterstate.State) {
			for address, node := range state.Nodes {
				if node.IsSpare() && !node.IsDown && p.heartbeats.get(address).receivedAt.Before(start) {
					addresses = append(addresses, address)
				}
			}
		})
		return addresses
	}
	answers := health.AskMembers(ctx, p.config.Endpoint, listUnconfirmed(), api.HealthRequest{})
	isSilent := func(address string) bool { return answers[address] == nil }
	// A stale or deposed leader marks no node down, and the commit then reports that.
	for p.staleness.Load() == nil && p.leaderTerm.Context().Err() == nil && slices.ContainsFunc(listUnconfirmed(), isSilent) {
		if err := clock.Sleep(ctx, failureCheckInterval); err != nil {
			return err
		}
	}
	return nil
}

// commitPlacement commits the result of placeCommand, unless that is nil or an earlier attempt of requestID has applied.
// template is the command without its spares.
func (p *replicaPlacer) commitPlacement(
	ctx context.Context, requestID string, template clusterstate.Command, faults spareFaults,
	placeCommand func(*clusterstate.State) (clusterstate.Command, error),
) (shardIDs []uint64, _ error) {
	// A state that is behind the cluster must not decide a refusal either.
	if err := p.checkCommand(ctx, template); err != nil {
		return nil, err
	}
	var command clusterstate.Command
	ids, err := queryState(ctx, p, func(state *clusterstate.State) (_ []uint64, err error) {
		if ids, isApplied := state.FindReceipt(requestID); isApplied {
			return ids, nil
		}
		command, err = placeCommand(state)
		return nil, err
	})
	if err == nil && command != nil {
		ids, err = p.commit(ctx, requestID, command)
	}
	return ids, p.explainRefusal(err, faults)
}

// commitShardChange is commitPlacement for one shard, which it returns.
func (p *replicaPlacer) commitShardChange(
	ctx context.Context, requestID string, template clusterstate.Command, faults spareFaults,
	placeCommand func(*clusterstate.State) (clusterstate.Command, error),
) (api.ShardRecord, error) {
	ids, err := p.commitPlacement(ctx, requestID, template, faults, placeCommand)
	if err != nil {
		return api.ShardRecord{}, err
	}
	return p.getShardRecord(api.ShardID(ids[0]))
}

func (p *replicaPlacer) isImportAbandoned(ctx context.Context, spec api.MigrationSpec) (bool, error) {
	if err := p.staleness.Load().newError(); err != nil {
		return false, err
	}
	return queryState(ctx, p, func(state *clusterstate.State) (bool, error) { return state.IsAbandoned(spec), nil })
}

func (p *replicaPlacer) undrainShard(ctx context.Context, request api.ShardRequest) (api.Empty, error) {
	return api.Empty{}, p.commitIdempotent(ctx, clusterstate.UndrainShard(request))
}

func (p *replicaPlacer) forgetNode(ctx context.Context, request api.ForgetNodeRequest) (api.Empty, error) {
	_, err := p.commit(ctx, request.RequestID, clusterstate.ForgetNode{Node: request.Node})
	return api.Empty{}, err
}

func (p *replicaPlacer) newReplacement(address, spare string, reason api.MoveReason, faults spareFaults) clusterstate.ReplaceReplica {
	command := clusterstate.ReplaceReplica{
		Node: address, Spare: spare, Reason: reason, UnusableSpares: faults.listUnusable(), IsPlaced: true,
	}
	p.machine.read(func(state *clusterstate.State) {
		if node, err := state.FindNode(address); err == nil && node.Shard != nil {
			report := p.heartbeats.getLeaderReport(state.Shards[*node.Shard], time.Now())
			command.HasOneVoter = report != nil && len(report.Voters) == 1
			command.IsNonVoter = report != nil && !slices.Contains(report.Voters, node.PeerAddress)
		}
	})
	return command
}
