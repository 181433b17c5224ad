package clusterstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// On a ring, direct transfers stop at a gradient; only chains reach the even spread.
func TestFirstLeadersSpreadEvenlyOverARingOfMachines(t *testing.T) {
	const machineCount, leadersPerMachine = 40, 6
	random := rand.New(rand.NewPCG(1, 1))
	choices := make([][]api.NodeIdentity, machineCount*leadersPerMachine)
	for index := range choices {
		for _, offset := range random.Perm(api.ReplicaCount) {
			choices[index] = append(choices[index], api.NodeIdentity{Machine: fmt.Sprint((index + offset) % machineCount)})
		}
	}
	counts := map[string]int{}
	for index, leader := range chooseEvenLeaders(choices) {
		require.Contains(t, choices[index], leader)
		counts[leader.Machine]++
		require.LessOrEqual(t, counts[leader.Machine], leadersPerMachine)
	}
}
