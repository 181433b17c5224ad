package topology

import "github.com/slotkv/slotkv/internal/rpc/api"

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
