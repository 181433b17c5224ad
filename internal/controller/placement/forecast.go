package placement

import (
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxMovesPerNode bounds a forecast. A replica moves about once for each reason.
const maxMovesPerNode = 8

// ForecastMoves returns all moves that PlanMoves would start if each completed, and no delay, stop, migration or
// outage postponed any. It omits those for an overload, which depend on later measurements. It leaves cluster in the resulting state.
func ForecastMoves(cluster *Cluster) (moves []api.ReplicaMove) {
	cluster.OutageLimit = math.MaxInt
	shards := map[api.ShardID]*Shard{}
	for _, shard := range cluster.Shards {
		shards[shard.ID], shard.AbsentMembers, shard.IsMigrating = shard, nil, false
	}
	for _, node := range cluster.Nodes {
		node.IsNew, node.IsCopying, node.IsOverloaded = false, false, false
	}
	for {
		for _, shard := range cluster.Shards {
			if len(shard.Voters) > 0 {
				cluster.completeMove(shard)
			}
		}
		started := PlanMoves(cluster)
		if len(started) == 0 || len(moves) > maxMovesPerNode*len(cluster.Nodes) {
			return moves
		}
		for _, move := range started {
			cluster.startMove(shards[move.Shard], move)
		}
		moves = append(moves, started...)
	}
}

func (c *Cluster) startMove(shard *Shard, move api.ReplicaMove) {
	kept := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return address == move.From.PeerAddress })
	shard.Replicas, shard.Retiring = append(kept, move.To.PeerAddress), append(slices.Clip(shard.Retiring), move.From.PeerAddress)
	shard.Reason, c.Nodes[move.To.PeerAddress].IsSpare = move.Reason, false
}

func (c *Cluster) completeMove(shard *Shard) {
	if c.forecastBytes == nil {
		c.forecastBytes = map[disk]int64{}
	}
	for _, address := range shard.Retiring {
		node := c.Nodes[address]
		node.IsSpare = !node.IsDown && !node.IsFailed
		if slices.Contains(shard.Voters, address) {
			c.forecastBytes[c.locateDisk(node)] -= shard.StoredBytes
		}
	}
	for _, address := range shard.Replicas {
		if len(shard.Retiring) > 0 && !slices.Contains(shard.Voters, address) {
			c.forecastBytes[c.locateDisk(c.Nodes[address])] += shard.StoredBytes
		}
	}
	shard.Voters, shard.Retiring = shard.Replicas, nil
	if !slices.Contains(shard.Replicas, shard.Leader) {
		shard.Leader = shard.Replicas[0]
	}
}
