package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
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
}

// ReadShards returns the shards in the CLUSTER SLOTS reply of the node at address, in the order of that reply.
func (c *Client) ReadShards(ctx context.Context, address string) ([]*Shard, error) {
	//nolint:staticcheck // Kvrocks lacks CLUSTER SHARDS, and this reply is several times smaller.
	ranges, err := c.ConnectNode(address).ClusterSlots(ctx).Result()
	if err != nil {
		return nil, fmt.Errorf("CLUSTER SLOTS on %s: %w", address, err)
	}
	var shards []*Shard
	shardByPrimary := map[string]*Shard{}
	for _, entry := range ranges {
		if len(entry.Nodes) == 0 || entry.Start < 0 || entry.Start > entry.End || entry.End >= slot.Count {
			return nil, fmt.Errorf("CLUSTER SLOTS on %s has the invalid entry %v", address, entry)
		}
		shard := shardByPrimary[entry.Nodes[0].Addr]
		if shard == nil {
			shard = &Shard{Primary: entry.Nodes[0].Addr, PrimaryID: entry.Nodes[0].ID}
			for _, replica := range entry.Nodes[1:] {
				shard.Replicas = append(shard.Replicas, replica.Addr)
			}
			shardByPrimary[shard.Primary], shards = shard, append(shards, shard)
		}
		shard.Slots.AddRange(slot.Range{First: slot.ID(entry.Start), Last: slot.ID(entry.End)})
	}
	return shards, nil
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

// DialNode returns an authenticated RESP2 connection to the node at address.
func (c *Client) DialNode(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if c.Credentials.TLS != nil {
		dial = (&tls.Dialer{Config: c.Credentials.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil || c.Credentials.Password == "" {
		return connection, err
	}
	var request resp.Writer
	request.WriteCommand("AUTH", cmp.Or(c.Credentials.User, "default"), c.Credentials.Password)
	err = connection.SetDeadline(time.Now().Add(dialTimeout))
	if err == nil {
		_, err = connection.Write(request.Bytes())
	}
	var reply resp.Value
	if err == nil {
		reply, err = resp.NewReplyReader(connection).ReadValue()
	}
	if reply.Kind == resp.KindError {
		err = fmt.Errorf("AUTH on %s: %s", address, reply.Bytes)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, connection.SetDeadline(time.Time{})
}
