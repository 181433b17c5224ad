package topology

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxLeadersPerMachine bounds the calls of each transfer. The leaders of a machine share its processors, disk and
// link, so a few stand for all. Every node selects the same ones, each of which thus sees all transfers.
const maxLeadersPerMachine = 8

// ListLeadersOnMachines returns the peer addresses of the other nodes that lead a shard on the machine of
// this node or of one of peerAddresses, except on the machine of the node exempt, which may be empty.
func (v *View) ListLeadersOnMachines(peerAddresses []string, exempt string) (leaders []string) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	isAffected := map[string]bool{v.getMachine(v.self.PeerAddress): true}
	for _, address := range peerAddresses {
		isAffected[v.getMachine(address)] = true
	}
	if exempt != "" {
		delete(isAffected, v.getMachine(exempt))
	}
	listedCounts := map[string]int{}
	for _, id := range slices.Sorted(maps.Keys(v.shards)) {
		leader := v.shards[id].record.Leader
		if machine := v.getMachine(leader); leader != "" && isAffected[machine] && listedCounts[machine] < maxLeadersPerMachine {
			if listedCounts[machine]++; leader != v.self.PeerAddress {
				leaders = append(leaders, leader)
			}
		}
	}
	return leaders
}

// GetMachine returns the machine label of the node at peerAddress, or its host.
func (v *View) GetMachine(peerAddress string) string {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.getMachine(peerAddress)
}

// getMachine identifies a node without a machine label by its host.
func (v *View) getMachine(peerAddress string) string {
	return api.NodeIdentity{PeerAddress: peerAddress, Machine: v.nodes[peerAddress].Machine}.GetMachine()
}
