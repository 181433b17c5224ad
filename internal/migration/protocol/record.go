package protocol

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The keys of the stored records. A record that changes with every entry of a migration has its own
// key, so the cost of an entry does not depend on the number of slots.
const (
	// keyPrefix carries FormatVersion.
	keyPrefix           = "v1/"
	ownedKey            = keyPrefix + "owned"
	suspendedKey        = keyPrefix + "suspended"
	epochsKey           = keyPrefix + "epochs"
	importLimitKey      = keyPrefix + "import_limit"
	exportPrefix        = keyPrefix + "export"
	changesPrefix       = keyPrefix + "export_changes"
	importPrefix        = keyPrefix + "import"
	progressPrefix      = keyPrefix + "import_progress"
	historyPrefix       = keyPrefix + "history"
	forgottenKey        = keyPrefix + "forgotten_moves"
	catalogKey          = keyPrefix + "catalog"
	archiveKey          = keyPrefix + "archive"
	archiveChangePrefix = keyPrefix + "archive_change"
	epochSeparator      = "#"
)

var errMalformedRecord = errors.New("the value is malformed")

func formatRecordKey(prefix string, epoch api.Epoch) string {
	return prefix + epochSeparator + strconv.FormatUint(uint64(epoch), 10)
}

// LoadState rebuilds the state from the records that it has put into store, in key order.
func LoadState(store Store, records iter.Seq2[string, []byte]) (*State, error) {
	s := NewState(store)
	for key, value := range records {
		if err := s.loadRecord(key, value); err != nil {
			return nil, fmt.Errorf("load ownership record %q: %w", key, err)
		}
	}
	return s, nil
}

// loadRecord relies on a migration's main record sorting before the one that extends its prefix.
func (s *State) loadRecord(key string, value []byte) error {
	name, epochText, _ := strings.Cut(key, epochSeparator)
	number, _ := strconv.ParseUint(epochText, 10, 64) // 0 for the records without an epoch.
	epoch := api.Epoch(number)
	switch {
	case name == ownedKey:
		return s.decodeOwnedSlots(value)
	case name == suspendedKey:
		return json.Unmarshal(value, &s.suspended)
	case name == epochsKey:
		return s.highestEpochs.decode(value)
	case name == importLimitKey:
		return json.Unmarshal(value, &s.importLimit)
	case name == exportPrefix:
		s.exports[epoch] = &Export{}
		return json.Unmarshal(value, s.exports[epoch])
	case name == changesPrefix && s.exports[epoch] != nil:
		_, err := binary.Decode(value, binary.BigEndian, &s.exports[epoch].Changes)
		return err
	case name == importPrefix:
		s.imports[epoch] = &Import{}
		return json.Unmarshal(value, &s.imports[epoch].Spec)
	case name == progressPrefix && s.imports[epoch] != nil:
		return json.Unmarshal(value, &s.imports[epoch].Progress)
	case name == catalogKey:
		return json.Unmarshal(value, &s.catalog)
	case name == archiveKey:
		return json.Unmarshal(value, &s.archive.Progress)
	case name == archiveChangePrefix:
		change := &OwnershipChange{}
		s.archive.Changes = append(s.archive.Changes, change)
		return json.Unmarshal(value, change)
	case name == forgottenKey:
		return json.Unmarshal(value, &s.forgottenMoves)
	case name == historyPrefix:
		s.history[epoch] = &api.Migration{}
		return json.Unmarshal(value, s.history[epoch])
	}
	return fmt.Errorf("format version %d has no such record", FormatVersion)
}

// ReadSnapshotPosition returns the position of the export of epoch in a snapshot of the shard at
// index, whose records getRecord reads. It fails if the snapshot is older than BeginExport.
func ReadSnapshotPosition(epoch api.Epoch, index uint64, getRecord func(key string) []byte) (Position, error) {
	var position Position
	if _, err := binary.Decode(getRecord(formatRecordKey(changesPrefix, epoch)), binary.BigEndian, &position); err != nil {
		return position, fmt.Errorf("the snapshot at index %d has no export of epoch %d", index, epoch)
	}
	position.Index = index
	return position, nil
}

func (s *State) saveExport(export *Export) {
	s.store.PutRecord(formatRecordKey(exportPrefix, export.Spec.ID), encodeJSON(export))
}

func (s *State) saveChanges(export *Export) {
	value := make([]byte, 0, 24)
	for _, field := range [...]uint64{export.Changes.Index, export.Changes.WriteCount, export.Changes.ByteCount} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	s.store.PutRecord(formatRecordKey(changesPrefix, export.Spec.ID), value)
}

// setOwnedSlots stores a bitmap and the initialization flag. Unlike a list of ranges, a bitmap
// keeps the cost of a cutover independent of fragmentation.
func (s *State) setOwnedSlots(owned slot.Set) {
	s.owned = owned
	s.setSuspendedSlots(s.suspended)
	value := make([]byte, slot.Count/8+1)
	for id := range owned.All() {
		value[id/8] |= 1 << (id % 8)
	}
	if s.isInitialized {
		value[slot.Count/8] = 1
	}
	s.store.PutRecord(ownedKey, value)
}

// setSuspendedSlots stores no record for an empty set, because releases before 0.4.0 could not load it.
func (s *State) setSuspendedSlots(slots slot.Set) {
	if slots = slots.Intersect(s.owned); slots == s.suspended {
		return
	}
	if s.suspended = slots; slots.IsEmpty() {
		s.store.DeleteRecord(suspendedKey)
	} else {
		s.store.PutRecord(suspendedKey, encodeJSON(&s.suspended))
	}
}

func (s *State) decodeOwnedSlots(value []byte) error {
	if len(value) != slot.Count/8+1 {
		return errMalformedRecord
	}
	for id := range slot.ID(slot.Count) {
		if value[id/8]&(1<<(id%8)) != 0 {
			s.owned.Add(id)
		}
	}
	s.isInitialized = value[slot.Count/8] == 1
	return nil
}

// epochTable holds one epoch for each slot.
type epochTable [slot.Count]api.Epoch

// isBelow reports whether every slot of spec has a lower epoch than spec.
func (t *epochTable) isBelow(spec *api.MigrationSpec) bool {
	for id := range spec.Slots.All() {
		if t[id] >= spec.ID {
			return false
		}
	}
	return true
}

// encode returns the table as pairs of run length and epoch.
func (t *epochTable) encode() (value []byte) {
	for first, end := 0, 1; end <= len(t); end++ {
		if end == len(t) || t[end] != t[first] {
			value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(end-first)), uint64(t[first]))
			first = end
		}
	}
	return value
}

func (t *epochTable) decode(value []byte) error {
	for remaining := t[:]; len(remaining) > 0; {
		length, lengthBytes := binary.Uvarint(value)
		if lengthBytes <= 0 || length > uint64(len(remaining)) {
			return errMalformedRecord
		}
		epoch, epochBytes := binary.Uvarint(value[lengthBytes:])
		if epochBytes <= 0 {
			return errMalformedRecord
		}
		for index := range remaining[:length] {
			remaining[index] = api.Epoch(epoch)
		}
		remaining, value = remaining[length:], value[lengthBytes+epochBytes:]
	}
	return nil
}
