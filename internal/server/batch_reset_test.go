package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
)

func TestPooledBatchKeepsNothingOfItsRequest(t *testing.T) {
	b := newBatch()
	r := &b.request
	r.Key, r.Turn, r.Attempt, r.IsDryRun, r.Waits.Lock = []byte("key"), requestTurn{b}, new(shard.Attempt), true, 1
	b.operation.key = r.Key
	b.resetForPool()
	require.NotNil(t, r.Run)
	r.Run, r.BeforeKeyWait, r.OnExecuted = nil, nil, nil
	require.Zero(t, *r)
	require.Zero(t, b.operation)
}
