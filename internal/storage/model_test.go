package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// modelSlots are adjacent, so that a wrong bound shows in a neighbor.
var modelSlots = []slot.ID{0, 1, 2, 255, 256, slot.Count - 1, ScriptSlot, MetadataSlot}

// model is the reference implementation of a store.
type model map[slot.ID]slotModel

type slotModel map[string]string

func newModel() model {
	m := model{}
	for _, id := range modelSlots {
		m[id] = slotModel{}
	}
	return m
}

func (m model) clone() model {
	cloned := model{}
	for id, contents := range m {
		cloned[id] = maps.Clone(contents)
	}
	return cloned
}

func (m model) apply(effects effects.Effects) {
	for operation := range effects.IterateOperations() {
		m[operation.Slot].apply(operation)
	}
}

func (m slotModel) apply(operation effects.Operation) {
	switch operation.Kind {
	case effects.OperationPut:
		m[string(operation.Key)] = string(operation.Value)
	case effects.OperationDelete:
		delete(m, string(operation.Key))
	case effects.OperationDeleteRange:
		for _, key := range m.listKeys(operation.Key, operation.Value) {
			delete(m, key)
		}
	}
}

func (m slotModel) listKeys(lower, upper []byte) (keys []string) {
	for key := range m {
		if key >= string(lower) && (len(upper) == 0 || key < string(upper)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (m slotModel) restrict(lower, upper []byte) slotModel {
	restricted := slotModel{}
	for _, key := range m.listKeys(lower, upper) {
		restricted[key] = m[key]
	}
	return restricted
}

// generator produces keys from a small space, with the empty key, shared
// prefixes and extreme bytes.
type generator struct {
	*rand.Rand
	valueCount int
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 1))} }

func (g *generator) pickSlot() slot.ID { return modelSlots[g.IntN(1+g.IntN(len(modelSlots)))] }

func (g *generator) pickKey() []byte {
	key := make([]byte, g.IntN(4))
	for i := range key {
		key[i] = "\x00ab\xff"[g.IntN(4)]
	}
	if len(key) > 0 && g.IntN(4) == 0 {
		key = slices.Insert(key, 1, []byte("shared-prefix")...)
	}
	return key
}

func (g *generator) pickValue() []byte {
	g.valueCount++
	repeatCount := g.IntN(40)
	if g.IntN(300) == 0 {
		repeatCount = g.IntN(20_000)
	}
	return bytes.Repeat(fmt.Appendf(nil, "%d,", g.valueCount), repeatCount)
}

func (g *generator) pickBounds() (lower, upper []byte) {
	switch g.IntN(4) {
	case 0:
		return nil, nil
	case 1:
		lower = append(g.pickKey(), 'a')
		return lower[:1], []byte{lower[0] + 1}
	}
	return g.pickKey(), g.pickKey()
}

func (g *generator) pickOperation(id slot.ID) effects.Operation {
	switch choice := g.IntN(60); {
	case choice == 0:
		if lower, upper := g.pickBounds(); effects.IsBelowUpper(lower, upper) {
			return effects.Operation{Slot: id, Kind: effects.OperationDeleteRange, Key: lower, Value: upper}
		}
	case choice < 12:
		return effects.Operation{Slot: id, Kind: effects.OperationDelete, Key: g.pickKey()}
	}
	return effects.Operation{Slot: id, Kind: effects.OperationPut, Key: g.pickKey(), Value: g.pickValue()}
}

func (g *generator) pickEffects(operationCount int) effects.Effects {
	var builder effects.Builder
	for range operationCount {
		builder.Append(g.pickOperation(g.pickSlot()))
	}
	return builder.Effects
}

func writeOperation(txn *Txn, operation effects.Operation) {
	switch operation.Kind {
	case effects.OperationPut:
		txn.Put(operation.Key, operation.Value)
	case effects.OperationDelete:
		txn.Delete(operation.Key)
	case effects.OperationDeleteRange:
		txn.DeleteRange(operation.Key, operation.Value)
	}
}

func requireGet(t *testing.T, reader Reader, expected slotModel, key []byte) {
	t.Helper()
	value, isFound := reader.Get(key)
	expectedValue, isExpected := expected[string(key)]
	require.Equal(t, isExpected, isFound, "presence of key %q", key)
	require.Equal(t, expectedValue, string(value), "value of key %q", key)
}

// requireRandomWalk moves an iterator at random and compares each position
// with getExpected, which is called before each move and may write.
func requireRandomWalk(t *testing.T, g *generator, reader Reader, getExpected func() slotModel) {
	t.Helper()
	lower, upper := g.pickBounds()
	it := reader.NewIterator(lower, upper)
	defer it.Close()
	var position string
	for range 1 + g.IntN(16) {
		expected := getExpected()
		keys := expected.listKeys(lower, upper)
		var index int
		var isValid bool
		target := g.pickKey()
		switch choice := g.IntN(12); {
		case choice < 5 && it.Valid():
			index, _ = slices.BinarySearch(keys, position+"\x00")
			isValid = it.Next()
		case choice < 8 && it.Valid():
			index, _ = slices.BinarySearch(keys, position)
			index, isValid = index-1, it.Prev()
		case choice%4 == 0:
			isValid = it.First()
		case choice%4 == 1:
			index, isValid = len(keys)-1, it.Last()
		case choice%4 == 2:
			index, _ = slices.BinarySearch(keys, string(target))
			isValid = it.SeekGE(target)
		default:
			index, _ = slices.BinarySearch(keys, string(target))
			index, isValid = index-1, it.SeekLT(target)
		}
		require.Equal(t, index >= 0 && index < len(keys), isValid, "validity in [%q, %q)", lower, upper)
		if isValid {
			position = keys[index]
			require.Equal(t, position, string(it.Key()))
			require.Equal(t, expected[position], string(it.Value()))
		}
	}
}

func readSlot(snapshot *Snapshot, id slot.ID) slotModel {
	it := snapshot.NewIterator(id, nil, nil)
	defer it.Close()
	contents := slotModel{}
	for isValid := it.First(); isValid; isValid = it.Next() {
		contents[string(it.Key())] = string(it.Value())
	}
	return contents
}

func requireSnapshot(t *testing.T, snapshot *Snapshot, expected model) {
	t.Helper()
	for _, id := range modelSlots {
		if snapshot.contains(id) {
			require.Equal(t, expected[id], readSlot(snapshot, id), "slot %d at index %d", id, snapshot.GetIndex())
		}
	}
}

func requireStore(t *testing.T, store *Store, expected model) {
	t.Helper()
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	requireSnapshot(t, snapshot, expected)
}
