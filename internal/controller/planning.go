package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// usableDiskFraction of the free space may receive slots. The rest is for the Raft log and for
	// compactions of the imported data.
	usableDiskFraction = 0.5
)

// planCoordinator creates rebalancing plans, starts their migrations, and keeps the settings.
type planCoordinator struct {
	*term
	migrations *migrationCoordinator
	// imbalanceExplanation says why the automatic mode leaves an imbalance, if it does.
	imbalanceExplanation atomic.Pointer[string]
	// settingsMutex makes the comparison and the update of the settings atomic.
	settingsMutex sync.Mutex
}

func (p *planCoordinator) startPlan(ctx context.Context, request api.PlanRequest) (api.Plan, error) {
	if err := request.Metric.Validate(); err != nil {
		return api.Plan{}, clusterstate.Refusef("%v", err)
	}
	if request.Tolerance < 0 || request.Tolerance > 1 {
		return api.Plan{}, clusterstate.Refusef("tolerance %g is not between 0 and 1", request.Tolerance)
	}
	if err := p.checkPrepareTimeout(request.PrepareTimeout); err != nil {
		return api.Plan{}, err
	}
	if !request.IsDryRun {
		if err := p.migrations.cancelPreparedMigrations(ctx, request.Drain); err != nil {
			return api.Plan{}, err
		}
	}
	startedIDs, err := queryState(ctx, p, func(state *clusterstate.State) ([]uint64, error) {
		if ids, isApplied := state.FindReceipt(request.RequestID); isApplied {
			return ids, nil
		}
		return nil, state.CheckPlanStart(request.Drain)
	})
	if err != nil {
		return api.Plan{}, err
	}
	if startedIDs == nil {
		plan, err := p.createPlan(ctx, api.OriginOperator, request)
		if err != nil || request.IsDryRun || len(plan.Moves) == 0 && len(request.Drain) == 0 {
			return plan, err
		}
		p.machine.read(func(state *clusterstate.State) { err = state.CheckDrainCoverage(&plan, request.Drain) })
		if err != nil {
			return api.Plan{}, err
		}
		if startedIDs, err = p.commit(ctx, request.RequestID, clusterstate.StartPlan{Plan: plan, Drain: request.Drain}); err != nil {
			return api.Plan{}, err
		}
		p.outages.overridePause(time.Now())
	}
	return p.getPlan(ctx, api.PlanSelector{ID: startedIDs[0]})
}

// createPlan leaves out the shards that do not answer: it can neither weigh nor move their slots.
func (p *planCoordinator) createPlan(ctx context.Context, origin api.PlanOrigin, request api.PlanRequest) (api.Plan, error) {
	load, err := p.getLoad(ctx, api.LoadRequest{})
	if err != nil {
		return api.Plan{}, err
	}
	options := rebalance.Options{Metric: request.Metric, Scope: rebalance.ScopeAll, Tolerance: request.Tolerance, RangeCost: rebalance.DefaultRangeCost}
	if origin == api.OriginEvent || origin == api.OriginDisk {
		options.Scope = rebalance.ScopeOverloaded
	}
	for _, id := range request.Drain {
		if options.Scope = rebalance.ScopeDraining; slices.Contains(load.UnreachableShards, id) {
			return api.Plan{}, clusterstate.Refusef("shard %d cannot be drained: it has no serving leader", id)
		}
	}
	spareBytes := p.migrations.measureSpareBytes(ctx)
	var cluster *rebalance.Cluster
	var settings api.Settings
	var prepared []api.MigrationSpec
	p.machine.read(func(state *clusterstate.State) {
		settings, options.MaxMoveBytes = state.Settings, state.Settings.MaxMoveBytes
		cluster = p.describeForPlanner(state, load, spareBytes, origin, request.Drain)
		if origin != api.OriginWindow && request.Metric == api.MetricLoad && len(request.Drain) == 0 && request.PrepareTimeout == 0 {
			prepared = state.ListEarlyReliefs()
		}
		if request.Metric == api.MetricLoad && len(request.Drain) == 0 {
			cluster.OmitOverloadedReceivers(p.getLiveConditions(state, time.Now()).IsOverloaded)
		}
	})
	isUrgent := origin == api.OriginEvent ||
		origin == api.OriginOperator && request.Metric == api.MetricLoad && len(request.Drain) == 0 && rebalance.IsHot(cluster.SumLoads(), settings)
	options.MergesRanges = options.Scope == rebalance.ScopeAll && !isUrgent
	if origin == api.OriginWindow {
		options.MinCappedLoad = max(settings.EventMinOperations, 1)
	}
	plan := rebalance.CreatePlanAfter(cluster, options, prepared)
	plan.Origin, plan.CreatedAt, plan.IsUrgent = origin, time.Now().UTC(), isUrgent
	if request.PrepareTimeout != 0 {
		plan.PreparedUntil = plan.CreatedAt.Add(request.PrepareTimeout)
	}
	if len(load.UnreachableShards) > 0 {
		plan.Message = strings.TrimSuffix(fmt.Sprintf("shards %v did not answer and are left out; %s", load.UnreachableShards, plan.Message), "; ")
	}
	p.measureMoves(ctx, &plan)
	plan.EstimatedSeconds = p.estimateDuration(ctx, &plan).Seconds()
	return plan, nil
}

func (p *planCoordinator) describeForPlanner(state *clusterstate.State, load api.LoadReport, spareBytes map[string]int64, origin api.PlanOrigin, drain []api.ShardID) *rebalance.Cluster {
	cluster := &rebalance.Cluster{Slots: make([]rebalance.Slot, slot.Count), PinnedSlots: state.ListMigratingSlots(), AvailableBytes: map[string]int64{}}
	if origin == api.OriginEvent {
		cluster.OscillatingSlots = rebalance.FindOscillatingSlots(state.Plans, state.FinishedMigrations, time.Now())
		cluster.PinnedSlots = cluster.PinnedSlots.Union(cluster.OscillatingSlots)
	}
	disks, estimates := p.measureDisks(state, time.Now()), p.capacities.Load().shards
	risks := state.AssessShards()
	lowestRisk := risks[state.Slots[0].Shard]
	for id, owner := range state.Slots {
		cluster.Slots[id].Shard = owner.Shard
		if risk := risks[owner.Shard]; risk.Compare(lowestRisk) < 0 {
			lowestRisk = risk
		}
	}
	var rates []api.Rates
	for _, measured := range load.Slots {
		rates = append(rates, measured.Rates)
	}
	for index, slotLoad := range api.ListComparableLoads(rates) {
		measured := load.Slots[index]
		if s := &cluster.Slots[measured.Slot]; s.Shard == measured.Shard {
			s.Load, s.Bytes = slotLoad, measured.StoredBytes
		}
	}
	for _, shard := range state.ListShards() {
		// Resuming a drain that the operator has stopped is not the automatic mode's decision.
		if slices.Contains(load.UnreachableShards, shard.ID) || shard.IsDraining && origin != api.OriginOperator {
			continue
		}
		described := rebalance.Shard{ID: shard.ID, IsDraining: shard.IsDraining || slices.Contains(drain, shard.ID)}
		described.HasWorsePlacement, described.LoadCapacity = risks[shard.ID].Exceeds(lowestRisk), estimates[shard.ID].LoadCapacity
		for _, address := range shard.Replicas {
			disk := p.getDiskName(state.Nodes[address])
			described.Disks = append(described.Disks, disk)
			freeBytes := p.heartbeats.get(address).DiskFreeBytes
			spare, isSpareKnown := spareBytes[address]
			if freeBytes == nil && isSpareKnown {
				// A new controller leader has no heartbeat of the node yet. spare is a lower bound on the free space.
				freeBytes = &spare
			}
			if freeBytes != nil {
				usableBytes := int64(usableDiskFraction * float64(*freeBytes))
				if isSpareKnown {
					usableBytes = min(usableBytes, spare)
				}
				if known, isKnown := cluster.AvailableBytes[disk]; !isKnown || usableBytes < known {
					cluster.AvailableBytes[disk] = usableBytes
				}
			}
		}
		described.ByteCapacity = computeByteCapacity(described.Disks, disks)
		cluster.Shards = append(cluster.Shards, described)
	}
	return cluster
}

func (p *planCoordinator) getPlan(ctx context.Context, selector api.PlanSelector) (api.Plan, error) {
	return queryState(ctx, p, func(state *clusterstate.State) (api.Plan, error) {
		stored, err := state.FindPlan(selector.ID)
		if err != nil {
			return api.Plan{}, err
		}
		plan := *stored
		plan.Moves = slices.Clone(plan.Moves)
		p.forecastPlan(state, &plan)
		if plan.IsPrepared = p.isPlanPrepared(state, &plan); plan.IsPrepared {
			plan.RemainingSeconds = 0
		}
		if plan.State == api.PlanRunning && p.outages.getTracker().IsPaused() && !p.isRelieving(state, time.Now()) {
			plan.WaitsForOutage, plan.RemainingSeconds = true, 0
		}
		return plan, nil
	})
}

func newPlanStateSetter(planState api.PlanState) func(*planCoordinator, context.Context, api.PlanSelector) (api.Plan, error) {
	return func(p *planCoordinator, ctx context.Context, selector api.PlanSelector) (api.Plan, error) {
		ids, err := p.commit(ctx, "", clusterstate.SetPlanState{ID: selector.ID, State: planState, Message: "cancelled by the operator"})
		if err != nil {
			return api.Plan{}, err
		}
		if planState == api.PlanRunning {
			p.outages.overridePause(time.Now())
		}
		return p.getPlan(ctx, api.PlanSelector{ID: ids[0]})
	}
}

func (p *planCoordinator) getSettings(ctx context.Context, _ api.Empty) (api.Settings, error) {
	return queryState(ctx, p, func(state *clusterstate.State) (api.Settings, error) { return state.Settings, nil })
}

func (p *planCoordinator) updateSettings(ctx context.Context, request api.UpdateSettingsRequest) (api.Settings, error) {
	p.settingsMutex.Lock()
	defer p.settingsMutex.Unlock()
	current, err := p.getSettings(ctx, api.Empty{})
	if err != nil {
		return current, err
	}
	// A resent request finds its own result.
	if request.Previous != nil && current != *request.Previous && current != request.Settings {
		return current, clusterstate.Refusef("another command has changed the settings meanwhile; repeat this one")
	}
	return request.Settings, p.commitIdempotent(ctx, clusterstate.UpdateSettings(request.Settings))
}
