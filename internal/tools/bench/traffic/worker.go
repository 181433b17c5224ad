package traffic

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const (
	// ReasonMoved, ReasonConflict and ReasonTryAgain are retries that every stock client or application expects.
	ReasonMoved    = "MOVED"
	ReasonConflict = "conflict"
	ReasonTryAgain = "TRYAGAIN"

	// ReasonOverload is the refusal of an overloaded shard.
	ReasonOverload = "overload"
	// ReasonTimeout is an operation that found no free connection within Config.Timeout, or that timed out in an ExternalClient.
	ReasonTimeout = "timeout"

	// ReasonConnection is a failed dial or a broken connection.
	ReasonConnection = "connection"
	// ReasonGenerator is an operation that was not sent, because the generator had fallen behind by MaxGoodLatency.
	ReasonGenerator = "generator"

	// throttleRefusalText distinguishes the refusal of a migration's throttle from other overload.
	throttleRefusalText = "by writes to a moving slot"

	// maxImmediateRedirects is the number of MOVED replies after which an operation backs off.
	maxImmediateRedirects = 3
	readBytesPerOperation = 2 << 10
	// readBytesPerNode is divided among the connections, so that a large reply needs few system calls.
	readBytesPerNode   = 4 << 20
	maxReadBufferBytes = 64 << 10
	// maxReplyBytesPerNode bounds the reply buffers that idle connections retain.
	maxReplyBytesPerNode = 512 << 20
)

// exchange is a request in the pipeline that is in flight.
type exchange struct {
	*request
	replyCount int
	// start and end delimit its replies in worker.replies.
	start, end int
	// firstError is the text of its first error reply, and endsInError tells whether its last reply is one.
	firstError  string
	endsInError bool
}

// worker owns one connection, and has one pipeline in flight at a time.
type worker struct {
	engine *Engine
	node   *node
	pool   *pool
	random *rand.Rand

	connection *respclient.Connection
	stopClose  func() bool
	generation uint32
	// routerIndex selects one of Config.Routers. It advances after a failed dial, as a balancer would.
	routerIndex int

	encoder workload.Encoder
	// watching is the transaction whose WATCH is active on the connection. Its EXEC leads the next pipeline.
	watching *request
	// pending holds requests for the next pipeline.
	pending   []*request
	taken     []*request
	exchanges []exchange
	replies   []byte
	samples   []sample
	sentAt    time.Duration
}

func (w *worker) connect() error {
	generation := w.node.generation.Load()
	if w.connection != nil && (w.generation == generation || w.watching != nil) {
		return nil
	}
	w.disconnect()
	address := w.node.address
	if routers := w.engine.config.Routers; len(routers) > 0 {
		address = routers[w.routerIndex%len(routers)]
	}
	connection, err := w.engine.config.Client.DialNode(w.engine.ctx, address)
	if err != nil {
		w.routerIndex++
		return err
	}
	if w.engine.config.ReadsFromReplicas {
		ctx, cancel := context.WithTimeout(w.engine.ctx, w.engine.config.Timeout)
		defer cancel()
		if _, err := connection.Do(ctx, "READONLY"); err != nil {
			return errors.Join(err, connection.Close())
		}
	}
	w.connection, w.generation = connection, generation
	w.stopClose = context.AfterFunc(w.engine.ctx, func() { _ = connection.Close() })
	bufferBytes := max(readBytesPerOperation*w.engine.config.PipelineDepth, readBytesPerNode/w.engine.config.ConnectionCount)
	connection.ReplyReader = resp.NewReplyReader(bufio.NewReaderSize(connection.Conn, min(bufferBytes, maxReadBufferBytes)))
	return nil
}

// connectInAdvance leaves a failed dial to the first request, except in a pool, whose size is the point of the run.
func (w *worker) connectInAdvance() {
	w.engine.dialPermits <- struct{}{}
	defer func() { <-w.engine.dialPermits }()
	if err := w.connect(); w.engine.config.PoolTimeout > 0 {
		if err == nil {
			ctx, cancel := context.WithTimeout(w.engine.ctx, w.engine.config.Timeout)
			defer cancel()
			_, err = w.connection.Do(ctx, "PING")
		}
		if err != nil {
			w.engine.cancel(fmt.Errorf("open %d connections to %s: %w", w.engine.config.ConnectionCount, w.node.address, err))
		}
	}
}

func (w *worker) disconnect() {
	if w.connection != nil {
		w.stopClose()
		_ = w.connection.Close()
		w.connection = nil
	}
}

func (w *worker) run() {
	defer w.disconnect()
	for {
		w.pending = w.pool.take(w.pending, w.engine.batchLimit, w.watching == nil)
		if len(w.pending) == 0 && w.watching == nil {
			return
		}
		w.taken, w.pending = w.pending, w.taken[:0]
		if err := w.connect(); err != nil {
			for _, r := range w.taken {
				w.engine.router.avoidNode(w.node, r.Slot)
				w.retryRequest(r, ReasonConnection, err.Error())
			}
			continue
		}
		if hasWrite := w.encodePipeline(); len(w.exchanges) > 0 {
			w.node.sentCount.Add(1)
			w.runPipeline(hasWrite && w.engine.config.DurabilityCommand != nil)
			w.node.answeredCount.Add(1)
		}
		w.engine.recorder.recordSamples(w.samples)
		w.samples = w.samples[:0]
		if cap(w.replies) > maxReplyBytesPerNode/w.engine.config.ConnectionCount {
			w.replies = nil
		}
	}
}

func (w *worker) encodePipeline() (hasWrite bool) {
	w.encoder.Reset()
	w.exchanges = w.exchanges[:0]
	encode := func(r *request) {
		w.exchanges = append(w.exchanges, exchange{request: r, replyCount: r.Encode(&w.encoder)})
		hasWrite = hasWrite || r.MayApply()
	}
	if w.watching != nil {
		encode(w.watching)
		w.watching = nil
	}
	w.sentAt = w.engine.getTime()
	poolTimeout, hasWatch := w.engine.config.PoolTimeout, false
	for _, r := range w.taken {
		switch queueTime := w.sentAt - r.intendedAt; {
		case poolTimeout > 0 && queueTime > poolTimeout:
			w.engine.recorder.recordPoolTimeout()
			w.dropRequest(r)
		case queueTime > w.engine.config.Timeout:
			w.failRequest(r, false, ReasonTimeout, "not executed within "+w.engine.config.Timeout.String())
		case r.Kind.UsesWatch && hasWatch:
			w.pool.push(r)
		default:
			hasWatch = hasWatch || r.Kind.UsesWatch
			encode(r)
		}
	}
	return hasWrite
}

// runPipeline resolves each request as soon as its replies arrive, or all of them after the durability command.
func (w *worker) runPipeline(awaitsDurability bool) {
	if awaitsDurability {
		w.encoder.WriteCommand(w.engine.config.DurabilityCommand...)
	}
	w.replies = w.replies[:0]
	err := w.connection.SetDeadline(time.Now().Add(w.engine.config.Timeout))
	if err == nil {
		_, err = w.connection.Write(w.encoder.Bytes())
	}
	resolvedCount := 0
	for index := 0; index < len(w.exchanges) && err == nil; index++ {
		if err = w.readReplies(&w.exchanges[index]); err == nil && !awaitsDurability {
			w.resolveExchange(&w.exchanges[index])
			w.replies, resolvedCount = w.replies[:0], index+1
		}
	}
	if err == nil && awaitsDurability {
		err = w.readDurabilityReply()
	}
	if err != nil {
		w.failPipeline(w.exchanges[resolvedCount:], err)
		return
	}
	for index := resolvedCount; index < len(w.exchanges); index++ {
		w.resolveExchange(&w.exchanges[index])
	}
}

func (w *worker) readReplies(x *exchange) error {
	x.start = len(w.replies)
	for range x.replyCount {
		reply, err := w.connection.ReadRaw()
		if err != nil {
			return err
		}
		x.endsInError = resp.Kind(reply[0]) == resp.KindError
		if x.endsInError && x.firstError == "" {
			x.firstError = string(bytes.TrimSpace(reply[1:]))
		}
		w.replies = append(w.replies, reply...)
	}
	x.end = len(w.replies)
	return nil
}

func (w *worker) readDurabilityReply() error {
	reply, err := w.connection.ReadRaw()
	if err != nil {
		return err
	}
	if resp.Kind(reply[0]) != resp.KindInteger && resp.Kind(reply[0]) != resp.KindArray || bytes.Contains(reply, []byte(":0\r")) {
		return fmt.Errorf("%s answered %.60q", w.engine.config.DurabilityCommand[0], reply)
	}
	return nil
}

func (w *worker) failPipeline(unresolved []exchange, err error) {
	w.disconnect()
	w.node.generation.CompareAndSwap(w.generation, w.generation+1)
	w.engine.router.requestRefresh("")
	if r := w.watching; r != nil {
		w.watching = nil
		w.retryRequest(r, ReasonConnection, err.Error())
	}
	for _, x := range unresolved {
		if x.MayApply() && !x.Kind.IsIdempotent {
			w.failRequest(x.request, true, ReasonConnection, err.Error())
		} else {
			w.retryRequest(x.request, ReasonConnection, err.Error())
		}
	}
}

func (w *worker) resolveExchange(x *exchange) {
	if x.firstError != "" {
		w.resolveError(x)
		return
	}
	r := x.request
	switch err := r.Check(&w.encoder, w.replies[x.start:x.end]); {
	case err == nil:
		now := w.engine.getTime()
		if w.engine.config.PoolTimeout > 0 {
			w.engine.recorder.recordRoundTrip(now-w.sentAt, false)
		}
		w.samples = append(w.samples, sample{w.engine.classify(r), now - r.intendedAt, r.PayloadBytes})
		w.recycleRequest(r, now)
	case errors.Is(err, workload.ErrUnfinished) && r.IsWatching():
		w.watching = r
	case errors.Is(err, workload.ErrUnfinished):
		w.engine.recorder.recordRetry(ReasonConflict, 0)
		w.pending = append(w.pending, r)
	case errors.Is(err, workload.ErrConflict):
		w.engine.recorder.recordConflict()
		w.recycleRequest(r, w.engine.getTime())
	default:
		w.engine.recorder.RecordWrongAnswer(fmt.Sprintf("%v (node %s)", err, w.node.address))
		w.recycleRequest(r, w.engine.getTime())
	}
}

func (w *worker) resolveError(x *exchange) {
	r := x.request
	code := resp.ParseErrorCode(x.firstError)
	address, isMoved := respclient.ResolveRedirect(w.node.address, x.firstError)
	isRepeatable := !r.MayApply() || r.Kind.IsIdempotent
	switch {
	case !x.endsInError && !isRepeatable:
		r.Abandon(true)
		w.engine.recorder.RecordWrongAnswer(fmt.Sprintf("%s: EXEC succeeded after %q (node %s)", r, x.firstError, w.node.address))
		w.recycleRequest(r, w.engine.getTime())
	case isMoved:
		w.redirectRequest(r, address)
	case respclient.IsOverloadRefusal(x.firstError) && w.engine.config.PoolTimeout > 0:
		w.engine.recorder.recordRoundTrip(w.engine.getTime()-w.sentAt, true)
		w.dropRequest(r)
	case w.engine.config.Rate > 0 && strings.Contains(x.firstError, throttleRefusalText):
		// The rate exceeds what the throttle admits, so retries would queue in this client without a bound.
		w.engine.recorder.RecordProblems(Problems{ThrottledCount: 1, MaxThrottledMillis: (w.engine.getTime() - r.intendedAt).Seconds() * 1000})
		w.dropRequest(r)
	case respclient.IsOverloadRefusal(x.firstError):
		w.retryRequest(r, ReasonOverload, x.firstError)
	case respclient.IsRetryableCode(code):
		if code != ReasonTryAgain {
			// The node may be cut off from a new leader, and then never sends MOVED.
			w.engine.router.avoidNode(w.node, r.Slot)
		}
		w.retryRequest(r, code, x.firstError)
	case code == "UNKNOWNOUTCOME" && isRepeatable:
		w.retryRequest(r, code, x.firstError)
	default:
		w.failRequest(r, r.MayApply() && code != "NOSCRIPT", code, x.firstError)
	}
}

func (w *worker) redirectRequest(r *request, address string) {
	r.Restart()
	r.redirectCount++
	w.engine.recorder.recordRetry(ReasonMoved, r.redirectCount)
	target := w.engine.router.followRedirect(w.node, r.Slot, address)
	if r.redirectCount <= maxImmediateRedirects {
		target.getPool(r).push(r)
	} else {
		w.engine.dispatchLater(r)
	}
}

// retryRequest sends a request that had no effect again, until its timeout.
func (w *worker) retryRequest(r *request, reason, detail string) {
	r.Restart()
	if w.engine.ctx.Err() != nil || w.engine.getTime()-r.intendedAt > w.engine.config.Timeout {
		w.failRequest(r, false, reason, detail)
		return
	}
	w.engine.recorder.recordRetry(reason, 0)
	w.engine.dispatchLater(r)
}

// dropRequest ends an unexecuted request of an open loop without a failure.
func (w *worker) dropRequest(r *request) {
	r.Abandon(false)
	w.engine.releaseRequest(r)
}

func (w *worker) failRequest(r *request, mayHaveApplied bool, reason, detail string) {
	now := w.engine.getTime()
	w.engine.abandonRequest(r, reason, mayHaveApplied, func() string { return fmt.Sprintf("%s (node %s)", detail, w.node.address) })
	w.recycleRequest(r, now)
}

// recycleRequest ends r. In a closed loop it becomes the next operation, and
// stays on this connection unless others wait in the queue.
func (w *worker) recycleRequest(r *request, now time.Duration) {
	switch {
	case w.engine.config.Rate > 0 || !w.engine.fillRequest(r, w.random, now):
		w.engine.releaseRequest(r)
	case w.engine.config.MaxRate > 0:
		w.engine.dispatchLimited(r)
	case w.engine.router.findNode(r.Slot) == w.node && w.pool.length.Load() == 0 && !r.mayUseReplica:
		w.pending = append(w.pending, r)
	default:
		w.engine.dispatch(r)
	}
}
