package protocol

import (
	"maps"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// The model has keyCount hashes with fieldCount fields. Each key stands for one range of slots.
const keyCount, fieldCount = 8, 3

// hash has 0 for an absent field.
type hash [fieldCount]int

var slotsByKey = func() (slots [keyCount]slot.Set) {
	const width = slot.Count / keyCount
	for key := range slots {
		slots[key] = slot.NewRangeSet(slot.ID(key*width), slot.ID((key+1)*width-1))
	}
	return slots
}()

func getSlots(key int) slot.Set { return slotsByKey[key] }

func listKeys(slots slot.Set) (keys []int) {
	for key := range keyCount {
		if slots.Contains(slot.ID(key * slot.Count / keyCount)) {
			keys = append(keys, key)
		}
	}
	return keys
}

type writeKind int

const (
	incrementField writeKind = iota
	replaceKey
	// trimSlots deletes the key without naming it.
	trimSlots
)

// write is a command of a replication stream. Its index is its offset.
type write struct {
	kind       writeKind
	key, field int
	value      hash
	// isMisapplied makes the destination compute another result, as for a skipped command.
	isMisapplied bool
}

func (w write) applyTo(data map[int]hash) {
	value := w.value
	if w.kind == incrementField {
		value = data[w.key]
		value[w.field]++
	}
	data[w.key] = value
}

func (w write) getScope() Scope {
	if w.kind == incrementField {
		return Scope{Key: []byte{byte(w.key)}, Names: [][]byte{{byte(w.field)}}}
	}
	return Scope{Key: []byte{byte(w.key)}, IsWhole: true}
}

type modelShard struct {
	SourceShard
	// replicationID changes when the shard loses its history.
	replicationID string
	stream        []write
	data          map[int]hash
}

func (s *modelShard) execute(w write) {
	w.applyTo(s.data)
	s.stream = append(s.stream, w)
}

func (m *model) findOwner(key int) *modelShard {
	for _, shard := range m.shards {
		if shard.Slots.Overlaps(getSlots(key)) {
			return shard
		}
	}
	return nil
}

func (m *model) listShards() (shards []SourceShard) {
	for _, shard := range m.shards {
		if !shard.Slots.IsEmpty() {
			shards = append(shards, shard.SourceShard)
		}
	}
	return shards
}

func (m *model) makeName() string {
	m.nameCount++
	return strconv.Itoa(m.nameCount)
}

// changeSource runs a write, a slot migration or a failover.
func (m *model) changeSource() {
	key := m.random.IntN(keyCount)
	owner := m.findOwner(key)
	switch choice := m.random.IntN(100); {
	case choice < 3:
		target := m.shards[m.random.IntN(len(m.shards))]
		if target == owner {
			return
		}
		for range 1 + m.random.IntN(2) { // The second move returns the slots.
			target.execute(write{kind: replaceKey, key: key, value: owner.data[key]})
			owner.execute(write{kind: []writeKind{replaceKey, trimSlots}[m.random.IntN(2)], key: key})
			owner.Slots, target.Slots = owner.Slots.Subtract(getSlots(key)), target.Slots.Union(getSlots(key))
			owner, target = target, owner
		}
		m.isReloadExplained[key] = true
	case choice < 4: // The new primary lacks the last write.
		owner.replicationID, owner.data = m.makeName(), maps.Clone(owner.data)
		owner.data[key] = hash{m.random.IntN(3)}
	case choice < 6:
		owner.Primary, owner.Replicas = m.makeName(), append(owner.Replicas, owner.Primary)
	case choice < 20:
		owner.execute(write{kind: replaceKey, key: key, value: hash{m.random.IntN(2), m.random.IntN(2)}, isMisapplied: m.drawFault()})
	default:
		owner.execute(write{key: key, field: m.random.IntN(fieldCount), isMisapplied: m.drawFault()})
	}
}
