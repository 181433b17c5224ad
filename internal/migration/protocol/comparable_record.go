package protocol

import (
	"encoding/json"
	"strings"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// MakeRecordComparable returns an encoding of a stored record that is equal on all replicas, whichever release has
// applied its entries. It omits the statistics and the pacing hint, whose fields depend on the release.
func MakeRecordComparable(key string, value []byte) []byte {
	switch name, _, _ := strings.Cut(key, epochSeparator); name {
	case exportPrefix:
		return reencodeRecord(value, func(export *Export) {
			if export.Outcome.Progress = (api.MigrationProgress{}); export.Spec != nil {
				export.Spec.IsUrgent = false
			}
		})
	case importPrefix:
		return reencodeRecord(value, func(spec *api.MigrationSpec) { spec.IsUrgent = false })
	case progressPrefix:
		return reencodeRecord(value, func(*Progress) {})
	case historyPrefix:
		return reencodeRecord(value, func(migration *api.Migration) {
			migration.Progress, migration.IsUrgent = api.MigrationProgress{}, false
		})
	}
	return value
}

func reencodeRecord[Record any](value []byte, clearFields func(*Record)) []byte {
	var record Record
	if json.Unmarshal(value, &record) != nil {
		return value
	}
	clearFields(&record)
	return encodeJSON(&record)
}
