package driver

import (
	"fmt"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// The ownership records are the keys of storage.MetadataSlot in [recordPrefix, recordPrefixEnd).
const (
	recordPrefix    = "ownership/"
	recordPrefixEnd = "ownership0"
)

// stateStore implements protocol.Store on the apply goroutine. A payload is effects.Effects or a
// staging.Part.
type stateStore struct {
	driver  *Driver
	effects effects.Effects
	// stagedScripts repeats the stored ones, because an entry cannot read the store while it applies.
	stagedScripts map[api.Epoch]stagedScripts
}

func formatRecordKey(key string) []byte { return []byte(recordPrefix + key) }

// MakeRecordComparable is protocol.MakeRecordComparable for any record of storage.MetadataSlot.
func MakeRecordComparable(storageKey, value []byte) []byte {
	return protocol.MakeRecordComparable(strings.TrimPrefix(string(storageKey), recordPrefix), value)
}

func (s *stateStore) PutRecord(key string, value []byte) {
	s.effects = effects.AppendPut(s.effects[:0], storage.MetadataSlot, formatRecordKey(key), value)
	s.driver.shard.Store().Apply(s.effects)
}

func (s *stateStore) DeleteRecord(key string) {
	s.effects = effects.AppendDelete(s.effects[:0], storage.MetadataSlot, formatRecordKey(key))
	s.driver.shard.Store().Apply(s.effects)
}

func (s *stateStore) ClearSlots(slots slot.Set) { s.driver.shard.Store().ClearSlots(slots) }

func (s *stateStore) InspectPayload(entry *protocol.Entry, spec *api.MigrationSpec) (protocol.Payload, error) {
	payload, err := measurePayload(entry)
	if err != nil || entry.IsStaged {
		return payload, err
	}
	for group := range effects.Effects(entry.Payload).IterateGroups() {
		if !spec.Slots.Contains(group.Slot) && group.Slot != storage.ScriptSlot {
			return protocol.Payload{}, fmt.Errorf("the payload changes slot %d, which the import does not cover", group.Slot)
		}
	}
	return payload, nil
}

func (s *stateStore) ApplyPayload(entry *protocol.Entry, spec *api.MigrationSpec) {
	if !entry.IsStaged {
		for group := range effects.Effects(entry.Payload).IterateGroups() {
			if group.Slot == storage.ScriptSlot {
				s.importScripts(spec.ID, group.Effects)
			} else {
				s.driver.shard.Store().Apply(group.Effects)
			}
		}
		return
	}
	part, _ := staging.DecodePart(entry) // InspectPayload has accepted it.
	span := slot.Range{First: decodeCursorSlot(entry.FirstKey), Last: decodeCursor(entry.NextKey).Slot}
	s.driver.staging.IngestPart(part, spec.Slots, span)
}

// measurePayload validates and measures the payload of an entry from another process.
func measurePayload(entry *protocol.Entry) (protocol.Payload, error) {
	if entry.IsStaged {
		part, err := staging.DecodePart(entry)
		return protocol.Payload{Data: entry.Payload, OperationCount: part.KeyCount, ByteCount: part.ByteCount}, err
	}
	if err := effects.Effects(entry.Payload).Validate(); err != nil {
		return protocol.Payload{}, err
	}
	return measureEffects(entry.Payload), nil
}

func measureEffects(effects effects.Effects) protocol.Payload {
	payload := protocol.Payload{Data: effects, ByteCount: uint64(len(effects))}
	for group := range effects.IterateGroups() {
		payload.OperationCount += uint64(group.OperationCount)
	}
	return payload
}
