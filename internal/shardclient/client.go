// Package shardclient executes requests on the shards of a cluster, over the streams of package wire. It finds owners and leaders
// without a controller, hides cutovers and failovers, and applies a write at most once. docs/design/shard-streams.md describes it.
package shardclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// tickInterval is the resolution of deadlines. One ticker serves all calls, and stops while there are none.
	tickInterval = 10 * time.Millisecond
	// maxFenceMargin covers a commit on a busy shard.
	maxFenceMargin = 150 * time.Millisecond
	// startMargin lets a command that starts late run and commit before it is given up.
	startMargin = 300 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	// Seeds are client addresses of nodes.
	Seeds []string
	// ClusterID, if set, excludes the nodes of any other cluster. Otherwise the seeds that answer must agree on one.
	ClusterID string
	// Zone is preferred for reads.
	Zone string
	// RequestTimeout is the usual time from a request's arrival to Request.Deadline. The default is DefaultTimeout.
	RequestTimeout time.Duration
	// TLS, if set, secures the streams.
	TLS *tls.Config
	// Principal, if set, opens the streams. Otherwise the credentials of the callers do.
	Principal *Principal
	// Dial, if set, replaces TCP.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
}

// Client is safe for concurrent use. Each shard has its own mutex, streams and queues, so a slow one delays no other.
// The mutex of a shard is acquired before any of the client's, and never together with that of another shard.
type Client struct {
	config   Config
	routerID wire.RouterID
	lifetime context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	// credentials starts with those of config.
	credentials atomic.Pointer[dialCredentials]

	// relayedAt is the last time at which a follower has relayed a stream, or nil.
	relayedAt atomic.Pointer[time.Time]

	routes routingTable
	// anyNode serves the requests that have no shard, and holds those whose shard is not known yet.
	anyNode        *shardClient
	principals     principalTable
	schedulerDelay schedulerDelay
	barriers       barrierTable
	waitOrder      waitOrder
	counters       counters
	// clock orders each write after the replies that preceded it, on whichever shard.
	clock hlc.Clock

	activeMutex sync.Mutex
	// activeShards need ticks.
	activeShards []*shardClient
	activated    chan struct{}
}

// New returns a client with a new router ID. It connects in the background.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.RequestTimeout = cmp.Or(config.RequestTimeout, DefaultTimeout)
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	c := &Client{config: config, activated: make(chan struct{}, 1)}
	rand.Read(c.routerID[:])
	c.SetCredentials(config.TLS, config.Principal)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.routes.initialize()
	if config.ClusterID != "" {
		c.routes.clusterID.Store(&config.ClusterID)
	}
	c.anyNode = &shardClient{client: c}
	c.selectAnyNodes(false)
	c.running.Go(c.runTicks)
	c.running.Go(c.runMapRefreshes)
	return c
}

// Close answers all calls as at their deadline, and closes the streams. It must not be called by a Handler.
func (c *Client) Close() {
	c.cancel()
	for _, shard := range append(c.listShardClients(), c.anyNode) {
		shard.handleTick()
	}
	c.running.Wait()
}

// GetRouterID returns the ID under which the shards deduplicate this client's writes.
func (c *Client) GetRouterID() wire.RouterID { return c.routerID }

// GetClock returns the clock above whose latest timestamp each write commits.
func (c *Client) GetClock() *hlc.Clock { return &c.clock }

// Submit starts a call and does not block. Calls are independent: a caller that needs an order waits for the earlier result.
func (c *Client) Submit(call *Call) {
	request, now := &call.Request, time.Now()
	call.Result = Result{Lengths: call.Result.Lengths[:0]}
	call.callState = callState{submittedAt: now, deadline: request.Deadline, needsLeader: request.needsLeader()}
	call.retry.IsWrite = request.IsWrite
	call.isCancelled.Store(false)
	if call.deadline.IsZero() && request.Mode != wire.ModeWait {
		call.deadline = now.Add(c.config.RequestTimeout)
	}
	if call.retry.IsWrite && !call.deadline.IsZero() {
		call.fenceMargin = min(maxFenceMargin, call.deadline.Sub(now)/4)
	}
	if err := request.checkLimits(); err.Kind != 0 {
		call.Result.Err = err
		go call.Handler.HandleResult(call)
		return
	}
	if request.Mode == wire.ModeWait && request.Wait.IsResumed {
		c.waitOrder.recordNode(call, "")
	}
	c.routeCall(call, now)
}

// routeCall gives an unsent call to the shard that must serve it.
func (c *Client) routeCall(call *Call, now time.Time) {
	shard := c.findShard(&call.Request)
	shard.mutex.Lock()
	call.shard.Store(shard)
	shard.requestTicks()
	shard.dispatchCall(call, now)
	shard.unlockAndNotifyLater()
}

// Cancel ends a call as soon as its outcome is known. A write that has been sent is fenced, so its result may still be a success.
// Cancel does nothing to a finished call, and must not run concurrently with a Submit of the same call.
func (c *Client) Cancel(call *Call) {
	call.isCancelled.Store(true)
	shard := call.shard.Load()
	if shard == nil {
		return
	}
	shard.mutex.Lock()
	if call.shard.Load() == shard {
		shard.checkDeadline(call, time.Now())
	}
	shard.unlockAndNotifyLater()
}

// Execute submits a request and waits for the results of all its commands, which the caller may retain. It stops early at
// Result.Err, which is also the error, at a blocked command, and at a result with a Stream. The end of ctx cancels the call.
func (c *Client) Execute(ctx context.Context, request Request) (Result, error) {
	return c.ExecuteWithLimiter(ctx, request, nil)
}

// ExecuteWithLimiter is Execute that receives a large reply whole as far as limiter, which may be nil, allows that.
func (c *Client) ExecuteWithLimiter(ctx context.Context, request Request, limiter ReplyLimiter) (total Result, _ error) {
	finished := make(chan struct{}, 1)
	call := &Call{Request: request, Handler: HandlerFunc(func(call *Call) {
		total.appendResult(&call.Result)
		finished <- struct{}{}
	})}
	if limiter != nil {
		call.Handler = struct {
			Handler
			ReplyLimiter
		}{call.Handler, limiter}
	}
	for ctx.Err() == nil {
		c.Submit(call)
		select {
		case <-finished:
		case <-ctx.Done():
			c.Cancel(call)
			<-finished
		}
		count := call.Result.Count
		switch {
		case total.Err.Kind != 0:
			return total, total.Err
		case total.IsBlocked, total.Stream != nil, request.Mode != wire.ModePipeline, count == call.Request.CommandCount:
			return total, nil
		}
		call.Request.SkipCommands(count)
	}
	total.Err = ErrCancelled
	return total, total.Err
}

// appendResult copies the result of the next commands of a request into r.
func (r *Result) appendResult(next *Result) {
	earlier := *r
	*r = *next
	if earlier.Count > 0 && next.Count > 0 {
		earlier.Lengths = append(earlier.Lengths, len(earlier.Payload)-sumLengths(earlier.Lengths))
	}
	r.Count += earlier.Count
	if len(earlier.Payload) > 0 || len(next.Payload) <= wire.MaxBodyBytes {
		r.Payload = append(earlier.Payload, next.Payload...)
	}
	r.Lengths = append(earlier.Lengths, next.Lengths...)
	r.Detail, r.Reads, r.HasReads = bytes.Clone(next.Detail), wire.CloneReads(next.Reads), next.HasReads && earlier.Count == 0
}

func (c *Client) addActiveShard(shard *shardClient) {
	c.activeMutex.Lock()
	c.activeShards = append(c.activeShards, shard)
	c.activeMutex.Unlock()
	sendSignal(c.activated)
}

func (c *Client) runTicks() {
	var shards []*shardClient
	timer := time.NewTimer(tickInterval)
	for {
		if len(shards) == 0 {
			select {
			case <-c.activated:
			case <-c.lifetime.Done():
				return
			}
		}
		timer.Reset(tickInterval)
		select {
		case <-timer.C:
		case <-c.lifetime.Done():
			return
		}
		c.activeMutex.Lock()
		shards, c.activeShards = append(shards, c.activeShards...), c.activeShards[:0]
		c.activeMutex.Unlock()
		shards = slices.DeleteFunc(shards, (*shardClient).handleTick)
	}
}

// sendSignal fills a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Stats counts the events of a client since its start.
type Stats struct {
	// OpenStreamCount is the only gauge.
	OpenStreamCount                 int64
	DialCount, FailedDialCount      int64
	MapFetchCount                   int64
	RedirectCount, MovedReadCount   int64
	FenceCount, AbandonedWriteCount int64
}

type counters struct {
	openStreams, dials, failedDials, mapFetches, redirects, movedReads, fences, abandonedWrites atomic.Int64
}

// GetStats returns the current counts.
func (c *Client) GetStats() Stats {
	n := &c.counters
	return Stats{
		OpenStreamCount: n.openStreams.Load(), DialCount: n.dials.Load(), FailedDialCount: n.failedDials.Load(),
		MapFetchCount: n.mapFetches.Load(), RedirectCount: n.redirects.Load(), MovedReadCount: n.movedReads.Load(),
		FenceCount: n.fences.Load(), AbandonedWriteCount: n.abandonedWrites.Load(),
	}
}
