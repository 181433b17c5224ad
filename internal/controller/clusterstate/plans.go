package clusterstate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxPlanCount bounds the history of plans.
	maxPlanCount = 16
	// maxMoveAttempts is the number of failed migrations after which a move fails.
	maxMoveAttempts = 4
	// firstRetryDelay doubles with each failed attempt.
	firstRetryDelay = 2 * time.Second
)

// FindPlan returns the plan with the given ID, or the newest one for an ID of 0.
func (s *State) FindPlan(id uint64) (*api.Plan, error) {
	for _, plan := range slices.Backward(s.Plans) {
		if id == 0 || plan.ID == id {
			return plan, nil
		}
	}
	if id == 0 {
		return nil, Refusef("no plan has been started")
	}
	return nil, Refusef("plan %d %s %d plans", id, api.UnknownPlanText, maxPlanCount)
}

// GetActivePlan returns the plan that is running or paused, or nil.
func (s *State) GetActivePlan() *api.Plan {
	if plan, err := s.FindPlan(0); err == nil && plan.State.IsActive() {
		return plan
	}
	return nil
}

// CheckPlanStart returns the reason why no plan that drains the given shards can start.
func (s *State) CheckPlanStart(drain []api.ShardID) error {
	if !s.IsFormed() {
		return errNotFormed
	}
	if plan := s.GetActivePlan(); plan != nil {
		return Refusef("plan %d is %s; wait for it or cancel it", plan.ID, plan.State)
	}
	for _, id := range drain {
		if _, err := s.FindShard(id); err != nil {
			return err
		}
	}
	for _, migration := range s.ActiveMigrations {
		if slices.Contains(drain, migration.Source) || slices.Contains(drain, migration.Destination) {
			return Refusef("migration %d involves a shard to drain; wait for it or cancel it", migration.ID)
		}
	}
	if !slices.ContainsFunc(s.ListShards(), func(shard *Shard) bool { return !shard.IsDraining && !slices.Contains(drain, shard.ID) }) {
		return Refusef("no shard would remain to receive the slots")
	}
	return nil
}

// CheckDrainCoverage refuses a plan that would leave slots on a shard in drain.
func (s *State) CheckDrainCoverage(plan *api.Plan, drain []api.ShardID) error {
	var movingSlots slot.Set
	for index := range plan.Moves {
		movingSlots = movingSlots.Union(plan.Moves[index].Slots)
	}
	for _, shard := range drain {
		remainingCount := 0
		for id, owner := range s.Slots {
			if owner.Shard == shard && !movingSlots.Contains(slot.ID(id)) {
				remainingCount++
			}
		}
		if remainingCount > 0 {
			return Refusef("shard %d cannot be drained: %d of its slots have no destination: %s", shard, remainingCount, cmp.Or(plan.Message, "no other shard can take them"))
		}
	}
	return nil
}

// StartPlan makes Plan the active plan, and marks the shards in Drain as draining.
type StartPlan struct {
	Plan  api.Plan      `json:"plan"`
	Drain []api.ShardID `json:"drain,omitempty"`
}

func (c StartPlan) apply(s *State, now time.Time) ([]uint64, error) {
	if err := s.CheckPlanStart(c.Drain); err != nil {
		return nil, err
	}
	for _, id := range c.Drain {
		s.Shards[id].IsDraining = true
	}
	plan := &c.Plan
	plan.ID, plan.State, plan.CreatedAt = 1, api.PlanRunning, now
	if previous, err := s.FindPlan(0); err == nil {
		plan.ID = previous.ID + 1
	}
	s.Plans = keepLast(append(s.Plans, plan), maxPlanCount)
	s.recordEvent(api.EventPlan, c.Drain, "plan %d (%s) started: %d migrations of %s take the imbalance by %s from %.2f to %.2f",
		plan.ID, plan.Origin, len(plan.Moves), humanize.Bytes(uint64(plan.TotalBytes)), plan.Metric, plan.Before.Imbalance, plan.After.Imbalance)
	s.adoptMigrations(plan)
	s.settlePlan(plan, now)
	return []uint64{plan.ID}, nil
}

// SetPlanState pauses, resumes or cancels a plan.
type SetPlanState struct {
	ID      uint64        `json:"id"`
	State   api.PlanState `json:"state"`
	Message string        `json:"message,omitempty"`
}

func (c SetPlanState) apply(s *State, now time.Time) ([]uint64, error) {
	plan, err := s.FindPlan(c.ID)
	if err != nil {
		return nil, err
	}
	if plan.State == c.State {
		return []uint64{plan.ID}, nil
	}
	if !plan.State.IsActive() {
		return nil, Refusef("plan %d has already ended as %s", plan.ID, plan.State)
	}
	plan.State, plan.UpdatedAt = c.State, now
	if c.State == api.PlanCancelled {
		plan.Message = c.Message
		for index := range plan.Moves {
			switch move := &plan.Moves[index]; move.State {
			case api.PlanPending:
				move.State = api.PlanCancelled
			case api.PlanRunning:
				s.FindActiveMigration(move.Migration).IsCancelRequested = true
			}
		}
	}
	s.recordPlanState(plan)
	return []uint64{plan.ID}, nil
}

// StartMoves admits moves of a running plan. The map may have changed since planning, so a move
// keeps only the slots that its source still owns.
type StartMoves struct {
	PlanID  uint64 `json:"plan_id"`
	Indexes []int  `json:"indexes"`
	// RequiresDestination fails a move whose destination was removed, instead of skipping it. It needs
	// clusterversion.Release040.
	RequiresDestination bool `json:"requires_destination,omitempty"`
}

func (c StartMoves) apply(s *State, now time.Time) ([]uint64, error) {
	plan := s.GetActivePlan()
	if plan == nil || plan.ID != c.PlanID || plan.State != api.PlanRunning {
		return nil, nil
	}
	migratingSlots := s.ListMigratingSlots()
	for _, index := range c.Indexes {
		move := &plan.Moves[index]
		if move.State != api.PlanPending || move.Slots.Overlaps(migratingSlots) || len(s.ActiveMigrations) >= maxActiveMigrationCount {
			continue
		}
		var slots slot.Set
		for id := range move.Slots.All() {
			if s.Slots[id].Shard == move.Source {
				slots.Add(id)
			}
		}
		if destination := s.Shards[move.Destination]; destination == nil || destination.IsDraining || slots.IsEmpty() {
			if move.State = api.PlanSkipped; c.RequiresDestination && !slots.IsEmpty() {
				move.State, plan.Message = api.PlanFailed, fmt.Sprintf("slots %s cannot move: shard %d no longer accepts slots", slots, move.Destination)
			}
			continue
		}
		move.Migration = s.createMigration(api.MigrationSpec{Slots: slots, Source: move.Source, Destination: move.Destination, IsUrgent: plan.IsUrgent, PreparedUntil: plan.PreparedUntil}, now)
		move.State = api.PlanRunning
		move.AttemptCount++
		migratingSlots = migratingSlots.Union(slots)
	}
	s.settlePlan(plan, now)
	return nil, nil
}

// LiveConditions answer what the replicated state does not hold.
type LiveConditions struct {
	HasLeader, IsOverloaded func(api.ShardID) bool
	// IsDelayed reports whether a move of plan waits for a slow machine of destination.
	IsDelayed func(plan *api.Plan, destination api.ShardID) bool
	// IsCopying reports whether a migration will use its links for a while.
	IsCopying func(api.Epoch) bool
	// HasCurrentCopy reports whether a migration is in state api.MigrationPrepared.
	HasCurrentCopy func(api.Epoch) bool
}

// SelectMoves returns the moves of the running plan that can start within the concurrency limits.
// Migrations outside the plan count toward the limits too.
func (s *State) SelectMoves(now time.Time, conditions LiveConditions) (command StartMoves) {
	plan := s.GetActivePlan()
	if plan == nil || plan.State != api.PlanRunning {
		return command
	}
	command.PlanID = plan.ID
	shareCounts, machineCounts := map[api.ShardID]int{}, map[string]int{}
	reserve := func(source, destination api.ShardID) {
		shareCounts[source]++
		shareCounts[destination]++
		for _, machine := range s.ListMachines(source, destination) {
			machineCounts[machine]++
		}
	}
	// A prepared migration with a current copy uses little of its machines.
	preparedCounts := map[api.ShardID]int{}
	for _, migration := range s.ActiveMigrations {
		if migration.IsAwaitingRelease() && conditions.HasCurrentCopy(migration.ID) {
			preparedCounts[migration.Source]++
			preparedCounts[migration.Destination]++
		} else {
			reserve(migration.Source, migration.Destination)
		}
	}
	isShardBusy := func(id api.ShardID) bool {
		return shareCounts[id] >= s.Settings.MovesPerShard || shareCounts[id]+preparedCounts[id] >= MaxShardMigrationCount ||
			s.Shards[id] != nil && !conditions.HasLeader(id)
	}
	isMachineBusy := func(machine string) bool { return machineCounts[machine] >= s.Settings.MovesPerMachine }
	copyingBytes := map[api.ShardID]int64{}
	reserveLinks := func(move *api.PlannedMove) {
		copyingBytes[move.Source] += move.Bytes
		copyingBytes[move.Destination] += move.Bytes
	}
	for index := range plan.Moves {
		if move := &plan.Moves[index]; move.State == api.PlanRunning && conditions.IsCopying(move.Migration) {
			reserveLinks(move)
		}
	}
	migratingSlots := s.ListMigratingSlots()
	for index := range plan.Moves {
		move := &plan.Moves[index]
		if len(s.ActiveMigrations)+len(command.Indexes) >= maxActiveMigrationCount {
			break
		}
		if move.State != api.PlanPending || now.Before(move.RetryAt) || isShardBusy(move.Source) || isShardBusy(move.Destination) ||
			slices.ContainsFunc(s.ListMachines(move.Source, move.Destination), isMachineBusy) || move.Slots.Overlaps(migratingSlots) {
			continue
		}
		sharesLinks := rebalance.CanShareLink(move, max(copyingBytes[move.Source], copyingBytes[move.Destination]))
		if plan.IsUrgent && (!sharesLinks || conditions.IsOverloaded(move.Destination)) || conditions.IsDelayed(plan, move.Destination) {
			continue
		}
		reserve(move.Source, move.Destination)
		reserveLinks(move)
		command.Indexes = append(command.Indexes, index)
	}
	return command
}

// ListMachines returns the distinct machines of the replicas of the shards.
func (s *State) ListMachines(ids ...api.ShardID) (machines []string) {
	for _, id := range ids {
		if shard := s.Shards[id]; shard != nil {
			for _, address := range shard.Replicas {
				if machine := s.Nodes[address].GetMachine(); !slices.Contains(machines, machine) {
					machines = append(machines, machine)
				}
			}
		}
	}
	return machines
}

// finishMove updates the move, if any, that the migration belongs to.
func (s *State) finishMove(migration api.Migration) {
	for _, plan := range s.Plans {
		for index := range plan.Moves {
			move := &plan.Moves[index]
			if move.Migration != migration.ID {
				continue
			}
			switch {
			case migration.State == api.MigrationSucceeded:
				move.State = api.PlanCompleted
			case migration.State == api.MigrationCancelled || !plan.State.IsActive():
				move.State = api.PlanCancelled
			case move.AttemptCount < maxMoveAttempts && (plan.PreparedUntil.IsZero() || migration.UpdatedAt.Before(plan.PreparedUntil)):
				move.State, move.RetryAt = api.PlanPending, migration.UpdatedAt.Add(firstRetryDelay<<(move.AttemptCount-1))
			default:
				move.State = api.PlanFailed
				plan.Message = fmt.Sprintf("slots %s failed to move %d times: %s", move.Slots, move.AttemptCount, migration.Message)
			}
			s.settlePlan(plan, migration.UpdatedAt)
			return
		}
	}
}

// settlePlan ends an active plan that has no work left. It completes only if no move failed or was
// cancelled.
func (s *State) settlePlan(plan *api.Plan, now time.Time) {
	plan.UpdatedAt = now
	if !plan.State.IsActive() {
		return
	}
	outcome := api.PlanCompleted
	for index := range plan.Moves {
		switch state := plan.Moves[index].State; {
		case state.IsActive():
			return
		case state == api.PlanFailed || state == api.PlanCancelled && outcome != api.PlanFailed:
			outcome = state
		}
	}
	plan.State = outcome
	s.recordPlanState(plan)
}
