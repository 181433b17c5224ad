package clusterstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// spreadFirstLeaders reorders each initial shard's replicas, because the first one becomes its first leader. The cluster then needs
// no transfers to even out the leaders per machine. This is part of a replicated apply, so its choices must never change.
func (s *State) spreadFirstLeaders(groups map[api.ShardID][]string) {
	choices := make([][]api.NodeIdentity, s.InitialShardCount)
	for index := range choices {
		choices[index] = s.ListIdentities(groups[api.ShardID(index)])
	}
	for index, leader := range chooseEvenLeaders(choices) {
		if replicas := groups[api.ShardID(index)]; leader.Machine != choices[index][0].Machine {
			position := slices.Index(replicas, leader.PeerAddress)
			replicas[0], replicas[position] = replicas[position], replicas[0]
		}
	}
}

// chooseEvenLeaders returns one of each element of choices, so that the busiest machines have the fewest leaders. It starts from
// the first of each, and follows chains of transfers (augmenting paths) to a machine with at least two leaders fewer.
func chooseEvenLeaders(choices [][]api.NodeIdentity) []api.NodeIdentity {
	leaders := make([]api.NodeIdentity, len(choices))
	for index := range choices {
		leaders[index] = choices[index][0]
	}
	for applyTransferChain(choices, leaders) {
	}
	return leaders
}

// applyTransferChain updates leaders by one improving chain, and reports whether it found one.
func applyTransferChain(choices [][]api.NodeIdentity, leaders []api.NodeIdentity) bool {
	type step struct {
		index int
		to    api.NodeIdentity
	}
	indexesByMachine := map[string][]int{}
	for index, leader := range leaders {
		indexesByMachine[leader.Machine] = append(indexesByMachine[leader.Machine], index)
	}
	origins := slices.SortedFunc(maps.Keys(indexesByMachine), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(indexesByMachine[b]), len(indexesByMachine[a])), cmp.Compare(a, b))
	})
	// A machine that a busier origin has reached without success is useless to the later origins.
	isVisited, steps := map[string]bool{}, map[string]step{}
	for _, origin := range origins {
		if isVisited[origin] {
			continue
		}
		isVisited[origin] = true
		for queue := []string{origin}; len(queue) > 0; queue = queue[1:] {
			machine := queue[0]
			if len(indexesByMachine[machine])+2 <= len(indexesByMachine[origin]) {
				for machine != origin {
					s := steps[machine]
					machine, leaders[s.index] = leaders[s.index].Machine, s.to
				}
				return true
			}
			for _, index := range indexesByMachine[machine] {
				for _, candidate := range choices[index] {
					if !isVisited[candidate.Machine] {
						isVisited[candidate.Machine], steps[candidate.Machine] = true, step{index, candidate}
						queue = append(queue, candidate.Machine)
					}
				}
			}
		}
	}
	return false
}
