package staging

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/space"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// slotlessMachine has the methods that a shard without slots calls.
type slotlessMachine struct{ shard.OwnershipMachine }

func (slotlessMachine) LoadOwnership() error       { return nil }
func (slotlessMachine) StartLeading(*shard.Leader) {}
func (slotlessMachine) GetRetainedIndex() uint64   { return math.MaxUint64 }

// startReplicatedAreas returns the areas of the replicas of one shard.
func startReplicatedAreas(t *testing.T) (areas []*Area) {
	var endpoints []*transport.Endpoint
	var addresses []string
	for index := range api.ReplicaCount {
		endpoints = append(endpoints, transporttest.StartEndpoint(t))
		addresses = append(addresses, endpoints[index].GetAddress())
	}
	logger := slog.New(slog.DiscardHandler)
	for index, endpoint := range endpoints {
		s := shard.New(shard.Config{Store: storagetest.NewStore(t), Endpoint: endpoint, Logger: logger})
		area := NewArea(t.Context(), Config{
			Shard: s, Endpoint: endpoint, Directory: t.TempDir(), Logger: logger,
			CheckShard:     func(api.ShardID) error { return nil },
			ListPeers:      func() []string { return slices.Concat(addresses[:index], addresses[index+1:]) },
			HasImportEnded: func(ImportID) bool { return false },
			CheckBulkWrite: func(space.BulkClass, int) error { return nil },
			OnFatal:        func(err error) { t.Error(err) },
		})
		require.NoError(t, s.Open(slotlessMachine{}, replica.Config{
			Directory: t.TempDir(), FS: vfs.NewMem(), Group: "test", Endpoint: endpoint, Peers: addresses, MayBootstrap: true, Logger: logger,
		}))
		t.Cleanup(func() {
			_ = s.Close()
			area.Close()
		})
		area.HandleMethods()
		areas = append(areas, area)
	}
	return areas
}
