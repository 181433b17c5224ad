package driver

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// emptyOwnership serves a shard that owns no slot and gets no request.
type emptyOwnership struct{ shard.OwnershipMachine }

func (emptyOwnership) LoadOwnership() error                   { return nil }
func (emptyOwnership) ObserveEffects(uint64, effects.Effects) {}
func (emptyOwnership) StartLeading(*shard.Leader)             {}
func (emptyOwnership) GetRetainedIndex() uint64               { return math.MaxUint64 }

func TestWokenClientPostponesOnlyTheHoldOfItsSlot(t *testing.T) {
	const wokenSlot = 7
	endpoint, directory := transporttest.StartEndpoint(t), t.TempDir()
	source := shard.New(shard.Config{Store: storagetest.NewStore(t), Endpoint: endpoint, HasWokenClient: func(id slot.ID, _ time.Time) bool { return id == wokenSlot }})
	require.NoError(t, source.Open(emptyOwnership{}, replica.Config{
		Directory: directory, Group: "test", Endpoint: endpoint, Peers: []string{endpoint.GetAddress()}, MayBootstrap: true,
	}))
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	replicatest.WaitUntil(t, "the replica leads", source.IsLeader)
	for id, expected := range map[slot.ID]bool{wokenSlot: true, wokenSlot + 1: false} {
		x := &export{leader: source.GetLeader(), spec: &api.MigrationSpec{Slots: slot.NewSet(0, id)}}
		require.Equal(t, expected, x.HasLongBacklog(), id)
	}
}
