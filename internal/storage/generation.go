package storage

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// generation holds the writes of consecutive entries, which one checkpoint
// makes durable. The active generation receives writes under Store.applyMutex.
// A frozen one is immutable and waits for its checkpoint.
type generation struct {
	allocator records.Allocator
	layers    []*layer
	// overheadBytes estimates the memory of the layers, which is charged to the
	// arena in steps: chargedBytes so far.
	overheadBytes, chargedBytes int64
	// dirtyBytes is getSize at the last entry boundary.
	dirtyBytes atomic.Int64

	hasEntries bool
	lastIndex  uint64
	// lastImport must be on disk before the checkpoint. It is nil if there is none.
	lastImport *tableImport
	// references counts readers, plus one until the generation is durable. Its
	// segments become evictable at zero.
	references atomic.Int32

	// isAwaited turns off the pacing of the checkpoint.
	isAwaited atomic.Bool
	// snapshots read the disk state that this generation's checkpoint produces.
	// Store.mutex guards the list.
	snapshots []*Snapshot
	durable   chan struct{}
}

var generationCount atomic.Uint64

func newGeneration() *generation {
	g := &generation{allocator: records.Allocator{ID: generationCount.Add(1)}, durable: make(chan struct{})}
	g.references.Store(1)
	return g
}

func (g *generation) getSize() int64 { return g.allocator.AllocatedBytes + g.overheadBytes }

func (g *generation) addLayer(id slot.ID) *layer {
	added := &layer{generation: g, slot: id, index: len(g.layers)}
	g.layers = append(g.layers, added)
	g.overheadBytes += layerOverheadBytes
	return added
}

// replaceLayer returns an empty successor of a layer whose slot is cleared. Iterators may still read the old one.
func (g *generation) replaceLayer(old *layer) *layer {
	g.layers[old.index] = &layer{generation: g, slot: old.slot, index: old.index}
	return g.layers[old.index]
}

// publishSize returns the growth since the last call.
func (g *generation) publishSize(a *records.Arena) (growthBytes int64) {
	a.UsedBytes.Add(g.overheadBytes - g.chargedBytes)
	g.chargedBytes = g.overheadBytes
	return g.getSize() - g.dirtyBytes.Swap(g.getSize())
}

func (g *generation) release(a *records.Arena) {
	if g.references.Add(-1) == 0 {
		g.allocator.Seal()
		a.UsedBytes.Add(-g.chargedBytes)
		a.MarkEvictable(g.allocator.Sealed...)
	}
}
