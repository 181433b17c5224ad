package protocol

import (
	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// GetCatalog returns the shard's catalog. It covers the one that each owned slot had on its previous owner.
func (s *State) GetCatalog() catalog.Catalog { return s.catalog }

// mergeCatalog ignores an entry that a replica of an earlier release may apply without its catalog.
func (s *State) mergeCatalog(entry *Entry) {
	if entry.ClusterVersion.Supports(clusterversion.Catalog) && !s.catalog.Covers(entry.Catalog) {
		s.catalog = s.catalog.Merge(entry.Catalog)
		s.store.PutRecord(catalogKey, encodeJSON(s.catalog))
	}
}
