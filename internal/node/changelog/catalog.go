package changelog

import (
	"encoding/json"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const catalogKey = "catalog"

// encodeCatalog returns the change of storage.MetadataSlot for the sections of document that a backup holds. Without any, it has no effects.
func encodeCatalog(document catalog.Catalog) effects.Group {
	group := effects.Group{Slot: storage.MetadataSlot}
	if sections := document.SelectBackedUpSections(); len(sections) > 0 {
		encoded, _ := json.Marshal(sections) // Its values have been decoded from JSON.
		group.Effects = effects.AppendPut(nil, storage.MetadataSlot, []byte(catalogKey), encoded)
	}
	return group
}

// mergeCatalog returns document with the sections of a change of storage.MetadataSlot.
func mergeCatalog(document catalog.Catalog, change Change) (catalog.Catalog, error) {
	for put := range change.Effects.IterateOperations() {
		if string(put.Key) != catalogKey {
			continue
		}
		var changed catalog.Catalog
		if err := json.Unmarshal(put.Value, &changed); err != nil {
			return nil, fmt.Errorf("decode the catalog of time %s: %w", change.Timestamp, err)
		}
		document = document.Merge(changed)
	}
	return document, nil
}
