package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const catalogPollInterval = 100 * time.Millisecond

// SyncCatalog returns the catalog, and the shards that may lack it.
func (c *Client) SyncCatalog(ctx context.Context) (api.CatalogStatus, error) {
	return CallController(ctx, c, api.SyncCatalog, api.Empty{})
}

// EditCatalog is ChangeCatalog for the result of edit on the current value of section.
func EditCatalog[V catalog.Value](
	ctx context.Context, c *Client, section catalog.Section[V], confirmationTimeout time.Duration, edit func(V) (V, error),
) (api.CatalogStatus, error) {
	status, err := c.SyncCatalog(ctx)
	if err != nil {
		return status, err
	}
	value, err := edit(section.DecodeValue(status.Catalog))
	if err != nil {
		return status, err
	}
	if err := value.Validate(); err != nil {
		return status, err
	}
	return c.ChangeCatalog(ctx, section.NewChange(status.Catalog, value), confirmationTimeout)
}

// ChangeCatalog commits change, and waits until every shard has it. After confirmationTimeout it fails, and names the
// other shards. The controllers keep sending the change to those.
func (c *Client) ChangeCatalog(ctx context.Context, change catalog.Change, confirmationTimeout time.Duration) (api.CatalogStatus, error) {
	storedValue, err := json.Marshal(change.Value)
	if err != nil {
		return api.CatalogStatus{}, err
	}
	deadline := time.Now().Add(confirmationTimeout)
	status, err := CallController(ctx, c, api.ChangeCatalog, change)
	for err == nil && len(status.UnconfirmedShards) > 0 && time.Now().Before(deadline) {
		if err := clock.Sleep(ctx, catalogPollInterval); err != nil {
			return status, err
		}
		status, err = c.SyncCatalog(ctx)
	}
	switch {
	case err != nil:
	case string(status.Catalog[change.Section].Value) != string(storedValue):
		err = fmt.Errorf("another change has replaced catalog section %q; repeat the command", change.Section)
	case len(status.UnconfirmedShards) > 0:
		err = fmt.Errorf("the change is saved, and reaches these shards once they answer:\n%w", CheckCatalogConfirmed(status))
	}
	return status, err
}

// CheckCatalogConfirmed returns an error with one line for each shard that may lack the catalog.
func CheckCatalogConfirmed(status api.CatalogStatus) error {
	var errs []error
	for _, id := range slices.Sorted(maps.Keys(status.UnconfirmedShards)) {
		errs = append(errs, fmt.Errorf("shard %d may not enforce the current settings: %s", id, status.UnconfirmedShards[id]))
	}
	return errors.Join(errs...)
}
