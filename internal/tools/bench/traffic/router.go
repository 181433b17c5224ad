package traffic

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
)

const (
	minRefreshInterval = 10 * time.Millisecond
	refreshTimeout     = 500 * time.Millisecond
	// silenceInterval is how long a node may answer nothing before the map is read from another.
	silenceInterval = 200 * time.Millisecond
)

// router maps slots to nodes. MOVED updates one slot at once, and a background refresh updates the rest.
type router struct {
	engine *Engine
	routes [slot.Count]atomic.Pointer[node]
	// refreshRequests carries the address to read the map from, or "" for any.
	refreshRequests chan string

	mutex sync.Mutex
	nodes map[string]*node
	// nextReplica links the addresses of each shard into a ring.
	nextReplica map[string]string
}

func (r *router) initialize(engine *Engine, shards []*admin.Shard) {
	r.engine, r.refreshRequests = engine, make(chan string, 1)
	r.nodes, r.nextReplica = map[string]*node{}, map[string]string{}
	r.installRoutes(shards)
}

func (r *router) findNode(id slot.ID) *node { return r.routes[id].Load() }

func (r *router) getNode(address string) *node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nodes[address] == nil {
		r.nodes[address] = newNode(r.engine, address)
	}
	return r.nodes[address]
}

func (r *router) listNodes() []*node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.nodes))
}

func (r *router) closePools() {
	for _, n := range r.listNodes() {
		for index := range n.pools {
			n.pools[index].close()
		}
	}
}

// followRedirect refreshes from the sender of MOVED, which knows of the change; its target may not yet.
func (r *router) followRedirect(sender *node, id slot.ID, address string) *node {
	target := r.getNode(address)
	r.routes[id].Store(target)
	r.requestRefresh(sender.address)
	return target
}

// avoidNode routes id to another replica of the unreachable node's shard, which will name the new leader.
func (r *router) avoidNode(unreachable *node, id slot.ID) {
	r.mutex.Lock()
	address, ok := r.nextReplica[unreachable.address]
	r.mutex.Unlock()
	if ok {
		r.routes[id].CompareAndSwap(unreachable, r.getNode(address))
	}
	r.requestRefresh("")
}

func (r *router) requestRefresh(address string) {
	select {
	case r.refreshRequests <- address:
	default:
	}
}

func (r *router) installRoutes(shards []*admin.Shard) {
	for _, shard := range shards {
		primary := r.getNode(shard.Primary)
		var replicas []*node
		for _, address := range shard.Replicas {
			replicas = append(replicas, r.getNode(address))
		}
		primary.replicas.Store(&replicas)
		for id := range shard.Slots.All() {
			if r.findNode(id) != primary {
				r.routes[id].Store(primary)
			}
		}
		addresses := append([]string{shard.Primary}, shard.Replicas...)
		slices.Sort(addresses)
		r.mutex.Lock()
		for index, address := range addresses {
			r.nextReplica[address] = addresses[(index+1)%len(addresses)]
		}
		r.mutex.Unlock()
	}
}

func (r *router) maintainRoutes() {
	ticker := time.NewTicker(silenceInterval)
	defer ticker.Stop()
	awaitedCounts := map[*node]uint64{}
	for {
		select {
		case <-r.engine.ctx.Done():
			return
		case address := <-r.refreshRequests:
			r.refreshRoutes(address)
		case <-ticker.C:
			var silentNodes []*node
			for _, n := range r.listNodes() {
				if n.answeredCount.Load() < awaitedCounts[n] {
					silentNodes = append(silentNodes, n)
				}
				awaitedCounts[n] = n.sentCount.Load()
			}
			if len(silentNodes) > 0 {
				r.refreshRoutes("")
				r.rerouteQueues(silentNodes)
			}
		}
	}
}

func (r *router) refreshRoutes(address string) {
	if address == "" {
		r.mutex.Lock()
		addresses := slices.Collect(maps.Keys(r.nextReplica))
		r.mutex.Unlock()
		address = addresses[rand.IntN(len(addresses))]
	}
	ctx, cancel := context.WithTimeout(r.engine.ctx, refreshTimeout)
	defer cancel()
	startedAt := time.Now()
	// After a failure, the next redirect or silence requests another refresh.
	if shards, err := r.engine.config.Client.ReadShards(ctx, address); err == nil {
		r.installRoutes(shards)
	}
	// A large map is costly for both sides, so the pause grows with it.
	time.Sleep(min(max(minRefreshInterval, 10*time.Since(startedAt)), silenceInterval))
}

func (r *router) rerouteQueues(nodes []*node) {
	for _, n := range nodes {
		for index := range n.pools {
			for _, queued := range n.pools[index].take(nil, math.MaxInt, false) {
				r.engine.dispatch(queued)
			}
		}
	}
}
