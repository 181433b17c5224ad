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

const (
	catalogPollInterval = 100 * time.Millisecond
	// catalogSyncTimeout lets every reachable shard report a revision that the controllers have lost.
	catalogSyncTimeout = 3 * time.Second
)

// SyncCatalog returns the catalog, and the shards that may lack it.
func (c *Client) SyncCatalog(ctx context.Context) (api.CatalogStatus, error) {
	return c.waitForCatalog(ctx, catalogSyncTimeout)
}

// waitForCatalog returns the status once every shard has confirmed it, or after timeout.
func (c *Client) waitForCatalog(ctx context.Context, timeout time.Duration) (api.CatalogStatus, error) {
	for deadline := time.Now().Add(timeout); ; {
		status, err := CallController(ctx, c, api.SyncCatalog, api.Empty{})
		if err != nil || len(status.UnconfirmedShards) == 0 || time.Now().After(deadline) {
			return status, err
		}
		if err := clock.Sleep(ctx, catalogPollInterval); err != nil {
			return status, err
		}
	}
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
	_, err = CallController(ctx, c, api.ChangeCatalog, change)
	if err != nil {
		return api.CatalogStatus{}, err
	}
	status, err := c.waitForCatalog(ctx, confirmationTimeout)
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
