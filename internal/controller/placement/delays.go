package placement

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Delays postpones the optional moves, so that an operator can use new spares first. Its zero value is ready for use.
type Delays struct {
	runningSince map[string]time.Time
	// improvableSince has the shards whose placement a spare can improve.
	improvableSince map[api.ShardID]time.Time
}

// MarkCluster records cluster at now, and sets its Node.IsNew and Shard.IsImprovementDue.
func (d *Delays) MarkCluster(cluster *Cluster, delay time.Duration, now time.Time) {
	previous, r := *d, newRound(cluster)
	*d = Delays{make(map[string]time.Time, len(cluster.Nodes)), map[api.ShardID]time.Time{}}
	for address, node := range cluster.Nodes {
		if !node.IsDown {
			d.runningSince[address] = cmp.Or(previous.runningSince[address], now)
			node.IsNew = now.Sub(d.runningSince[address]) < delay
		}
	}
	for _, shard := range cluster.Shards {
		if r.findImprovement(shard).spare != nil {
			d.improvableSince[shard.ID] = cmp.Or(previous.improvableSince[shard.ID], now)
			shard.IsImprovementDue = now.Sub(d.improvableSince[shard.ID]) >= delay
		}
	}
}
