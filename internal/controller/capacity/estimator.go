// Package capacity estimates each machine's capacity and demand in CPU time, link and disk, from the reports of its nodes.
// It has no I/O and no clock, and no safety property depends on it.
package capacity

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Node is a replica, with its last reports if it has any.
type Node struct {
	Machine string
	Usage   api.UsageReport
	// Age is the time since its last heartbeat.
	Age time.Duration
	// Fault is api.ReplicaReport.Degradation.
	Fault  string
	DiskID uint64
}

// isLate reports whether a leader or a busy node has missed a heartbeat.
func (n Node) isLate() bool { return n.Age > 3*api.HeartbeatInterval/2 }

// isOutdated reports whether a busy node has missed a report of a machine that is short of CPU time.
func (n Node) isOutdated() bool { return n.Usage.IsBusy() && n.Age > 4*api.HeartbeatInterval/5 }

// Shard is the input for one shard.
type Shard struct {
	ID   api.ShardID
	Term uint64
	// Load is nil without a current report of the leader.
	Load     *api.ShardLoad
	Replicas []Node
	// Leader is an index of Replicas.
	Leader int
}

// Machine is the estimate for one machine.
type Machine struct {
	Name        string
	LeaderCount int
	Demand      Amounts
	// Capacity is infinite for a resource without a known limit.
	Capacity Amounts
	// Resources are the input of the leader planner. They ignore small differences between machines.
	Resources []leaderplan.Resource
	// IsLastinglySlow means that the machine has lost much CPU time for minutes. HasTooManyReplicas adds that it cannot even follow them all.
	IsLastinglySlow, HasTooManyReplicas bool
	// isLimited means that requests have queued within the hold time of a Limit, and isSaturated that they queue for CPU time now.
	isLimited, isSaturated bool
	replicaCount           int
	plannedCores           float64
	// slope is the demand for each unit of a leader's load.
	slope Amounts
	// coresPerReplica is what the machine has delivered to each over the last minutes, or 0. isBrieflySlow means that it delivers far less now.
	coresPerReplica float64
	isBrieflySlow   bool
}

// ComputeUtilization returns the highest ratio of a demand to its capacity, with further leaders of addedLoad.
func (m Machine) ComputeUtilization(addedLoad float64) (utilization float64, bottleneck Resource) {
	for resource := range resourceCount {
		if ratio := (m.Demand[resource] + m.slope[resource]*addedLoad) / m.Capacity[resource]; ratio > utilization {
			utilization, bottleneck = ratio, resource
		}
	}
	return utilization, bottleneck
}

// MayRelieve reports whether origin may transfer a leader to m. Where requests queue, the served load says little about the demand,
// and a limit is too coarse to compare with another. Only the leaders for each core count then.
func (m *Machine) MayRelieve(origin *Machine) bool {
	const followerShare, margin = 0.3, 1.05
	if origin.isLimited && !m.isLimited || !origin.isLimited && !m.isSaturated {
		return true
	}
	computeDensity := func(machine *Machine, addedCount int) float64 {
		return (float64(machine.LeaderCount+addedCount) + followerShare*float64(machine.replicaCount)) / machine.plannedCores
	}
	return margin*computeDensity(m, 1) < computeDensity(origin, 0)
}

// Estimate is the result of Estimator.Update.
type Estimate struct {
	// Machines are those with a replica, in order of their names.
	Machines []Machine
	// IdleLoad is added to each element of Loads in a plan.
	IdleLoad float64
	// Loads has an element for each shard.
	Loads          []float64
	machineIndexes map[string]int
	// followingCores and leadingCores are the results of calibrate.
	followingCores, leadingCores float64
}

// FindMachine returns the index in Machines of a machine with a replica.
func (e Estimate) FindMachine(name string) int { return e.machineIndexes[name] }

// GetMachine returns the element of Machines with name.
func (e Estimate) GetMachine(name string) *Machine { return &e.Machines[e.FindMachine(name)] }

// ShardEstimate is what plans of slots know about the machines of a shard.
type ShardEstimate struct {
	// LoadCapacity is the load that they could carry for each of their replicas, also without the fastest of them. It is 0 if unknown.
	LoadCapacity float64
	// HasSlowMachine means that one is overloaded now, for a reason that may soon end.
	HasSlowMachine bool
}

// EstimateShard takes an element of the input of the Update.
func (e Estimate) EstimateShard(shard Shard) (estimate ShardEstimate) {
	var cores []float64
	for _, replica := range shard.Replicas {
		machine := e.GetMachine(replica.Machine)
		cores, estimate.HasSlowMachine = append(cores, machine.coresPerReplica), estimate.HasSlowMachine || machine.isBrieflySlow
	}
	if slices.Sort(cores); len(cores) > 1 {
		estimate.LoadCapacity = min(cores[0]/e.followingCores, (cores[0]+cores[1])/(2*e.followingCores+e.leadingCores))
	}
	return estimate
}

type machineState struct {
	Machine
	// The fields of this block are those of the last update.
	nodes             []Node
	heldLoad, ledLoad float64
	overloadedCount   int
	// recentCores is the demand by the last reports, without the averaging.
	recentCores float64
	hasQueue    bool
	processors  processorTime
	delays      delays
	// plannedDemand includes Estimate.IdleLoad.
	followingDemand, plannedDemand Amounts

	machineHistory
}

type machineHistory struct {
	delayedSince [resourceCount]time.Time
	// pausedAt is when the reports last showed a new pause.
	pausedAt    time.Time
	lastPause   float64
	saturatedAt time.Time
	// deliveredShare is processorTime.delivered over processorTime.nominal.
	deliveredShare trend
	// lastingLoss is the average of 1 - deliveredShare over lastingTime.
	lastingLoss float64
}

// Estimator keeps the history that the reports lack.
type Estimator struct {
	updatedAt                  time.Time
	histories                  map[api.ShardID]shardHistory
	leaderRatio, followerRatio usageRatio
	machines                   map[string]*machineState
	limits                     map[string]Limits
}

// NewEstimator continues from the limits that an earlier one has learned.
func NewEstimator(limits map[string]Limits) *Estimator {
	e := &Estimator{limits: map[string]Limits{}}
	maps.Copy(e.limits, limits)
	return e
}

// GetLimits returns the limits by machine, including those that have ended recently. The result is valid until the next Update.
func (e *Estimator) GetLimits() map[string]Limits { return e.limits }

// Update takes the newest reports.
func (e *Estimator) Update(shards []Shard, now time.Time) Estimate {
	loads := e.updateLoads(shards, now)
	elapsed := now.Sub(e.updatedAt)
	e.updatedAt = now
	following, leading := e.calibrate(shards, elapsed)
	idleLoad := idleCores / leading[CPU]
	machines := e.groupByMachine(shards, loads, following[CPU], leading[CPU])
	for _, m := range machines {
		m.processors, m.delays, m.slope = measureProcessors(m.nodes), measureDelays(m.nodes), leading
		if m.processors.nominal > 0 {
			thresholds := capacitySensitivity
			if m.hasQueue {
				thresholds = queueingSensitivity
			}
			m.deliveredShare.addMeasurement(m.processors.delivered/m.processors.nominal, thresholds, elapsed)
			m.lastingLoss += (1 - m.deliveredShare.average - m.lastingLoss) * min(elapsed, time.Second).Seconds() / lastingTime.Seconds()
			m.IsLastinglySlow = certainFactor*(1-m.lastingLoss) < 1
			m.HasTooManyReplicas = m.IsLastinglySlow && following[CPU]*m.heldLoad > busyShare*max(1-m.lastingLoss, m.deliveredShare.average)*m.processors.nominal
			m.coresPerReplica = (1 - m.lastingLoss) * m.processors.nominal / float64(m.replicaCount)
		}
		for resource := range resourceCount {
			m.followingDemand[resource] = following[resource] * m.heldLoad
			m.Demand[resource] = m.followingDemand[resource] + leading[resource]*m.ledLoad
			if resource != CPU { // A limit needs a demand, also on an idle machine.
				m.followingDemand[resource] += following[resource] * idleLoad * float64(m.replicaCount)
			}
			m.plannedDemand[resource] = m.followingDemand[resource] + leading[resource]*(m.ledLoad+idleLoad*float64(m.LeaderCount))
		}
	}
	e.updateLimits(machines, now)
	estimate := Estimate{Loads: loads, IdleLoad: idleLoad, followingCores: following[CPU], leadingCores: leading[CPU], machineIndexes: make(map[string]int, len(machines))}
	for index, plannedCores := range planCores(machines) {
		m := machines[index]
		if m.hasQueue && m.processors.used > busyShare*m.processors.delivered {
			m.saturatedAt = now
		}
		m.plannedCores, m.isSaturated = plannedCores, now.Sub(m.saturatedAt) < settlingTime
		m.setCapacities(e.limits[m.Name], now)
		utilization, bottleneck := m.ComputeUtilization(0)
		m.isBrieflySlow = utilization > 1 && (bottleneck != CPU || certainFactor*m.deliveredShare.average < 1-m.lastingLoss)
		estimate.Machines, estimate.machineIndexes[m.Name] = append(estimate.Machines, m.Machine), index
	}
	return estimate
}

func (e *Estimator) groupByMachine(shards []Shard, loads []float64, followingCores, leadingCores float64) []*machineState {
	previous := e.machines
	e.machines = make(map[string]*machineState, len(previous))
	for index, shard := range shards {
		recentLoad := shard.sumRecentLoad()
		for replicaIndex, replica := range shard.Replicas {
			m := e.machines[replica.Machine]
			if m == nil {
				m = &machineState{Machine: Machine{Name: replica.Machine}}
				if old := previous[replica.Machine]; old != nil {
					m.machineHistory = old.machineHistory
				}
				e.machines[replica.Machine] = m
			}
			m.nodes, m.heldLoad, m.replicaCount = append(m.nodes, replica), m.heldLoad+loads[index], m.replicaCount+1
			if m.recentCores += followingCores * recentLoad; replicaIndex != shard.Leader {
				continue
			}
			m.recentCores += leadingCores * recentLoad
			m.ledLoad, m.LeaderCount = m.ledLoad+loads[index], m.LeaderCount+1
			m.hasQueue = m.hasQueue || replica.isLate() || shard.Load != nil && shard.Load.IsQueueing
			if shard.Load != nil && (shard.Load.IsOverloaded() || replica.isLate()) && e.updatedAt.Sub(e.histories[shard.ID].electedAt) >= settlingTime {
				m.overloadedCount++
			}
		}
	}
	return slices.SortedFunc(maps.Values(e.machines), func(a, b *machineState) int { return cmp.Compare(a.Name, b.Name) })
}

func (e *Estimator) updateLimits(machines []*machineState, now time.Time) {
	median, medianShare := findMedianDelays(machines), findMedianShare(machines)
	for _, m := range machines {
		for resource, utilization := range m.findQueues(median, medianShare, e.limits[m.Name], now) {
			if limits := e.limits[m.Name]; utilization > 0 {
				limits[resource] = limits[resource].recordQueue(m.plannedDemand[resource]/utilization, now)
				e.limits[m.Name] = limits
			}
		}
	}
	maps.DeleteFunc(e.limits, func(_ string, limits Limits) bool {
		return !slices.ContainsFunc(limits[:], func(limit Limit) bool { return !limit.isForgotten(now) })
	})
}

// lastingTime is how long a machine must be slow before it loses slots or replicas.
const lastingTime = 5 * time.Minute

// assumedCores is the size of every machine while none reports one.
const assumedCores = 8

// findMedianShare returns the upper median of the delivered shares, because half of the machines may be slow.
func findMedianShare(machines []*machineState) float64 {
	shares := []float64{1}
	for _, m := range machines {
		if m.processors.nominal > 0 {
			shares = append(shares, m.deliveredShare.average)
		}
	}
	return findMedian(shares)
}

// planCores returns the CPU time by which the leaders of each machine are planned. A machine without a report equals the median.
func planCores(machines []*machineState) []float64 {
	var sizes []float64
	var totalDemand, totalSize float64
	for _, m := range machines {
		if size := m.processors.nominal; size > 0 {
			sizes = append(sizes, size)
			totalDemand, totalSize = totalDemand+m.Demand[CPU], totalSize+size
		}
	}
	medianSize, medianShare := cmp.Or(findMedian(sizes), assumedCores), findMedianShare(machines)
	cores := make([]float64, len(machines))
	for index, m := range machines {
		if cores[index] = medianSize * medianShare; m.processors.nominal > 0 {
			cores[index] = m.processors.nominal * filterShare(m.deliveredShare.average, medianShare, totalDemand/totalSize)
		}
	}
	return cores
}

func (m *machineState) setCapacities(limits Limits, now time.Time) {
	for resource := range resourceCount {
		m.isLimited = m.isLimited || now.Sub(limits[resource].QueuedAt) < limits[resource].GetHoldTime()
		planned := limits[resource].computeCapacity(now)
		// A limit is in units of the planned demand, and is reported with the same utilization.
		if m.Capacity[resource] = planned; m.Demand[resource] > 0 {
			m.Capacity[resource] *= m.Demand[resource] / m.plannedDemand[resource]
		}
		if resource == CPU {
			m.Capacity[CPU] = min(m.Capacity[CPU], cmp.Or(m.deliveredShare.average*m.processors.nominal, math.Inf(1)))
			planned = min(planned, m.plannedCores)
		}
		if !math.IsInf(planned, 1) {
			m.Resources = append(m.Resources, leaderplan.Resource{Base: m.followingDemand[resource] / planned, Slope: m.slope[resource] / planned})
		}
	}
}
