package topology

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ListNeighbors returns the peer addresses of the other nodes on this node's machine that have a replica.
func (v *View) ListNeighbors() (addresses []string) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for address, node := range v.nodes {
		if address != v.self.PeerAddress && node.Shard != nil && node.GetMachine() == v.self.GetMachine() {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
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
