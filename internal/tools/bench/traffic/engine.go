// Package traffic is the benchmark's Redis Cluster client. It sends the
// operations of a workload in a closed or an open loop and records their outcomes.
//
// Each node has pools of connections with one goroutine each. A redirected
// operation moves to the queue of another node, so no connection waits for two nodes.
package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const (
	// openLoopBatchLimit is how many operations of a backlog share one pipeline.
	openLoopBatchLimit = 32
	// maxConcurrentDials keeps the initial connections within the server's listen backlog.
	maxConcurrentDials = 256
)

// Config describes the traffic.
type Config struct {
	Client *admin.Client
	// Routers, if set, get all operations. The connections of all shards form one pool, and are divided among them.
	Routers []string
	// Slots are those that the operations address. Their primaries and ExtraAddresses are connected in advance.
	Slots          slot.Set
	ExtraAddresses []string
	// MovingSlots are recorded separately.
	MovingSlots slot.Set
	// ConnectionCount is the number of connections to each node.
	ConnectionCount int
	// PipelineDepth is the number of operations in flight on a connection in a
	// closed loop, and the number that arrive together in an open loop.
	PipelineDepth int
	// Rate is the number of operations per second in an open loop, or 0 for a closed loop.
	Rate float64
	// MaxRate, if positive, bounds the operations per second of a closed loop.
	MaxRate float64
	// ExternalClient, if set, carries the operations of an open loop.
	ExternalClient ExternalClient
	// Timeout bounds both the retries of an operation and the wait for a reply.
	Timeout time.Duration
	// PoolTimeout, if positive, makes an open loop behave like a pooled client: a connection carries one operation
	// at a time, and an operation is dropped if it waits longer for a connection or is refused as overload.
	PoolTimeout time.Duration
	// DurabilityCommand follows each pipeline that writes, and must answer with positive counts.
	DurabilityCommand []string
	// ReadsFromReplicas sends the first attempt of each read to a random replica that is not the primary.
	ReadsFromReplicas bool
	Seed              uint64
}

// request is an operation in the client. Times count from Engine.origin.
type request struct {
	workload.Operation
	intendedAt    time.Duration
	redirectCount int
	// mayUseReplica is cleared by the first attempt.
	mayUseReplica bool
}

// Engine runs one source to its end.
type Engine struct {
	config   Config
	source   workload.Source
	recorder *Recorder

	ctx     context.Context
	cancel  context.CancelCauseFunc
	origin  time.Time
	router  router
	limiter limiter
	// In an open loop each class has its own connections, so that a held write
	// does not delay reads or other slots inside the client.
	laneByClass [ClassCount]int
	laneCount   int
	batchLimit  int
	// primaryCount is the number of shards that owned Config.Slots at the start.
	primaryCount int
	// shardsBySlot holds the keys of FailureCounts.
	shardsBySlot *[slot.Count]string
	// rateFactor holds the bits of a float64 that multiplies Config.Rate.
	rateFactor  atomic.Uint64
	dialPermits chan struct{}

	liveRequests sync.WaitGroup
	freeRequests sync.Pool
	goroutines   sync.WaitGroup
	streamCount  atomic.Uint64
}

// Connect reads the slot map and opens the connections. Cancelling ctx fails all operations in flight.
func Connect(ctx context.Context, config Config, source workload.Source, recorder *Recorder) (*Engine, error) {
	shards, err := config.Client.DiscoverShards(ctx)
	if err != nil {
		return nil, err
	}
	e := &Engine{
		config: config, source: source, recorder: recorder, origin: time.Now(), shardsBySlot: indexShardsBySlot(shards),
		laneCount: 1, batchLimit: config.PipelineDepth, dialPermits: make(chan struct{}, maxConcurrentDials),
		freeRequests: sync.Pool{New: func() any { return new(request) }},
	}
	e.SetRateFactor(1)
	e.ctx, e.cancel = context.WithCancelCause(ctx)
	if config.ExternalClient != nil {
		return e, nil
	}
	if config.Rate > 0 && config.PoolTimeout == 0 {
		e.batchLimit = max(e.batchLimit, openLoopBatchLimit)
		e.assignLanes()
	}
	e.router.initialize(e, shards)
	addresses := slices.Clone(config.ExtraAddresses)
	for _, shard := range shards {
		if shard.Slots.Overlaps(config.Slots) {
			addresses = append(addresses, shard.Primary)
			if e.primaryCount++; config.ReadsFromReplicas {
				addresses = append(addresses, shard.Replicas...)
			}
		}
	}
	if len(config.Routers) > 0 {
		e.config.ConnectionCount, e.primaryCount = max(e.primaryCount*config.ConnectionCount, len(config.Routers)), 1
		addresses = []string{strings.Join(config.Routers, ",")}
		e.router.installRoutes([]*admin.Shard{{Primary: addresses[0], Slots: slot.NewFullSet()}})
	}
	var dials sync.WaitGroup
	for _, address := range addresses {
		e.router.getNode(address).startWorkers(&dials)
	}
	if dials.Wait(); e.ctx.Err() != nil {
		e.router.closePools()
		e.goroutines.Wait()
		return nil, context.Cause(e.ctx)
	}
	if len(config.Routers) == 0 {
		e.goroutines.Go(e.router.maintainRoutes)
	}
	return e, nil
}

func (e *Engine) assignLanes() {
	switch {
	case e.config.ConnectionCount >= int(ClassCount) && !e.config.MovingSlots.IsEmpty() && !e.config.MovingSlots.ContainsAll(e.config.Slots):
		e.laneByClass, e.laneCount = [...]int{OtherRead: 0, OtherWrite: 1, MovingRead: 2, MovingWrite: 3}, 4
	case e.config.ConnectionCount >= 2:
		e.laneByClass, e.laneCount = [...]int{OtherRead: 0, OtherWrite: 1, MovingRead: 0, MovingWrite: 1}, 2
	}
}

// Run returns once the source has ended and every operation has an outcome, and closes the connections.
func (e *Engine) Run() error {
	defer e.goroutines.Wait()
	defer e.router.closePools()
	defer e.cancel(nil)
	defer e.liveRequests.Wait()
	if e.config.Rate > 0 {
		return e.runPacers()
	}
	random := e.newRandom()
	for range e.primaryCount * e.config.ConnectionCount * e.config.PipelineDepth {
		if !e.startRequest(random, e.getTime()) {
			break
		}
	}
	return nil
}

// SetRateFactor multiplies the rate of an open loop by factor, which must be positive.
func (e *Engine) SetRateFactor(factor float64) { e.rateFactor.Store(math.Float64bits(factor)) }

func (e *Engine) getTime() time.Duration { return time.Since(e.origin) }

func (e *Engine) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(e.config.Seed, e.streamCount.Add(1)))
}

func (e *Engine) classify(r *request) Class {
	class := OtherRead
	if r.Kind.IsWrite {
		class = OtherWrite
	}
	if e.config.MovingSlots.Contains(r.Slot) {
		class += MovingRead
	}
	return class
}

// fillRequest makes r the source's next operation, if there is one.
func (e *Engine) fillRequest(r *request, random *rand.Rand, intendedAt time.Duration) bool {
	r.intendedAt, r.redirectCount = intendedAt, 0
	isFilled := e.ctx.Err() == nil && e.source(&r.Operation, random)
	r.mayUseReplica = isFilled && e.config.ReadsFromReplicas && !r.Kind.IsWrite
	return isFilled
}

func (e *Engine) startRequest(random *rand.Rand, intendedAt time.Duration) bool {
	r := e.freeRequests.Get().(*request)
	if !e.fillRequest(r, random, intendedAt) {
		return false
	}
	e.liveRequests.Add(1)
	switch {
	case e.config.ExternalClient != nil:
		go e.runExternalRequest(r)
	case e.config.MaxRate > 0:
		e.dispatchLimited(r)
	default:
		e.dispatch(r)
	}
	return true
}

// abandonRequest counts r as failed.
func (e *Engine) abandonRequest(r *request, reason string, mayHaveApplied bool, describeError func() string) {
	r.Abandon(mayHaveApplied)
	e.recorder.recordFailure(reason, e.shardsBySlot[r.Slot], mayHaveApplied, func() string { return r.String() + ": " + describeError() })
}

func (e *Engine) releaseRequest(r *request) {
	e.freeRequests.Put(r)
	e.liveRequests.Done()
}

func (e *Engine) dispatch(r *request) {
	target := e.router.findNode(r.Slot)
	if replicas := target.replicas.Load(); r.mayUseReplica && replicas != nil && len(*replicas) > 0 {
		target = (*replicas)[rand.IntN(len(*replicas))]
	}
	r.mayUseReplica = false
	target.getPool(r).push(r)
}

// dispatchLater retries r after a delay that adds about 2% to its latency.
func (e *Engine) dispatchLater(r *request) {
	const minDelay, maxDelay = time.Millisecond, 50 * time.Millisecond
	time.AfterFunc(min(max((e.getTime()-r.intendedAt)/50, minDelay), maxDelay), func() { e.dispatch(r) })
}
