package mover

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/migration"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

// The ownership records are the keys of storage.MetadataSlot in [recordPrefix, recordPrefixEnd).
const (
	recordPrefix    = "ownership/"
	recordPrefixEnd = "ownership0"
)

// stateStore implements migration.Store on the apply goroutine. A payload is storage.Effects or a
// stagedTable.
type stateStore struct {
	mover   *Mover
	effects storage.Effects
}

func formatRecordKey(key string) []byte { return []byte(recordPrefix + key) }

func (s *stateStore) PutRecord(key string, value []byte) {
	s.effects = storage.AppendPut(s.effects[:0], storage.MetadataSlot, formatRecordKey(key), value)
	s.mover.shard.Store().Apply(s.effects)
}

func (s *stateStore) DeleteRecord(key string) {
	s.effects = storage.AppendDelete(s.effects[:0], storage.MetadataSlot, formatRecordKey(key))
	s.mover.shard.Store().Apply(s.effects)
}

func (s *stateStore) ClearSlots(slots slot.Set) { s.mover.shard.Store().ClearSlots(slots) }

func (s *stateStore) InspectPayload(entry *migration.Entry, spec *api.MigrationSpec) (migration.Payload, error) {
	payload, err := measurePayload(entry)
	if err != nil || entry.IsStaged {
		return payload, err
	}
	for group := range storage.Effects(entry.Payload).IterateGroups() {
		if !spec.Slots.Contains(group.Slot) && !isScriptLoad(group) {
			return migration.Payload{}, fmt.Errorf("the payload changes slot %d, which the import does not cover", group.Slot)
		}
	}
	return payload, nil
}

func (s *stateStore) ApplyPayload(entry *migration.Entry, spec *api.MigrationSpec) {
	if !entry.IsStaged {
		s.mover.shard.Store().Apply(entry.Payload)
		return
	}
	table, _ := decodeStagedTable(entry) // InspectPayload has accepted it.
	s.mover.shard.Store().IngestTable(s.mover.getTablePath(table.tableID), spec.Slots)
}

// isScriptLoad reports whether group only adds scripts. A SCRIPT FLUSH does not travel with a
// migration, because it would remove the scripts of the destination's other slots.
func isScriptLoad(group storage.Group) bool {
	if group.Slot != storage.ScriptSlot {
		return false
	}
	for operation := range group.Effects.IterateOperations() {
		if operation.Kind != storage.OperationPut {
			return false
		}
	}
	return true
}

// measurePayload validates and measures the payload of an entry from another process.
func measurePayload(entry *migration.Entry) (migration.Payload, error) {
	if entry.IsStaged {
		table, err := decodeStagedTable(entry)
		return migration.Payload{Data: entry.Payload, OperationCount: table.KeyCount, ByteCount: table.ByteCount}, err
	}
	if err := storage.Effects(entry.Payload).Validate(); err != nil {
		return migration.Payload{}, err
	}
	return measureEffects(entry.Payload), nil
}

func measureEffects(effects storage.Effects) migration.Payload {
	payload := migration.Payload{Data: effects, ByteCount: uint64(len(effects))}
	for group := range effects.IterateGroups() {
		payload.OperationCount += uint64(group.OperationCount)
	}
	return payload
}
