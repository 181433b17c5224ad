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
