package clusterstate

import (
	"slices"

	"github.com/slotkv/slotkv/internal/controller/quarantine"
)

// IsMachineDegraded reports whether machine, a result of NodeIdentity.GetMachine, has a fault or has yet to pass its
// trial after one.
func (s *State) IsMachineDegraded(machine string) bool {
	return s.DegradedMachines[machine].IsAvoided()
}

// HasDegradedReplica reports whether IsMachineDegraded holds for the machine of a replica of shard.
func (s *State) HasDegradedReplica(shard *Shard) bool {
	return len(s.DegradedMachines) > 0 &&
		slices.ContainsFunc(shard.Replicas, func(address string) bool { return s.IsMachineDegraded(s.Nodes[address].GetMachine()) })
}

func (s *State) recordMachine(machine string, record quarantine.Record) {
	if s.DegradedMachines == nil {
		s.DegradedMachines = map[string]quarantine.Record{}
	}
	if s.DegradedMachines[machine] = record; record.Phase == "" {
		delete(s.DegradedMachines, machine)
	}
}
