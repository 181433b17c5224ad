package controllerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	minRepairRetryDelay, maxRepairRetryDelay = 10 * time.Millisecond, time.Second
	reclaimPollInterval, reclaimTimeout      = 100 * time.Millisecond, time.Minute
)

// repairOwnership makes the leader of a shard that has had a forced recovery own the slots that the map assigns to it.
func (a *agent) repairOwnership(ctx context.Context) error {
	var loggedError string
	var surveyedTerm uint64
	for delay := minRepairRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRepairRetryDelay) {
		changed := a.config.View.GetChangeSignal()
		var retry <-chan time.Time
		if status := a.getReplicaStatus(); status.IsRecovered && status.Role == replica.RoleLeader {
			// The survey adds to the map any handoff that only its destination still knows of.
			if self := a.config.View.GetSelf(); self.Shard != nil && surveyedTerm != status.Term {
				if _, err := a.collectClaims(ctx, *self.Shard, nil, nil); err == nil {
					surveyedTerm = status.Term
				} else {
					retry = time.After(delay)
				}
			}
			if err := a.useLeader(func(shard *openShard) error { return a.commitLostChanges(ctx, shard) }); err != nil {
				if retry = time.After(delay); err.Error() != loggedError {
					loggedError = err.Error()
					a.config.Logger.Info("cannot yet check the slots of the recovered shard", "error", err)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
			delay = minRepairRetryDelay
		case <-retry:
		}
	}
	return nil
}

// commitLostChanges gives up the slots that another shard's leader owns. It takes slots only if the map is current and all
// other shards agree, because the lost log may hold a handoff that the controllers have not heard of.
func (a *agent) commitLostChanges(ctx context.Context, shard *openShard) error {
	isMapCurrent := a.newestVersion.Load() > 0 && a.isMapCurrent()
	owners := a.config.View.Export().Slots
	imported, exported := shard.GetOwnership().FindLostChanges(owners)
	if imported.IsEmpty() && exported.IsEmpty() {
		return nil
	}
	ownReport := shard.GetOwnership().BuildOwnershipReport()
	claims, surveyErr := a.collectClaims(ctx, shard.assignment.Shard, owners, ownReport.Slots)
	released, adopted := exported.Intersect(claims.confirmed), imported.Subtract(claims.claimed).Subtract(claims.awaitingHandoff)
	// Their owner in the map has lost the import too, so this shard has the only copy.
	orphaned := exported.Intersect(shard.GetOwnedSlots()).Subtract(claims.claimed).Subtract(released)
	for _, migration := range shard.GetOwnership().BuildOwnershipReport().Migrations {
		if migration.IsActive() {
			orphaned = orphaned.Subtract(migration.Slots)
		}
	}
	if surveyErr != nil || !isMapCurrent {
		adopted, orphaned = slot.Set{}, slot.Set{}
	}
	confirmed := released.Union(adopted)
	if !confirmed.IsEmpty() {
		if err := shard.GetOwnership().RepairOwnership(ctx, restrictOwners(owners, confirmed)); err != nil {
			return err
		}
		a.config.Logger.Warn("repeated changes of ownership that a forced recovery has lost; restore the empty slots from a backup",
			"empty_slots", adopted.String(), "released_slots", released.String())
		a.requestReport()
	}
	if err := a.reclaimSlots(ctx, shard, orphaned); err != nil {
		return err
	}
	if unconfirmed := imported.Union(exported).Subtract(confirmed).Subtract(orphaned); !unconfirmed.IsEmpty() {
		return errors.Join(fmt.Errorf("the controllers or other shards have not confirmed the owners of slots %s", unconfirmed), surveyErr)
	}
	return nil
}

// reclaimSlots uses an epoch that the controllers have not assigned, which makes them rebuild the map from the shards.
// It repeats that if a rebuild for another shard has reached the epoch first.
func (a *agent) reclaimSlots(ctx context.Context, shard *openShard, slots slot.Set) error {
	const epochMargin = 1_000_000 // It exceeds the migrations that they can admit before the next heartbeat.
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	for epoch := api.Epoch(0); !slots.IsEmpty(); {
		status, err := api.GetClusterStatus.CallLeader(ctx, a.controllers, api.Empty{})
		if err != nil {
			return err
		}
		for _, listed := range status.Shards {
			if listed.ID == shard.assignment.Shard && epoch != 0 {
				slots = slots.Intersect(shard.GetOwnedSlots()).Subtract(listed.Slots)
			}
		}
		if status.Epoch >= epoch && !slots.IsEmpty() {
			epoch = status.Epoch + epochMargin
			if err := shard.GetOwnership().ReclaimSlots(ctx, slots, epoch); err != nil {
				return err
			}
			a.config.Logger.Warn("kept slots whose migration both shards have lost", "slots", slots.String(), "epoch", epoch)
			a.requestReport()
		}
		sleepWithJitter(ctx, reclaimPollInterval)
	}
	return nil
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

// slotClaims is what the leaders of the other shards report.
type slotClaims struct {
	// confirmed slots are owned at their epoch in the map or a later one.
	confirmed slot.Set
	// claimed slots are owned, are leaving another shard, or have moved after their epoch in the map. A copy that is
	// older than that of the own shard counts only if the map names its shard, which then serves it.
	claimed slot.Set
	// awaitingHandoff slots are being imported from the own shard.
	awaitingHandoff slot.Set
}

func (c *slotClaims) addReport(report *api.OwnershipReport, owners, ownSlots *topology.SlotTable, ownShard api.ShardID) {
	for _, owned := range report.Slots {
		// A failed migration gives both shards' copies its epoch, so an equal one proves no handoff by itself.
		wasImported := owned.Epoch <= report.ForgottenEpoch || slices.ContainsFunc(report.Migrations, func(migration api.Migration) bool {
			return migration.ID == owned.Epoch && migration.State == api.MigrationSucceeded
		})
		for id := range slot.NewRangeSet(owned.First, owned.Last).All() {
			if owned.Epoch >= ownSlots[id].Epoch || owned.Shard == owners[id].Shard {
				c.claimed.Add(id)
			}
			if owned.Epoch >= owners[id].Epoch && (wasImported || owned.Epoch != ownSlots[id].Epoch) {
				c.confirmed.Add(id)
			}
		}
	}
	for _, migration := range report.Migrations {
		for id := range migration.Slots.All() {
			if migration.IsActive() && migration.Source == ownShard {
				c.awaitingHandoff.Add(id)
			} else if migration.IsActive() || migration.State == api.MigrationSucceeded && migration.ID > owners[id].Epoch {
				c.claimed.Add(id)
			}
		}
	}
}

// collectClaims returns the claims of the shards other than ownShard that answer, and an error if one does not.
func (a *agent) collectClaims(ctx context.Context, ownShard api.ShardID, owners, ownSlots []api.Ownership) (claims slotClaims, _ error) {
	ids := slices.DeleteFunc(a.config.View.ListShardIDs(), func(id api.ShardID) bool { return id == ownShard })
	reports, errs := make([]*api.OwnershipReport, len(ids)), make([]error, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() { reports[i], errs[i] = a.fetchOwnershipReport(ctx, id) })
	}
	calls.Wait()
	table, ownTable := new(topology.SlotTable), new(topology.SlotTable)
	for _, owner := range owners {
		table.Merge(owner)
		// Another node may have named a shard that is newer than the map, and that the survey has therefore omitted.
		if owner.Shard != ownShard && !slices.Contains(ids, owner.Shard) {
			claims.claimed.AddRange(owner.Range)
		}
	}
	for _, owned := range ownSlots {
		ownTable.Merge(owned)
	}
	for _, report := range reports {
		if report != nil {
			a.config.View.ObserveRanges(report.Slots)
			claims.addReport(report, table, ownTable, ownShard)
		}
	}
	return claims, errors.Join(errs...)
}

// fetchOwnershipReport asks all replicas, because the leader in the map may be outdated.
func (a *agent) fetchOwnershipReport(ctx context.Context, id api.ShardID) (*api.OwnershipReport, error) {
	shard, _ := a.config.View.GetShard(id)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reports := make(chan *api.OwnershipReport, len(shard.Replicas))
	for _, address := range shard.Replicas {
		go func() {
			report, err := api.GetNodeReport.Call(ctx, a.config.Endpoint, address, api.NodeReportRequest{MapVersion: a.config.View.GetVersion()})
			if err != nil || report.Leadership == nil || report.Replica.Shard != id {
				reports <- nil
				return
			}
			reports <- report.Leadership
		}()
	}
	for range shard.Replicas {
		if report := <-reports; report != nil {
			return report, nil
		}
	}
	return nil, fmt.Errorf("the leader of shard %d does not answer", id)
}
