package rebalance

import "github.com/slotkv/slotkv/internal/rpc/api"

const (
	// A shard is congested when its latency exceeds its baseline by both the factor and the offset.
	congestionFactor       = 2
	congestionOffsetMicros = 2000
	// baselineWeight is the weight of a sample in the baseline. With a sample each second, a tenfold
	// rise that outlasts the shard's migrations stops counting as congestion after 12 s.
	baselineWeight = 0.05
)

// Backoff keeps plans from starting migrations on shards whose clients have slowed down. The
// baseline follows a shard's latency only while it has no migration, so a shard that is slow for
// other reasons, such as the overload that the plan will relieve, is not blocked for long.
type Backoff struct {
	shards map[api.ShardID]shardLatency
}

type shardLatency struct {
	baselineMicros, currentMicros float64
}

// Observe takes a shard's latest latency, once a second. 0 means that it served no request.
func (b *Backoff) Observe(shard api.ShardID, latencyMicros float64, isMigrating bool) {
	if b.shards == nil {
		b.shards = map[api.ShardID]shardLatency{}
	}
	latency := b.shards[shard]
	latency.currentMicros = latencyMicros
	if latency.baselineMicros == 0 {
		latency.baselineMicros = latencyMicros
	} else if !isMigrating && latencyMicros > 0 {
		latency.baselineMicros += baselineWeight * (latencyMicros - latency.baselineMicros)
	}
	b.shards[shard] = latency
}

// IsCongested reports whether the shard must get no further migration now.
func (b *Backoff) IsCongested(shard api.ShardID) bool {
	latency := b.shards[shard]
	return latency.currentMicros > max(congestionFactor*latency.baselineMicros, latency.baselineMicros+congestionOffsetMicros)
}
