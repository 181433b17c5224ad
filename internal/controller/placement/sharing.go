package placement

import "slices"

// A machine that shares shards with minScatterWidth machines of each other zone spreads its leaders over those when it fails.
// Beyond maxScatterWidth, more pairs of machines could stop a shard for little further gain.
const (
	minScatterWidth = 4
	maxScatterWidth = 6
)

// Sharing counts the shards that each pair of machines has in common. The zero value has none.
type Sharing struct {
	machines map[Location]*peerList
}

// peerList has the machines with which one shares a shard. They are few, so a search is linear.
type peerList struct {
	zone  string
	peers []peer
}

type peer struct {
	*peerList
	shardCount int
}

func (l *peerList) countShards(other *peerList) int {
	if index := l.findPeer(other); index >= 0 {
		return l.peers[index].shardCount
	}
	return 0
}

func (l *peerList) findPeer(other *peerList) int {
	return slices.IndexFunc(l.peers, func(p peer) bool { return p.peerList == other })
}

// countPeers returns the scatter width of l in the zone of other.
func (l *peerList) countPeers(other *peerList) (count int) {
	for _, p := range l.peers {
		count += countTrue(p.zone == other.zone)
	}
	return count
}

// addShards takes a count of 1 or -1, and returns the change of the scatter width, up to minScatterWidth.
func (l *peerList) addShards(other *peerList, count int) (scatterChange int) {
	index := l.findPeer(other)
	if index < 0 {
		l.peers = append(l.peers, peer{other, count})
		return countTrue(l.countPeers(other) <= minScatterWidth)
	}
	if l.peers[index].shardCount += count; l.peers[index].shardCount > 0 {
		return 0
	}
	l.peers = slices.Delete(l.peers, index, index+1)
	return -countTrue(l.countPeers(other) < minScatterWidth)
}

func (s *Sharing) getMachine(location Location) *peerList {
	if s.machines == nil {
		s.machines = map[Location]*peerList{}
	}
	machine := s.machines[location]
	if machine == nil {
		machine = &peerList{zone: location.Zone}
		s.machines[location] = machine
	}
	return machine
}

func (s *Sharing) listMachines(locations []Location) (machines []*peerList) {
	for _, location := range locations {
		machines = append(machines, s.getMachine(location))
	}
	return machines
}

// AddShard records a shard whose replicas have locations.
func (s *Sharing) AddShard(locations []Location) {
	machines := s.listMachines(locations)
	for index, machine := range machines {
		machine.addReplica(machines[:index], 1)
	}
}

// addReplica adds count replicas on l to a shard whose others are kept. It returns the change of the scatter, which is the sum of
// all machines' scatter widths, each up to minScatterWidth.
func (l *peerList) addReplica(kept []*peerList, count int) (scatterChange int) {
	for _, other := range kept {
		if other != l {
			scatterChange += l.addShards(other, count) + other.addShards(l, count)
		}
	}
	return scatterChange
}

// moveReplica returns the change of the scatter.
func (l *peerList) moveReplica(kept []*peerList, to *peerList) int {
	return l.addReplica(kept, -1) + to.addReplica(kept, 1)
}

// evaluateMove returns the result of moveReplica, and changes nothing.
func (l *peerList) evaluateMove(kept []*peerList, to *peerList) int {
	defer to.moveReplica(kept, l)
	return l.moveReplica(kept, to)
}

// lacksScatter reports whether a replica on l shares several shards with one of kept, while either machine has too few peers.
func (l *peerList) lacksScatter(kept []*peerList) bool {
	return slices.ContainsFunc(kept, func(other *peerList) bool {
		return l.countShards(other) > 1 && min(l.countPeers(other), other.countPeers(l)) < minScatterWidth
	})
}

// RankMachine orders the machines for a further replica beside kept. Lower is better.
func (s *Sharing) RankMachine(kept []Location, location Location) int {
	return s.getMachine(location).rankBeside(s.listMachines(kept))
}

func (l *peerList) rankBeside(kept []*peerList) (rank int) {
	const tooWideRank = 1 << 20
	for _, other := range kept {
		count := l.countShards(other)
		if rank += count * count; count == 0 && max(l.countPeers(other), other.countPeers(l)) >= maxScatterWidth {
			rank += tooWideRank
		}
	}
	return rank
}
