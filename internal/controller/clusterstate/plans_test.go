package clusterstate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// startPlan moves slot i from shard 0 to destinations[i].
func (f *fixture) startPlan(destinations ...api.ShardID) *api.Plan {
	var plan api.Plan
	for index, destination := range destinations {
		plan.Moves = append(plan.Moves, api.PlannedMove{Slots: slot.NewSet(slot.ID(index)), Destination: destination, State: api.PlanPending})
	}
	f.commit(StartPlan{Plan: plan})
	return f.GetActivePlan()
}

func newIdleConditions() LiveConditions {
	return LiveConditions{
		IsDelayed: func(*api.Plan, api.ShardID) bool { return false },
		HasLeader: func(api.ShardID) bool { return true }, IsOverloaded: func(api.ShardID) bool { return false },
		IsCopying: func(api.Epoch) bool { return true }, HasCurrentCopy: func(api.Epoch) bool { return false },
	}
}

func (f *fixture) startMoves() []int {
	command := f.SelectMoves(f.now, newIdleConditions())
	f.commit(command)
	return command.Indexes
}

func (f *fixture) finishAll(state api.MigrationState) {
	for len(f.ActiveMigrations) > 0 {
		f.finish(uint64(f.ActiveMigrations[0].ID), state)
	}
}

func TestPlanRunsWithinItsLimits(t *testing.T) {
	f := newFormedFixture(t, 3)
	plan := f.startPlan(1, 2, 1, 2, 1)
	f.requireRefusal(StartPlan{}, "plan 1 is running")
	conditions := newIdleConditions()
	conditions.HasLeader = func(id api.ShardID) bool { return id != 1 }
	require.Equal(t, []int{1, 3}, f.SelectMoves(f.now, conditions).Indexes)
	require.Equal(t, []int{0, 1}, f.startMoves())
	require.Empty(t, f.startMoves())

	f.commit(SetPlanState{State: api.PlanPaused})
	f.finishAll(api.MigrationSucceeded)
	require.Empty(t, f.startMoves())
	f.commit(SetPlanState{State: api.PlanRunning})

	settings := f.Settings
	settings.MovesPerMachine = 1
	f.commit(UpdateSettings(settings))
	for index := 2; index < 5; index++ {
		require.Equal(t, []int{index}, f.startMoves())
		f.finishAll(api.MigrationSucceeded)
	}
	require.Equal(t, api.PlanCompleted, plan.State)
	f.requireRefusal(SetPlanState{State: api.PlanPaused}, "already ended as completed")
}

func TestPlanKeepsTheMigrationLimitOfAShardWhateverTheSettings(t *testing.T) {
	f := newFormedFixture(t, 3)
	f.Settings.MovesPerShard, f.Settings.MovesPerMachine = 500, 500
	f.startPlan(slices.Repeat([]api.ShardID{1, 2}, MaxShardMigrationCount)...)
	require.Len(t, f.startMoves(), MaxShardMigrationCount)
}

func TestUrgentPlanCopiesOneLargeMoveOrSeveralSmallOnes(t *testing.T) {
	f := newFormedFixture(t, 5)
	plan := f.startPlan(1, 2, 3, 4, 1)
	plan.IsUrgent = true
	for index, byteCount := range []int64{500e6, 500e6, 500e6, 60e6, 60e6} {
		plan.Moves[index].Bytes = byteCount
	}
	require.Equal(t, []int{0}, f.startMoves())
	require.True(t, f.ActiveMigrations[0].IsUrgent)
	require.Empty(t, f.startMoves())

	conditions := newIdleConditions()
	conditions.IsCopying = func(api.Epoch) bool { return false }
	require.Equal(t, []int{1}, f.SelectMoves(f.now, conditions).Indexes, "the next move overlaps the cutover")
	conditions.IsOverloaded = func(id api.ShardID) bool { return id == 0 || id == 2 }
	require.Equal(t, []int{2}, f.SelectMoves(f.now, conditions).Indexes, "an overloaded destination gets no move")

	f.finishAll(api.MigrationSucceeded)
	conditions.IsOverloaded = func(id api.ShardID) bool { return id == 2 || id == 3 }
	require.Equal(t, []int{3, 4}, f.SelectMoves(f.now, conditions).Indexes)
}

func TestMoveToASlowMachineWaitsWhileOthersStart(t *testing.T) {
	f := newFormedFixture(t, 3)
	f.startPlan(1, 2)
	conditions := newIdleConditions()
	conditions.IsDelayed = func(_ *api.Plan, id api.ShardID) bool { return id == 1 }
	require.Equal(t, []int{1}, f.SelectMoves(f.now, conditions).Indexes)
	require.Equal(t, []int{0, 1}, f.startMoves())
}

func TestFailedMoveIsRetriedABoundedNumberOfTimes(t *testing.T) {
	f := newFormedFixture(t, 2)
	plan := f.startPlan(1)
	for range maxMoveAttempts {
		require.Equal(t, api.PlanRunning, plan.State)
		require.Len(t, f.startMoves(), 1)
		f.finishAll(api.MigrationFailed)
		require.Empty(t, f.startMoves())
		f.now = f.now.Add(time.Minute)
	}
	require.Equal(t, api.PlanFailed, plan.State)
	require.Contains(t, plan.Message, "reason")
}

func TestCancelledPlanRecordsAMoveThatWonTheRace(t *testing.T) {
	f := newFormedFixture(t, 2)
	plan := f.startPlan(1, 1, 1)
	f.startMoves()
	f.commit(SetPlanState{State: api.PlanCancelled})
	require.True(t, f.ActiveMigrations[0].IsCancelRequested)
	f.finish(uint64(plan.Moves[0].Migration), api.MigrationSucceeded)
	f.finishAll(api.MigrationCancelled)
	for index, expected := range []api.PlanState{api.PlanCompleted, api.PlanCancelled, api.PlanCancelled} {
		require.Equal(t, expected, plan.Moves[index].State)
	}
	require.Equal(t, api.PlanCancelled, plan.State)
}

func TestMoveIsSkippedAfterItsSlotsHaveLeft(t *testing.T) {
	f := newFormedFixture(t, 3)
	plan := f.startPlan(1)
	f.commit(newAdmit(0, 0, 2))
	require.Empty(t, f.startMoves())
	f.finishAll(api.MigrationSucceeded)
	f.startMoves()
	require.Equal(t, api.PlanSkipped, plan.Moves[0].State)
	require.Equal(t, api.PlanCompleted, plan.State)
}

func TestDrainingShardAcceptsNoSlots(t *testing.T) {
	f := newFormedFixture(t, 2)
	f.requireRefusal(StartPlan{Drain: []api.ShardID{0, 1}}, "no shard would remain")
	f.commit(StartPlan{Drain: []api.ShardID{1}})
	f.requireRefusal(newAdmit(0, 0, 1), "draining")
	f.commit(UndrainShard{Shard: 1})
	f.commit(newAdmit(0, 0, 1))
	f.requireRefusal(StartPlan{Drain: []api.ShardID{1}}, "involves a shard to drain")
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	f := newFixture(t, 1)
	for expectedMessage, edit := range map[string]func(*api.Settings){
		"not a period":         func(s *api.Settings) { s.Window = "25:00-01:00" },
		"not one of":           func(s *api.Settings) { s.WindowMetric = "keys" },
		"is below":             func(s *api.Settings) { s.EventThreshold = 1 },
		"must be positive":     func(s *api.Settings) { s.MovesPerShard = 0 },
		"must not be negative": func(s *api.Settings) { s.RepairDelay = -1 },
	} {
		settings := f.Settings
		edit(&settings)
		f.requireRefusal(UpdateSettings(settings), expectedMessage)
	}
}

func TestPlanFailsAfterItsDestinationWasRemoved(t *testing.T) {
	for requiresDestination, expected := range map[bool]api.PlanState{true: api.PlanFailed, false: api.PlanCompleted} {
		f := newFormedFixture(t, 2)
		f.finish(f.commit(newAdmit(slot.Count/2, slot.Count-1, 0))[0], api.MigrationSucceeded)
		plan := f.startPlan(1)
		f.commit(RemoveShard{Shard: 1})
		f.commit(StartMoves{PlanID: plan.ID, Indexes: []int{0}, RequiresDestination: requiresDestination})
		require.Equal(t, expected, plan.State)
	}
}
