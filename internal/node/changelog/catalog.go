package changelog

import (
	"encoding/json"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// EncodeCatalog returns the change of lsm.MetadataSlot for the sections of document that a backup holds. Without any, it has no effects.
func EncodeCatalog(document catalog.Catalog) effects.Group {
	group := effects.Group{Slot: lsm.MetadataSlot}
	if sections := document.SelectBackedUpSections(); len(sections) > 0 {
		encoded, _ := json.Marshal(sections) // Its values have been decoded from JSON.
		group.Effects = effects.AppendPut(nil, lsm.MetadataSlot, []byte("catalog"), encoded)
	}
	return group
}

// MergeCatalog returns document with the sections of a change of lsm.MetadataSlot.
func MergeCatalog(document catalog.Catalog, change Change) (catalog.Catalog, error) {
	for put := range change.Effects.IterateOperations() {
		var changed catalog.Catalog
		if err := json.Unmarshal(put.Value, &changed); err != nil {
			return nil, fmt.Errorf("decode the catalog of time %s: %w", change.Timestamp, err)
		}
		document = document.Merge(changed)
	}
	return document, nil
}
