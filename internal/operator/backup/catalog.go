package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
)

// restoreKeyPatterns adds the backup's patterns, so that the cluster protects the keys as their old one did.
// The backup's own cluster keeps a later change of them. A dry run only checks the patterns.
func (r *restorer) restoreKeyPatterns(ctx context.Context) error {
	for _, section := range catalog.PatternSections {
		if err := r.restorePatternSection(ctx, section); err != nil {
			return fmt.Errorf("restore the patterns of --%s: %w", section.FlagName, err)
		}
	}
	return nil
}

func (r *restorer) restorePatternSection(ctx context.Context, section catalog.PatternSection) error {
	restored := section.DecodeValue(r.manifest.Catalog)
	if len(restored) == 0 {
		return nil
	}
	status, err := r.client.SyncCatalog(ctx)
	if err != nil {
		return err
	}
	current := section.DecodeValue(status.Catalog)
	patterns := catalog.KeyPatterns(slices.Compact(slices.Sorted(slices.Values(slices.Concat(current, restored)))))
	change := section.NewChange(status.Catalog, patterns)
	if len(patterns) == len(current) || change.PreviousVersion != 0 && r.manifest.ClusterID == r.status.Load().ClusterID {
		return nil
	} else if err := patterns.Validate(); err != nil {
		return fmt.Errorf("with those of the cluster, %w", err)
	} else if r.IsDryRun {
		return nil
	}
	_, err = r.client.ChangeCatalog(ctx, change, r.StallTimeout)
	return err
}
