package clusterstate

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Up to cluster version 4, the apply of a command chose its spares. Stored logs replay this decision, so it must not change.

func compareSharedLabels(first, second []api.NodeIdentity) int {
	countPairs := func(replicas []api.NodeIdentity) []int {
		machinePairCount, zonePairCount := 0, 0
		for index, replica := range replicas {
			for _, other := range replicas[:index] {
				if replica.Machine != "" && replica.Machine == other.Machine {
					machinePairCount++
				}
				if replica.Zone != "" && replica.Zone == other.Zone {
					zonePairCount++
				}
			}
		}
		return []int{machinePairCount, zonePairCount}
	}
	return slices.Compare(countPairs(first), countPairs(second))
}

// chooseSparesOfVersion4 accepts requested spares only if no others would share fewer labels with kept.
func (s *State) chooseSparesOfVersion4(kept, spares, requested []api.NodeIdentity, count int) ([]api.NodeIdentity, error) {
	replicaCounts := map[string]int{}
	for _, node := range s.Nodes {
		if node.Shard != nil {
			replicaCounts[node.Machine]++
		}
	}
	replicas := slices.Clone(kept)
	for range count {
		best := slices.MinFunc(spares, func(a, b api.NodeIdentity) int {
			order := compareSharedLabels(append(slices.Clip(replicas), a), append(slices.Clip(replicas), b))
			return cmp.Or(order, cmp.Compare(replicaCounts[a.Machine], replicaCounts[b.Machine]))
		})
		replicas = append(replicas, best)
		spares = slices.DeleteFunc(spares, func(spare api.NodeIdentity) bool { return spare == best })
	}
	if requested == nil {
		return replicas[len(kept):], nil
	}
	if compareSharedLabels(slices.Concat(kept, requested), replicas) > 0 {
		return nil, Refusef("nodes %v would put replicas of one shard on the same machine or zone, and other spares would not",
			listPeerAddresses(requested))
	}
	return requested, nil
}
