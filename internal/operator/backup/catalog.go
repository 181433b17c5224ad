package backup

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/catalog"
)

// restoreCatalog sets the sections that the cluster has never set, so that a new cluster protects the keys as the old
// one did. A restore never reverts a change of the catalog.
func (r *restorer) restoreCatalog(ctx context.Context) error {
	for name, revision := range r.manifest.Catalog.SelectBackedUpSections() {
		if err := r.client.CheckCatalogSupport(ctx); err != nil {
			return fmt.Errorf("restore the setting %s: %w", name, err)
		}
		status, err := r.client.SyncCatalog(ctx)
		if _, isSet := status.Catalog[name]; err == nil && !isSet {
			_, err = r.client.ChangeCatalog(ctx, catalog.Change{Section: name, Value: revision.Value}, r.StallTimeout)
		}
		if err != nil {
			return fmt.Errorf("restore the setting %s: %w", name, err)
		}
	}
	return nil
}
