package deduplication

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A result can hold the value of a key that has been deleted since, so none may stay stored for good.

// headerSequence is that of a fence which only keeps the routerHeader stored. No attempt has it.
const headerSequence = 0

// ListRouters returns the arguments of one round of ExpireResults.
func (t *Table) ListRouters() []RouterID { return slices.Collect(maps.Keys(t.routers)) }

// ExpireResults returns the effects that delete the resolved results of a router. If it has added no row since the last call,
// they delete all its results, whose fences then get ErrEvicted.
func (t *Table) ExpireResults(id RouterID) effects.Effects {
	r := t.routers[id]
	if r == nil {
		return nil
	}
	t.beginEffects()
	if r.isIdle && len(r.results) > 0 {
		r.droppedThrough = max(r.droppedThrough, r.results[len(r.results)-1].sequence)
		for _, expired := range r.results {
			t.releaseCell(r, expired.cell)
		}
		r.results = nil
		t.storeRow(r, headerSequence, nil)
	}
	for len(r.freeCells) > 0 {
		t.deleteFreeCell(r)
	}
	r.isIdle = true
	return t.effects.Effects
}
