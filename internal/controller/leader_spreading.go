package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/quarantine"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	spreadInterval = 5 * time.Second
	// After minEvacuationCount degraded replicas, the other leaders leave their machine too. One may have a disk of its own.
	minEvacuationCount = 2
	// reconnectDelay, less one spreadInterval, exceeds the time in which all routers open a stream to a node that has returned.
	reconnectDelay = 15 * time.Second
)

// leaderSpreader evens out the leaders of the healthy machines. It does nothing on a single machine.
type leaderSpreader struct {
	*leadershipMover
	backoffs map[api.ShardID]rebalance.TransferBackoff
	// absenceTimes has the last run, within reconnectDelay, in which each node was down or did not answer its leader.
	absenceTimes map[string]time.Time
}

func newLeaderSpreader(m *leadershipMover) *leaderSpreader {
	return &leaderSpreader{m, map[api.ShardID]rebalance.TransferBackoff{}, map[string]time.Time{}}
}

func (s *leaderSpreader) runOnce(ctx context.Context) error {
	var leaderships []rebalance.Leadership
	now := time.Now()
	s.machine.read(func(state *clusterstate.State) {
		s.recordAbsences(state, now)
		if state.Settings.IsSpreadingLeaders && !s.outages.getTracker().IsMassFailure {
			leaderships = s.listLeaderships(state, now)
		}
	})
	transfers := rebalance.SpreadLeaders(leaderships)
	transfers = transfers[:min(len(transfers), maxTransferCount)]
	for _, transfer := range transfers {
		s.backoffs[transfer.Shard] = s.backoffs[transfer.Shard].AddTransfer(now)
	}
	return errors.Join(concurrent.Map(transfers, maxTransferCount, func(transfer rebalance.Transfer) error {
		s.config.Logger.Info("spreading leaders", "shard", transfer.Shard, "new_leader", transfer.To.ClientAddress)
		_, err := s.moveLeadership(ctx, api.TransferLeadershipRequest{Shard: transfer.Shard, Node: transfer.To.PeerAddress})
		return err
	})...)
}

func (s *leaderSpreader) recordAbsences(state *clusterstate.State, now time.Time) {
	maps.DeleteFunc(s.absenceTimes, func(_ string, absentAt time.Time) bool { return now.Sub(absentAt) >= reconnectDelay })
	for _, shard := range state.Shards {
		report := s.heartbeats.getLeaderReport(shard, now)
		for _, address := range shard.Replicas {
			if state.Nodes[address].IsDown || report != nil && slices.Contains(report.InactiveMembers, address) {
				s.absenceTimes[address] = now
			}
		}
	}
}

// listLeaderships offers no candidates for a shard that is busy or was changed recently.
func (s *leaderSpreader) listLeaderships(state *clusterstate.State, now time.Time) (leaderships []rebalance.Leadership) {
	migratingShards, isDraining, machineReports := state.ListMigratingShards(), state.ListDrainingNodes(), s.collectMachineReports(state)
	// A machine on trial is a candidate for one shard, unless it leads one.
	hasLeader := map[string]bool{}
	for _, shard := range state.Shards {
		if node := state.Nodes[shard.Leader]; node != nil {
			hasLeader[node.GetMachine()] = true
		}
	}
	for _, shard := range state.ListShards() {
		report := s.heartbeats.getLeaderReport(shard, now)
		if report == nil {
			continue
		}
		leadership := rebalance.Leadership{Shard: shard.ID, Leader: state.Nodes[shard.Leader].ResolveLabels()}
		leadership.MustMove = len(machineReports[leadership.Leader.Machine].shards) >= minEvacuationCount
		isMovable := !s.isPinned(shard, now) && s.backoffs[shard.ID].HasEnded(now) && !migratingShards[shard.ID] && len(shard.Retiring) == 0
		// The next leader would send a running learner or log-only replica its snapshot again.
		isActive := func(address string) bool { return !slices.Contains(report.InactiveMembers, address) }
		isRebuilding := slices.ContainsFunc(report.Learners, isActive) || slices.ContainsFunc(report.LogOnlyMembers, isActive)
		isMovable = isMovable && (!isRebuilding || leadership.MustMove)
		for _, address := range shard.Replicas {
			node := state.Nodes[address]
			_, wasAbsent := s.absenceTimes[address]
			if !isMovable || wasAbsent && !leadership.MustMove || !slices.Contains(report.Candidates, address) || !s.canLead(node) || isDraining[address] {
				continue
			}
			if machine := node.GetMachine(); state.DegradedMachines[machine].Phase == quarantine.Trial && !hasLeader[machine] {
				hasLeader[machine] = true
			} else if state.IsMachineDegraded(machine) || machineReports[machine].fault != "" {
				continue
			}
			leadership.Candidates = append(leadership.Candidates, node.ResolveLabels())
		}
		leaderships = append(leaderships, leadership)
	}
	return leaderships
}
