package leaderplan

import "slices"

// priceExponent makes the sum of the costs follow the highest utilization: a leader's price is utilization^priceExponent.
const priceExponent = 5

// lossWeight is small, so the utilization after a loss decides only among assignments that are about equally good now.
const lossWeight = 0.02

// Resource gives a utilization of Base + Slope * the load of the machine's leaders.
type Resource struct{ Base, Slope float64 }

// Machine is where replicas run.
type Machine struct {
	// Domain is equal for machines that fail together.
	Domain    int
	Resources []Resource
	// MaxAddedCount bounds the leaders that one plan adds, apart from those that must move.
	MaxAddedCount int
}

// ComputeUtilization returns that of the busiest resource.
func (m Machine) ComputeUtilization(load float64) (utilization float64) {
	for _, resource := range m.Resources {
		utilization = max(utilization, resource.Base+resource.Slope*load)
	}
	return utilization
}

// computeCost integrates the price from 0 to load. So leaders also avoid a busy resource that they use no more than followers.
func (m Machine) computeCost(load float64) (cost float64) {
	for _, resource := range m.Resources {
		// This is (high^6 - low^6) / (6 * Slope), without the division.
		low, high := resource.Base, resource.Base+resource.Slope*load
		cost += load * (low*low*low + high*high*high) * (low*low + low*high + high*high) / (priceExponent + 1)
	}
	return cost
}

// cost is the objective, now and summed over the losses of a domain.
type cost struct{ now, loss float64 }

func (c cost) add(other cost) cost      { return cost{c.now + other.now, c.loss + other.loss} }
func (c cost) subtract(other cost) cost { return cost{c.now - other.now, c.loss - other.loss} }
func (c cost) getTotal() float64        { return c.now + lossWeight*c.loss }

// takeover is the load that a machine gains when domain is lost.
type takeover struct {
	domain int
	load   float64
}

type machineState struct {
	Machine
	load      float64
	takeovers []takeover
	// shardIndexes are those with a replica here.
	shardIndexes []int
	addedCount   int
	// cost is valid if hasCost.
	cost    cost
	hasCost bool
}

// survivedLossCount is the number of zones whose loss a machine outlives in a cluster of three.
const survivedLossCount = 2

func (m *machineState) getCost() cost {
	if !m.hasCost {
		now := m.computeCost(m.load)
		m.cost, m.hasCost = cost{now, survivedLossCount * now}, true
		for _, t := range m.takeovers {
			m.cost.loss += m.computeCost(m.load+t.load) - now
		}
	}
	return m.cost
}

func (m *machineState) addTakeover(domain int, load float64) {
	index := slices.IndexFunc(m.takeovers, func(t takeover) bool { return t.domain == domain })
	if m.hasCost = false; index < 0 {
		m.takeovers = append(m.takeovers, takeover{domain, load})
	} else {
		m.takeovers[index].load += load
	}
}

// roles has indexes of Shard.Replicas.
type roles struct{ leader, successor int }

// model tracks the cost of an assignment through changes.
type model struct {
	machines []machineState
	shards   []Shard
	roles    []roles
}

func newModel(cluster Cluster) *model {
	m := &model{machines: make([]machineState, len(cluster.Machines)), shards: cluster.Shards, roles: make([]roles, len(cluster.Shards))}
	for index, machine := range cluster.Machines {
		m.machines[index].Machine = machine
	}
	for index, shard := range cluster.Shards {
		for _, replica := range shard.Replicas {
			if machine := &m.machines[replica.Machine]; !slices.Contains(machine.shardIndexes, index) {
				machine.shardIndexes = append(machine.shardIndexes, index)
			}
		}
		m.roles[index] = roles{shard.Leader, shard.Successor}
		if !m.canSucceed(index, shard.Leader, shard.Successor) {
			m.roles[index].successor = NoReplica
		}
		m.addLoad(index, shard.Load)
	}
	return m
}

func (m *model) getMachine(shardIndex, replicaIndex int) *machineState {
	return &m.machines[m.shards[shardIndex].Replicas[replicaIndex].Machine]
}

func (m *model) canSucceed(shardIndex, leader, successor int) bool {
	return successor != NoReplica && m.shards[shardIndex].Replicas[successor].CanSucceed &&
		m.getMachine(shardIndex, successor).Domain != m.getMachine(shardIndex, leader).Domain
}

// addLoad returns the change of the cost.
func (m *model) addLoad(shardIndex int, load float64) cost {
	current := m.roles[shardIndex]
	leader := m.getMachine(shardIndex, current.leader)
	before := leader.getCost()
	leader.load, leader.hasCost = leader.load+load, false
	change := leader.getCost().subtract(before)
	if current.successor != NoReplica {
		successor := m.getMachine(shardIndex, current.successor)
		before = successor.getCost()
		successor.addTakeover(leader.Domain, load)
		change = change.add(successor.getCost().subtract(before))
	}
	return change
}

// step gives a shard other roles.
type step struct {
	shardIndex int
	roles
}

// applyStep returns the step that undoes it, and the decrease of the cost.
func (m *model) applyStep(s step) (undo step, gain cost) {
	undo, load := step{s.shardIndex, m.roles[s.shardIndex]}, m.shards[s.shardIndex].Load
	m.getMachine(s.shardIndex, undo.leader).addedCount--
	m.getMachine(s.shardIndex, s.leader).addedCount++
	gain = gain.subtract(m.addLoad(s.shardIndex, -load))
	m.roles[s.shardIndex] = s.roles
	return undo, gain.subtract(m.addLoad(s.shardIndex, load))
}

// evaluateStep returns the gain of applyStep.
func (m *model) evaluateStep(s step) cost {
	undo, gain := m.applyStep(s)
	m.applyStep(undo)
	return gain
}

// chooseSuccessor returns the best step that gives a shard to leader.
func (m *model) chooseSuccessor(shardIndex, leader int) (best step, bestGain cost) {
	best = step{shardIndex, roles{leader, NoReplica}}
	for successor := range m.shards[shardIndex].Replicas {
		if m.canSucceed(shardIndex, leader, successor) {
			candidate := step{shardIndex, roles{leader, successor}}
			if gain := m.evaluateStep(candidate); best.successor == NoReplica || gain.loss > bestGain.loss {
				best, bestGain = candidate, gain
			}
		}
	}
	if best.successor == NoReplica {
		bestGain = m.evaluateStep(best)
	}
	return best, bestGain
}
