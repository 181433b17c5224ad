package placement

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// planSpareExchange frees a spare for a repair of shard that the placement rule denies all spares. It moves a healthy replica
// of another shard to one of those. Only the rule decides whether a spare suits, so a fault of the freed node causes no further move.
func (r *round) planSpareExchange(shard *Shard) {
	index := slices.IndexFunc(shard.Replicas, func(address string) bool { return r.Nodes[address].IsFailed })
	hasSpare := slices.ContainsFunc(r.zones, func(z *zone) bool { return z.spareCount > 0 })
	if index < 0 || !hasSpare || !r.hasCapacity(api.ReasonPlacement) {
		return
	}
	failed := r.Nodes[shard.Replicas[index]]
	if !failed.IsDown && !r.isSettledExcept(shard, failed.PeerAddress) {
		return
	}
	sources := r.listSuitableMachines(shard, failed)
	if slices.ContainsFunc(sources, func(m *machine) bool { return len(m.spares) > 0 || m.isFreeingSpare }) {
		return
	}
	for _, source := range sources {
		for _, other := range source.replicas {
			hasSpace := other.FreeBytes == nil || *other.FreeBytes+other.shard.StoredBytes >= ComputeRequiredBytes(shard.StoredBytes, other.ReserveBytes)
			if !hasSpace || r.isImmovable[other.Node] || !other.isReusable() || r.isChanged[other.shard] || !r.isSettled(other.shard) {
				continue
			}
			if r.startMove(r.chooseSpare(other.shard, other.Node, api.ReasonPlacement)) {
				return
			}
			r.isImmovable[other.Node] = true
		}
	}
}

// listSuitableMachines returns the machines on which a successor of replaced would not raise the risk of shard.
func (r *round) listSuitableMachines(shard *Shard, replaced *Node) []*machine {
	kept, former := r.locateReplicas(shard, replaced), r.machineByNode[replaced.PeerAddress].Location
	currentRisk := r.Domains.AssessRisk(append(kept, former))
	isSuitableZone := map[*zone]bool{}
	for _, z := range r.zones {
		isSuitableZone[z] = !r.Domains.AssessRisk(append(kept, Location{former.Machine, z.name})).Exceeds(currentRisk)
	}
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool {
		return !isSuitableZone[m.zone] || r.Domains.AssessRisk(append(kept, m.Location)).Exceeds(currentRisk)
	})
}
