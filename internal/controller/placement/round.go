package placement

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A transfer loads the machines of the shard's leader and of the spare. A repair counts only other repairs, so nothing else
	// can block it.
	maxTransfersPerMachine = 2
	maxRepairsPerMachine   = 4
	// The whole cluster has one transfer for every shardsPerTransfer shards, and at least minTransferLimit.
	shardsPerTransfer = 8
	minTransferLimit  = 16
)

// transferLoad counts the transfers of a machine or of the cluster. transferCount includes repairCount.
type transferLoad struct{ transferCount, repairCount int }

func (l *transferLoad) addTransfer(reason api.MoveReason) {
	l.transferCount++
	l.repairCount += countTrue(reason == api.ReasonRepair)
}

type replica struct {
	*Node
	shard *Shard
}

// machine describes a machine as it will be once the running and the planned moves have completed.
type machine struct {
	Location
	transferLoad
	zone     *zone
	peers    *peerList
	replicas []replica
	spares   []*Node
	// isFreeingSpare means that a running replica leaves the machine, whose node then becomes a spare.
	isFreeingSpare bool
	// nodeCount omits the spares that cannot be used.
	replicaCount, nodeCount int
	isAvoided, isOverloaded bool
}

func (m *machine) isBusy(reason api.MoveReason) bool {
	if reason == api.ReasonRepair {
		return m.repairCount >= maxRepairsPerMachine
	}
	return m.transferCount >= maxTransfersPerMachine
}

// computeRemovalGain and computeAdditionCost return the change of replicaCount² / nodeCount by one replica.
func (m *machine) computeRemovalGain() float64 {
	return float64(2*m.replicaCount-1) / float64(max(m.nodeCount, 1))
}

func (m *machine) computeAdditionCost() float64 {
	return float64(2*m.replicaCount+1) / float64(max(m.nodeCount, 1))
}

// mayUnloadTo reports whether the numbers of replicas allow an optional move from m. One for the scatter may leave them uneven
// by a replica, which balancing then returns.
func (m *machine) mayUnloadTo(target *machine, reason api.MoveReason) bool {
	switch reason {
	case api.ReasonOverload:
		return true
	case api.ReasonScatter:
		return target.computeRemovalGain() < m.computeAdditionCost() && target != m && target.zone == m.zone
	}
	return target.computeAdditionCost() < m.computeRemovalGain()
}

type zone struct {
	name string
	// targets are the machines that had spares at the start of the round.
	targets    []*machine
	spareCount int
}

// round is one call of PlanMoves. It does not change its Cluster.
type round struct {
	*Cluster
	machines      []*machine
	zones         []*zone
	machineByNode map[string]*machine
	total         transferLoad
	// incomingBytes totals the running and the planned transfers to each disk. It includes what the former have written so far.
	incomingBytes map[disk]int64
	// freeBytes has the lowest Node.FreeBytes of each disk, because a spare's report may predate the last transfer.
	freeBytes map[disk]int64
	// isImmovable holds the replicas for which planSpareExchange has found no move.
	isImmovable map[*Node]bool
	// sharing counts the running and the planned moves as complete.
	sharing   Sharing
	isChanged map[*Shard]bool
	moves     []api.ReplicaMove
}

func newRound(cluster *Cluster) *round {
	r := &round{Cluster: cluster, machineByNode: make(map[string]*machine, len(cluster.Nodes)), isChanged: map[*Shard]bool{}}
	r.incomingBytes, r.freeBytes, r.isImmovable = map[disk]int64{}, map[disk]int64{}, map[*Node]bool{}
	machines, zones := map[Location]*machine{}, map[string]*zone{}
	for _, address := range slices.Sorted(maps.Keys(cluster.Nodes)) {
		node := cluster.Nodes[address]
		location := cluster.Domains.Locate(node.NodeIdentity)
		if zones[location.Zone] == nil {
			zones[location.Zone] = &zone{name: location.Zone}
			r.zones = append(r.zones, zones[location.Zone])
		}
		if machines[location] == nil {
			machines[location] = &machine{Location: location, zone: zones[location.Zone], peers: r.sharing.getMachine(location)}
			r.machines = append(r.machines, machines[location])
		}
		r.machineByNode[address] = machines[location]
		machines[location].addNode(node)
		if shared := (disk{location, node.DiskID}); node.FreeBytes != nil && !node.IsDown {
			if known, isKnown := r.freeBytes[shared]; !isKnown || *node.FreeBytes < known {
				r.freeBytes[shared] = *node.FreeBytes
			}
		}
	}
	for _, shard := range cluster.Shards {
		r.addShard(shard)
	}
	return r
}

func (m *machine) addNode(node *Node) {
	m.isAvoided, m.isOverloaded = m.isAvoided || node.IsAvoided, m.isOverloaded || node.IsOverloaded
	if !node.IsSpare || node.IsDraining {
		return
	}
	if len(m.spares) == 0 {
		m.zone.targets = append(m.zone.targets, m)
	}
	m.spares = append(m.spares, node)
	m.nodeCount++
	m.zone.spareCount++
}

func (m *machine) retireNode(node *Node) {
	m.isFreeingSpare = m.isFreeingSpare || node.isReusable()
}

func (r *round) addShard(shard *Shard) {
	r.sharing.AddShard(r.locateReplicas(shard, nil))
	for _, address := range shard.Retiring {
		r.machineByNode[address].nodeCount += countTrue(!r.Nodes[address].IsDown)
		r.machineByNode[address].retireNode(r.Nodes[address])
	}
	for _, address := range shard.Replicas {
		node, m := r.Nodes[address], r.machineByNode[address]
		m.replicas = append(m.replicas, replica{node, shard})
		m.replicaCount++
		m.nodeCount++
		// A transfer that cannot proceed must not use up the limits.
		canProceed := len(shard.Voters) > 0 && !node.IsDown && !node.IsFailed && address != shard.DeferredSpare
		if canProceed && len(shard.Retiring) > 0 && !slices.Contains(shard.Voters, address) {
			r.addTransfer(shard, node, shard.Reason)
		} else if node.IsCopying {
			r.incomingBytes[r.locateDisk(node)] += shard.StoredBytes
		}
	}
}

func (r *round) canJoin(shard *Shard, spare *Node, target *machine) bool {
	shared := disk{target.Location, spare.DiskID}
	hasSpace := spare.FreeBytes == nil ||
		r.freeBytes[shared]-r.forecastBytes[shared] >= ComputeRequiredBytes(shard.StoredBytes+r.incomingBytes[shared], spare.ReserveBytes)
	return hasSpace && (r.MayJoin == nil || r.MayJoin(shard.ID, spare.PeerAddress))
}

func (r *round) addTransfer(shard *Shard, spare *Node, reason api.MoveReason) {
	target := r.machineByNode[spare.PeerAddress]
	r.incomingBytes[r.locateDisk(spare)] += shard.StoredBytes
	r.total.addTransfer(reason)
	target.addTransfer(reason)
	if sender := r.machineByNode[shard.Leader]; sender != target {
		sender.addTransfer(reason)
	}
}

func (r *round) hasCapacity(reason api.MoveReason) bool {
	limit := max(minTransferLimit, len(r.Shards)/shardsPerTransfer)
	if reason == api.ReasonRepair {
		return r.total.repairCount < limit
	}
	return r.total.transferCount < min(limit, r.OutageLimit)
}

// locateReplicas returns the locations of the replicas of shard other than excluded, with capacity for one more.
func (r *round) locateReplicas(shard *Shard, excluded *Node) []Location {
	locations := make([]Location, 0, len(shard.Replicas))
	for _, address := range shard.Replicas {
		if r.Nodes[address] != excluded {
			locations = append(locations, r.machineByNode[address].Location)
		}
	}
	return locations
}

// candidate is a possible move. spare is nil if there is none.
type candidate struct {
	shard           *Shard
	replaced, spare *Node
	reason          api.MoveReason
	risk            Risk
	// scatterGain is set for the optional moves.
	scatterGain int
}

// chooseSpare returns the best acceptable move of replaced. Its machine is busy only if all equally safe ones are.
func (r *round) chooseSpare(shard *Shard, replaced *Node, reason api.MoveReason) candidate {
	kept, source := r.locateReplicas(shard, replaced), r.machineByNode[replaced.PeerAddress]
	currentRisk := r.Domains.AssessRisk(append(kept, source.Location))
	best, bestRank := candidate{shard: shard, replaced: replaced, reason: reason}, spareRank{}
	keptPeers := r.sharing.listMachines(kept)
	isOptional := reason == api.ReasonBalance || reason == api.ReasonScatter || reason == api.ReasonOverload
	for _, zone := range r.zones {
		if r.Domains.AssessRisk(append(kept, Location{source.Machine, zone.name})).Exceeds(currentRisk) {
			continue
		}
		for _, target := range zone.targets {
			if isOptional && (target.isAvoided || !source.mayUnloadTo(target, reason)) {
				continue
			}
			index := slices.IndexFunc(target.spares, func(spare *Node) bool { return r.canJoin(shard, spare, target) && (!isOptional || !spare.IsNew) })
			if index < 0 {
				continue
			}
			risk := r.Domains.AssessRisk(append(kept, target.Location))
			if risk.Exceeds(currentRisk) {
				continue
			}
			scatterGain := 0
			if isOptional && reason != api.ReasonOverload {
				// No balancing lowers the scatter, so it never undoes a move for that.
				if scatterGain = source.peers.evaluateMove(keptPeers, target.peers); scatterGain < countTrue(reason == api.ReasonScatter) {
					continue
				}
			}
			rank := spareRank{
				scatterGain: scatterGain, sharing: target.peers.rankBeside(keptPeers),
				risk: risk, location: target.Location, isFormer: target.Machine == source.Machine, isAvoided: target.isAvoided,
				isBusy: target.isBusy(reason), zoneSpareCount: zone.spareCount, spareCount: len(target.spares), replicaCount: target.replicaCount,
			}
			if best.spare == nil || rank.isBetterThan(bestRank) {
				best.spare, best.risk, best.scatterGain, bestRank = target.spares[index], risk, scatterGain, rank
			}
		}
	}
	return best
}

// startMove adds move to the result, unless it has no spare or exceeds a limit.
func (r *round) startMove(move candidate) (isStarted bool) {
	if move.spare == nil || !r.hasCapacity(move.reason) {
		return false
	}
	target := r.machineByNode[move.spare.PeerAddress]
	if target.isBusy(move.reason) || r.machineByNode[move.shard.Leader].isBusy(move.reason) {
		return false
	}
	r.addTransfer(move.shard, move.spare, move.reason)
	target.spares = slices.DeleteFunc(target.spares, func(spare *Node) bool { return spare == move.spare })
	target.zone.spareCount--
	target.replicaCount++
	source := r.machineByNode[move.replaced.PeerAddress]
	source.replicaCount--
	source.peers.moveReplica(r.sharing.listMachines(r.locateReplicas(move.shard, move.replaced)), target.peers)
	source.retireNode(move.replaced)
	source.nodeCount -= countTrue(move.replaced.IsDown)
	r.isChanged[move.shard], r.moves = true, append(r.moves, newMove(move.shard, move.replaced, move.spare, move.reason))
	return true
}
