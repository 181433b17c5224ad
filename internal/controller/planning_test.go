package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestPlannerLimitsDiskSpaceBeforeTheFirstHeartbeat(t *testing.T) {
	l, _ := startControllers(t)
	spareBytes := map[string]int64{"a:1": 1000, "b:1": 1000, "c:1": 1000}
	for address := range spareBytes {
		identity := api.NodeIdentity{PeerAddress: address, ClientAddress: address, Machine: address}
		require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: new(api.ShardID(0))}))
	}
	l.heartbeats.record(api.Heartbeat{PeerAddress: "a:1", DiskFreeBytes: new(int64(1600))}, time.Now())
	l.heartbeats.record(api.Heartbeat{PeerAddress: "b:1", DiskFreeBytes: new(int64(4000))}, time.Now())
	var availableBytes map[string]int64
	l.machine.read(func(state *clusterstate.State) {
		availableBytes = l.plans.describeForPlanner(state, api.LoadReport{}, spareBytes, api.OriginOperator, nil).AvailableBytes
	})
	require.Equal(t, map[string]int64{"a:1": 800, "b:1": 1000, "c:1": 500}, availableBytes)
}

func TestPlannerComparesOperationsBesideALeaderWithoutCosts(t *testing.T) {
	l, _ := startControllers(t)
	for _, address := range []string{"a:1", "b:1", "c:1"} {
		identity := api.NodeIdentity{PeerAddress: address, ClientAddress: address, Machine: address}
		require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: new(api.ShardID(0))}))
	}
	describeLoads := func(secondCost float64) (loads []float64) {
		report := api.LoadReport{Slots: []api.SlotLoad{
			{Slot: 0, Rates: api.Rates{OperationsPerSecond: 100, CostPerSecond: 500}},
			{Slot: 1, Rates: api.Rates{OperationsPerSecond: 100, CostPerSecond: secondCost}},
		}}
		l.machine.read(func(state *clusterstate.State) {
			slots := l.plans.describeForPlanner(state, report, nil, api.OriginOperator, nil).Slots
			loads = []float64{slots[0].Load, slots[1].Load}
		})
		return loads
	}
	require.Equal(t, []float64{500, 200}, describeLoads(200))
	require.Equal(t, []float64{100, 100}, describeLoads(0))
}
