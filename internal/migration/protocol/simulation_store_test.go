package protocol

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// operation is a blind effect: a put, a delete if Value is 0, or a range delete of the whole slot
// if Key is wholeSlot.
type operation struct {
	Slot  slot.ID
	Key   int
	Value int
}

const (
	wholeSlot = -1
	// Each sizeClass in a key adds operationBytes to the size of its value.
	sizeClass = 1 << 24
)

func (o operation) getBytes() uint64 { return uint64(1+o.Key/sizeClass) * operationBytes }

type dataKey struct {
	slot slot.ID
	key  int
}

type dataset map[dataKey]int

func (d dataset) applyOperation(effect operation) {
	switch {
	case effect.Key == wholeSlot:
		maps.DeleteFunc(d, func(key dataKey, _ int) bool { return key.slot == effect.Slot })
	case effect.Value == 0:
		delete(d, dataKey{effect.Slot, effect.Key})
	default:
		d[dataKey{effect.Slot, effect.Key}] = effect.Value
	}
}

func (d dataset) selectSlots(slots slot.Set) dataset {
	selected := maps.Clone(d)
	maps.DeleteFunc(selected, func(key dataKey, _ int) bool { return !slots.Contains(key.slot) })
	return selected
}

func formatCursor(effect operation) []byte {
	return fmt.Appendf(nil, "%05d/%09d", effect.Slot, effect.Key)
}

// listPuts returns the data as operations in cursor order.
func (d dataset) listPuts() (puts []operation) {
	for key, value := range d {
		puts = append(puts, operation{key.slot, key.key, value})
	}
	slices.SortFunc(puts, func(a, b operation) int { return (int(a.Slot)-int(b.Slot))<<32 + a.Key - b.Key })
	return puts
}

func coalesceOperations(effects []operation) (coalesced []operation) {
	for _, effect := range effects {
		coalesced = slices.DeleteFunc(coalesced, func(earlier operation) bool {
			return earlier.Slot == effect.Slot && (earlier.Key == effect.Key || effect.Key == wholeSlot)
		})
		coalesced = append(coalesced, effect)
	}
	return coalesced
}

func encodePayload(effects []operation) Payload {
	data := encodeJSON(effects)
	byteCount := uint64(len(data))
	for _, effect := range effects {
		byteCount += effect.getBytes() - operationBytes // data omits the rest of a large value.
	}
	return Payload{Data: data, OperationCount: uint64(len(effects)), ByteCount: byteCount}
}

func decodePayload(data []byte) (effects []operation, err error) {
	return effects, json.Unmarshal(data, &effects)
}

// memoryStore is the disk of a simulated replica.
type memoryStore struct {
	records map[string][]byte
	data    dataset
}

func newMemoryStore() *memoryStore { return &memoryStore{map[string][]byte{}, dataset{}} }

func (m *memoryStore) PutRecord(key string, value []byte) { m.records[key] = value }

func (m *memoryStore) DeleteRecord(key string) { delete(m.records, key) }

func (m *memoryStore) ClearSlots(slots slot.Set) {
	maps.DeleteFunc(m.data, func(key dataKey, _ int) bool { return slots.Contains(key.slot) })
}

func (m *memoryStore) InspectPayload(entry *Entry, spec *api.MigrationSpec) (Payload, error) {
	effects, err := decodePayload(entry.Payload)
	if slices.ContainsFunc(effects, func(effect operation) bool { return !spec.Slots.Contains(effect.Slot) }) {
		err = fmt.Errorf("the payload changes a slot outside %s", spec.Slots)
	}
	return encodePayload(effects), err
}

func (m *memoryStore) ApplyPayload(entry *Entry, _ *api.MigrationSpec) {
	effects, _ := decodePayload(entry.Payload) // InspectPayload has accepted it.
	for _, effect := range effects {
		m.data.applyOperation(effect)
	}
}

// StageScripts and EndScriptStaging do nothing, because a dataset has no scripts.
func (*memoryStore) StageScripts(api.Epoch) {}

func (*memoryStore) EndScriptStaging(api.Epoch, bool) {}

// recoverState returns a copy of the store, and the state that a restart loads from it.
func (m *memoryStore) recoverState() (*memoryStore, *State, error) {
	recovered := &memoryStore{maps.Clone(m.records), maps.Clone(m.data)}
	state, err := LoadState(recovered, func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m.records)) {
			if !yield(key, m.records[key]) {
				return
			}
		}
	})
	return recovered, state, err
}
