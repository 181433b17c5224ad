package topology

import (
	"cmp"
	"net"
)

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
	for _, shard := range v.shards {
		if leader := shard.record.Leader; leader != "" && leader != v.self.PeerAddress && isAffected[v.getMachine(leader)] {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// getMachine identifies a node without a machine label by its host.
func (v *View) getMachine(peerAddress string) string {
	host, _, _ := net.SplitHostPort(peerAddress) // A node validates its address when it starts.
	return cmp.Or(v.nodes[peerAddress].Machine, host)
}
