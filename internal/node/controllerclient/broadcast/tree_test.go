package broadcast

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestTreeReachesEachSurvivorWithAboutOneCall(t *testing.T) {
	const nodeCount, lostZone = 3000, "0"
	view, update := topology.NewView(api.NodeIdentity{}), api.MapUpdate{Version: 1}
	for index := range nodeCount {
		identity := api.NodeIdentity{PeerAddress: fmt.Sprint("node:", index), Zone: fmt.Sprint(index % 3)}
		update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: identity})
	}
	view.Merge(update)
	getNode := func(address string) topology.Node {
		node, _ := view.GetNode(address)
		return node
	}
	isInformed, callCount := map[string]bool{}, 0
	var deliverMessage func(address string, part subtree, depth int)
	deliverMessage = func(address string, part subtree, depth int) {
		require.LessOrEqual(t, depth, 3)
		isInformed[address] = true
		for _, child := range divideNodes(view.ListNodesBetween(part.firstID, part.lastID), getNode(address)) {
			index := slices.IndexFunc(child.candidates, func(candidate string) bool { return getNode(candidate).Zone != lostZone })
			if index < 0 {
				callCount += len(child.candidates)
				continue
			}
			callCount += index + 1
			deliverMessage(child.candidates[index], child, depth+1)
		}
	}
	deliverMessage("node:1", subtree{lastID: maxNodeID}, 0)
	require.Len(t, isInformed, nodeCount*2/3)
	require.Less(t, callCount, nodeCount*11/10)
}
