package rebalance

import (
	"cmp"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Leadership is the leader of a shard and the followers that could take over now.
type Leadership struct {
	Shard      api.ShardID
	Leader     api.NodeIdentity
	Candidates []api.NodeIdentity
	// MustMove gives the leadership to a candidate, if there is one, even if that has more leaders.
	MustMove bool
}

func (l Leadership) listChoices() []api.NodeIdentity {
	if l.MustMove && len(l.Candidates) > 0 {
		return l.Candidates
	}
	return append([]api.NodeIdentity{l.Leader}, l.Candidates...)
}

// Transfer gives the leadership of Shard to the replica To.
type Transfer struct {
	Shard api.ShardID
	To    api.NodeIdentity
}

// SpreadLeaders returns transfers that minimize the number of leaders on the busiest machines, at
// most one for each shard. A direct transfer is not always possible, so it follows chains of
// transfers (augmenting paths) to a machine with at least two leaders fewer.
func SpreadLeaders(leaderships []Leadership) (transfers []Transfer) {
	leaders := make([]api.NodeIdentity, len(leaderships))
	for index, leadership := range leaderships {
		leaders[index] = leadership.listChoices()[0]
	}
	for applyTransferChain(leaderships, leaders) {
	}
	for index, leadership := range leaderships {
		if leaders[index].Machine != leadership.Leader.Machine {
			transfers = append(transfers, Transfer{Shard: leadership.Shard, To: leaders[index]})
		}
	}
	return transfers
}

// applyTransferChain updates leaders by one improving chain, and reports whether it found one.
func applyTransferChain(leaderships []Leadership, leaders []api.NodeIdentity) bool {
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
				for _, candidate := range leaderships[index].listChoices() {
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
