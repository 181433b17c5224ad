package clusterstate

import (
	"slices"

	"github.com/slotkv/slotkv/internal/controller/quarantine"
)

// IsMachineDegraded reports whether machine, a result of NodeIdentity.GetMachine, has a fault or has yet to pass its
// trial after one. It reads the History, so only the proposer of a command may use it.
func (h *History) IsMachineDegraded(machine string) bool {
	return h.DegradedMachines[machine].IsAvoided()
}

// HasDegradedReplica reports whether IsMachineDegraded holds for the machine of a replica of shard.
func (s *State) HasDegradedReplica(shard *Shard) bool {
	return len(s.DegradedMachines) > 0 &&
		slices.ContainsFunc(shard.Replicas, func(address string) bool { return s.IsMachineDegraded(s.Nodes[address].GetMachine()) })
}

func (h *History) recordMachine(machine string, record quarantine.Record) {
	if h.DegradedMachines == nil {
		h.DegradedMachines = map[string]quarantine.Record{}
	}
	if h.DegradedMachines[machine] = record; record.Phase == "" {
		delete(h.DegradedMachines, machine)
	}
}
