package chaos

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

const (
	// Each migration moves one group. Several run at once, so shards import and export together.
	slotGroupCount       = 12
	slotsPerGroup        = 8
	migratorCount        = 3
	cancelShare          = 0.2
	maxMigrationOffset   = 300 * time.Millisecond
	maxMigrationGap      = 300 * time.Millisecond
	historySlotsPerGroup = 2
)

// slotGroup is a range of slots, with the owner that the outcomes of its migrations imply.
type slotGroup struct {
	slots slot.Set
	owner api.ShardID
}

func findOwner(status api.ClusterStatus, slots slot.Set) (owner api.ShardID, isFound bool) {
	index := slices.IndexFunc(status.Shards, func(shard api.ShardStatus) bool { return shard.Slots.ContainsAll(slots) })
	if index < 0 {
		return 0, false
	}
	return status.Shards[index].ID, true
}

// listOwners returns the shards that the slot groups move among.
func listOwners(status api.ClusterStatus) []api.ShardStatus {
	owners := slices.DeleteFunc(slices.Clone(status.Shards), func(shard api.ShardStatus) bool {
		return shard.IsDraining || shard.SlotCount < slotsPerGroup
	})
	return owners[:min(len(owners), slotGroupCount)]
}

// chooseSlotGroups takes the groups from the start of each shard in turn.
func chooseSlotGroups(status api.ClusterStatus) (groups []*slotGroup, err error) {
	owners := listOwners(status)
	if len(owners) < 2 {
		return nil, fmt.Errorf("%d shards own slots, expected at least 2", len(owners))
	}
	for index := range slotGroupCount {
		shard, first := owners[index%len(owners)], index/len(owners)*slotsPerGroup
		if shard.SlotCount < first+slotsPerGroup {
			return nil, fmt.Errorf("shard %d owns %d slots, expected at least %d", shard.ID, shard.SlotCount, first+slotsPerGroup)
		}
		groups = append(groups, &slotGroup{slot.NewSet(slices.Collect(shard.Slots.All())[first : first+slotsPerGroup]...), shard.ID})
	}
	return groups, nil
}

// migrateUntilDone moves groups, which no other caller uses, to random shards.
func (r *run) migrateUntilDone(ctx context.Context, groups []*slotGroup) error {
	random, seeds := r.newRandom(), slices.Clone(r.session.Client.ListSeeds())
	random.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	client := admin.NewClient(seeds[0], seeds[1:]...)
	client.Credentials = r.session.Client.Credentials
	defer client.Close()
	for !r.isDone() {
		if err := r.migrateGroup(ctx, client, injector.PickRandom(random, groups), random); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, injector.PickDuration(random, 0, maxMigrationGap)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) migrateGroup(ctx context.Context, client *admin.Client, group *slotGroup, random *rand.Rand) error {
	others := slices.DeleteFunc(listOwners(*r.getStatus()), func(shard api.ShardStatus) bool { return shard.ID == group.owner })
	destination := injector.PickRandom(random, others).ID
	if r.config.IsWorstCase {
		defer r.probeLeaders(ctx, group, destination)()
	}
	request := api.AdmitRequest{RequestID: cryptorand.Text(), Moves: []api.Move{{Slots: group.slots, Destination: destination}}, Source: &group.owner}
	var migrations []api.Migration
	err := injector.RetryUntilRecovered(ctx, func(ctx context.Context) (err error) {
		migrations, err = admin.CallController(ctx, client, api.AdmitMigrations, request)
		return err
	})
	if err == nil && len(migrations) != 1 {
		err = fmt.Errorf("the controller admitted %d migrations, expected 1", len(migrations))
	}
	if err != nil {
		return fmt.Errorf("start moving slots %s from shard %d to %d: %w", group.slots, group.owner, destination, err)
	}
	startedAt, id, isCancelAcknowledged := time.Now(), migrations[0].ID, false
	defer r.injector.TrackMigration(migrations[0])()
	if random.Float64() < cancelShare && clock.Sleep(ctx, r.pickMigrationOffset(random)) == nil {
		cancelContext, cancel := context.WithTimeout(ctx, injector.CallTimeout)
		_, err := client.CancelMigration(cancelContext, id)
		cancel()
		isCancelAcknowledged = err == nil
	}
	waitContext, cancel := context.WithTimeout(ctx, injector.RecoveryTimeout)
	defer cancel()
	migrations, err = client.WaitForMigrations(waitContext, migrations, nil)
	final := migrations[0]
	description := strings.TrimSpace(fmt.Sprintf("%d: slots %s from shard %d to %d: %s %s", id, group.slots, group.owner, destination, final.State, final.Message))
	r.recordEvent("migration", description, startedAt)
	if err != nil {
		return fmt.Errorf("migration %s did not end: %w", description, err)
	}
	r.updateReport(func(report *Report) { report.Migrations[string(final.State)]++ })
	if final.State == api.MigrationSucceeded {
		if isCancelAcknowledged {
			return fmt.Errorf("the cancel was acknowledged for migration %s", description)
		}
		group.owner = destination
		r.lastMigrationNanos.Store(int64(min(time.Since(startedAt), maxMigrationOffset)))
	}
	return nil
}

// probeLeaders sends operations on group to both leaders of its migration. Ordinary clients reach only one at a time.
func (r *run) probeLeaders(ctx context.Context, group *slotGroup, destination api.ShardID) (stop func()) {
	var loops []func(context.Context)
	for _, shard := range []api.ShardID{group.owner, destination} {
		c := r.newClient(r.getStatus().Shards[shard].Leader)
		c.obeysSuspension = true
		loops = append(loops, func(ctx context.Context) {
			c.sendUntilCancelled(ctx, r.listHistorySlots(group.slots), randomActions, retryDelay/5)
		})
	}
	return startLoops(ctx, loops...)
}

// checkOwners requires that the controller's map agrees with the outcome of every migration.
func (r *run) checkOwners(ctx context.Context) error {
	return injector.RetryUntilRecovered(ctx, func(ctx context.Context) error {
		status, err := r.session.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, group := range r.groups {
			if owner, isFound := findOwner(status, group.slots); !isFound || owner != group.owner {
				return fmt.Errorf("slots %s are not all owned by shard %d, as their last migration reported", group.slots, group.owner)
			}
		}
		return nil
	})
}

// pickMigrationOffset returns a delay that falls into a random step of a migration that has just begun.
func (r *run) pickMigrationOffset(random *rand.Rand) time.Duration {
	return time.Duration(random.Float64() * float64(r.lastMigrationNanos.Load()))
}
