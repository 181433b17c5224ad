package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// replaceUnformedShards repairs an added shard whose node has failed before the first election, which needs all three.
// Some replicas may have stored the first membership, so another list of peers could form a second Raft group. The shard
// has no slots, so it is removed instead, and its running nodes form one with a new ID.
func (p *replicaPlacer) replaceUnformedShards(ctx context.Context) error {
	if id, _ := p.findUnformedShard(nil); id == nil {
		return nil
	}
	faults := p.probeSpares(ctx, p.listRunningSpares(), "")
	defer p.lockReservations(faults)()
	id, replicas := p.findUnformedShard(faults)
	if id == nil {
		return nil
	}
	if err := p.checkCommand(ctx, clusterstate.AddShard{}); err != nil {
		return err
	} else if err := p.commitIdempotent(ctx, clusterstate.RemoveShard{Shard: *id}); err != nil {
		return err
	}
	// A repetition is refused, because the nodes are no spares any more.
	return p.commitIdempotent(ctx, clusterstate.AddShard{Nodes: replicas, IsPlaced: true})
}

// findUnformedShard returns a shard with one failed node and no first leader, or nil. replicas has a spare instead of that node.
func (p *replicaPlacer) findUnformedShard(faults spareFaults) (id *api.ShardID, replicas []string) {
	now := time.Now()
	p.machine.read(func(state *clusterstate.State) {
		if state.Settings.RepairDelay <= 0 {
			return
		}
		for _, shard := range state.Shards {
			if shard.Term != 0 || shard.InitialSlots != nil {
				continue
			}
			failedIndex := slices.IndexFunc(shard.Replicas, func(address string) bool { return p.needsRepair(state, state.Nodes[address], now) })
			kept := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return state.Nodes[address].IsDown })
			if failedIndex < 0 || len(kept) != api.ReplicaCount-1 || slices.Contains(kept, shard.Replicas[failedIndex]) {
				continue
			}
			if spare, err := state.ChooseSpare(kept, state.Nodes[shard.Replicas[failedIndex]], faults.listUnusable()); err == nil {
				id, replicas = new(shard.ID), append(kept, spare)
				return
			}
		}
	})
	return id, replicas
}
