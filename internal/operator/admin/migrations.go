package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
	// maxStatusOutage bounds how long WaitForMigrations tolerates an unreachable controller.
	maxStatusOutage = time.Minute
)

// StartMigrations moves slots to destination, as one migration for each source shard.
func (c *Client) StartMigrations(
	ctx context.Context, slots slot.Set, destination api.ShardID, policy api.DivergencePolicy,
) ([]api.Migration, error) {
	return CallController(ctx, c, api.AdmitMigrations, api.AdmitRequest{
		RequestID:    rand.Text(),
		Moves:        []api.Move{{Slots: slots, Destination: destination}},
		OnDivergence: policy,
	})
}

// ListMigrations returns the migrations with the given IDs, or all without any.
func (c *Client) ListMigrations(ctx context.Context, ids ...api.Epoch) ([]api.Migration, error) {
	return CallController(ctx, c, api.ListMigrations, api.ListMigrationsRequest{IDs: ids})
}

// CancelMigration returns no error only if the migration has been rolled back.
func (c *Client) CancelMigration(ctx context.Context, id api.Epoch) (api.Migration, error) {
	return CallController(ctx, c, api.CancelMigration, api.CancelRequest{ID: id})
}

// WaitForMigrations polls until every migration is terminal, and returns their
// final status. observe, if not nil, receives each status that was read.
func (c *Client) WaitForMigrations(
	ctx context.Context, migrations []api.Migration, observe func([]api.Migration),
) ([]api.Migration, error) {
	var ids []api.Epoch
	for _, migration := range migrations {
		ids = append(ids, migration.ID)
	}
	for lastReadAt := time.Now(); slices.ContainsFunc(migrations, api.Migration.IsActive); {
		if err := clock.Sleep(ctx, minPollInterval); err != nil {
			return migrations, err
		}
		current, err := CallController(ctx, c, api.ListMigrations, api.ListMigrationsRequest{IDs: ids, WaitTimeout: maxPollInterval})
		if err == nil && len(current) != len(ids) {
			err = fmt.Errorf("the controller lists %d of them", len(current))
		}
		if err != nil {
			if time.Since(lastReadAt) > maxStatusOutage {
				return migrations, fmt.Errorf("read the status of migrations %v: %w", ids, err)
			}
			continue
		}
		migrations, lastReadAt = current, time.Now()
		if observe != nil {
			observe(migrations)
		}
	}
	return migrations, nil
}
