package rebalance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newNode(machine int, zone string) api.NodeIdentity {
	return api.NodeIdentity{Machine: fmt.Sprint(machine), Zone: zone}
}

// On a ring, direct transfers stop at a gradient; only chains reach the even spread.
func TestLeadersSpreadEvenlyOverARingOfMachines(t *testing.T) {
	const machineCount, leadersPerMachine = 40, 6
	random := newRandom(1)
	var leaderships []Leadership
	for index := range machineCount * leadersPerMachine {
		var replicas []api.NodeIdentity
		for _, offset := range random.Perm(api.ReplicaCount) {
			replicas = append(replicas, newNode((index+offset)%machineCount, ""))
		}
		leaderships = append(leaderships, Leadership{Shard: api.ShardID(index), Leader: replicas[0], Candidates: replicas[1:]})
	}
	for _, transfer := range SpreadLeaders(leaderships) {
		require.Contains(t, leaderships[transfer.Shard].Candidates, transfer.To)
		leaderships[transfer.Shard].Leader = transfer.To
	}
	counts := map[string]int{}
	for _, leadership := range leaderships {
		counts[leadership.Leader.Machine]++
		require.LessOrEqual(t, counts[leadership.Leader.Machine], leadersPerMachine)
	}
	require.Empty(t, SpreadLeaders(leaderships))
}
