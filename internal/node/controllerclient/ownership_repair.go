package controllerclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const ownershipRepairRetryDelay = 100 * time.Millisecond

// repairOwnership makes the leader of a shard that has had a forced recovery own the slots that the map assigns to it.
func (a *agent) repairOwnership(ctx context.Context) error {
	var loggedError string
	for ctx.Err() == nil {
		changed := a.config.View.GetChangeSignal()
		var retry <-chan time.Time
		if status := a.getReplicaStatus(); status.IsRecovered && status.Role == replica.RoleLeader {
			if err := a.useLeader(func(shard *openShard) error { return a.commitLostChanges(ctx, shard) }); err != nil {
				if retry = time.After(ownershipRepairRetryDelay); err.Error() != loggedError {
					loggedError = err.Error()
					a.config.Logger.Info("cannot yet check the slots of the recovered shard", "error", err)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
	return nil
}

// commitLostChanges gives up slots on the evidence of any map. It takes slots only if the map is current and the other
// shards agree, because the lost log may hold a handoff that the controllers have not heard of.
func (a *agent) commitLostChanges(ctx context.Context, shard *openShard) error {
	isMapCurrent := a.newestVersion.Load() > 0 && a.isMapCurrent()
	owners := a.config.View.Export().Slots
	commit := func(slots slot.Set, message string) error {
		if slots.IsEmpty() {
			return nil
		}
		err := shard.GetOwnership().RepairOwnership(ctx, restrictOwners(owners, slots))
		if err == nil {
			a.config.Logger.Warn(message, "slots", slots.String())
			a.requestReport()
		}
		return err
	}
	imported, exported := shard.GetOwnership().FindLostChanges(owners)
	if err := commit(exported, "gave up slots whose export a forced recovery has lost"); err != nil || imported.IsEmpty() {
		return err
	}
	if !isMapCurrent {
		return errMapOutdated
	}
	claimed, err := a.findClaimedSlots(ctx, shard.assignment.Shard, owners)
	if err == nil {
		err = commit(imported.Subtract(claimed), "took over slots whose data a forced recovery has lost; restore them from a backup")
	}
	if err == nil && claimed.Overlaps(imported) {
		err = fmt.Errorf("other shards hold or move slots %s", claimed.Intersect(imported))
	}
	return err
}

// restrictOwners returns the parts of owners within slots.
func restrictOwners(owners []api.Ownership, slots slot.Set) (restricted []api.Ownership) {
	for _, owner := range owners {
		for _, owner.Range = range slots.Intersect(slot.NewRangeSet(owner.First, owner.Last)).ListRanges() {
			restricted = append(restricted, owner)
		}
	}
	return restricted
}

// findClaimedSlots returns the slots that shards other than ownShard own, are moving, or have moved after their epoch in owners.
func (a *agent) findClaimedSlots(ctx context.Context, ownShard api.ShardID, owners []api.Ownership) (claimed slot.Set, _ error) {
	for _, id := range slices.DeleteFunc(a.config.View.ListShardIDs(), func(id api.ShardID) bool { return id == ownShard }) {
		report, err := a.fetchOwnershipReport(ctx, id)
		if err != nil {
			return claimed, err
		}
		a.config.View.ObserveRanges(report.Slots)
		for _, owner := range report.Slots {
			claimed.AddRange(owner.Range)
		}
		for _, migration := range report.Migrations {
			for _, owner := range owners {
				if migration.IsActive() || migration.State == api.MigrationSucceeded && migration.ID > owner.Epoch {
					claimed = claimed.Union(migration.Slots.Intersect(slot.NewRangeSet(owner.First, owner.Last)))
				}
			}
		}
	}
	return claimed, nil
}

func (a *agent) fetchOwnershipReport(ctx context.Context, id api.ShardID) (*api.OwnershipReport, error) {
	shard, _ := a.config.View.GetShard(id)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	report, err := api.GetNodeReport.Call(ctx, a.config.Endpoint, shard.Leader, api.NodeReportRequest{MapVersion: a.config.View.GetVersion()})
	if err != nil || report.Leadership == nil || report.Replica.Shard != id {
		return nil, fmt.Errorf("the leader of shard %d does not answer", id)
	}
	return report.Leadership, nil
}
