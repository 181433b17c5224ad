package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
func simulateParts(capacities [pathCount]float64) float64 {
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
			parts = append(parts, part{balancer.BeginPart(pathCount), 1, now})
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
		require.Greater(t, simulateParts(capacities), 0.85*capacities[fastPath], "path %d", fastPath)
	}
}

func TestLoneSenderDoesNotFanOut(t *testing.T) {
	var balancer PathBalancer
	for range 100 {
		require.NotEqual(t, PathFanOut, balancer.BeginPart(newHealthyRoute().GetPathLimit()))
	}
}
