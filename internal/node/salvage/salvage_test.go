package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestOwnershipEndsBeforeTheNextOwnershipEntry(t *testing.T) {
	const ownershipIndex, maxIndex = 5, 9
	readEntries := func(_ *raftlog.ReadBuffer, first, last uint64, _ int) ([]replica.Entry, error) {
		switch {
		case first > last:
			return nil, nil
		case first == ownershipIndex:
			return []replica.Entry{{Index: first, Data: shard.AppendOwnershipHeader(nil)}}, nil
		}
		return []replica.Entry{{Index: first}}, nil
	}
	for index, expected := range map[uint64]uint64{2: ownershipIndex - 1, ownershipIndex - 1: ownershipIndex - 1, ownershipIndex: maxIndex} {
		actual, err := findOwnershipEnd(readEntries, index, maxIndex)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "index %d", index)
	}
}
