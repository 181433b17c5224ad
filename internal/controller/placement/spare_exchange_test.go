package placement

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestRepairGetsTheNodeOfAReplicaThatTheOnlySpareSuits(t *testing.T) {
	cluster := &Cluster{Nodes: map[string]*Node{}, OutageLimit: math.MaxInt}
	var identities []api.NodeIdentity
	for _, address := range []string{"a:1", "b:1", "c:1", "a:2", "d:2", "e:2", "a:3", "d:3", "e:3", "b:8", "b:9"} {
		identities = append(identities, api.NodeIdentity{PeerAddress: address, Machine: address[:1]})
		cluster.Nodes[address] = &Node{NodeIdentity: identities[len(identities)-1], IsSpare: address >= "b:8" && address <= "b:9"}
	}
	for id, replicas := range [][]string{{"a:1", "b:1", "c:1"}, {"a:2", "d:2", "e:2"}, {"a:3", "d:3", "e:3"}} {
		record := api.ShardRecord{ID: api.ShardID(id), Replicas: replicas, Leader: replicas[0]}
		cluster.Shards = append(cluster.Shards, &Shard{ShardRecord: record, Voters: replicas})
	}
	cluster.Domains = NewDomains(identities)
	failNode(cluster.Nodes["c:1"])
	moves := PlanMoves(cluster)
	require.Len(t, moves, 1)
	cluster.startMove(cluster.Shards[moves[0].Shard], moves[0])
	require.Empty(t, PlanMoves(cluster), "one repair needs only one exchange")
	repairs := ForecastMoves(cluster)
	require.Len(t, repairs, 1)
	require.Equal(t, []string{"c:1", moves[0].From.PeerAddress}, []string{repairs[0].From.PeerAddress, repairs[0].To.PeerAddress})
}
