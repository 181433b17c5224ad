package controllerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestStoredBytesCountASharedBlockOnce(t *testing.T) {
	const slotCount, slotsPerBlock, blockBytes = 100, 4, 32 << 10
	loads := make([]api.SlotLoad, slotCount)
	for index := range loads {
		loads[index].Slot = slot.ID(slotCount - 1 - index)
	}
	estimateStoredBytes(loads, func(slots slot.Set) int64 {
		span := slots.ListRanges()[0]
		return int64(span.Last/slotsPerBlock-span.First/slotsPerBlock+1) * blockBytes
	})
	var totalBytes int64
	for _, load := range loads {
		totalBytes += load.StoredBytes
	}
	require.EqualValues(t, slotCount/slotsPerBlock*blockBytes, totalBytes)
}
