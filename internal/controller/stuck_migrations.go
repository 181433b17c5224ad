package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// stuckMigrationTimeout is the time without progress after which the status warns of a migration.
// It exceeds a failover of either shard and the replacement of a snapshot transfer.
const stuckMigrationTimeout = 5 * time.Second

// stuckHandoffTimeout replaces it after Handoff, from which no shard serves the slots.
const stuckHandoffTimeout = time.Second

// hasProgressed reports whether a migration has advanced between two reports. Cutover attempts
// alternate between two states, so those count as one.
func hasProgressed(previous, current api.Migration) bool {
	isStreaming := func(state api.MigrationState) bool {
		return state == api.MigrationReplicating || state == api.MigrationPaused
	}
	return current.State == api.MigrationPrepared || previous.State != current.State && (!isStreaming(previous.State) || !isStreaming(current.State)) ||
		previous.Progress.SnapshotBytes != current.Progress.SnapshotBytes || previous.Progress.ChangeBytes != current.Progress.ChangeBytes ||
		previous.Progress.StagedBytes != current.Progress.StagedBytes
}

// hasStuckHandoff reports whether a source has given up slots that its destination is not known to serve.
func (m *migrationCoordinator) hasStuckHandoff(state *clusterstate.State, now time.Time) bool {
	return slices.ContainsFunc(state.ActiveMigrations, func(migration *clusterstate.Migration) bool {
		d := m.drivers.get(migration.ID)
		return d.report.State == api.MigrationHandedOff && d.isStuck(now)
	})
}

func (d *driver) isStuck(now time.Time) bool {
	timeout := stuckMigrationTimeout
	if d.report.State == api.MigrationHandedOff {
		timeout = stuckHandoffTimeout
	}
	return !d.progressAt.IsZero() && now.Sub(d.progressAt) >= timeout
}

// addStuckMigrations adds a warning for each active migration without recent progress.
func (m *migrationCoordinator) addStuckMigrations(w *warningList, state *clusterstate.State, now time.Time) {
	for _, migration := range state.ActiveMigrations {
		d := m.drivers.get(migration.ID)
		if !d.isStuck(now) {
			continue
		}
		phase, cause := d.report.State, d.report.Message
		switch {
		case phase == "":
			phase, cause = api.MigrationConnecting, "the source has not answered"
		case now.Sub(d.reportedAt) >= stuckMigrationTimeout:
			cause = "the source does not answer"
		case phase == api.MigrationHandedOff:
			cause = "the destination has not confirmed that it serves the slots"
		case cause == "":
			cause = "no data reaches the destination"
		}
		w.addVarying(fmt.Sprint("migration ", migration.ID), "migration %d from shard %d to shard %d is stuck in state %s for %v: %s",
			migration.ID, migration.Source, migration.Destination, phase, now.Sub(d.progressAt).Truncate(time.Second), cause)
	}
}
