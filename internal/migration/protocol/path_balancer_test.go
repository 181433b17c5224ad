package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestEveryPathReachesEachReplicaOnce(t *testing.T) {
	for _, chain := range [][]string{{"leader"}, {"first", "leader"}, {"first", "second", "leader"}, {"first", "second", "learner", "leader"}} {
		for path := range pathCount {
			require.ElementsMatch(t, chain, slices.Concat(path.ListChains(chain)...))
			for _, order := range path.ListChains(chain) {
				require.NotContains(t, order[:len(order)-1], "leader", "the leader forwards")
			}
		}
	}
}

// simulateParts sends equal parts, eight at a time, on paths whose parts share capacities (in parts per second), and
// returns the parts per second.
func simulateParts(capacities [pathCount]float64, costs PathCosts) float64 {
	const partCount, concurrency, step = 400, 8, time.Millisecond
	type part struct {
		path      Path
		remaining float64
		startedAt time.Duration
	}
	var balancer PathBalancer
	var parts []part
	var now time.Duration
	for startedCount := 0; startedCount < partCount || len(parts) > 0; now += step {
		for ; startedCount < partCount && len(parts) < concurrency; startedCount++ {
			parts = append(parts, part{balancer.BeginPart(pathCount, costs), 1, now})
		}
		for index, p := range parts {
			// One connection reaches a third of the capacity of its path.
			parts[index].remaining -= capacities[p.path] / float64(max(balancer.inFlightCounts[p.path], 3)) * step.Seconds()
		}
		parts = slices.DeleteFunc(parts, func(p part) bool {
			if p.remaining <= 0 {
				balancer.EndPart(p.path, maxPartBytes, now-p.startedAt)
			}
			return p.remaining <= 0
		})
	}
	return partCount / now.Seconds()
}

func TestSlowPathsDoNotSetTheRate(t *testing.T) {
	for fastPath := range pathCount {
		var capacities [pathCount]float64
		for path := range capacities {
			capacities[path] = 1
		}
		capacities[fastPath] = 10
		require.Greater(t, simulateParts(capacities, PathCosts{}), 0.85*capacities[fastPath], "path %d", fastPath)
		require.Greater(t, simulateParts(capacities, PathCosts{3, 4, 5}), 0.6*capacities[fastPath], "path %d", fastPath)
	}
}

func TestLoneSenderDoesNotFanOut(t *testing.T) {
	var balancer PathBalancer
	for range 100 {
		require.NotEqual(t, PathFanOut, balancer.BeginPart(newHealthyRoute().GetPathLimit(), PathCosts{}))
	}
}

func TestChainsStartInTheZoneOfTheirSender(t *testing.T) {
	zones := map[string]string{"sender": "b", "first": "a", "second": "b", "leader": "c"}
	costs := ComputePathCosts("sender", []string{"first", "second", "leader"}, func(address string) string { return zones[address] })
	require.Equal(t, PathCosts{4, 3, 5}, costs)
	var balancer PathBalancer
	var partCounts [pathCount]int
	for range 100 {
		path := balancer.BeginPart(pathCount, costs)
		partCounts[path]++
		balancer.EndPart(path, maxPartBytes, time.Second)
	}
	require.Greater(t, partCounts[pathReverse], 85)
	require.NotContains(t, partCounts, 0)

	followers := newHealthyRoute().Followers
	followers[1].IsNearChain = true
	for id := range api.Epoch(2) {
		require.Equal(t, "second", ChooseSender(followers, nil, &api.MigrationSpec{ID: id}, 0, MinStagedBytes))
	}
}
