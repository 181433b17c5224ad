package shardclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// Redirects and pushed states keep the routes of used shards current, so the whole map is needed only for the rest.
	periodicMapInterval = time.Minute
	// Calls without a route ask for the map sooner. The interval doubles while they keep asking.
	minMapInterval = 100 * time.Millisecond
	maxMapBackoff  = time.Second
	// anyNodeCount nodes serve the map and the checks of credentials.
	anyNodeCount = 3
)

// routingTable is a hint: only a shard's own log grants the right to serve a slot.
type routingTable struct {
	// owners repeats slots for lookups without the mutex.
	owners    [slot.Count]atomic.Pointer[shardClient]
	clusterID atomic.Pointer[string]
	hasMap    atomic.Bool
	seedError atomic.Pointer[error]

	mutex   sync.Mutex
	version uint64
	slots   topology.SlotTable
	shards  map[api.ShardID]*shardClient
	// liveNodes are the replicas that the latest map does not list as down.
	liveNodes []wire.Replica

	refreshRequested chan struct{}
}

func (t *routingTable) initialize() {
	t.shards, t.refreshRequested = map[api.ShardID]*shardClient{}, make(chan struct{}, 1)
}

// findShard returns Client.anyNode unless the request has a known shard.
func (c *Client) findShard(request *Request) *shardClient {
	switch request.Mode {
	case wire.ModeMap, wire.ModePing:
		return c.anyNode
	case wire.ModeShard:
		c.routes.mutex.Lock()
		defer c.routes.mutex.Unlock()
		return cmp.Or(c.routes.shards[request.Shard], c.anyNode)
	default:
		return cmp.Or(c.routes.owners[request.Slot].Load(), c.anyNode)
	}
}

// HasMap reports whether the client has received the map of a formed cluster.
func (c *Client) HasMap() bool { return c.routes.hasMap.Load() }

// GetOwner returns the shard that the client takes for the owner of a slot.
func (c *Client) GetOwner(id slot.ID) (_ api.ShardID, isKnown bool) {
	if shard := c.routes.owners[id].Load(); shard != nil {
		return shard.id, true
	}
	return 0, false
}

// FindPipelineShard returns the owner of a slot if that accepts wire.ModeShardPipeline.
func (c *Client) FindPipelineShard(id slot.ID) (_ api.ShardID, isAccepted bool) {
	if shard := c.routes.owners[id].Load(); shard != nil {
		return shard.id, shard.acceptsShardPipelines.Load()
	}
	return 0, false
}

// HasLeader reports whether the client has contact with a leader of a shard.
func (c *Client) HasLeader(id api.ShardID) bool {
	shard := c.findShard(&Request{Mode: wire.ModeShard, Shard: id})
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.requestTicks() // A tick dials, although the caller may send nothing to the shard.
	return shard.hasLeader()
}

// IsCutOff reports whether the client has no contact with a leader of a slot, although the map lists most of its replicas as up.
func (c *Client) IsCutOff(id slot.ID) bool {
	shard := c.findShard(&Request{Slot: id})
	if shard.isAnyNode() || shard.route.Load() == nil || c.HasLeader(shard.id) {
		return false
	}
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	replicas, liveCount := shard.route.Load().Replicas, 0
	for _, member := range replicas {
		if slices.ContainsFunc(c.routes.liveNodes, func(node wire.Replica) bool { return node.Address == member.Address }) {
			liveCount++
		}
	}
	return 2*liveCount > len(replicas)
}

// ListShardIDs returns the known shards in increasing order. RefreshMap finds those that were added recently.
func (c *Client) ListShardIDs() (ids []api.ShardID) {
	for _, shard := range c.listShardClients() {
		if !shard.isRemoved.Load() {
			ids = append(ids, shard.id)
		}
	}
	return ids
}

func (c *Client) listShardClients() []*shardClient {
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	return slices.SortedFunc(maps.Values(c.routes.shards), func(a, b *shardClient) int { return cmp.Compare(a.id, b.id) })
}

// recordRoute requires the table's mutex.
func (c *Client) recordRoute(route *wire.Route) {
	shard := c.routes.shards[route.Shard]
	if shard == nil {
		shard = &shardClient{client: c, id: route.Shard}
		c.routes.shards[route.Shard] = shard
	}
	if known := shard.route.Load(); len(route.Replicas) > 0 && (known == nil || route.MapVersion > known.MapVersion) {
		shard.route.Store(route)
	}
}

// recordOwnership requires the table's mutex.
func (t *routingTable) recordOwnership(ownership api.Ownership) {
	t.slots.Merge(ownership)
	for id := int(ownership.First); id <= int(ownership.Last) && id < slot.Count; id++ {
		t.owners[id].Store(t.shards[t.slots[id].Shard])
	}
}

func (c *Client) observeRoute(route wire.Route) {
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	c.recordRoute(&route)
}

func (c *Client) observeMove(moved *wire.SlotsMoved) {
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	c.recordRoute(&moved.Owner)
	c.routes.recordOwnership(api.Ownership{Range: moved.Slots, Shard: moved.Owner.Shard, Epoch: moved.Epoch})
}

func (c *Client) mergeMap(update *api.MapUpdate) error {
	t := &c.routes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(update.Slots) == 0 {
		return errNotFormed
	}
	if known := t.clusterID.Load(); known != nil && *known != update.ClusterID {
		return fmt.Errorf("the map is that of cluster %s, expected cluster %s", update.ClusterID, *known)
	}
	isCurrent := update.Version >= t.version
	t.version, t.liveNodes = max(t.version, update.Version), nil
	nodes := make(map[string]wire.Replica, len(update.Nodes))
	for _, node := range update.Nodes {
		nodes[node.PeerAddress] = wire.Replica{Address: node.ClientAddress, Zone: node.Zone}
		if !node.IsDown && node.Shard != nil {
			t.liveNodes = append(t.liveNodes, nodes[node.PeerAddress])
		}
	}
	for _, shard := range update.Shards {
		route := &wire.Route{Shard: shard.ID, MapVersion: update.Version}
		for _, peerAddress := range shard.ListPeers() {
			if node, isKnown := nodes[peerAddress]; isKnown {
				route.Replicas = append(route.Replicas, node)
			}
		}
		c.recordRoute(route)
		// Recovered controllers can list a shard as removed until they adopt it again.
		if isCurrent && !slices.Contains(update.RemovedShards, shard.ID) {
			t.shards[shard.ID].isRemoved.Store(false)
		}
	}
	for _, ownership := range update.Slots {
		t.recordOwnership(ownership)
	}
	for _, id := range update.RemovedShards {
		if shard := t.shards[id]; shard != nil {
			shard.isRemoved.Store(true)
			shard.requestTicks()
		}
	}
	t.clusterID.Store(new(update.ClusterID))
	t.hasMap.Store(true)
	return nil
}

var errNotFormed = errors.New("the cluster has not assigned its slots yet")

// RefreshMap fetches the map from any node. Its error names the reason for which no node could be used.
func (c *Client) RefreshMap(ctx context.Context) error {
	return c.refreshMapWithin(ctx, c.config.RequestTimeout)
}

func (c *Client) refreshMapWithin(ctx context.Context, timeout time.Duration) error {
	c.counters.mapFetches.Add(1)
	result, err := c.Execute(ctx, Request{Mode: wire.ModeMap, Principal: c.selectDialPrincipal(nil), Deadline: time.Now().Add(timeout)})
	if err == nil && result.Stream != nil {
		var rest []byte
		rest, err = io.ReadAll(result.Stream)
		result.Payload = append(result.Payload, rest...)
		result.Stream.Close()
	}
	switch {
	case err != nil:
		return fmt.Errorf("fetch the map: %w", err)
	case result.Count == 0 && c.HasMap():
		return nil
	case result.Count == 0:
		return errNotFormed
	}
	var update api.MapUpdate
	err = json.Unmarshal(result.Payload, &update)
	if err != nil {
		return fmt.Errorf("decode the map: %w", err)
	}
	err = c.compareSeeds(ctx)
	if err != nil {
		return err
	}
	return c.mergeMap(&update)
}

func (t *routingTable) getVersion() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version
}

func (c *Client) runMapRefreshes() {
	for backoff := minMapInterval; ; {
		previousVersion := c.routes.getVersion()
		err := c.refreshMapWithin(c.lifetime, DefaultTimeout)
		// The node may be cut off from the controllers. The delay lets a newly selected one connect.
		for count := 1; count < anyNodeCount && err == nil && c.routes.getVersion() == previousVersion; count++ {
			err = cmp.Or(clock.Sleep(c.lifetime, 2*tickInterval), c.refreshMapWithin(c.lifetime, DefaultTimeout))
		}
		if err != nil {
			c.config.Logger.Debug("the map is not available", "error", err)
		}
		if clock.Sleep(c.lifetime, addJitter(backoff)) != nil {
			return
		}
		idleSince, interval, isPeriodic := time.Now(), periodicMapInterval, false
		if !c.HasMap() {
			interval = maxMapBackoff / 2
		}
		select {
		case <-c.routes.refreshRequested:
		case <-time.After(addJitter(interval)):
			isPeriodic = true
		case <-c.lifetime.Done():
			return
		}
		if c.HasMap() && time.Since(idleSince) < maxMapBackoff {
			backoff = min(2*backoff, maxMapBackoff)
		} else {
			backoff = minMapInterval
		}
		// A node that is cut off from the controllers keeps answering that the map has not changed.
		c.selectAnyNodes((isPeriodic || c.routes.getVersion() == previousVersion) && c.HasMap())
	}
}

// selectAnyNodes replaces the unreachable nodes of Client.anyNode by random ones, and adds the seeds if none is left.
// replacesOldest spreads the clients, which all start on the seeds.
func (c *Client) selectAnyNodes(replacesOldest bool) {
	selected := c.anyNode.listReachableReplicas()
	if replacesOldest && len(selected) >= anyNodeCount {
		selected = selected[len(selected)-anyNodeCount+1:]
	}
	targetCount := anyNodeCount
	if len(selected) == 0 {
		for _, address := range c.config.Seeds {
			selected = append(selected, wire.Replica{Address: address})
		}
		targetCount += len(selected)
	}
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	// Nodes of other zones come first, because a whole zone can have an old map.
	previous := cmp.Or(c.anyNode.route.Load(), &wire.Route{}).Replicas
	candidates := slices.DeleteFunc(slices.Clone(c.routes.liveNodes), func(node wire.Replica) bool {
		return slices.ContainsFunc(previous, func(other wire.Replica) bool { return other.Address == node.Address })
	})
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for len(candidates) > 0 && len(selected) < targetCount {
		usedZones := map[string]bool{}
		for _, node := range c.routes.liveNodes {
			if slices.ContainsFunc(selected, func(other wire.Replica) bool { return other.Address == node.Address }) {
				usedZones[node.Zone] = true
			}
		}
		index := max(slices.IndexFunc(candidates, func(node wire.Replica) bool { return !usedZones[node.Zone] }), 0)
		selected = append(selected, candidates[index])
		candidates = slices.Delete(candidates, index, index+1)
	}
	c.anyNode.route.Store(&wire.Route{Replicas: selected})
}

// addJitter returns between 0.5 and 1.5 times duration.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration) }
