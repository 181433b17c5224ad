package clusterstate

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// IsAwaitingRelease reports whether the migration is prepared, and nobody has asked for its cutover.
func (m *Migration) IsAwaitingRelease() bool { return m.IsPrepared() && !m.IsReleaseRequested }

// computePreparedUntil returns zero for a timeout of 0, which prepares nothing.
func computePreparedUntil(now time.Time, timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return now.Add(timeout)
}

// RequestRelease makes every leader of the controller ask the sources for the cutover of prepared migrations. It
// releases all of them or none. It needs clusterversion.PreparedMigrations.
type RequestRelease api.MigrationReleaseRequest

func (c RequestRelease) apply(s *State, _ time.Time) ([]uint64, error) {
	for _, id := range c.IDs {
		active, finished := s.FindActiveMigration(id), s.FindFinishedMigration(id)
		switch {
		case active == nil && finished == nil:
			return nil, Refusef("migration %d does not exist", id)
		case active == nil && finished.State != api.MigrationSucceeded:
			return nil, Refusef("migration %d was rolled back (%s): %s", id, finished.State, finished.Message)
		case active != nil && active.IsCancelRequested:
			return nil, Refusef("migration %d is being cancelled", id)
		}
	}
	for _, id := range c.IDs {
		s.releaseMigration(id)
	}
	return nil, nil
}

func (s *State) releaseMigration(id api.Epoch) {
	if migration := s.FindActiveMigration(id); migration != nil && migration.IsAwaitingRelease() {
		migration.IsReleaseRequested = true
		s.recordMigrationEvent(migration.MigrationSpec, "released")
	}
}

// ReleasePlan releases the migrations of a prepared plan, whose later ones are not prepared. It returns the
// plan's ID, and needs clusterversion.PreparedMigrations.
type ReleasePlan api.PlanSelector

func (c ReleasePlan) apply(s *State, now time.Time) ([]uint64, error) {
	plan, err := s.FindPlan(c.ID)
	if err != nil {
		return nil, err
	} else if !plan.State.IsActive() && plan.State != api.PlanCompleted {
		return nil, Refusef("plan %d is %s", plan.ID, plan.State)
	}
	if !plan.PreparedUntil.IsZero() {
		plan.PreparedUntil, plan.UpdatedAt = time.Time{}, now
		for index := range plan.Moves {
			s.releaseMigration(plan.Moves[index].Migration)
		}
	}
	return []uint64{plan.ID}, nil
}

// ListEarlyReliefs returns the migrations that the automatic mode has prepared for its next event plan.
func (s *State) ListEarlyReliefs() (specs []api.MigrationSpec) {
	plan := s.GetActivePlan()
	for _, m := range s.ActiveMigrations {
		if m.IsUrgent && m.IsAwaitingRelease() && !m.IsCancelRequested && (plan == nil || plan.PreparedUntil.IsZero()) {
			specs = append(specs, m.MigrationSpec)
		}
	}
	return specs
}

// adoptMigrations releases the prepared migrations with which a new plan starts. One that has ended meanwhile starts again.
func (s *State) adoptMigrations(plan *api.Plan) {
	for index := range plan.Moves {
		move := &plan.Moves[index]
		if migration := s.FindActiveMigration(move.Migration); migration != nil && !migration.IsCancelRequested {
			s.releaseMigration(move.Migration)
		} else if move.Migration != 0 {
			move.State, move.Migration = api.PlanPending, 0
		}
	}
}
