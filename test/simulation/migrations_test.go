package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The slots that hold data. Each shard starts with one range of slots.
var (
	movingSlots = []slot.ID{slot.Count/2 - 1, slot.Count / 2}
	dataSlots   = []slot.ID{movingSlots[0], movingSlots[1], 1, slot.Count - 1}
)

// getFixedOwner returns the shard of a data slot that never moves.
func (s *settings) getFixedOwner(id slot.ID) (owner api.ShardID, isFixed bool) {
	if id == slot.Count-1 {
		return api.ShardID(s.shardCount - 1), true
	}
	return 0, id == 1
}

const preparedShare = 0.15

// migrator moves slots back and forth, and prepares or cancels some of the moves.
type migrator struct {
	*cluster
	// results holds each terminal state that the controllers have reported.
	results map[api.Epoch]api.MigrationState
	// released holds the prepared migrations whose release has been sent.
	released             map[api.Epoch]bool
	isStopped, isRunning bool
}

func (m *migrator) runMigrations() {
	for m.isRunning = true; !m.isStopped; time.Sleep(simulator.ChooseDuration(10*time.Millisecond, 2*time.Second)) {
		m.runMigration(simulator.Choose(movingSlots...), api.ShardID(rand.IntN(m.shardCount)), simulator.WithProbability(m.cancelShare))
	}
	m.isRunning = false
}

// runMigration ignores errors: a fault, another migration or the current owner explains each.
func (m *migrator) runMigration(slotID slot.ID, destination api.ShardID, isCancelled bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	slots := slot.NewSet(movingSlots...)
	if slots.Contains(slotID) && simulator.WithProbability(0.7) {
		slots = slot.NewSet(slotID)
	}
	start := m.admin.StartMigrations
	if simulator.WithProbability(preparedShare) {
		start = m.prepareMigrations
	}
	migrations, err := start(ctx, slots, destination, api.PolicyThrottle)
	if err != nil || len(migrations) == 0 {
		migrations, err = start(ctx, slots, m.chooseOtherShard(destination), api.PolicyThrottle)
	}
	if err != nil || len(migrations) == 0 {
		return
	}
	id := migrations[0].ID
	m.Logf("migration %d of slots %v to shard %d", id, migrations[0].Slots, migrations[0].Destination)
	if isCancelled {
		time.Sleep(simulator.ChooseDuration(m.minCancelDelay, m.maxCancelDelay))
		if cancelled, err := m.admin.CancelMigration(ctx, id); err == nil {
			if cancelled.State == api.MigrationSucceeded {
				m.fail("the cancel of migration %d succeeded, but its state is %s", id, cancelled.State)
			}
			m.recordResults([]api.Migration{cancelled})
		}
	}
	if migrations, err = m.admin.WaitForMigrations(ctx, migrations, m.recordResults); err == nil && migrations[0].State == api.MigrationPrepared {
		m.releaseMigration(ctx, migrations[0].ID)
	}
}

// prepareMigrations sets a timeout that ends the migrations which a fault has kept from their release.
func (m *migrator) prepareMigrations(ctx context.Context, slots slot.Set, destination api.ShardID, policy api.DivergencePolicy) ([]api.Migration, error) {
	return m.admin.PrepareMigrations(ctx, slots, destination, policy, simulator.ChooseDuration(200*time.Millisecond, 3*time.Second))
}

func (m *migrator) releaseMigration(ctx context.Context, id api.Epoch) {
	time.Sleep(simulator.ChooseDuration(time.Millisecond, 300*time.Millisecond))
	m.released[id] = true
	if migrations, err := m.admin.ReleaseMigrations(ctx, id); err == nil {
		_, _ = m.admin.WaitForMigrations(ctx, migrations, m.recordResults)
	}
}

// recordResults fails the schedule if a migration is reported both as complete and as rolled back, or completes without its release.
func (m *migrator) recordResults(migrations []api.Migration) {
	for _, migration := range migrations {
		if migration.IsActive() {
			continue
		}
		if earlier, isKnown := m.results[migration.ID]; isKnown && (earlier == api.MigrationSucceeded) != (migration.State == api.MigrationSucceeded) {
			m.fail("migration %d has ended as %s and as %s", migration.ID, earlier, migration.State)
		}
		if migration.IsPrepared() && migration.State == api.MigrationSucceeded {
			if m.recordEvent("migration: released"); !m.released[migration.ID] {
				m.fail("prepared migration %d has succeeded without its release", migration.ID)
			}
		}
		m.results[migration.ID] = migration.State
		m.recordEvent(fmt.Sprint("migration: ", migration.State))
	}
}
