package verify

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ownershipSample holds what the controller and each shard's leader said, at slightly different times.
type ownershipSample struct {
	shards []api.ShardStatus
	roles  []api.SlotRoles // parallel to shards
	// moving holds the slots of the controller's active migrations.
	moving slot.Set
}

// anomaly is a set of slots that break one rule.
type anomaly struct {
	slots       slot.Set
	description string
}

// checkOwnership reports the slots that break a rule in every sample. A cutover between two reads of
// one sample breaks a rule in that sample only.
func (v *verifier) checkOwnership(ctx context.Context) (problems []string) {
	suspects := slot.NewFullSet()
	v.retryUntilSettled(ctx, func() bool {
		problems = nil
		sample, err := v.sampleOwnership(ctx)
		if err != nil {
			problems = append(problems, fmt.Sprintf("ownership is unknown: %v", err))
			return admin.IsPermissionDenied(err)
		}
		var remaining slot.Set
		for _, found := range sample.findAnomalies() {
			if slots := found.slots.Intersect(suspects); !slots.IsEmpty() {
				remaining = remaining.Union(slots)
				problems = append(problems, fmt.Sprintf("slots %s %s", slots, found.description))
			}
		}
		suspects = remaining
		return suspects.IsEmpty()
	})
	return problems
}

func (v *verifier) sampleOwnership(ctx context.Context) (sample ownershipSample, err error) {
	status, err := v.client.GetStatus(ctx)
	if err != nil {
		return sample, err
	}
	migrations, err := v.client.ListMigrations(ctx)
	if err != nil {
		return sample, err
	}
	for _, migration := range migrations {
		if !migration.State.IsTerminal() {
			sample.moving = sample.moving.Union(migration.Slots)
		}
	}
	sample.shards, sample.roles = status.Shards, make([]api.SlotRoles, len(status.Shards))
	var group errgroup.Group
	group.SetLimit(maxConcurrentShards)
	for i, shard := range status.Shards {
		group.Go(func() (err error) {
			sample.roles[i], _, err = admin.CallShardLeader(ctx, v.client, shard, api.GetSlotRoles, shard.ID)
			return err
		})
	}
	err = group.Wait()
	return sample, err
}

func (s ownershipSample) findAnomalies() (anomalies []anomaly) {
	var owned, shared slot.Set
	for i, roles := range s.roles {
		shared = shared.Union(owned.Intersect(roles.Owned))
		owned = owned.Union(roles.Owned)
		id := s.shards[i].ID
		anomalies = append(anomalies,
			anomaly{roles.Owned.Subtract(s.shards[i].Slots), fmt.Sprintf("are owned by shard %d, but the slot map names another shard", id)},
			anomaly{roles.Importing.Subtract(s.moving), fmt.Sprintf("are imported by shard %d without an active migration", id)},
			anomaly{roles.HandedOff.Subtract(s.moving), fmt.Sprintf("are handed off but not purged by shard %d", id)},
		)
	}
	return append(anomalies,
		anomaly{shared, "have more than one owner"},
		anomaly{slot.NewFullSet().Subtract(owned), "have no owner"},
	)
}
