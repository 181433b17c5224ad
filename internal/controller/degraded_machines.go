package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/quarantine"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// machineReport summarizes the heartbeats of the degraded replicas on one machine.
type machineReport struct {
	fault           string
	clientAddresses []string
	shards          []api.ShardID
}

// collectMachineReports has an element for each machine with a degraded replica.
func (t *term) collectMachineReports(state *clusterstate.State) map[string]machineReport {
	reports := map[string]machineReport{}
	for address, node := range state.Nodes {
		if replica := t.heartbeats.get(address).Replica; replica != nil && replica.Degradation != "" && !node.IsDown {
			report := reports[node.GetMachine()]
			report.fault = max(report.fault, replica.Degradation)
			report.clientAddresses, report.shards = append(report.clientAddresses, node.ClientAddress), append(report.shards, replica.Shard)
			slices.Sort(report.clientAddresses)
			reports[node.GetMachine()] = report
		}
	}
	return reports
}

func (t *term) recordDegradedMachines(ctx context.Context) error {
	now := time.Now()
	if now.Sub(t.startedAt) < nodeTimeout || t.heartbeats.measureTimeBehind(now) > 0 {
		return nil // A missing report would look like a recovery.
	}
	command := clusterstate.Observe{DegradedMachines: map[string]quarantine.Record{}}
	t.machine.read(func(state *clusterstate.State) {
		reports := t.collectMachineReports(state)
		machines := slices.AppendSeq(slices.Collect(maps.Keys(reports)), maps.Keys(state.DegradedMachines))
		slices.Sort(machines)
		for _, machine := range slices.Compact(machines) {
			previous, report := state.DegradedMachines[machine], reports[machine]
			record := previous.AdvancePhase(report.fault, now)
			if record.Phase == previous.Phase {
				continue
			}
			if command.DegradedMachines[machine] = record; record.Phase != "" {
				command.Events = append(command.Events, api.Event{Kind: api.EventOutage, Shards: report.shards, Message: describeMachine(machine, record, report)})
			}
		}
	})
	if len(command.DegradedMachines) == 0 {
		return nil
	}
	return t.commitIdempotent(ctx, command)
}

func describeMachine(machine string, record quarantine.Record, report machineReport) string {
	switch fault := api.DescribeDegradation(record.Fault); {
	case report.fault != "":
		return fmt.Sprintf("machine %s is degraded: %s on %s", machine, api.DescribeDegradation(report.fault), summarizeAddresses(report.clientAddresses))
	case record.Phase == quarantine.Trial:
		return fmt.Sprintf("machine %s may lead one shard as a trial", machine)
	case record.Phase == quarantine.Recovered:
		return fmt.Sprintf("machine %s has recovered from %s", machine, fault)
	default:
		return fmt.Sprintf("machine %s no longer reports %s, and gets no leaders for %v", machine, fault, record.GetQuarantineDuration())
	}
}

func (t *term) addDegradedMachines(w *warningList, state *clusterstate.State) {
	reports := t.collectMachineReports(state)
	for _, machine := range slices.Sorted(maps.Keys(reports)) {
		w.addVarying("degraded "+machine, "%s", describeMachine(machine, quarantine.Record{}, reports[machine]))
	}
	for _, machine := range slices.Sorted(maps.Keys(state.DegradedMachines)) {
		if record := state.DegradedMachines[machine]; record.Phase == quarantine.Quarantined && record.DegradationCount > 1 && reports[machine].fault == "" {
			w.add("machine %s has been degraded %d times, last by %s, and gets no leaders for %v",
				machine, record.DegradationCount, api.DescribeDegradation(record.Fault), record.GetQuarantineDuration())
		}
	}
}
