package rebalance

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// DefaultRangeCost is the best overall of the values compared in journal/planner.md.
	DefaultRangeCost = 1
	// minRangeBytes keeps a nearly empty cluster from fragmenting its map to save a few kilobytes.
	minRangeBytes = 1 << 20
	// baseFraction of the mean is added to each slot's weight and size, so that idle and empty
	// slots are spread by their count.
	baseFraction = 0.001
	// maxPickCount bounds the planning time. A plan that reaches it is partial.
	maxPickCount = slot.Count
)

// defaultTolerances are wider for the metrics that are measured less precisely.
var defaultTolerances = map[api.Metric]float64{api.MetricLoad: 0.05, api.MetricBytes: 0.03, api.MetricSlots: 0}

// Slot is the planner's knowledge of a slot.
type Slot struct {
	Shard api.ShardID
	Load  float64
	Bytes int64
}

// Shard is the planner's knowledge of a shard.
type Shard struct {
	ID api.ShardID
	// IsDraining makes the shard give up all slots and receive none.
	IsDraining bool
	// HasWorsePlacement means that the shard would survive fewer failures than another owner of slots. It receives none.
	HasWorsePlacement bool
	// ByteCapacity is the data that would fill its smallest disk, and LoadCapacity the load that its machines could carry. Each is 0 if unknown.
	ByteCapacity, LoadCapacity float64
	// Disks has an entry for each replica. Replicas that share a disk have equal entries.
	Disks []string
}

// Cluster is the planner's input.
type Cluster struct {
	// Slots has slot.Count entries. Slots of a shard that is not in Shards are left alone.
	Slots  []Slot
	Shards []Shard
	// PinnedSlots count toward their shard but do not move.
	PinnedSlots slot.Set
	// OscillatingSlots are the PinnedSlots that have moved too often. The others are migrating.
	OscillatingSlots slot.Set
	// AvailableBytes is what each disk may receive. A disk without an entry is unlimited.
	AvailableBytes map[string]int64
}

// Scope says which shards a plan corrects.
type Scope int

// The scopes. Each includes the ones before it.
const (
	// ScopeDraining only empties the draining shards.
	ScopeDraining Scope = iota
	// ScopeOverloaded also relieves the shards above the tolerance.
	ScopeOverloaded
	// ScopeAll also fills the shards below the tolerance.
	ScopeAll
)

// Options configure the planner.
type Options struct {
	Metric api.Metric
	Scope  Scope
	// Tolerance is the accepted deviation from the mean, as a fraction. 0 selects a default.
	Tolerance float64
	// RangeCost is the number of average slots that are worth moving to avoid one more range in
	// the slot map, which every client downloads.
	RangeCost float64
	// MergesRanges also moves slots to leave no shard with more than MaxRangesPerShard.
	MergesRanges bool
	// MinCappedLoad, if set, makes a plan also relieve the shards above that load and loadCapFactor times the mean.
	MinCappedLoad float64
	// MaxMoveBytes limits a move, unless it has a single slot.
	MaxMoveBytes int64
}

type plannedShard struct {
	Shard
	index        int
	slots        slot.Set
	weight, load float64
	// reservedWeight is the part of weight that stands for missing capacity.
	reservedWeight float64
	// limit is the weight above which the shard is overloaded.
	limit float64
	// isExhausted means that none of the shard's slots can move.
	isExhausted bool
}

func (s *plannedShard) isReceiver() bool { return !s.IsDraining && !s.HasWorsePlacement }

// planner assigns slots to shards. A slot's weight is its value of the metric.
type planner struct {
	cluster        *Cluster
	options        Options
	weights, costs []float64
	rangePenalty   float64
	// idleWeight is the weight of a slot without load in a plan by load. It is 0 if such slots are all that can be balanced.
	idleWeight float64
	owners     []*plannedShard
	shards     []*plannedShard
	// balancedShards are the shards that are not draining, and receivers those of them that may get slots.
	balancedShards, receivers []*plannedShard
	availableBytes            map[string]int64
	// mean is the weight of a balanced shard, and margin the accepted deviation from it.
	mean, margin float64
}

// CreatePlan returns the moves that bring every shard within the tolerance, or as close as slot
// sizes and disk space allow. It is a greedy heuristic for the fewest bytes and ranges. The plan
// depends only on the arguments.
func CreatePlan(cluster *Cluster, options Options) api.Plan {
	p := newPlanner(cluster, options)
	plan := api.Plan{Metric: options.Metric, State: api.PlanPending, Before: p.measureBalance()}
	if len(p.receivers) > 0 {
		p.computeMean()
		p.separateLargeSlots()
		p.levelShards()
		shifter := newShifter(p)
		if options.MergesRanges {
			shifter.mergeRanges()
		}
		shifter.capLoads()
	}
	plan.After, plan.Moves = p.measureBalance(), p.groupMoves()
	for index := range plan.Moves {
		plan.TotalBytes += plan.Moves[index].Bytes
	}
	plan.Message = strings.Trim(cluster.describeExclusions()+"; "+p.describeObstacles(), "; ")
	return plan
}

func newPlanner(cluster *Cluster, options Options) *planner {
	p := &planner{
		cluster:        cluster,
		options:        options,
		weights:        make([]float64, slot.Count),
		costs:          make([]float64, slot.Count),
		owners:         make([]*plannedShard, slot.Count),
		availableBytes: maps.Clone(cluster.AvailableBytes),
	}
	for id, s := range cluster.Slots {
		p.costs[id] = float64(s.Bytes)
		switch options.Metric {
		case api.MetricLoad:
			p.weights[id] = s.Load
		case api.MetricBytes:
			p.weights[id] = float64(s.Bytes)
		}
	}
	if base := addBase(p.weights); options.Metric == api.MetricLoad {
		p.idleWeight = base
	}
	addBase(p.costs)
	p.rangePenalty = options.RangeCost * max(sum(p.costs)/slot.Count, minRangeBytes)

	shardsByID := map[api.ShardID]*plannedShard{}
	for _, shard := range cluster.Shards {
		planned := &plannedShard{Shard: shard}
		shardsByID[shard.ID], p.shards = planned, append(p.shards, planned)
	}
	for id, s := range cluster.Slots {
		if owner := shardsByID[s.Shard]; owner != nil {
			p.owners[id] = owner
			owner.slots.Add(slot.ID(id))
			owner.weight, owner.load = owner.weight+p.weights[id], owner.load+s.Load
		}
	}
	p.reserveMissingCapacity()
	p.selectShards()
	return p
}

// selectShards leaves out each shard that is below the mean and may not be filled, because the others must share its part.
func (p *planner) selectShards() {
	totalWeight, shardCount := 0.0, 0
	for _, shard := range p.shards {
		totalWeight += shard.weight
		if !shard.IsDraining {
			shardCount++
		}
	}
	byWeight := slices.SortedStableFunc(slices.Values(p.shards), func(a, b *plannedShard) int { return cmp.Compare(a.weight, b.weight) })
	for _, shard := range byWeight {
		if shard.HasWorsePlacement && !shard.IsDraining && shard.weight*float64(shardCount) <= totalWeight {
			totalWeight, shardCount = totalWeight-shard.weight, shardCount-1
			p.shards = slices.DeleteFunc(p.shards, func(other *plannedShard) bool { return other == shard })
			for id := range shard.slots.All() {
				p.owners[id] = nil
			}
		}
	}
	for index, shard := range p.shards {
		shard.index = index
		if !shard.IsDraining {
			p.balancedShards = append(p.balancedShards, shard)
		}
		if shard.isReceiver() {
			p.receivers = append(p.receivers, shard)
		}
	}
}

func addBase(values []float64) (base float64) {
	base = cmp.Or(baseFraction*sum(values)/float64(len(values)), 1)
	for index := range values {
		values[index] += base
	}
	return base
}

// computeMean leaves out each slot that outweighs a balanced shard, together with the shard that
// it fills, because the other shards cannot take any of its load.
func (p *planner) computeMean() {
	var weights []float64
	for id, owner := range p.owners {
		if owner != nil {
			weights = append(weights, p.weights[id])
		}
	}
	total, shardCount := sum(weights), len(p.balancedShards)
	for _, shard := range p.balancedShards {
		total += shard.reservedWeight
	}
	slices.Sort(weights)
	for _, weight := range slices.Backward(weights) {
		if shardCount == 1 || weight <= total/float64(shardCount) {
			break
		}
		total, shardCount = total-weight, shardCount-1
	}
	if p.mean = total / float64(shardCount); total < 2*p.idleWeight*float64(len(weights)) {
		p.idleWeight = 0
	}
	// No balance is finer than one average slot.
	p.margin = max(p.mean*cmp.Or(p.options.Tolerance, defaultTolerances[p.options.Metric]), total/slot.Count)
	for _, shard := range p.balancedShards {
		shard.limit = p.mean + p.margin
	}
}

// separateLargeSlots ensures that on each shard the slots too large for the margin fit within its
// limit by themselves. The small slots then fit any shard at or below the mean, so levelShards can
// always finish. A shard that one slot overloads gets a limit that only that slot fits.
func (p *planner) separateLargeSlots() {
	largeWeights := make([]float64, len(p.shards))
	for _, shard := range p.shards {
		largeWeights[shard.index] = shard.reservedWeight
	}
	var surplus []slot.ID
	for _, id := range p.listLargeSlots() {
		owner := p.owners[id]
		isFirst := largeWeights[owner.index] == 0
		canStay := !owner.IsDraining && (isFirst || p.options.Scope == ScopeDraining || largeWeights[owner.index]+p.weights[id] <= owner.limit)
		if canStay || p.cluster.PinnedSlots.Contains(id) {
			largeWeights[owner.index] += p.weights[id]
		} else {
			surplus = append(surplus, id)
		}
	}
	for _, id := range surplus {
		// Every shard that the slot fits ties on the first criterion.
		computePeak := func(s *plannedShard) float64 { return max(largeWeights[s.index]+p.weights[id], p.mean+p.margin) }
		owner := p.owners[id]
		best := owner
		for _, shard := range p.receivers {
			if shard == owner || p.getAvailableBytes(shard) < p.cluster.Slots[id].Bytes {
				continue
			}
			order := cmp.Compare(computePeak(shard), computePeak(best))
			if best.IsDraining || order < 0 || order == 0 && best != owner && shard.weight < best.weight {
				best = shard
			}
		}
		largeWeights[best.index] += p.weights[id]
		p.moveSlot(id, best)
	}
	if p.options.Scope != ScopeDraining {
		p.displaceSmallSlots(largeWeights)
	}
	for _, shard := range p.balancedShards {
		if largeWeights[shard.index] > p.mean {
			shard.limit = max(shard.limit, largeWeights[shard.index]+p.margin/4)
		}
	}
}

// displaceSmallSlots moves a large slot off an overloaded shard whenever that lowers the total
// overload, even if the receiver must then shed small slots: it sheds fewer than the donor would.
func (p *planner) displaceSmallSlots(largeWeights []float64) {
	for _, id := range p.listLargeSlots() {
		owner, weight := p.owners[id], p.weights[id]
		if owner.IsDraining || owner.weight <= owner.limit || p.cluster.PinnedSlots.Contains(id) {
			continue
		}
		best := owner
		for _, shard := range p.receivers {
			if shard.weight < best.weight && largeWeights[shard.index]+weight <= shard.limit && p.getAvailableBytes(shard) >= p.cluster.Slots[id].Bytes {
				best = shard
			}
		}
		if addedOverload := min(best.weight+weight-best.limit, weight); addedOverload+p.margin/4 < min(owner.weight-owner.limit, weight) {
			largeWeights[owner.index], largeWeights[best.index] = largeWeights[owner.index]-weight, largeWeights[best.index]+weight
			p.moveSlot(id, best)
		}
	}
}

// listLargeSlots returns the slots that outweigh the margin: the pinned ones, then the others from
// the largest to the smallest.
func (p *planner) listLargeSlots() []slot.ID {
	var pinned, movable []slot.ID
	for index, owner := range p.owners {
		if id := slot.ID(index); owner == nil || p.weights[id] <= p.margin*(1+epsilon) {
			continue
		} else if p.cluster.PinnedSlots.Contains(id) {
			pinned = append(pinned, id)
		} else {
			movable = append(movable, id)
		}
	}
	slices.SortStableFunc(movable, func(a, b slot.ID) int { return cmp.Compare(p.weights[b], p.weights[a]) })
	return append(pinned, movable...)
}

// epsilon absorbs the rounding errors of summed weights.
const epsilon = 1e-9

// levelShards moves runs of slots from the shards above their targets to those below theirs. It
// keeps a pair of shards until one of them is done, because each pair costs a cutover.
func (p *planner) levelShards() {
	targets, fillLevel := p.computeTargets()
	getExcess := func(s *plannedShard) float64 {
		if s.isExhausted || s.slots.IsEmpty() {
			return 0
		}
		return s.weight - targets[s.index]
	}
	negligible := p.margin * epsilon * slot.Count
	for pickCount := 0; pickCount < maxPickCount; {
		donor := slices.MaxFunc(p.shards, func(a, b *plannedShard) int { return cmp.Compare(getExcess(a), getExcess(b)) })
		if getExcess(donor) <= negligible {
			return
		}
		donor.isExhausted = true
		for _, receiver := range slices.SortedStableFunc(slices.Values(p.receivers), func(a, b *plannedShard) int { return cmp.Compare(a.weight, b.weight) }) {
			if !donor.IsDraining && receiver.weight >= targets[receiver.index] {
				continue
			}
			for isFirstPick := true; isFirstPick || receiver.weight < fillLevel-negligible && getExcess(donor) > negligible; isFirstPick = false {
				amount := min(donor.weight-targets[donor.index], max(fillLevel-receiver.weight, p.margin))
				run, isFound := p.selectRun(donor, receiver, amount, targets[receiver.index])
				if !isFound {
					break
				}
				for id := run.First; id <= run.Last; id++ {
					p.moveSlot(id, receiver)
				}
				donor.isExhausted = false
				pickCount++
			}
			if !donor.isExhausted {
				break
			}
		}
	}
}

// computeTargets returns the weight that each shard sheds down to, and the level that the lightest
// shards are filled up to. The weight moved is the least that corrects all shards in scope.
func (p *planner) computeTargets() (targets []float64, fillLevel float64) {
	computeExcess := func(level float64) (excess float64) {
		for _, shard := range p.shards {
			excess += max(shard.weight-p.computeTarget(shard, level), 0)
		}
		return excess
	}
	computeDeficit := func(level float64) (deficit float64) {
		for _, shard := range p.receivers {
			deficit += max(level-shard.weight, 0)
		}
		return deficit
	}
	shedLevel := p.mean + p.margin
	if p.options.Scope == ScopeAll {
		deficit := computeDeficit(p.mean - p.margin)
		shedLevel = bisect(p.mean, shedLevel, func(level float64) bool { return computeExcess(level) < deficit })
	}
	excess := computeExcess(shedLevel)
	for _, shard := range p.shards {
		targets = append(targets, p.computeTarget(shard, shedLevel))
	}
	return targets, bisect(0, p.mean+p.margin, func(level float64) bool { return computeDeficit(level) >= excess })
}

func (p *planner) computeTarget(shard *plannedShard, level float64) float64 {
	switch {
	case shard.IsDraining:
		return -p.margin // Below any rounding error, so that the last slot leaves too.
	case p.options.Scope == ScopeDraining:
		return math.Inf(1)
	case shard.limit > p.mean+p.margin:
		return shard.limit
	}
	return level
}

// bisect returns the lowest value between low and high for which isEnough is true, or high.
func bisect(low, high float64, isEnough func(float64) bool) float64 {
	for range 60 {
		if middle := (low + high) / 2; isEnough(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

func (p *planner) moveSlot(id slot.ID, to *plannedShard) {
	from := p.owners[id]
	if from == to {
		return
	}
	from.slots.Remove(id)
	to.slots.Add(id)
	from.weight, to.weight, p.owners[id] = from.weight-p.weights[id], to.weight+p.weights[id], to
	from.load, to.load = from.load-p.cluster.Slots[id].Load, to.load+p.cluster.Slots[id].Load
	p.reserveSpace(from, id, -1)
	p.reserveSpace(to, id, 1)
}

// reserveSpace does nothing for the present owner of slot id, which frees its space only after the move.
func (p *planner) reserveSpace(shard *plannedShard, id slot.ID, copyCount int64) {
	for _, disk := range shard.Disks {
		if _, isLimited := p.availableBytes[disk]; isLimited && shard.ID != p.cluster.Slots[id].Shard {
			p.availableBytes[disk] -= copyCount * p.cluster.Slots[id].Bytes
		}
	}
}

// getAvailableBytes returns the bytes that fit on the disks of all replicas of shard.
func (p *planner) getAvailableBytes(shard *plannedShard) int64 {
	available := int64(math.MaxInt64)
	for index, disk := range shard.Disks {
		if diskBytes, isLimited := p.availableBytes[disk]; isLimited {
			copyCount := int64(0)
			for _, other := range shard.Disks[index:] {
				if other == disk {
					copyCount++
				}
			}
			available = min(available, diskBytes/copyCount)
		}
	}
	return available
}

func (p *planner) measureBalance() (balance api.PlanBalance) {
	var weights []float64
	for _, shard := range p.shards {
		if !shard.IsDraining || !shard.slots.IsEmpty() {
			weights = append(weights, shard.weight)
		}
	}
	for id, owner := range p.owners {
		if id == 0 || owner != p.owners[id-1] {
			balance.RangeCount++
		}
	}
	balance.Imbalance = ComputeImbalance(weights)
	return balance
}
