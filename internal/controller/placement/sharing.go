package placement

// A machine that shares shards with minScatterWidth machines of each other zone spreads its leaders over those when it fails.
// Beyond maxScatterWidth, more pairs of machines could stop a shard for little further gain.
const (
	minScatterWidth = 4
	maxScatterWidth = 6
)

// Sharing counts the shards that each pair of machines has in common. The zero value has none.
type Sharing struct {
	shardCounts map[[2]Location]int
	// peerCounts has the number of machines in a zone with which a machine shares a shard.
	peerCounts map[machineAndZone]int
}

type machineAndZone struct {
	machine Location
	zone    string
}

// AddShard records a shard whose replicas have locations.
func (s *Sharing) AddShard(locations []Location) {
	for index, location := range locations {
		s.addReplica(locations[:index], location, 1)
	}
}

// addReplica adds count replicas at location to a shard whose others are kept. It returns the change of the scatter, which is the sum of
// each machine's peers in each zone, up to minScatterWidth.
func (s *Sharing) addReplica(kept []Location, location Location, count int) (scatterChange int) {
	if s.shardCounts == nil {
		s.shardCounts, s.peerCounts = map[[2]Location]int{}, map[machineAndZone]int{}
	}
	for _, peer := range kept {
		if peer == location {
			continue
		}
		for _, pair := range [][2]Location{{location, peer}, {peer, location}} {
			previous := s.shardCounts[pair]
			if s.shardCounts[pair] += count; previous == 0 || previous+count == 0 {
				key := machineAndZone{pair[0], pair[1].Zone}
				scatterChange -= min(s.peerCounts[key], minScatterWidth)
				s.peerCounts[key] += count
				scatterChange += min(s.peerCounts[key], minScatterWidth)
			}
		}
	}
	return scatterChange
}

// moveReplica returns the change of the scatter.
func (s *Sharing) moveReplica(kept []Location, from, to Location) int {
	return s.addReplica(kept, from, -1) + s.addReplica(kept, to, 1)
}

// evaluateMove returns the result of moveReplica, and changes nothing.
func (s *Sharing) evaluateMove(kept []Location, from, to Location) int {
	defer s.moveReplica(kept, to, from)
	return s.moveReplica(kept, from, to)
}

// lacksScatter reports whether a replica at location shares several shards with one of kept, while either machine has too few peers.
func (s *Sharing) lacksScatter(kept []Location, location Location) bool {
	for _, peer := range kept {
		width := min(s.peerCounts[machineAndZone{peer, location.Zone}], s.peerCounts[machineAndZone{location, peer.Zone}])
		if s.shardCounts[[2]Location{location, peer}] > 1 && width < minScatterWidth {
			return true
		}
	}
	return false
}

// RankMachine orders the machines for a further replica beside kept. Lower is better.
func (s *Sharing) RankMachine(kept []Location, location Location) (rank int) {
	const tooWideRank = 1 << 20
	for _, peer := range kept {
		count := s.shardCounts[[2]Location{location, peer}]
		width := max(s.peerCounts[machineAndZone{peer, location.Zone}], s.peerCounts[machineAndZone{location, peer.Zone}])
		if rank += count * count; count == 0 && width >= maxScatterWidth {
			rank += tooWideRank
		}
	}
	return rank
}
