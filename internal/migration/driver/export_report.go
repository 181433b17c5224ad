package driver

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
)

// reportTimeout bounds a report of progress, and spaces the attempts to report an outcome.
const reportTimeout = time.Second

func (x *export) Report(status api.Migration) {
	if status.State.IsTerminal() {
		go x.reportOutcome(status)
		return
	}
	x.lastStatus.Store(&status)
	if x.isReporting.CompareAndSwap(false, true) {
		go func() {
			defer x.isReporting.Store(false)
			ctx, cancel := context.WithTimeout(x.lifetime, reportTimeout)
			defer cancel()
			// The next report replaces a lost one.
			_, _ = api.ReportMigration.CallLeader(ctx, x.driver.config.Controllers, status)
		}()
	}
}

func (x *export) reportOutcome(status api.Migration) {
	x.logger.Info("export ended", "state", status.State, "message", status.Message, "pause_micros", status.Progress.PauseMicros,
		"snapshot_bytes", status.Progress.SnapshotBytes, "change_bytes", status.Progress.ChangeBytes)
	failpoint.RunHook(StepReport, string(protocol.KindPurge))
	for {
		_, err := api.ReportMigration.CallLeader(x.lifetime, x.driver.config.Controllers, status)
		if err == nil {
			x.runEvent(x.lifetime, (*protocol.Exporter).HandleReported)
			return
		}
		if clock.Sleep(x.lifetime, reportTimeout) != nil {
			return
		}
		x.logger.Warn("the controller refused the outcome", "error", err)
	}
}

// watchDestination ends an export whose destination is removed before it has acknowledged the outcome to
// this leader. It returns when the export ends.
func (x *export) watchDestination() {
	for clock.Sleep(x.lifetime, reportTimeout) == nil {
		if _, isKnown := x.driver.config.View.GetShard(x.spec.Destination); isKnown {
			continue
		}
		// The view may also lack a shard because it is older than the shard.
		cluster, err := api.GetClusterStatus.CallLeader(x.lifetime, x.driver.config.Controllers, api.Empty{})
		if err == nil && !slices.ContainsFunc(cluster.Shards, func(shard api.ShardStatus) bool { return shard.ID == x.spec.Destination }) {
			x.runEvent(x.lifetime, (*protocol.Exporter).HandleDestinationRemoved)
			if x.hasLaterOwners() {
				x.runEvent(x.lifetime, (*protocol.Exporter).HandleLaterOwner)
			}
		}
	}
}

// hasLaterOwners reports whether the view shows every slot with an owner that a later migration has made.
func (x *export) hasLaterOwners() bool {
	for id := range x.spec.Slots.All() {
		if owner, _ := x.driver.config.View.GetOwner(id); owner.Epoch <= x.spec.ID {
			return false
		}
	}
	return true
}
