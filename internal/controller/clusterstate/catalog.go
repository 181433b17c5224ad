package clusterstate

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
)

// ChangeCatalog replaces one section of the catalog.
type ChangeCatalog catalog.Change

func (c ChangeCatalog) apply(s *State, now time.Time) ([]uint64, error) {
	changed, err := s.Catalog.ApplyChange(catalog.Change(c), now)
	if err != nil {
		return nil, Refusef("%v", err)
	}
	s.Catalog = changed
	return nil, nil
}

// MergeCatalog adopts the revisions that a shard has and the controllers have lost.
type MergeCatalog catalog.Catalog

func (c MergeCatalog) apply(s *State, _ time.Time) ([]uint64, error) {
	s.Catalog = s.Catalog.Merge(catalog.Catalog(c))
	return nil, nil
}
