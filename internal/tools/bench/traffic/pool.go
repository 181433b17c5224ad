package traffic

import (
	"sync"
	"sync/atomic"
)

// node is a server address, or all routers together. Its workers start with its first request.
type node struct {
	engine  *Engine
	address string
	pools   []pool
	start   sync.Once
	// replicas are the other nodes of its shard, as of the last map in which it was the primary.
	replicas atomic.Pointer[[]*node]
	// generation increases when a connection breaks. The others are then dialed
	// again before use, so that no write is sent into a connection to a dead process.
	generation atomic.Uint32
	// sentCount and answeredCount count pipelines, and reveal a silent node.
	sentCount, answeredCount atomic.Uint64
}

func newNode(engine *Engine, address string) *node {
	n := &node{engine: engine, address: address, pools: make([]pool, engine.laneCount)}
	for index := range n.pools {
		n.pools[index].isReady.L = &n.pools[index].mutex
	}
	return n
}

// startWorkers connects at once if dials is not nil, and otherwise on demand.
func (n *node) startWorkers(dials *sync.WaitGroup) {
	n.start.Do(func() {
		for index := range n.engine.config.ConnectionCount {
			w := &worker{engine: n.engine, node: n, pool: &n.pools[index%len(n.pools)], random: n.engine.newRandom()}
			w.routerIndex = index/len(n.pools) + index%len(n.pools)
			if dials != nil {
				dials.Add(1)
			}
			n.engine.goroutines.Go(func() {
				if dials != nil {
					w.connectInAdvance()
					dials.Done()
				}
				w.run()
			})
		}
	})
}

func (n *node) getPool(r *request) *pool {
	n.startWorkers(nil)
	return &n.pools[n.engine.laneByClass[n.engine.classify(r)]]
}

// pool is the queue that some connections of a node share. Config.Timeout bounds its length.
type pool struct {
	mutex    sync.Mutex
	isReady  sync.Cond
	requests []*request
	head     int
	isClosed bool
	// length is readable without the mutex.
	length atomic.Int64
}

func (p *pool) push(r *request) {
	p.mutex.Lock()
	p.requests = append(p.requests, r)
	isFirst := p.length.Add(1) == 1
	p.mutex.Unlock()
	if isFirst {
		p.isReady.Signal()
	}
}

// take fills batch up to limit. It waits only while batch is empty and mayWait
// is set, and returns an empty batch then only after close.
func (p *pool) take(batch []*request, limit int, mayWait bool) []*request {
	mayWait = mayWait && len(batch) == 0
	if len(batch) >= limit || !mayWait && p.length.Load() == 0 {
		return batch
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for mayWait && p.length.Load() == 0 && !p.isClosed {
		p.isReady.Wait()
	}
	count := min(limit-len(batch), len(p.requests)-p.head)
	batch = append(batch, p.requests[p.head:p.head+count]...)
	if p.head += count; 2*p.head >= len(p.requests) {
		p.requests, p.head = p.requests[:copy(p.requests, p.requests[p.head:])], 0
	}
	if p.length.Add(-int64(count)) > 0 {
		p.isReady.Signal()
	}
	return batch
}

func (p *pool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.isReady.Broadcast()
}
