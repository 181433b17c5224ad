package traffic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// OtherKey collects the reasons or shards that exceed a bound.
	OtherKey = "other"
	// maxReasonCount bounds the reasons, because a server chooses its error codes.
	maxReasonCount = 32
)

// FailureCounts holds the number of failed operations for each reason and shard.
// A shard is identified by the address of the node that led the operation's slot when the traffic began.
type FailureCounts map[string]map[string]int64

// limitReason returns the key under which reason is counted in counts.
func limitReason[Value any](counts map[string]Value, reason string) string {
	limit := maxReasonCount
	if _, hasOther := counts[OtherKey]; hasOther {
		limit++
	}
	if _, isKnown := counts[reason]; !isKnown && len(counts) >= limit {
		return OtherKey
	}
	return reason
}

func (c *FailureCounts) addCount(reason, shard string, count int64) {
	if *c == nil {
		*c = FailureCounts{}
	}
	reason = limitReason(*c, reason)
	if (*c)[reason] == nil {
		(*c)[reason] = map[string]int64{}
	}
	(*c)[reason][shard] += count
}

// AddCounts adds all counts of other.
func (c *FailureCounts) AddCounts(other FailureCounts) {
	for reason, countsByShard := range other {
		for shard, count := range countsByShard {
			c.addCount(reason, shard, count)
		}
	}
}

// LimitShards returns the shardCount highest counts of each reason, and the sum of the rest under OtherKey.
func (c FailureCounts) LimitShards(shardCount int) (limited FailureCounts) {
	for reason, counts := range c {
		shards := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
		for index, shard := range shards {
			if index < shardCount {
				limited.addCount(reason, shard, counts[shard])
			} else {
				limited.addCount(reason, OtherKey, counts[shard])
			}
		}
	}
	return limited
}

// ClassifyErrorReply returns the reason under which an error reply is counted, and whether the server refused the command.
func ClassifyErrorReply(text string) (reason string, isRefusal bool) {
	if respclient.IsOverloadRefusal(text) {
		return ReasonOverload, true
	}
	code := resp.ParseErrorCode(text)
	return code, respclient.IsRetryableCode(code) || code == "NOSCRIPT"
}

func indexShardsBySlot(shards []*admin.Shard) *[slot.Count]string {
	var primaries [slot.Count]string
	for _, shard := range shards {
		for id := range shard.Slots.All() {
			primaries[id] = shard.Primary
		}
	}
	return &primaries
}
