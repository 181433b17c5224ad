package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestImportWhoseHandoffPrecedesAGapContinuesNoHistory(t *testing.T) {
	const timeline = 100
	slots := slot.NewSet(7)
	for name, test := range map[string]struct {
		before           api.ArchiveProgress
		handoffTimestamp hlc.Timestamp
		expectedImported slot.Set
	}{
		"first timeline of a new shard":    {api.ArchiveProgress{}, timeline - 1, slots},
		"first timeline of a survivor":     {api.ArchiveProgress{Generation: 1}, timeline - 1, slot.Set{}},
		"handoff before a return of disks": {api.ArchiveProgress{GapCount: 1}, timeline - 1, slot.Set{}},
		"handoff before a forced recovery": {api.ArchiveProgress{Generation: 1, GapCount: 1}, timeline - 1, slot.Set{}},
		"handoff after a forced recovery":  {api.ArchiveProgress{Generation: 1, GapCount: 1}, timeline + 1, slots},
	} {
		p := progress{test.before}
		p.Span.Timeline = timeline
		p.startSpan(&protocol.OwnershipChange{Timestamp: 2 * timeline, Slots: slots, HandoffTimestamp: test.handoffTimestamp})
		require.Equal(t, test.expectedImported, p.Span.Imported, name)
		require.Equal(t, slots.Subtract(test.expectedImported), p.UnprotectedSlots, name)
	}
}
