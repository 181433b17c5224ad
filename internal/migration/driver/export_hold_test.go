package driver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestOnlyOneExportChangesTheGateOfASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &Driver{exports: map[api.Epoch]*export{}}
		for index, slots := range []slot.Set{slot.NewSet(1), slot.NewSet(1, 2), slot.NewSet(3)} {
			d.exports[api.Epoch(index)] = &export{driver: d, spec: &api.MigrationSpec{Slots: slots}}
		}
		cancelled, successor, unrelated := d.exports[0], d.exports[1], d.exports[2]
		var opened slot.Set
		openGates := func(slots slot.Set) { opened = opened.Union(slots) }
		for _, x := range []*export{cancelled, cancelled, unrelated} {
			require.NoError(t, x.acquireGates(t.Context()))
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, successor.acquireGates(ctx), context.DeadlineExceeded)
		successor.releaseGates(openGates)
		require.Empty(t, opened.ListRanges())

		time.AfterFunc(time.Second, func() { cancelled.releaseGates(openGates) })
		require.NoError(t, successor.acquireGates(t.Context()))
		require.Equal(t, slot.NewSet(1), opened)
	})
}
