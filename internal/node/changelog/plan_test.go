package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestReplayReadsBasePartsInSlotOrder(t *testing.T) {
	low, high := api.BackupPart{Name: "b", Slots: slot.NewSet(0)}, api.BackupPart{Name: "a", Slots: slot.NewRangeSet(1, slot.Count-1)}
	var plan Plan
	c := chain{slots: slot.NewFullSet(), base: summarizeBase(&Base{Slots: slot.NewFullSet()})}
	require.NoError(t, plan.addChain(c, &BaseManifest{Parts: []api.BackupPart{high, low}}, 0))
	require.Equal(t, []api.BackupPart{low, high}, plan.Parts[0].Replay.Parts)
}
