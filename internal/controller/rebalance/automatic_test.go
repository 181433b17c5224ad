package rebalance

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

var (
	noon          = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	balancedLoads = newLoads(2000, 2000, 2100)
	skewedLoads   = newLoads(2000, 2000, 6000)
)

func newLoads(values ...float64) map[api.ShardID]float64 {
	loads := map[api.ShardID]float64{}
	for id, value := range values {
		loads[api.ShardID(id)] = value
	}
	return loads
}

func newObservation(loads map[api.ShardID]float64) Observation {
	return Observation{Now: noon, Loads: loads, Settings: api.Settings{IsAutomatic: true, EventThreshold: 1.15, EventMinOperations: 1000}}
}

// advanceUntilAction ticks once a second for at most an hour.
func advanceUntilAction(trigger *Trigger, o *Observation) (Action, time.Duration) {
	for startedAt := o.Now; ; o.Now = o.Now.Add(time.Second) {
		if action := trigger.Decide(*o); action != ActionNone || o.Now.Sub(startedAt) == time.Hour {
			return action, o.Now.Sub(startedAt)
		}
	}
}

func requireAction(t *testing.T, trigger *Trigger, o *Observation, expected Action, expectedDelay time.Duration) {
	t.Helper()
	action, delay := advanceUntilAction(trigger, o)
	require.Equal(t, expected, action)
	require.Equal(t, expectedDelay, delay)
}

func TestEventNeedsSustainedImbalanceAndLoad(t *testing.T) {
	var trigger Trigger
	for _, loads := range []map[api.ShardID]float64{nil, balancedLoads, newLoads(0, 0, 900)} {
		requireAction(t, &trigger, new(newObservation(loads)), ActionNone, time.Hour)
	}
	o := newObservation(skewedLoads)
	requireAction(t, &trigger, &o, ActionPlanEvent, eventDelay)
	o.Settings.IsAutomatic = false
	requireAction(t, &trigger, &o, ActionNone, time.Hour)
}

func TestOverloadOfAHotShardIsRelievedAtOnce(t *testing.T) {
	var trigger Trigger
	o := newObservation(balancedLoads)
	o.OverloadedLoad = balancedLoads[2]
	requireAction(t, &trigger, &o, ActionNone, time.Hour)
	o.Loads, o.OverloadedLoad = skewedLoads, skewedLoads[0]
	requireAction(t, &Trigger{}, new(o), ActionPlanEvent, eventDelay)

	o.OverloadedLoad = skewedLoads[2]
	for _, expectedDelay := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		requireAction(t, &trigger, &o, ActionPlanEvent, expectedDelay)
		o.Plans = append(o.Plans, &api.Plan{Origin: api.OriginEvent, State: api.PlanCompleted, UpdatedAt: o.Now})
	}
	o.Plans = nil
	require.False(t, trigger.Review(o, &api.Plan{Origin: api.OriginEvent}))
	requireAction(t, &trigger, &o, ActionPlanEvent, replanDelay/overloadDivisor)
}

func TestBlockedEventPlanIsCancelled(t *testing.T) {
	o := newObservation(skewedLoads)
	o.Plans, o.IsPlanBlocked = []*api.Plan{{Origin: api.OriginEvent, State: api.PlanRunning, UpdatedAt: o.Now}}, true
	requireAction(t, &Trigger{}, new(o), ActionCancel, 0)
	o.Plans[0].Origin = api.OriginOperator
	requireAction(t, &Trigger{}, new(o), ActionNone, time.Hour)
}

func TestOverloadedShardReceivesNoLoad(t *testing.T) {
	cluster := &Cluster{Slots: make([]Slot, slot.Count), Shards: []Shard{{ID: 0}, {ID: 1}, {ID: 2}}}
	for id := range 90 {
		cluster.Slots[id].Load = 100
	}
	cluster.OmitOverloadedReceivers(func(id api.ShardID) bool { return id != 2 })
	plan := CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded))
	require.NotEmpty(t, plan.Moves)
	for _, move := range plan.Moves {
		require.EqualValues(t, 2, move.Destination)
	}
}

func TestBurstOnTopOfAMildImbalanceStartsNoPlan(t *testing.T) {
	var trigger Trigger
	o := newObservation(nil)
	// The burst stays in the load averages for five seconds.
	for _, busiestLoad := range []float64{2600, 2600, 2600, 2600, 9000, 9000, 9000, 9000, 9000, 2000, 2000} {
		o.Now, o.Loads = o.Now.Add(time.Second), newLoads(2000, 2000, busiestLoad)
		require.Equal(t, ActionNone, trigger.Decide(o))
	}
}

func TestOnlyALoadThatLastsOnOneShardIsAnEvent(t *testing.T) {
	for name, test := range map[string]struct {
		isBusy   func(shard, second int) bool
		expected Action
	}{
		"one burst of 4 s":            {func(shard, second int) bool { return shard == 0 && second < 4 }, ActionNone},
		"three bursts of 1 s":         {func(shard, second int) bool { return shard == 0 && second%4 == 0 && second <= 8 }, ActionNone},
		"bursts of 4 s in rotation":   {func(shard, second int) bool { return second/4%3 == shard }, ActionNone},
		"a load with a period of 3 s": {func(shard, second int) bool { return shard == 0 && second%3 == 0 }, ActionPlanEvent},
		"a load with a period of 4 s": {func(shard, second int) bool { return shard == 0 && second%4 == 0 }, ActionPlanEvent},
		"a load with a period of 8 s": {func(shard, second int) bool { return shard == 0 && second%8 < 4 }, ActionPlanEvent},
		"a lasting load":              {func(shard, _ int) bool { return shard == 0 }, ActionPlanEvent},
	} {
		var trigger Trigger
		o, action := newObservation(nil), ActionNone
		for second := 0; second < 60 && action == ActionNone; second++ {
			o.Now, o.Loads = o.Now.Add(time.Second), newLoads(600, 600, 600)
			for shard := range 3 {
				for averagedSecond := max(second-4, 0); averagedSecond <= second; averagedSecond++ {
					if test.isBusy(shard, averagedSecond) {
						o.Loads[api.ShardID(shard)] += 2400 / 5
					}
				}
			}
			action = trigger.Decide(o)
		}
		require.Equal(t, test.expected, action, name)
	}
}

func TestTicksOnTopOfAMildImbalanceStartAPlan(t *testing.T) {
	var trigger Trigger
	o, action := newObservation(nil), ActionNone
	const thirdTickSecond = 16
	for second := 0; second <= thirdTickSecond && action == ActionNone; second++ {
		o.Now, o.Loads = o.Now.Add(time.Second), newLoads(2000, 2000, 9000)
		if second%8 >= 5 {
			o.Loads[2] = 2600
		}
		action = trigger.Decide(o)
	}
	require.Equal(t, ActionPlanEvent, action)
}

func TestRepeatedEventsBackOff(t *testing.T) {
	var trigger Trigger
	o := newObservation(skewedLoads)
	for _, expectedDelay := range []time.Duration{eventDelay, 2 * firstCooldown, 4 * firstCooldown, 8 * firstCooldown} {
		requireAction(t, &trigger, &o, ActionPlanEvent, expectedDelay)
		o.Plans = append(o.Plans, &api.Plan{Origin: api.OriginEvent, State: api.PlanCompleted, UpdatedAt: o.Now})
	}
}

func TestUselessEventPlanDoesNotBlockTheWindow(t *testing.T) {
	var trigger Trigger
	o := newObservation(skewedLoads)
	requireAction(t, &trigger, &o, ActionPlanEvent, eventDelay)
	useless := api.Plan{Origin: api.OriginEvent, Moves: make([]api.PlannedMove, 1), Before: api.PlanBalance{Imbalance: 1.8}, After: api.PlanBalance{Imbalance: 1.79}}
	require.False(t, trigger.Review(o, &useless))
	o.Settings.Window = "11:00-13:00"
	requireAction(t, &trigger, &o, ActionPlanWindow, 0)
	require.False(t, trigger.Review(o, &api.Plan{Origin: api.OriginWindow}))
	requireAction(t, &trigger, &o, ActionPlanEvent, replanDelay)
}

func TestWindowRunsOnePlanAndEndsIt(t *testing.T) {
	var trigger Trigger
	o := newObservation(balancedLoads)
	o.Settings.Window = "12:30-12:40"
	requireAction(t, &trigger, &o, ActionPlanWindow, 30*time.Minute)
	plan := &api.Plan{Origin: api.OriginWindow, State: api.PlanRunning, CreatedAt: o.Now, UpdatedAt: o.Now}
	o.Plans = []*api.Plan{plan}
	requireAction(t, &trigger, new(o), ActionCancel, 10*time.Minute)
	plan.State = api.PlanCompleted
	requireAction(t, &Trigger{}, new(o), ActionNone, time.Hour)

	plan.State, o.Loads = api.PlanRunning, skewedLoads
	requireAction(t, &trigger, new(o), ActionPlanEvent, eventDelay)
	plan.Origin = api.OriginOperator
	requireAction(t, &trigger, new(o), ActionNone, time.Hour)
}

func TestWindowSpansMidnight(t *testing.T) {
	window, err := ParseWindow("22:30-04:00")
	require.NoError(t, err)
	for hour, expected := range map[time.Duration]bool{10: false, 11: true, 15: true, 16: false} {
		openedAt, isOpen := window.FindOpening(noon.Add(hour * time.Hour))
		require.Equal(t, expected, isOpen)
		require.Equal(t, "22:30", openedAt.Format("15:04"))
	}
}

func TestOnlySlotsThatEventPlansMovedTwiceRecentlyAreOscillating(t *testing.T) {
	var plans []*api.Plan
	var migrations []api.Migration
	addMove := func(origin api.PlanOrigin, last slot.ID, state api.MigrationState, age time.Duration) {
		spec := api.MigrationSpec{ID: api.Epoch(len(migrations) + 2), Slots: slot.NewRangeSet(0, last)}
		migrations = append(migrations, api.Migration{MigrationSpec: spec, State: state, UpdatedAt: noon.Add(-age)})
		plans = append(plans, &api.Plan{Origin: origin, Moves: []api.PlannedMove{{Migration: spec.ID}}})
	}
	addMove(api.OriginEvent, 9, api.MigrationSucceeded, time.Hour)
	addMove(api.OriginEvent, 9, api.MigrationFailed, 0)
	addMove(api.OriginWindow, 9, api.MigrationSucceeded, 0)
	addMove(api.OriginOperator, 9, api.MigrationSucceeded, 0)
	addMove(api.OriginEvent, 9, api.MigrationSucceeded, time.Minute)
	addMove(api.OriginEvent, 3, api.MigrationSucceeded, 0)
	require.Equal(t, "0-3", FindOscillatingSlots(plans, migrations, noon).String())
}

func TestUnrelievedEventIsExplained(t *testing.T) {
	var trigger Trigger
	o := newObservation(skewedLoads)
	requireAction(t, &trigger, &o, ActionPlanEvent, eventDelay)
	require.Empty(t, trigger.ExplainImbalance(o))
	for expected, plan := range map[string]api.Plan{
		"1.80 times the mean load: plan 1 (operator) is running": {Origin: api.OriginOperator, State: api.PlanRunning},
		"plan 1 (event) is paused":                               {Origin: api.OriginEvent, State: api.PlanPaused},
		"backs off for another 1s":                               {Origin: api.OriginEvent, State: api.PlanFailed},
	} {
		plan.ID, plan.UpdatedAt = 1, o.Now.Add(-7*time.Second)
		o.Plans = []*api.Plan{&plan}
		require.Contains(t, trigger.ExplainImbalance(o), expected)
	}
	o.Plans = []*api.Plan{{Origin: api.OriginEvent, State: api.PlanRunning}}
	require.Empty(t, trigger.ExplainImbalance(o))

	o.Plans = nil
	require.False(t, trigger.Review(o, &api.Plan{Origin: api.OriginEvent, Message: "the planner's reason"}))
	require.Contains(t, trigger.ExplainImbalance(o), "the planner's reason")
	o.Loads = balancedLoads
	require.Equal(t, ActionNone, trigger.Decide(o))
	require.Empty(t, trigger.ExplainImbalance(o))
}

func TestPlanNamesItsOwnObstacle(t *testing.T) {
	hotSlots := slot.NewRangeSet(0, 99)
	for expected, change := range map[string]func(*Cluster){
		"": func(*Cluster) {},
		"slot 7 alone has 90% of the cluster's load":                 func(c *Cluster) { c.Slots[7].Load = 90_000 },
		"100 of its slots are migrating":                             func(c *Cluster) { c.PinnedSlots = hotSlots },
		"event plans have moved 100 of its slots twice within 10m0s": func(c *Cluster) { c.PinnedSlots, c.OscillatingSlots = hotSlots, hotSlots },
		"no lighter shard has disk space for 8192 of its slots":      func(c *Cluster) { c.AvailableBytes = map[string]int64{"b": 0} },
	} {
		cluster := &Cluster{Slots: make([]Slot, slot.Count), Shards: []Shard{{ID: 0}, {ID: 1, Disks: []string{"b"}}}}
		for id := range cluster.Slots {
			cluster.Slots[id] = Slot{Shard: api.ShardID(2 * id / slot.Count), Bytes: 1e6}
		}
		for id := range hotSlots.All() {
			cluster.Slots[id].Load = 100
		}
		change(cluster)
		message := CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded)).Message
		require.Equal(t, expected, strings.TrimPrefix(message, "shard 0 stays overloaded because "))
	}
}

func TestPlanIsNotStalledWhileAMigrationCopies(t *testing.T) {
	o := newObservation(skewedLoads)
	o.Plans = []*api.Plan{{Origin: api.OriginEvent, State: api.PlanRunning, UpdatedAt: o.Now.Add(-2 * stallTimeout)}}
	o.PlanProgressAt = o.Now
	requireAction(t, &Trigger{}, &o, ActionCancel, stallTimeout+time.Second)
}

func TestPlanFromAFastClockDoesNotSuspendTheAutomaticMode(t *testing.T) {
	o, future := newObservation(skewedLoads), noon.AddDate(1, 0, 0)
	o.Plans = []*api.Plan{{Origin: api.OriginWindow, State: api.PlanCompleted, CreatedAt: future, UpdatedAt: future}}
	requireAction(t, &Trigger{}, &o, ActionPlanEvent, eventDelay)
	o.Loads, o.Settings.Window = balancedLoads, "11:00-13:00"
	requireAction(t, &Trigger{}, &o, ActionPlanWindow, 0)
}

func TestFillingDiskStartsAPlanOutsideTheWindow(t *testing.T) {
	var trigger Trigger
	o := Observation{Now: time.Unix(1e9, 0), Settings: api.Settings{IsAutomatic: true, EventThreshold: 1.15}, HasFillingDisk: true, IsOutage: true}
	require.Equal(t, ActionNone, trigger.Decide(o))
	o.IsOutage = false
	require.Equal(t, ActionPlanDisk, trigger.Decide(o))
	require.False(t, trigger.Review(o, &api.Plan{Origin: api.OriginDisk}))
	require.Equal(t, ActionNone, trigger.Decide(o))
	o.Now = o.Now.Add(diskReplanDelay)
	require.Equal(t, ActionPlanDisk, trigger.Decide(o))
}

func TestOutagePermitsOnlyTheReliefOfAnOverloadedShard(t *testing.T) {
	var trigger Trigger
	o := Observation{Now: time.Unix(1e9, 0), Settings: api.Settings{IsAutomatic: true, EventThreshold: 1.15}, IsOutage: true}
	o.Loads = map[api.ShardID]float64{0: 9000, 1: 1000, 2: 1000}
	for range 30 {
		o.Now = o.Now.Add(time.Second)
		require.Equal(t, ActionNone, trigger.Decide(o))
	}
	o.OverloadedLoad = 9000
	require.Equal(t, ActionPlanEvent, trigger.Decide(o))
}
