package broadcast

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/topology"
)

const (
	// fanOut gives 4,000 nodes a depth of three.
	fanOut = 16
	// rootShardCount shards supply the candidates for the root.
	rootShardCount = 3
	// maxNodeID follows every hexadecimal node ID.
	maxNodeID = "g"
)

// subtree is a range of node IDs. The first of its candidates that answers informs the others.
type subtree struct {
	firstID, lastID string
	// candidates are peer addresses.
	candidates []string
}

// divideNodes splits nodes, except self, into at most fanOut subtrees. IDs are hashes, so each subtree spans the zones.
func divideNodes(nodes []topology.Node, self topology.Node) (subtrees []subtree) {
	nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return node.ID == self.ID })
	slices.SortFunc(nodes, func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	// The sender's own zone is known to run. A node that is marked down may have returned without a controller.
	getRank := func(node topology.Node) int {
		switch {
		case node.IsDown:
			return 2
		case node.Zone != self.Zone:
			return 1
		}
		return 0
	}
	for members := range slices.Chunk(nodes, max(1, (len(nodes)+fanOut-1)/fanOut)) {
		part := subtree{firstID: members[0].ID, lastID: members[len(members)-1].ID}
		slices.SortStableFunc(members, func(a, b topology.Node) int { return getRank(a) - getRank(b) })
		for _, node := range members {
			part.candidates = append(part.candidates, node.PeerAddress)
		}
		subtrees = append(subtrees, part)
	}
	return subtrees
}

// listRoots returns the same candidates on every node, so that simultaneous elections share one broadcast.
// A second root costs a second broadcast, and does no other harm.
func listRoots(view *topology.View) (addresses []string) {
	ids := view.ListShardIDs()
	for _, id := range ids[:min(len(ids), rootShardCount)] {
		shard, _ := view.GetShard(id)
		addresses = append(addresses, shard.Replicas...)
	}
	return addresses
}
