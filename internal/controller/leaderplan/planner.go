// Package leaderplan chooses each shard's leader and designated successor, so that the highest utilization of a machine is low now and
// after the loss of any one failure domain. It has no I/O and no clock.
package leaderplan

import (
	"cmp"
	"math"
	"slices"
)

// NoReplica is the index of an absent successor.
const NoReplica = -1

// A margin is the factor by which the utilization at the origin must exceed that at the destination, each taken with half of the shard.
const (
	transferMargin       = 1.08
	costlyTransferMargin = 1.3
	successorMargin      = 1.03
)

const (
	minUrgentUtilization = 0.7
	minUrgentGain        = 0.15
)

const (
	// The longest chains start only from the busiest machines: an eighth of them, and at least minDeepOriginCount.
	minDeepOriginCount = 8
	maxTransferChain   = 4
	// exchangeChain lets two machines exchange leaders.
	exchangeChain     = 2
	maxSuccessorChain = 6
	// maxPassCount bounds the time of one plan. The next one continues.
	maxPassCount = 8
)

// Replica is a member of a shard.
type Replica struct {
	// Machine is an index of Cluster.Machines.
	Machine int
	// CanLead allows a transfer now, and CanSucceed the role of the successor.
	CanLead, CanSucceed bool
}

// Shard is a Raft group.
type Shard struct {
	// Load is what its leader adds to a machine. It is positive.
	Load     float64
	Replicas []Replica
	// Leader and Successor are indexes of Replicas.
	Leader, Successor int
	// MustMove transfers the leadership if any replica can lead. IsTransferCostly raises the margin.
	MustMove, IsTransferCostly bool
}

// Cluster is the input of a plan.
type Cluster struct {
	Machines []Machine
	Shards   []Shard
}

// Transfer has an index of Cluster.Shards, and that of the new leader in its Replicas.
type Transfer struct{ Shard, Leader int }

// Relief is a set of transfers that gain only together.
type Relief struct {
	// Origin is the index of the machine that it relieves.
	Origin    int
	Transfers []Transfer
	// IsUrgent means that the origin is nearly saturated, and the last destination will not be.
	IsUrgent bool
}

// Plan is the result of Compute.
type Plan struct {
	// Successors has an element for each shard. They suit the present leaders.
	Successors []int
	// Reliefs start with Shard.MustMove and the busiest machines, and have each shard at most once.
	Reliefs []Relief
}

// Compute plans at most about maxTransferCount transfers.
func Compute(cluster Cluster, maxTransferCount int) Plan {
	m := newModel(cluster)
	m.balanceSuccessors()
	var plan Plan
	for _, current := range m.roles {
		plan.Successors = append(plan.Successors, current.successor)
	}
	// A transfer unbalances the successors, which the next plan corrects without any further transfer.
	if plan.Reliefs = m.balanceLeaders(maxTransferCount, false); plan.Reliefs == nil {
		plan.Reliefs = m.balanceLeaders(maxTransferCount, true)
	}
	return plan
}

// toCostShare returns the share of a shard's cost at its origin that a step must gain to keep margin.
func toCostShare(margin float64) float64 { return 1 - math.Pow(margin, -priceExponent) }

var transferShare, costlyTransferShare, successorShare = toCostShare(transferMargin), toCostShare(costlyTransferMargin), toCostShare(successorMargin)

func (m *model) balanceSuccessors() {
	for index, current := range m.roles {
		if current.successor == NoReplica {
			best, _ := m.chooseSuccessor(index, current.leader)
			m.applyStep(best)
		}
	}
	for passCount, hasImproved := 0, true; hasImproved && passCount < maxPassCount; passCount++ {
		hasImproved = false
		for origin := range m.machines {
			for index := range len(m.machines[origin].takeovers) {
				domain := m.machines[origin].takeovers[index].domain
				listOptions := func(machineIndex int) []option { return m.listSuccessorOptions(machineIndex, domain) }
				for range m.machines[origin].shardIndexes {
					found, isFound := m.findChain(origin, maxSuccessorChain, true, listOptions)
					if !isFound {
						break
					}
					m.applyChain(found)
					hasImproved = true
				}
			}
		}
	}
}

// listSuccessorOptions covers the shards that a machine takes over when domain is lost.
func (m *model) listSuccessorOptions(machineIndex, domain int) (options []option) {
	for _, shardIndex := range m.machines[machineIndex].shardIndexes {
		current, replicas := m.roles[shardIndex], m.shards[shardIndex].Replicas
		if current.successor == NoReplica || replicas[current.successor].Machine != machineIndex || m.getMachine(shardIndex, current.leader).Domain != domain {
			continue
		}
		for successor, replica := range replicas {
			if replica.Machine != machineIndex && m.canSucceed(shardIndex, current.leader, successor) {
				undo, removed := m.applyStep(step{shardIndex, roles{current.leader, NoReplica}})
				next := step{shardIndex, roles{current.leader, successor}}
				_, added := m.applyStep(next)
				m.applyStep(undo)
				margin := cost{now: removed.loss, loss: successorShare * removed.loss}
				options = append(options, option{next, replica.Machine, cost{loss: removed.loss + added.loss}, margin})
			}
		}
	}
	return options
}

func (m *model) balanceLeaders(maxTransferCount int, isForLoss bool) (reliefs []Relief) {
	addRelief := func(origin int, c chain, isUrgent bool) {
		relief := Relief{Origin: origin, IsUrgent: isUrgent}
		for _, s := range c.steps {
			relief.Transfers = append(relief.Transfers, Transfer{s.shardIndex, s.leader})
		}
		m.applyChain(c)
		reliefs, maxTransferCount = append(reliefs, relief), maxTransferCount-len(c.steps)
	}
	for index, shard := range m.shards {
		if options := m.listShardOptions(nil, index, shard.MustMove); shard.MustMove && len(options) > 0 && maxTransferCount > 0 {
			best := slices.MaxFunc(options, func(a, b option) int { return cmp.Compare(a.gain.getTotal(), b.gain.getTotal()) })
			addRelief(shard.Replicas[shard.Leader].Machine, chain{steps: []step{best.step}}, true)
		}
	}
	// The busiest machine that has a chain goes first, so no leader moves to a machine that a later relief needs more.
	isSettled, searchCount := make([]bool, len(m.machines)), 0
	for maxTransferCount > 0 {
		origin, utilization := m.findBusiestMachine(isSettled)
		if origin < 0 {
			break
		}
		maxLength := exchangeChain
		if !isForLoss && searchCount < max(minDeepOriginCount, len(m.machines)/8) {
			maxLength = maxTransferChain
		}
		if found, isFound := m.findChain(origin, maxLength, isForLoss, m.listLeaderOptions); isFound {
			destination := &m.machines[found.destination]
			addedLoad := m.shards[found.steps[len(found.steps)-1].shardIndex].Load
			addRelief(origin, found, utilization >= max(minUrgentUtilization, destination.ComputeUtilization(destination.load+addedLoad)+minUrgentGain))
		} else {
			isSettled[origin], searchCount = true, searchCount+1
		}
	}
	return reliefs
}

// findBusiestMachine returns -1 if every machine isSettled.
func (m *model) findBusiestMachine(isSettled []bool) (busiest int, highest float64) {
	busiest = -1
	for index := range m.machines {
		if machine := &m.machines[index]; !isSettled[index] {
			if utilization := machine.ComputeUtilization(machine.load); busiest < 0 || utilization > highest {
				busiest, highest = index, utilization
			}
		}
	}
	return busiest, highest
}

func (m *model) listLeaderOptions(machineIndex int) (options []option) {
	for _, index := range m.machines[machineIndex].shardIndexes {
		if shard := &m.shards[index]; m.roles[index].leader == shard.Leader && shard.Replicas[shard.Leader].Machine == machineIndex {
			options = m.listShardOptions(options, index, false)
		}
	}
	return options
}

// listShardOptions appends the transfers of a shard to other machines, and with includesOwnMachine those within its machine.
func (m *model) listShardOptions(options []option, shardIndex int, includesOwnMachine bool) []option {
	shard := &m.shards[shardIndex]
	origin := m.getMachine(shardIndex, shard.Leader)
	remaining := machineState{Machine: origin.Machine, load: origin.load - shard.Load, takeovers: origin.takeovers}
	removed, share := origin.getCost().subtract(remaining.getCost()), transferShare
	if shard.IsTransferCostly {
		share = costlyTransferShare
	}
	for leader, replica := range shard.Replicas {
		if replica.CanLead && leader != shard.Leader && (includesOwnMachine || &m.machines[replica.Machine] != origin) {
			next, gain := m.chooseSuccessor(shardIndex, leader)
			options = append(options, option{next, replica.Machine, gain, cost{share * removed.now, share * removed.loss}})
		}
	}
	return options
}
