package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// drainLeaders moves the leaders off draining machines ahead of their replicas, whose transfers may take hours.
func (m *leadershipMover) drainLeaders(ctx context.Context) error {
	var requests []api.TransferLeadershipRequest
	m.machine.read(func(state *clusterstate.State) { requests = m.listDrainTransfers(state, time.Now()) })
	requests = requests[:min(len(requests), maxTransferCount)]
	return errors.Join(concurrent.Map(requests, maxTransferCount, func(request api.TransferLeadershipRequest) error {
		m.config.Logger.Info("moving a leader off a draining machine", "shard", request.Shard, "new_leader", request.Node)
		_, err := m.moveLeadership(ctx, request)
		return err
	})...)
}

// listDrainTransfers chooses the successor on the machine with the fewest leaders. It leaves a leader that runs a migration or
// sends the snapshot of a repair, which would start again.
func (m *leadershipMover) listDrainTransfers(state *clusterstate.State, now time.Time) (requests []api.TransferLeadershipRequest) {
	isDraining := state.ListDrainingNodes()
	if len(isDraining) == 0 {
		return nil
	}
	leaderCounts, isMigrating := map[string]int{}, state.ListMigratingShards()
	for _, shard := range state.Shards {
		if node := state.Nodes[shard.Leader]; node != nil {
			leaderCounts[node.GetMachine()]++
		}
	}
	for _, shard := range state.ListShards() {
		report := m.heartbeats.getLeaderReport(shard, now)
		if report == nil || !isDraining[shard.Leader] || isMigrating[shard.ID] || shard.ReplacementReason == api.ReasonRepair {
			continue
		}
		candidates := slices.DeleteFunc(state.ListIdentities(shard.Replicas), func(node api.NodeIdentity) bool {
			return isDraining[node.PeerAddress] || !slices.Contains(report.Candidates, node.PeerAddress) ||
				!m.canLead(state.Nodes[node.PeerAddress]) || state.IsMachineDegraded(node.GetMachine())
		})
		if len(candidates) == 0 {
			continue
		}
		successor := slices.MinFunc(candidates, func(a, b api.NodeIdentity) int { return leaderCounts[a.GetMachine()] - leaderCounts[b.GetMachine()] })
		leaderCounts[successor.GetMachine()]++
		requests = append(requests, api.TransferLeadershipRequest{Shard: shard.ID, Node: successor.PeerAddress, Term: shard.Term})
	}
	return requests
}
