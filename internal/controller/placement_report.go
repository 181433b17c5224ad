package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (o *machineOperator) getPlacement(ctx context.Context, _ api.Empty) (api.PlacementReport, error) {
	return o.buildReport(ctx, func(*clusterstate.State) {})
}

// buildReport describes a shallow copy of the state, whose fields assume may replace for a dry run.
func (o *machineOperator) buildReport(ctx context.Context, assume func(*clusterstate.State)) (api.PlacementReport, error) {
	o.waitForReports(ctx)
	if err := o.group.commitLabels(ctx); err != nil {
		return api.PlacementReport{}, err
	}
	standbys, group := o.group.probeStandbys(ctx), o.replica.GetStatus()
	var cluster *placement.Cluster
	report, err := queryState(ctx, o, func(current *clusterstate.State) (report api.PlacementReport, _ error) {
		state, controllers := new(*current), listMemberAddresses(group)
		assume(state)
		cluster = o.mover.describeCluster(state, time.Now())
		for address, node := range state.Nodes {
			// A spare that has just started is about to report.
			cluster.Nodes[address].IsSpare = o.mover.isUsableSpare(state, node, time.Now())
		}
		for _, shard := range cluster.Shards {
			shard.IsImprovementDue = state.Settings.RepairDelay > 0 || state.IsBalanceRequested
		}
		report.Machines, report.Drains = describeMachines(state, controllers), describeDrains(state, controllers)
		report.IsBalanceRequested = state.IsBalanceRequested
		o.forecastControllers(&report, state, group, standbys)
		return report, nil
	})
	if err != nil {
		return report, err
	}
	loads := o.capacities.Load().machines
	for index := range report.Machines {
		if loadIndex := slices.IndexFunc(loads, func(load api.MachineLoad) bool { return load.Machine == report.Machines[index].Machine }); loadIndex >= 0 {
			report.Machines[index].Load = &loads[loadIndex]
		}
	}
	report.WaitReason = o.mover.getLastFault()
	if cluster.OutageLimit == 0 {
		report.WaitReason = "many nodes have failed together, so running replicas stay until one repair delay after their return"
	}
	report.RunningMoves = cluster.ListRunningMoves()
	report.PlannedMoves = placement.ForecastMoves(cluster)
	for index := range report.Drains {
		addReplicaObstacles(&report.Drains[index], cluster)
	}
	return report, nil
}

func countNode(counts *api.ProcessCounts, state *clusterstate.State, node *clusterstate.Node) {
	if node.IsDown {
		counts.DownNodeCount++
	}
	if node.Shard == nil {
		counts.SpareCount++
		return
	}
	counts.ReplicaCount++
	if state.Shards[*node.Shard].Leader == node.PeerAddress {
		counts.LeaderCount++
	}
}

// describeMachines returns the machines in order of zone and name.
func describeMachines(state *clusterstate.State, controllers []string) (statuses []api.MachineStatus) {
	domains, machines := state.NewDomains(), map[placement.Location]*api.MachineStatus{}
	getMachine := func(process api.NodeIdentity) *api.MachineStatus {
		location := domains.Locate(process)
		location.Machine = cmp.Or(location.Machine, process.GetHost())
		if machines[location] == nil {
			_, isDraining := state.FindDrain(domains, process)
			machines[location] = &api.MachineStatus{
				Machine: location.Machine, Zone: location.Zone, IsDraining: isDraining, IsDegraded: state.IsMachineLimited(process.GetMachine()),
			}
		}
		return machines[location]
	}
	for _, node := range state.Nodes {
		machine := getMachine(node.NodeIdentity)
		machine.IsVacated = machine.IsVacated || node.IsVacated
		countNode(&machine.ProcessCounts, state, node)
	}
	for _, controller := range listControllerIdentities(state, controllers) {
		getMachine(controller).ControllerCount++
	}
	for _, machine := range machines {
		statuses = append(statuses, *machine)
	}
	slices.SortFunc(statuses, func(a, b api.MachineStatus) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine))
	})
	return statuses
}

func describeDrains(state *clusterstate.State, controllers []string) (statuses []api.DrainStatus) {
	if len(state.Drains) == 0 {
		return nil
	}
	domains := state.NewDomains()
	for _, drain := range state.Drains {
		status := api.DrainStatus{FailureDomain: drain.FailureDomain}
		for _, node := range state.Nodes {
			if domains.ContainsProcess(drain.FailureDomain, node.NodeIdentity) {
				countNode(&status.ProcessCounts, state, node)
			}
		}
		for _, controller := range listControllerIdentities(state, controllers) {
			if domains.ContainsProcess(drain.FailureDomain, controller) {
				status.ControllerCount++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// forecastControllers adds a replacement or an obstacle to report for each controller that a drain covers.
func (o *machineOperator) forecastControllers(report *api.PlacementReport, state *clusterstate.State, group replica.Status, standbys []clusterstate.Standby) {
	addresses, silentMembers := group.Addresses, listSilentNewMembers(state, group)
	for _, address := range slices.Sorted(maps.Keys(silentMembers)) {
		if (*o.controllerHealth.Load())[address] != nil || !state.Controllers[address].IsDown {
			continue // It is about to join.
		}
		_, err := state.PlaceController(addresses, standbys, api.ReplaceControllerRequest{Controller: address}, time.Now())
		if err == nil && state.Settings.RepairDelay == 0 {
			err = fmt.Errorf("start it, or run 'slotkv controller replace %s'", address)
		}
		if err != nil {
			addControllerObstacle(report, state, silentMembers[address], fmt.Sprintf("the new controller %s is down: %v", address, err))
		}
	}
	for _, request := range listDrainReplacements(state, group) {
		replacement, err := state.PlaceController(addresses, standbys, request, time.Now())
		if len(report.PlannedControllers) == 0 {
			err = cmp.Or(err, checkOtherControllers(group, request.Controller))
		}
		if err == nil {
			addresses, report.PlannedControllers = replacement.Addresses, append(report.PlannedControllers, replacement)
			continue
		}
		addControllerObstacle(report, state, request.Controller, err.Error())
	}
}

func addControllerObstacle(report *api.PlacementReport, state *clusterstate.State, address, obstacle string) {
	domains := state.NewDomains()
	for index := range report.Drains {
		if drain := &report.Drains[index]; domains.ContainsProcess(drain.FailureDomain, state.GetControllerIdentity(address)) {
			drain.BlockedCount, drain.Obstacles = drain.BlockedCount+1, append(drain.Obstacles, obstacle)
		}
	}
}

// addReplicaObstacles explains the replicas that remain in the domain of drain after a forecast of cluster.
func addReplicaObstacles(drain *api.DrainStatus, cluster *placement.Cluster) {
	shardsByCause := map[string][]string{}
	for _, shard := range cluster.Shards {
		for _, address := range shard.Replicas {
			if !cluster.Domains.ContainsProcess(drain.FailureDomain, cluster.Nodes[address].NodeIdentity) {
				continue
			}
			cause := "a running spare with enough disk space and no crash loop, outside the machines and zones of the other replicas"
			if len(shard.Voters) == 0 {
				cause = "a serving leader"
			} else if !cluster.Nodes[address].IsDown && slices.ContainsFunc(shard.Replicas, func(peer string) bool { return cluster.Nodes[peer].IsDown }) {
				cause = "the return or the repair of a replica that is down"
			}
			drain.BlockedCount++
			shardsByCause[cause] = append(shardsByCause[cause], fmt.Sprint(shard.ID))
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(shardsByCause)) {
		drain.Obstacles = append(drain.Obstacles, fmt.Sprintf("shard %s needs %s", summarizeAddresses(slices.Compact(shardsByCause[cause])), cause))
	}
}
