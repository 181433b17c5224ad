package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

// After MOVED in a transaction, redis-py sleeps for seconds, and phpredis keeps its old map for good. So
// their transactions run on the slot's leader through this node, until a plain command has taught them
// the map. See journal/forwarded-transactions.md.
const (
	// maxForwardedBytes bounds the commands and the reply, which no budget covers between the nodes.
	maxForwardedBytes = 256 << 10
	// maxInputBehindForwardedWrite leaves long pipelines to redirects, which are faster than forwarding.
	maxInputBehindForwardedWrite = 2 << 10
	// relayQueueTimeout bounds the wait of a command without keys for its call.
	relayQueueTimeout = 2 * time.Second
	// maxForwardingCount bounds the transactions that wait for a leader that does not answer.
	maxForwardingCount = 64
	// defaultForwardingTimeout is below the shortest default reply timeout of a stock client.
	defaultForwardingTimeout = 1800 * time.Millisecond
	// forwardingSuspension redirects clients after a failed call, because they may reach what this node cannot.
	forwardingSuspension = 10 * time.Second
	maxForwardingHops    = 3
)

var (
	errForwardingFailed = outcome.NewUnknown(outcome.NoAnswer).WithDetailf(
		"the slot's leader did not answer; the request may or may not have been executed")
	errClientDisconnected = outcome.NewRefusal(outcome.Disconnected)
)

type forwardedTransaction struct {
	Commands [][][]byte `json:"commands"`
	Protocol int        `json:"protocol"`
	// IsPlainCommand runs the one command without MULTI.
	IsPlainCommand bool `json:"is_plain_command,omitempty"`
	// IsPipeline means that blocked clients must be served between the commands.
	IsPipeline bool `json:"is_pipeline,omitempty"`
	// NeedsWatch lets only a node on which this or another unowned slot is watched name another leader.
	NeedsWatch bool `json:"needs_watch,omitempty"`
	// HasConflict runs no command, and only looks up the token of the first. A leader of 0.4.0 ignores the field, but fails that ONCE.
	HasConflict bool `json:"has_conflict,omitempty"`
}

type forwardingResult struct {
	// Reply is that of EXEC. It is empty if the transaction has certainly not been executed.
	Reply []byte `json:"reply,omitempty"`
	// Leader is the peer address to try then, if there is one.
	Leader string `json:"leader,omitempty"`
	// Kind and Cause are set if Reply is an error, except by a leader of 0.4.0.
	Kind  outcome.Kind  `json:"kind,omitempty"`
	Cause outcome.Cause `json:"cause,omitempty"`
}

// untypedLeaderErrors are all errors of a leader of 0.4.0 that are not of the kind Failed.
var untypedLeaderErrors = []outcome.Error{
	errUnknownOutcome, outcome.NewRefusal(outcome.Memory), outcome.NewRefusal(outcome.DiskFull),
	outcome.NewRefusal(outcome.Restoring), outcome.NewRefusal(outcome.Importing),
}

func newErrorResult(err outcome.Error) forwardingResult {
	var output resp.Writer
	output.WriteError(err.FormatReply())
	return forwardingResult{Reply: output.Bytes(), Kind: err.Kind, Cause: err.Cause}
}

// leaderReply is an encoded reply or an error. Its zero value means that the request has not been executed.
type leaderReply struct {
	encoded []byte
	err     outcome.Error
}

func (r leaderReply) isAnswered() bool { return len(r.encoded) > 0 || r.err.Kind != 0 }

func (r forwardingResult) decodeReply() leaderReply {
	if len(r.Reply) == 0 || resp.Kind(r.Reply[0]) != resp.KindError {
		return leaderReply{encoded: r.Reply}
	}
	text := strings.TrimSuffix(string(r.Reply[1:]), "\r\n")
	if r.Kind == outcome.NotExecuted || r.Kind == outcome.Unknown {
		_, detail, _ := strings.Cut(text, " ")
		return leaderReply{err: outcome.Error{Kind: r.Kind, Cause: r.Cause, Detail: detail}}
	}
	for _, known := range untypedLeaderErrors {
		if r.Kind == 0 && known.FormatReply() == text {
			return leaderReply{err: known}
		}
	}
	return leaderReply{err: outcome.Error{Kind: outcome.Failed, Cause: r.Cause, Detail: text}}
}

const forwardTransactionMethod = transport.Method[forwardedTransaction, forwardingResult]("server.forward_transaction")

var (
	errReplyNotForwardable = errors.New("the reply is too large to be forwarded")
	errNotGroupable        = errors.New("the commands of the forwarded pipeline must run one at a time")
)

// forwardingState is shared by all connections.
type forwardingState struct {
	// failedAt holds the time of the last failed call for each peer address.
	failedAt sync.Map
	// pings is keyed by the peer address.
	pings singleflight.Group
	// watchCounts holds the number of connections that watch each slot, also after it has moved.
	watchCounts [slot.Count]atomic.Int32
	// readOnlyWatchCounts counts only the READONLY connections of phpredis. It can send WATCH to a leader that it takes
	// for a follower, and the transaction to the former leader, which must not forward it here.
	readOnlyWatchCounts [slot.Count]atomic.Int32
}

// mishandlesRedirect reports whether the current command of a transaction can be one of redis-py or phpredis.
// The latter does not name itself, but waits for each reply before it sends the next command. A divided pipeline looks the
// same, so the clients are excluded whose transaction may have lost its WATCH and must be redirected.
func (c *client) mishandlesRedirect() bool {
	return c.server.config.Endpoint != nil && c.watches == nil && c.tracking == nil &&
		(c.hasBehavior(compat.MishandlesTransactionRedirect) ||
			c.batch.commandCount == 0 && !c.hasBehavior(compat.MayResendTransactionUnwatched))
}

// isForwardable reports whether cmd needs no state of its connection.
func (s *Server) isForwardable(cmd *command.Command) bool {
	return s.commands[cmd.ID].handler == nil && !cmd.Has(command.NoMulti) && cmd.Scope != command.ScopeShard
}

// isForwardableInTransaction also accepts SPUBLISH.
func (s *Server) isForwardableInTransaction(cmd *command.Command) bool {
	return cmd.FullName == "spublish" || s.isForwardable(cmd)
}

// forwardableRequest keeps the commands of a request until its outcome is known. The zero value keeps none.
type forwardableRequest struct {
	queue          *commandqueue.Queue
	isPlainCommand bool
}

func copyForwardableCommand(cmd *command.Command, args [][]byte) forwardableRequest {
	queue := commandqueue.Acquire()
	queue.Push(cmd, args)
	return forwardableRequest{queue: queue, isPlainCommand: true}
}

func (r forwardableRequest) release() {
	if r.queue != nil {
		r.queue.Release()
	}
}

// shouldForwardCommand reports whether a command outside a transaction is forwarded instead of redirected.
func (c *client) shouldForwardCommand(cmd *command.Command, args [][]byte, target route) bool {
	if c.watches == nil && (!target.isWriteOnReplica || c.replies.isRedirected(target) || !c.shouldForwardWrite(cmd, args)) {
		return false
	}
	return c.server.config.Endpoint != nil && c.server.isForwardable(cmd) && !c.isTrackingCommand() &&
		commandqueue.MeasureArguments(args) <= maxForwardedBytes
}

// isSuspended reports whether a call to peerAddress has failed within forwardingSuspension.
func (f *forwardingState) isSuspended(peerAddress string) bool {
	failedAt, hasFailed := f.failedAt.Load(peerAddress)
	return hasFailed && time.Since(failedAt.(time.Time)) < forwardingSuspension
}

// hasClientDisconnected precedes the forwarding of a write. A client that has timed out, for example while this
// node was paused, may since have sent later writes to the leader, which the request would overwrite.
func (w *replyWriter) hasClientDisconnected() bool { return w.socket.Stream.CheckDisconnect() != nil }

// forwardOrRefuse answers a request that has certainly not been executed here. current is nil unless the request is
// the one that this client has consumed last.
func (w *replyWriter) forwardOrRefuse(output *resp.Writer, refused pendingReply, cause outcome.Error, current *client) (isForwarded bool) {
	target, kept := refused.route, refused.forwardable
	hasConflict := target.kind == refusal.TokenExec
	if kept.queue != nil && refusal.IsRedirectable(cause) && w.keepsOrderIfForwarded(target) &&
		(hasConflict || !target.watches.isActive() || target.watches.admitForwarding(kept.queue.Commands[0], target.slot, w.server.config.Shard())) {
		w.batch.turn.Suspend()
		if current != nil && current.forwardPipeline(refused) {
			return true
		}
		request := forwardedTransaction{
			Commands: kept.queue.ListArguments(), Protocol: w.protocol, IsPlainCommand: kept.isPlainCommand, HasConflict: hasConflict,
		}
		reply, err := w.server.callLeader(w.server.config.View.LocatePeer(target.slot), maxForwardingHops, request, w.hasClientDisconnected)
		if err != nil && !hasConflict {
			target.watches.markConflict()
			if target.watches != nil {
				target.watches.recordRefusal()
			}
			w.writeError(output, target, errForwardingFailed)
			return true
		} else if reply.isAnswered() {
			w.writeForwardedReply(output, target, reply)
			return true
		}
	}
	w.writeRefusal(output, target, cause)
	return false
}

// keepsOrderIfForwarded reports whether the request on target would pass no refused one, and none that the client has yet to resend.
func (w *replyWriter) keepsOrderIfForwarded(target route) bool {
	return !w.hasBarrier(target) && (target.isWriteOnReplica || !w.barriers.WasRedirected(target.slot))
}

func (w *replyWriter) writeForwardedReply(output *resp.Writer, target route, reply leaderReply) {
	w.server.counters.ForwardedCount.Add(1)
	if reply.err.Kind != 0 {
		target.watches.markConflict()
	}
	w.writeLeaderReply(output, target, reply)
}

// writeLeaderReply formats an error for the client, which the leader does not know.
func (w *replyWriter) writeLeaderReply(output *resp.Writer, target route, reply leaderReply) {
	if reply.err.Kind != 0 {
		w.writeError(output, target, reply.err)
	} else {
		output.WriteRaw(reply.encoded)
	}
}

// callLeader fails only if the outcome is unknown. Close waits for it, because a cancelled call would fail.
// isCancelled precedes each call, because the wait for its turn and each earlier call can take 400 ms.
func (s *Server) callLeader(firstAddress string, maxHops int, request forwardedTransaction, isCancelled func() bool) (leaderReply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.ForwardingTimeout)
	defer cancel()
	if !acquireWithin(s.transactionCalls, scheduler.MaxWait) {
		return leaderReply{}, nil
	}
	defer s.transactionCalls.Release(1)
	result := forwardingResult{Leader: firstAddress}
	for hop := 0; hop < maxHops && result.Leader != "" && ctx.Err() == nil; hop++ {
		address := result.Leader
		if s.forwarding.isSuspended(address) || isCancelled() {
			break
		}
		var err error
		if result, err = forwardTransactionMethod.Call(ctx, s.config.Endpoint, address, request); err != nil {
			if ctx.Err() == nil || s.pingLeader(address) != pingAnswered {
				s.forwarding.failedAt.Store(address, time.Now())
			}
			if isUnexecutedCall(err) {
				break
			}
			return leaderReply{}, err
		}
	}
	return result.decodeReply(), nil
}

// isUnexecutedCall reports whether the error of a call proves that the peer has executed nothing.
func isUnexecutedCall(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkError.Op == "dial" ||
		transport.HasCode(err, transport.CodeUnavailable) || transport.HasCode(err, transport.CodeNotLeader)
}

// runPeerClient calls serve with a client without a socket, unless the server is closing. The peer has checked the permissions.
func (s *Server) runPeerClient(protocol int, serve func(*client)) {
	if !s.admitPeerRequest() {
		return
	}
	defer s.running.Done()
	c := &client{server: s, role: auth.RoleApplication, replies: &replyWriter{server: s, protocol: protocol}}
	b := c.replies.acquireBatch()
	c.batch, b.client = b, c
	b.markArrival()
	defer func() {
		c.discardTransaction()
		b.output.Reset()
		b.memory.Release()
		b.meter.Release()
	}()
	serve(c)
}

// executeForPeer runs a forwarded operation and waits for its outcome. isRefused means that another node may be able to run it.
func (c *client) executeForPeer(op *operation) (result forwardingResult, isRefused bool) {
	b := c.batch
	_, executed := c.submit(op)
	commitOutcome := executed.CommitFuture.Wait()
	for _, callback := range b.callbacks {
		callback.run(commitOutcome == shard.Confirmed)
	}
	b.callbacks = nil
	switch {
	case commitOutcome == shard.Unknown:
		c.server.countError(errUnknownOutcome)
		return newErrorResult(errUnknownOutcome), false
	case executed.Status != shard.Executed, commitOutcome == shard.NotExecuted:
		return result, true
	case errors.Is(executed.Err, errReplyNotForwardable), errors.Is(executed.Err, errNotGroupable), findBlockedError(executed.Err) != nil:
		return result, false
	case executed.Err != nil:
		failure := outcome.Classify(executed.Err)
		c.server.countError(failure)
		return newErrorResult(failure), false
	}
	result.Reply = slices.Clone(b.output.Bytes())
	if resp.Kind(result.Reply[0]) == resp.KindError {
		result.Kind = outcome.Failed // A script has returned the error, and may have written.
	}
	return result, false
}

func (s *Server) serveForwardedTransaction(_ context.Context, request forwardedTransaction) (result forwardingResult, err error) {
	s.runPeerClient(request.Protocol, func(c *client) { result, err = c.executeForwardedTransaction(request) })
	return result, err
}

func (c *client) executeForwardedTransaction(request forwardedTransaction) (forwardingResult, error) {
	op, err := c.queueForwardedCommands(request)
	if err != nil {
		return forwardingResult{}, err
	}
	s, id := c.server, op.route.slot
	mayBypassWatch := !request.IsPlainCommand && !request.IsPipeline && !request.HasConflict
	if mayBypassWatch && op.flags&command.Write != 0 && s.forwarding.readOnlyWatchCounts[id].Load() > 0 {
		return forwardingResult{}, nil
	}
	result, isRefused := c.executeForPeer(&op)
	if isRefused && (!request.NeedsWatch || s.forwarding.watchCounts[id].Load() > 0 || s.hasWatchOnUnownedSlot()) {
		result.Leader = s.config.View.LocatePeer(id)
	}
	return result, nil
}

// hasWatchOnUnownedSlot reports whether a client would lose a watch on this node by reading the map, as ioredis does after any MOVED.
func (s *Server) hasWatchOnUnownedSlot() bool {
	local := s.config.Shard()
	for id := range slot.ID(slot.Count) {
		if s.forwarding.watchCounts[id].Load() > 0 && (local == nil || !local.OwnsSlot(id)) {
			return true
		}
	}
	return false
}

func (c *client) queueForwardedCommands(request forwardedTransaction) (op operation, _ error) {
	t := &c.transaction
	t.isOpen, t.queue, t.memory.Budget = true, commandqueue.Acquire(), &c.server.bufferBudget
	for _, args := range request.Commands {
		if len(args) == 0 {
			return op, errors.New("a forwarded command is empty")
		}
		cmd, err := command.Lookup(args)
		if err != nil {
			return op, err
		}
		id, hasKeys, err := cmd.FindSlot(args)
		isForwardable := request.HasConflict || c.server.isForwardableInTransaction(cmd)
		if err != nil || !isForwardable || hasKeys && t.route.hasSlot && t.route.slot != id {
			return op, command.Errorf("command '%s' cannot be part of a forwarded transaction", cmd.FullName)
		} else if hasKeys {
			t.route = route{slot: id, hasSlot: true}
		}
		command.Precompile(cmd, args)
		c.pushCommand(cmd, args, hasKeys)
	}
	if !t.route.hasSlot {
		return op, errors.New("a forwarded transaction has no key")
	}
	op = t.buildOperation()
	run := runTransaction
	if request.HasConflict {
		run = runConflictedTransaction
	} else if request.IsPlainCommand {
		op.command, op.args, run = t.queue.Commands[0], request.Commands[0], (*client).runCommand
	}
	op.run = func(c *client) error {
		if request.IsPipeline {
			t.groupDeadline = time.Now().Add(c.server.config.ForwardingTimeout / groupTimeoutDivisor)
		}
		err := run(c)
		if output := &c.batch.output; err == nil && (output.HasStreams() || output.Len() > maxForwardedBytes) {
			return errReplyNotForwardable
		}
		if err == nil && request.IsPipeline && c.server.waiters.HasWaiter(c.batch.context.ModifiedKeys) {
			return errNotGroupable
		}
		return err
	}
	return op, nil
}

func acquireWithin(calls *semaphore.Weighted, timeout time.Duration) (isAcquired bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return calls.Acquire(ctx, 1) == nil
}
