package admin

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const discoveryTimeout = 5 * time.Second

// Shard is a primary of any Redis Cluster, with its slots and the client addresses of its replicas.
type Shard struct {
	Primary   string
	PrimaryID string
	Replicas  []string
	Slots     slot.Set
	// ConfigEpoch orders the primaries of a Valkey or Redis shard. CLUSTER SLOTS lacks it, so only an import sets it.
	ConfigEpoch uint64 `json:"-"`
}

// ReadShards returns the shards in the CLUSTER SLOTS reply of the node at address, in the order of that reply.
func (c *Client) ReadShards(ctx context.Context, address string) ([]*Shard, error) {
	// Kvrocks lacks CLUSTER SHARDS, and this reply is several times smaller.
	reply, err := c.Do(ctx, address, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, fmt.Errorf("CLUSTER SLOTS on %s: %w", address, err)
	}
	return ParseShards(reply, address)
}

// ParseShards is ReadShards for a reply that the node at address has sent.
func ParseShards(reply resp.Value, address string) ([]*Shard, error) {
	var shards []*Shard
	shardByPrimary := map[string]*Shard{}
	for index, entry := range reply.Elements {
		// An entry is the first slot, the last slot, and the host, port and optional ID of each node.
		fields := entry.Elements
		if len(fields) < 3 || fields[0].Integer < 0 || fields[0].Integer > fields[1].Integer || fields[1].Integer >= slot.Count ||
			slices.ContainsFunc(fields[2:], func(node resp.Value) bool { return len(node.Elements) < 2 }) {
			return nil, fmt.Errorf("CLUSTER SLOTS on %s has an invalid entry at index %d", address, index)
		}
		primary := formatAddress(fields[2], address)
		shard := shardByPrimary[primary]
		if shard == nil {
			shard = &Shard{Primary: primary}
			if len(fields[2].Elements) > 2 {
				shard.PrimaryID = string(fields[2].Elements[2].Bytes)
			}
			for _, replica := range fields[3:] {
				shard.Replicas = append(shard.Replicas, formatAddress(replica, address))
			}
			shardByPrimary[primary], shards = shard, append(shards, shard)
		}
		shard.Slots.AddRange(slot.Range{First: slot.ID(fields[0].Integer), Last: slot.ID(fields[1].Integer)})
	}
	return shards, nil
}

// formatAddress resolves a null or empty host to that of queriedAddress.
func formatAddress(node resp.Value, queriedAddress string) string {
	queriedHost, _, _ := net.SplitHostPort(queriedAddress) // It has been dialed.
	return net.JoinHostPort(cmp.Or(string(node.Elements[0].Bytes), queriedHost), strconv.FormatInt(node.Elements[1].Integer, 10))
}

// ReadAllShards is ReadShards, but fails unless the map lists every slot.
func (c *Client) ReadAllShards(ctx context.Context, address string) ([]*Shard, error) {
	shards, err := c.ReadShards(ctx, address)
	slotCount := 0
	for _, shard := range shards {
		slotCount += shard.Slots.Len()
	}
	if err == nil && slotCount != slot.Count {
		return nil, fmt.Errorf("the map of %s has %d of %d slots", address, slotCount, slot.Count)
	}
	return shards, err
}

// DiscoverShards returns the map of the first seed that lists every slot.
func (c *Client) DiscoverShards(ctx context.Context) (shards []*Shard, err error) {
	for _, seed := range c.seeds {
		attemptContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
		shards, err = c.ReadAllShards(attemptContext, seed)
		if cancel(); err == nil {
			break
		}
	}
	return shards, err
}

// AddSeeds makes the nodes of shards further seeds. No other call may be in progress.
func (c *Client) AddSeeds(shards []*Shard) {
	for _, shard := range shards {
		for _, address := range append([]string{shard.Primary}, shard.Replicas...) {
			if !slices.Contains(c.seeds, address) {
				c.seeds = append(c.seeds, address)
			}
		}
	}
}
