package rebalance

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Sharing counts the pairs of a shard's replicas that have the same machine or zone label.
type Sharing struct {
	MachinePairs, ZonePairs int
}

// Compare orders placements from the safest to the least safe.
func (s Sharing) Compare(other Sharing) int {
	return cmp.Or(cmp.Compare(s.MachinePairs, other.MachinePairs), cmp.Compare(s.ZonePairs, other.ZonePairs))
}

// CountSharing treats an empty label as different from every other.
func CountSharing(replicas []api.NodeIdentity) (sharing Sharing) {
	for index, replica := range replicas {
		for _, other := range replicas[:index] {
			if replica.Machine != "" && replica.Machine == other.Machine {
				sharing.MachinePairs++
			}
			if replica.Zone != "" && replica.Zone == other.Zone {
				sharing.ZonePairs++
			}
		}
	}
	return sharing
}

// PlaceReplicas chooses count of the spares to join the replicas in kept. It minimizes Sharing, then
// prefers the machines with the lowest replicaCounts, then the first spares.
func PlaceReplicas(kept, spares []api.NodeIdentity, replicaCounts map[string]int, count int) []api.NodeIdentity {
	replicas, spares := slices.Clone(kept), slices.Clone(spares)
	for range count {
		best := slices.MinFunc(spares, func(a, b api.NodeIdentity) int {
			return cmp.Or(
				CountSharing(append(replicas, a)).Compare(CountSharing(append(replicas, b))),
				cmp.Compare(replicaCounts[a.Machine], replicaCounts[b.Machine]),
			)
		})
		replicas = append(replicas, best)
		spares = slices.DeleteFunc(spares, func(spare api.NodeIdentity) bool { return spare == best })
	}
	return replicas[len(kept):]
}
