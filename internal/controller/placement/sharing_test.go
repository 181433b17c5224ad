package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// listScatterWidths returns the number of each machine's peers in each other zone, in ascending order.
func listScatterWidths(shards [][]api.NodeIdentity) (widths []int) {
	peers := map[[2]string]map[string]bool{}
	for _, replicas := range shards {
		for _, replica := range replicas {
			for _, peer := range replicas {
				if key := [2]string{replica.Machine, peer.Zone}; peer.Zone != replica.Zone {
					if peers[key] == nil {
						peers[key] = map[string]bool{}
					}
					peers[key][peer.Machine] = true
				}
			}
		}
	}
	for machines := range maps.Values(peers) {
		widths = append(widths, len(machines))
	}
	slices.Sort(widths)
	return widths
}

func (m *model) listScatterWidths() []int {
	shards := make([][]api.NodeIdentity, len(m.Shards))
	for index, shard := range m.Shards {
		for _, address := range shard.Replicas {
			shards[index] = append(shards[index], m.Nodes[address].NodeIdentity)
		}
	}
	return listScatterWidths(shards)
}

// formTriples gives all shards of a machine the same three machines, as release 0.6.0 did.
func (m *model) formTriples() {
	for zone := range api.ReplicaCount {
		var addresses []string
		for _, shard := range m.Shards {
			addresses = append(addresses, shard.Replicas[zone])
		}
		slices.Sort(addresses)
		for index, shard := range m.Shards {
			shard.Replicas[zone], shard.Leader = addresses[index], addresses[index]
		}
	}
}

func TestTriplesOfMachinesConvergeToScatteredShards(t *testing.T) {
	for seed, shardCount := range []int{996, 240, 60, 60, 60, 30} {
		m := newModel(t, shardCount, uint64(seed))
		m.formTriples()
		require.Equal(t, 1, slices.Max(m.listScatterWidths()))
		for _, zone := range []string{"z0", "z1", "z2"} {
			m.addMachines(zone, 1+shardCount/100)
		}
		m.runUntilIdle()
		widths := m.listScatterWidths()
		t.Logf("%d shards: %d moves, widths from %d to %d, of which %d of %d are below 4", shardCount, m.moveCount, widths[0], widths[len(widths)-1], slices.Index(widths, 4), len(widths))
		require.GreaterOrEqual(t, widths[0], minScatterWidth-1)
		require.GreaterOrEqual(t, widths[len(widths)/10], minScatterWidth)
		require.Less(t, m.moveCount, 2*shardCount)
		m.requireEvenZones()
	}
}

func TestAddedShardsAreScattered(t *testing.T) {
	for _, nodeCount := range []int{1, 2} {
		m := newModel(t, 0, 1)
		var spares []api.NodeIdentity
		for _, zone := range []string{"z0", "z1", "z2"} {
			for _, node := range m.addMachines(zone, 12) {
				for range nodeCount {
					node.PeerAddress += "0"
					spares = append(spares, node.NodeIdentity)
				}
			}
		}
		var shards [][]api.NodeIdentity
		for planner := NewPlanner(m.Domains); len(spares) > 0; {
			choice := planner.ChooseShard(spares)
			planner.AddShard(choice.Spares)
			shards, spares = append(shards, choice.Spares), slices.DeleteFunc(spares, func(spare api.NodeIdentity) bool { return slices.Contains(choice.Spares, spare) })
		}
		widths := listScatterWidths(shards)
		t.Log(widths)
		require.GreaterOrEqual(t, widths[0], minScatterWidth)
		require.LessOrEqual(t, widths[len(widths)/2], maxScatterWidth)
		require.LessOrEqual(t, widths[len(widths)-1], 2*minScatterWidth)
	}
}
