package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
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

// PrepareMigrations is StartMigrations for migrations that cut over only at ReleaseMigrations, and roll back after timeout.
func (c *Client) PrepareMigrations(
	ctx context.Context, slots slot.Set, destination api.ShardID, policy api.DivergencePolicy, timeout time.Duration,
) ([]api.Migration, error) {
	return CallController(ctx, c, api.PrepareMigrations, api.AdmitRequest{
		RequestID: rand.Text(), Moves: []api.Move{{Slots: slots, Destination: destination}}, OnDivergence: policy, PrepareTimeout: timeout,
	})
}

// ReleaseMigrations lets prepared migrations cut over.
func (c *Client) ReleaseMigrations(ctx context.Context, ids ...api.Epoch) ([]api.Migration, error) {
	return CallController(ctx, c, api.ReleaseMigrations, api.MigrationReleaseRequest{IDs: ids})
}

// ListMigrations returns the migrations with the given IDs, or all without any.
func (c *Client) ListMigrations(ctx context.Context, ids ...api.Epoch) ([]api.Migration, error) {
	return CallController(ctx, c, api.ListMigrations, api.ListMigrationsRequest{IDs: ids})
}

// CancelMigration returns no error only if the migration has been rolled back.
func (c *Client) CancelMigration(ctx context.Context, id api.Epoch) (api.Migration, error) {
	return CallController(ctx, c, api.CancelMigration, api.CancelRequest{ID: id})
}

// WaitForMigrations polls until every migration is terminal or prepared, and returns their
// last status. observe, if not nil, receives each status that was read.
func (c *Client) WaitForMigrations(
	ctx context.Context, migrations []api.Migration, observe func([]api.Migration),
) ([]api.Migration, error) {
	if !slices.ContainsFunc(migrations, api.Migration.IsRunning) {
		return migrations, nil
	}
	read := func(ctx context.Context, c *Client) ([]api.Migration, error) {
		return c.RefreshMigrations(ctx, migrations, maxPollInterval)
	}
	return pollController(ctx, c, minPollInterval, migrations, read, observe, func(current []api.Migration) bool {
		return !slices.ContainsFunc(current, api.Migration.IsRunning)
	})
}

// RefreshMigrations returns the current status of migrations. The controller waits up to waitTimeout for their end.
func (c *Client) RefreshMigrations(ctx context.Context, migrations []api.Migration, waitTimeout time.Duration) ([]api.Migration, error) {
	request := api.ListMigrationsRequest{WaitTimeout: waitTimeout}
	for _, migration := range migrations {
		request.IDs = append(request.IDs, migration.ID)
	}
	current, err := CallController(ctx, c, api.ListMigrations, request)
	if err == nil && len(current) != len(migrations) {
		err = fmt.Errorf("the controller lists %d of migrations %v", len(current), request.IDs)
	}
	return current, err
}
