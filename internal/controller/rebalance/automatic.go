package rebalance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// eventDelay is how long one shard must stay hot without an overload to count as an event. It exceeds
	// the window of the load averages, so a plan is based on the new load alone.
	eventDelay = 6 * time.Second
	// overloadDivisor shortens the cooldown and replanDelay during an overload. Clients may hide part of their
	// demand in their own queues, so one plan can be too small.
	overloadDivisor = 4
	// firstCooldown follows every plan, and doubles with each event plan within historyPeriod, so
	// load that moves faster than slots can follow causes ever fewer plans.
	firstCooldown = 4 * time.Second
	maxCooldown   = 5 * time.Minute
	historyPeriod = 10 * time.Minute
	// maxRecentMoveCount is how often event plans may move a slot within historyPeriod.
	maxRecentMoveCount = 2
	// minGain is the fall in imbalance that an event plan must predict.
	minGain = 0.04
	// stallTimeout ends an automatic plan that makes no progress, such as one that waits for a
	// dead shard, so that it does not block the next.
	stallTimeout = 15 * time.Minute
	// replanDelay follows a decision that led to no plan.
	replanDelay = 20 * time.Second
	// diskReplanDelay separates the plans for a filling disk, whose space is freed late.
	diskReplanDelay = 5 * time.Minute
)

// Action is a decision of the automatic mode.
type Action int

// The actions. ActionCancel ends the active plan, which is never an operator's.
const (
	ActionNone Action = iota
	ActionPlanEvent
	ActionPlanWindow
	ActionPlanDisk
	ActionCancel
)

// Observation is what the automatic mode decides on.
type Observation struct {
	Now      time.Time
	Settings api.Settings
	// Loads has an entry for each serving shard that is not draining.
	Loads map[api.ShardID]float64
	// OverloadedLoad is the highest of Loads among the overloaded shards, or 0.
	OverloadedLoad float64
	// IsOutage means that plans wait for many nodes to return. HasFillingDisk means that some disks, but not all, are short of space.
	IsOutage, HasFillingDisk bool
	// IsPlanBlocked means that the active plan has only moves left whose destinations are overloaded.
	IsPlanBlocked bool
	// PlanProgressAt is the last progress of a running migration of the active plan, or zero.
	PlanProgressAt time.Time
	// Plans are the recent plans, oldest first.
	Plans []*api.Plan
}

// Trigger decides when the automatic mode starts and stops plans. Its zero value is ready, and its
// history comes from the replicated plans, so a new controller leader continues where the last one
// stopped.
type Trigger struct {
	hotShards hotShardTracker
	// rejectedAt is when the last event plan of this imbalance was found useless.
	rejectedAt time.Time
	imbalance  float64
	// preparedAt is when ShouldPrepare last returned true.
	preparedAt time.Time
	// diskPlannedAt is the last decision for ActionPlanDisk.
	diskPlannedAt time.Time
	// plannedOpening is the start of the last window that needed no plan.
	plannedOpening time.Time
	// rejection says why the last event plan of this imbalance was not worth running.
	rejection string
}

// Decide must be called at least once a second.
func (t *Trigger) Decide(o Observation) Action {
	isEvent := t.detectEvent(o)
	if o.IsOutage && !o.isHotShardOverloaded() {
		return ActionNone
	}
	window, _ := ParseWindow(o.Settings.Window) // The controller stores only valid settings.
	openedAt, isOpen := window.FindOpening(o.Now)
	if len(o.Plans) > 0 {
		last := o.Plans[len(o.Plans)-1]
		if last.State.IsActive() {
			isStalled := min(o.measureAge(last.UpdatedAt), o.measureAge(o.PlanProgressAt)) > stallTimeout
			isObsolete := !o.Settings.IsAutomatic || last.Origin == api.OriginWindow && !isOpen || isStalled || o.IsPlanBlocked
			if last.Origin != api.OriginOperator && last.State == api.PlanRunning && isObsolete {
				return ActionCancel
			}
			if (last.Origin == api.OriginWindow || last.Origin == api.OriginDisk) && last.State == api.PlanRunning && isEvent {
				return ActionPlanEvent // A worthwhile event plan replaces a plan that can wait.
			}
			return ActionNone
		}
		if o.measureAge(last.UpdatedAt) < computeCooldown(o) {
			return ActionNone
		}
	}
	switch {
	case !o.Settings.IsAutomatic:
		return ActionNone
	case isEvent:
		return ActionPlanEvent
	case o.IsOutage:
		return ActionNone
	case o.HasFillingDisk && o.Now.Sub(t.diskPlannedAt) >= diskReplanDelay:
		t.diskPlannedAt = o.Now
		return ActionPlanDisk
	case isOpen && !t.plannedOpening.Equal(openedAt) && !hasWindowPlan(o.Plans, openedAt, o.Now):
		return ActionPlanWindow
	}
	return ActionNone
}

func (t *Trigger) detectEvent(o Observation) bool {
	t.imbalance = ComputeImbalance(slices.Collect(maps.Values(o.Loads)))
	hasNewEvent := t.hotShards.recordLoads(o)
	if len(t.hotShards) == 0 {
		t.rejectedAt, t.rejection = time.Time{}, ""
		return false
	}
	if hasNewEvent {
		t.rejectedAt = time.Time{}
	}
	return t.hasEventLasted(o) && o.Now.Sub(t.rejectedAt) >= o.scaleDelay(replanDelay)
}

// hasEventLasted does not wait in an overload, whose shard has already outwaited a burst.
func (t *Trigger) hasEventLasted(o Observation) bool {
	return o.isHotShardOverloaded() || t.hotShards.hasLastingEvent(o.Now)
}

// measureAge returns the distance to at, which a leader with a fast clock may have recorded in the future.
func (o Observation) measureAge(at time.Time) time.Duration { return o.Now.Sub(at).Abs() }

func (o Observation) isHotShardOverloaded() bool {
	return o.OverloadedLoad > o.Settings.EventThreshold*o.computeMeanLoad()
}

func (o Observation) computeMeanLoad() float64 {
	return sum(slices.Collect(maps.Values(o.Loads))) / float64(max(len(o.Loads), 1))
}

func (o Observation) scaleDelay(delay time.Duration) time.Duration {
	if o.isHotShardOverloaded() {
		return delay / overloadDivisor
	}
	return delay
}

func computeCooldown(o Observation) time.Duration {
	cooldown := firstCooldown
	for _, plan := range o.Plans {
		if plan.Origin == api.OriginEvent && o.measureAge(plan.UpdatedAt) < historyPeriod {
			cooldown = min(2*cooldown, maxCooldown)
		}
	}
	return o.scaleDelay(cooldown)
}

// hasWindowPlan ignores a plan that an event plan replaced, so that its work is planned again.
func hasWindowPlan(plans []*api.Plan, openedAt, now time.Time) bool {
	for index, plan := range plans {
		isReplaced := plan.State == api.PlanCancelled && index+1 < len(plans) && plans[index+1].Origin == api.OriginEvent
		if plan.Origin == api.OriginWindow && !plan.CreatedAt.Before(openedAt) && plan.CreatedAt.Sub(now) < historyPeriod && !isReplaced {
			return true
		}
	}
	return false
}

// Review reports whether the plan made for the last decision is worth running. An unavoidable
// imbalance, such as one slot that outweighs a shard, then does not block the window's plan.
func (t *Trigger) Review(o Observation, plan *api.Plan) bool {
	if len(plan.Moves) > 0 && (plan.Origin == api.OriginWindow || plan.Before.Imbalance-plan.After.Imbalance >= minGain) {
		if plan.Origin == api.OriginEvent {
			t.rejection = ""
		}
		return true
	}
	switch plan.Origin {
	case api.OriginWindow:
		window, _ := ParseWindow(o.Settings.Window)
		t.plannedOpening, _ = window.FindOpening(o.Now)
	case api.OriginEvent:
		t.rejectedAt = o.Now
		t.rejection = cmp.Or(plan.Message, fmt.Sprintf("a plan would gain less than %g", minGain))
	}
	return false
}

// ExplainImbalance says why an event is not being relieved, or returns "". It follows Decide and Review.
func (t *Trigger) ExplainImbalance(o Observation) string {
	if !o.Settings.IsAutomatic || len(t.hotShards) == 0 {
		return ""
	}
	reason := t.rejection
	if len(o.Plans) > 0 && t.hasEventLasted(o) && o.Now.Sub(t.rejectedAt) >= o.scaleDelay(replanDelay) {
		last := o.Plans[len(o.Plans)-1]
		switch cooldownEnd := last.UpdatedAt.Add(computeCooldown(o)); {
		case last.State == api.PlanPaused || last.State.IsActive() && last.Origin == api.OriginOperator:
			reason = fmt.Sprintf("plan %d (%s) is %s", last.ID, last.Origin, last.State)
		// For eventDelay after a plan, the averages still include the earlier load.
		case !last.State.IsActive() && o.Now.Before(cooldownEnd) && o.Now.Sub(last.UpdatedAt) > eventDelay:
			reason = fmt.Sprintf("it backs off for another %v after event plans in quick succession, of which plan %d is %s",
				cooldownEnd.Sub(o.Now).Round(time.Second), last.ID, last.State)
		}
	}
	if reason == "" {
		return ""
	}
	return fmt.Sprintf("the automatic mode leaves the busiest shard at %.2f times the mean load: %s", t.imbalance, reason)
}

// FindOscillatingSlots returns the slots that event plans have moved too often for another. Other
// migrations do not count, because they are no sign of load that moves faster than its slots.
func FindOscillatingSlots(plans []*api.Plan, migrations []api.Migration, now time.Time) (slots slot.Set) {
	isEventMove := map[api.Epoch]bool{}
	for _, plan := range plans {
		for index := range plan.Moves {
			isEventMove[plan.Moves[index].Migration] = plan.Origin == api.OriginEvent
		}
	}
	moveCounts := make([]int, slot.Count)
	for index := range migrations {
		migration := &migrations[index]
		if isEventMove[migration.ID] && migration.State == api.MigrationSucceeded && now.Sub(migration.UpdatedAt).Abs() < historyPeriod {
			for id := range migration.Slots.All() {
				if moveCounts[id]++; moveCounts[id] >= maxRecentMoveCount {
					slots.Add(id)
				}
			}
		}
	}
	return slots
}
