package migrator

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

type slotKVDriver struct {
	Config
	shardIDs [2]api.ShardID
	// requestID stays the same until a start succeeds, so that a retry admits no second migration.
	requestID  string
	migrations []api.Migration
}

func newSlotKVDriver(ctx context.Context, config Config, ends [2]*admin.Shard) (driver, error) {
	status, err := config.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	d := &slotKVDriver{Config: config, requestID: rand.Text()}
	for endIndex, end := range ends {
		index := slices.IndexFunc(status.Shards, func(shard api.ShardStatus) bool {
			return slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool { return node.ClientAddress == end.Primary })
		})
		if index < 0 {
			return nil, fmt.Errorf("the controller lists node %s in no shard", end.Primary)
		}
		d.shardIDs[endIndex] = status.Shards[index].ID
	}
	return d, nil
}

func (d *slotKVDriver) startMigration(ctx context.Context, _, to int) (err error) {
	d.migrations, err = admin.CallController(ctx, d.Client, api.AdmitMigrations, api.AdmitRequest{
		RequestID:    d.requestID,
		Moves:        []api.Move{{Slots: d.Slots, Destination: d.shardIDs[to]}},
		OnDivergence: d.Policy,
	})
	if err != nil {
		return err
	}
	d.requestID = rand.Text()
	if len(d.migrations) != 1 {
		return fmt.Errorf("the controller admitted %d migrations, expected 1", len(d.migrations))
	}
	return nil
}

func (d *slotKVDriver) cancelMigration(ctx context.Context, _, _ int) bool {
	_, err := d.Client.CancelMigration(ctx, d.migrations[0].ID)
	return err == nil
}

func (d *slotKVDriver) waitForMigration(ctx context.Context, _, _ int) (Result, error) {
	final, err := d.Client.WaitForMigrations(ctx, d.migrations, nil)
	return Result{
		IsMoved: final[0].State == api.MigrationSucceeded,
		Message: fmt.Sprintf("migration %d: %s %s", final[0].ID, final[0].State, final[0].Message),
		Pause:   time.Duration(final[0].Progress.PauseMicros) * time.Microsecond,
	}, err
}
