package salvage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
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

func TestUnverifiedPeerGivesOnlyARangeThatNoVerifiedOneHas(t *testing.T) {
	for isVerifiedPeerDamaged, expected := range map[bool]string{false: "verified", true: "unverified"} {
		chunk, err := fetchFromPeers([]string{"unverified", "verified"}, chunkRequest{}, func(address string, request chunkRequest) (storage.Chunk, error) {
			if address == "unverified" && request.RequiresVerified {
				return storage.Chunk{}, transport.Errorf(api.CodeRefused, "its store is unverified")
			} else if address == "verified" && isVerifiedPeerDamaged {
				return storage.Chunk{}, errors.New("the block is damaged")
			}
			return storage.Chunk{Effects: []byte(address)}, nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, string(chunk.Effects))
	}
}
