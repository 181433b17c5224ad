package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestMetricsShowAFullDiskAndFencedSlots(t *testing.T) {
	shard := api.ShardStatus{FencedSlots: slot.NewRangeSet(0, 2), Replicas: []api.NodeStatus{{IsDiskFull: true}}}
	source := fixedSource{collect: func(set *MetricSet) { set.AddCluster(api.ClusterStatus{Shards: []api.ShardStatus{shard}}) }}
	metrics := requestPath(source, "/metrics").Body.String()
	require.Contains(t, metrics, `slotkv_node_is_disk_full{node="",shard="0"} 1`)
	require.Contains(t, metrics, `slotkv_shard_fenced_slots{shard="0"} 3`)
}

func TestMetricsShowTheCapacityOfMachinesAndZones(t *testing.T) {
	status := api.ClusterStatus{
		Machines:   []api.MachineLoad{{Machine: "db1", Zone: "a", Utilization: 1.5, CPU: api.ResourceLoad{Demand: 3, Capacity: 2}}},
		ZoneLosses: []api.ZoneLoss{{Zone: "b", Utilization: 1.75}},
	}
	metrics := requestPath(fixedSource{collect: func(set *MetricSet) { set.AddCluster(status) }}, "/metrics").Body.String()
	require.Contains(t, metrics, `slotkv_machine_utilization_ratio{machine="db1",zone="a"} 1.5`)
	require.Contains(t, metrics, `slotkv_machine_capacity{machine="db1",resource="cpu",zone="a"} 2`)
	require.NotContains(t, metrics, `slotkv_machine_capacity{machine="db1",resource="link"`)
	require.Contains(t, metrics, `slotkv_zone_loss_is_tolerated{zone="b"} 0`)
}
