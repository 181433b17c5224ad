package controller

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/capacity"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// capacityReport is the result of one run of the leaderBalancer. It is never modified.
type capacityReport struct {
	machines   []api.MachineLoad
	zoneLosses []api.ZoneLoss
	// slowMachines has those that are capacity.Machine.IsLastinglySlow, with their HasTooManyReplicas.
	slowMachines map[string]bool
	shards       map[api.ShardID]capacity.ShardEstimate
}

func roundShare(share float64) float64 { return math.Round(share*1000) / 1000 }

func buildCapacityReport(shards []observedShard, estimate capacity.Estimate, successors []int) *capacityReport {
	report, zoneByMachine := &capacityReport{shards: map[api.ShardID]capacity.ShardEstimate{}, slowMachines: map[string]bool{}}, findZones(shards)
	for index := range shards {
		report.shards[shards[index].ID] = estimate.EstimateShard(shards[index].Shard)
	}
	for _, machine := range estimate.Machines {
		describeResource := func(resource capacity.Resource) (load api.ResourceLoad) {
			if load.Demand = roundShare(machine.Demand[resource]); !math.IsInf(machine.Capacity[resource], 1) {
				load.Capacity = roundShare(machine.Capacity[resource])
			}
			return load
		}
		if machine.IsLastinglySlow {
			report.slowMachines[machine.Name] = machine.HasTooManyReplicas
		}
		utilization, bottleneck := machine.ComputeUtilization(0)
		report.machines = append(report.machines, api.MachineLoad{
			Machine: machine.Name, Zone: zoneByMachine[machine.Name], LeaderCount: machine.LeaderCount,
			CPU: describeResource(capacity.CPU), Link: describeResource(capacity.Link), Disk: describeResource(capacity.Disk),
			Utilization: roundShare(utilization), Bottleneck: bottleneck.String(),
		})
	}
	if zones := slices.Compact(slices.Sorted(maps.Values(zoneByMachine))); len(zones) > 1 {
		for _, zone := range zones {
			report.zoneLosses = append(report.zoneLosses, predictZoneLoss(zone, zoneByMachine, shards, estimate, successors))
		}
	}
	return report
}

func predictZoneLoss(zone string, zoneByMachine map[string]string, shards []observedShard, estimate capacity.Estimate, successors []int) api.ZoneLoss {
	loss, addedLoads := api.ZoneLoss{Zone: zone}, map[string]float64{}
	for index, shard := range shards {
		var survivors []int
		for memberIndex, member := range shard.members {
			if member.isVoting && zoneByMachine[shard.Replicas[memberIndex].Machine] != zone {
				survivors = append(survivors, memberIndex)
			}
		}
		if successor := successors[index]; 2*len(survivors) <= api.ReplicaCount {
			loss.StoppedShardCount++
		} else if zoneByMachine[shard.getLeader().Machine] == zone {
			if successor == leaderplan.NoReplica {
				successor = survivors[0]
			}
			addedLoads[shard.Replicas[successor].Machine] += estimate.Loads[index]
		}
	}
	for _, machine := range estimate.Machines {
		if utilization, _ := machine.ComputeUtilization(addedLoads[machine.Name]); zoneByMachine[machine.Name] != zone && roundShare(utilization) > loss.Utilization {
			loss.Utilization, loss.BusiestMachine = roundShare(utilization), machine.Name
		}
	}
	loss.IsTolerated = loss.StoppedShardCount == 0 && loss.Utilization <= 1
	return loss
}

// limitRefreshInterval bounds the commits for a queue that lasts.
const limitRefreshInterval = 10 * time.Second

var queueDescriptions = map[capacity.Resource]string{capacity.CPU: "processors", capacity.Link: "network link", capacity.Disk: "disk"}

// describeLimitChanges returns the command that makes the state's limits those of the estimator, and records when one begins or ends.
func describeLimitChanges(state *clusterstate.State, limitsByMachine map[string]capacity.Limits, now time.Time) clusterstate.Observe {
	command := clusterstate.Observe{MachineLimits: map[string]capacity.Limits{}}
	addEvent := func(format string, arguments ...any) {
		command.Events = append(command.Events, api.Event{Kind: api.EventOutage, Message: fmt.Sprintf(format, arguments...)})
	}
	for machine := range state.MachineLimits {
		if _, isKnown := limitsByMachine[machine]; !isKnown {
			command.MachineLimits[machine] = capacity.Limits{}
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(limitsByMachine)) {
		limits, stored := limitsByMachine[machine], state.MachineLimits[machine]
		for resource, limit := range limits {
			previous := stored.Limits[resource]
			if limit.QueuedAt.Sub(previous.QueuedAt) >= limitRefreshInterval {
				command.MachineLimits[machine] = limits
			}
			if limit.IsActive(now) && (!previous.IsActive(now) || limit.RepetitionCount != previous.RepetitionCount) {
				command.MachineLimits[machine] = limits
				addEvent("machine %s is degraded: requests wait for its %s, so it is relieved of leaders until %v after that has ended",
					machine, queueDescriptions[capacity.Resource(resource)], limit.GetHoldTime())
			}
		}
		if stored.IsActive && !limits.IsActive(now) {
			command.MachineLimits[machine] = limits
			addEvent("machine %s has recovered", machine)
		}
	}
	return command
}

// addDegradedMachines names the replicas that report a fault, and the machines that have had a limit repeatedly.
func (t *term) addDegradedMachines(w *warningList, state *clusterstate.State) {
	faults, clientAddresses := map[string]string{}, map[string][]string{}
	for address, node := range state.Nodes {
		if replica, machine := t.heartbeats.get(address).Replica, node.GetMachine(); replica != nil && replica.Degradation != "" && !node.IsDown {
			faults[machine], clientAddresses[machine] = max(faults[machine], replica.Degradation), append(clientAddresses[machine], node.ClientAddress)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(faults)) {
		slices.Sort(clientAddresses[machine])
		w.addVarying("degraded "+machine, "machine %s is degraded: %s on %s", machine, api.DescribeDegradation(faults[machine]), summarizeAddresses(clientAddresses[machine]))
	}
	for _, machine := range slices.Sorted(maps.Keys(state.MachineLimits)) {
		for resource, limit := range state.MachineLimits[machine].Limits {
			if limit.RepetitionCount > 0 && time.Since(limit.QueuedAt) < limit.GetHoldTime() && faults[machine] == "" {
				w.add("machine %s has been degraded %d times by its %s, and is relieved of leaders for %v",
					machine, limit.RepetitionCount+1, queueDescriptions[capacity.Resource(resource)], limit.GetHoldTime())
			}
		}
	}
}
