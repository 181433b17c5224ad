package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	maxForwardingHops = 3
	// keylessQueueTimeout bounds the wait of a command without keys for its call.
	keylessQueueTimeout = 2 * time.Second
	keylessRetryDelay   = 5 * time.Millisecond
)

var (
	errClientDisconnected  = outcome.NewRefusal(outcome.Disconnected)
	errReplyNotForwardable = errors.New("the reply is too large to be forwarded")
)

// isForwardable reports whether cmd needs no state of its connection.
func (s *Server) isForwardable(cmd *command.Command) bool {
	return s.commands[cmd.ID].handler == nil && !cmd.Has(command.NoMulti) && cmd.Scope != command.ScopeShard
}

// forwardableRequest keeps the commands of a request under WATCH until its outcome is known. The zero value keeps none.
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

// hasClientDisconnected precedes the forwarding of a write. A client that has timed out, for example while this
// node was paused, may since have sent later writes to the leader, which the request would overwrite.
func (w *replyWriter) hasClientDisconnected() bool { return w.socket.Stream.CheckDisconnect() != nil }

// shouldForwardCommand reports whether a command outside a transaction is forwarded instead of redirected.
func (c *client) shouldForwardCommand(cmd *command.Command, args [][]byte) bool {
	return c.watches.suppressesRedirects() && c.server.config.Endpoint != nil && c.server.isForwardable(cmd) && !c.isTrackingCommand() &&
		commandqueue.MeasureArguments(args) <= forwarding.MaxBytes
}

// forwardOrRefuse answers a request that has certainly not been executed here.
func (w *replyWriter) forwardOrRefuse(output *resp.Writer, refused pendingReply, cause outcome.Error) (isForwarded bool) {
	target, kept := refused.route, refused.forwardable
	var reply forwarding.Reply
	if kept.queue != nil && refusal.IsRedirectable(cause) && w.keepsOrderIfForwarded(target) {
		w.batch.turn.Suspend()
		request := forwarding.Request{
			Commands: kept.queue.ListArguments(), Protocol: w.protocol, IsPlainCommand: kept.isPlainCommand, HasConflict: !kept.isPlainCommand,
		}
		reply = w.server.forwarder.ForwardRequest(w.server.config.View.LocatePeer(target.slot), maxForwardingHops, request, w.hasClientDisconnected)
	}
	// The lookup of a transaction's token changes nothing, so its failure is a refusal.
	if !reply.IsAnswered() || !kept.isPlainCommand && reply.Err == forwarding.ErrNoAnswer {
		w.writeRefusal(output, target, cause)
		return false
	}
	if reply.Err == forwarding.ErrNoAnswer {
		target.watches.markStale()
	} else {
		w.server.counters.ForwardedCount.Add(1)
	}
	if reply.Err.Kind != 0 {
		target.watches.markConflict()
	}
	w.writeLeaderReply(output, target, reply)
	return true
}

// keepsOrderIfForwarded reports whether the request on target would pass no refused one, and none that the client has yet to resend.
func (w *replyWriter) keepsOrderIfForwarded(target route) bool {
	return !w.hasBarrier(target) && !w.barriers.WasRedirected(target.slot)
}

// writeLeaderReply formats an error for the client, which the leader does not know.
func (w *replyWriter) writeLeaderReply(output *resp.Writer, target route, reply forwarding.Reply) {
	if reply.Err.Kind != 0 {
		w.writeError(output, target, reply.Err)
	} else {
		output.WriteRaw(reply.Encoded)
	}
}

// findMovedScanSlot returns the slot of a SCAN of one hash tag that began before the slot left this shard, or nil.
// The slot's owner must answer it, because MOVED would fail a client that scans every shard.
func findMovedScanSlot(op *operation) *slot.ID {
	if op.shard == nil {
		return nil
	}
	return op.shard.FindMovedScanSlot(op.command, op.args)
}

// forwardToLeader answers a command without keys, for which a redirect could name no slot.
func (c *client) forwardToLeader(op *operation, movedSlot *slot.ID) {
	c.batch.turn.Suspend()
	c.replies.resolvePendingReplies()
	ctx, cancel := context.WithTimeout(context.Background(), keylessQueueTimeout)
	defer cancel()
	if c.server.keylessCalls.Acquire(ctx, 1) != nil {
		c.failCommand(admin.ErrRelayLimit)
		return
	}
	defer c.server.keylessCalls.Release(1)
	request := forwarding.Request{Commands: [][][]byte{op.args}, Protocol: c.replies.protocol, IsKeyless: true, Slot: movedSlot}
	isCancelled := func() bool { return op.flags&command.ReadOnly == 0 && c.replies.hasClientDisconnected() }
	c.replies.writeLeaderReply(&c.batch.output, route{}, c.server.forwardKeylessRequest(op.shard, request, isCancelled))
}

// forwardKeylessRequest repeats request until a leader executes it. Its reply is always answered.
func (s *Server) forwardKeylessRequest(local *shard.Shard, request forwarding.Request, isCancelled func() bool) forwarding.Reply {
	deadline := time.Now().Add(2 * shard.MaxHold)
	for ; local.AwaitLeader(deadline) && time.Now().Before(deadline); time.Sleep(keylessRetryDelay) {
		leader, _ := local.GetReplica().GetLeader()
		if request.Slot != nil {
			leader = s.config.View.LocatePeer(*request.Slot)
		}
		reply := s.forwarder.ForwardRequest(leader, 1, request, isCancelled)
		if reply.IsAnswered() {
			return reply
		} else if isCancelled() {
			return forwarding.Reply{Err: errClientDisconnected}
		}
	}
	return forwarding.Reply{Err: outcome.NewRefusal(outcome.NoLeader)}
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
func (c *client) executeForPeer(op *operation) (result forwarding.Result, isRefused bool) {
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
		return forwarding.NewErrorResult(errUnknownOutcome), false
	case executed.Status != shard.Executed, commitOutcome == shard.NotExecuted:
		return result, true
	case errors.Is(executed.Err, errReplyNotForwardable), findBlockedError(executed.Err) != nil:
		return result, false
	case executed.Err != nil:
		failure := outcome.Classify(executed.Err)
		c.server.countError(failure)
		return forwarding.NewErrorResult(failure), false
	}
	result.Reply = slices.Clone(b.output.Bytes())
	if resp.Kind(result.Reply[0]) == resp.KindError {
		result.Kind = outcome.Failed // A script has returned the error, and may have written.
	}
	return result, false
}

func (s *Server) serveForwardedRequest(ctx context.Context, request forwarding.Request) (result forwarding.Result, err error) {
	s.runPeerClient(request.Protocol, func(c *client) {
		var op operation
		op, err = c.buildForwardedOperation(request)
		if err == nil && request.IsKeyless {
			result = c.executeKeylessForPeer(ctx, &op, request)
		} else if err == nil {
			result = c.executeKeyedForPeer(&op, request)
		}
	})
	return result, err
}

func (c *client) executeKeyedForPeer(op *operation, request forwarding.Request) forwarding.Result {
	result, isRefused := c.executeForPeer(op)
	if isRefused && (!request.NeedsWatch || c.server.wouldRedirectDropWatch(op.route.slot)) {
		result.Leader = c.server.config.View.LocatePeer(op.route.slot)
	}
	return result
}

func (c *client) executeKeylessForPeer(ctx context.Context, op *operation, request forwarding.Request) forwarding.Result {
	if request.Slot != nil {
		// The empty operation is held through a cutover.
		_, held := c.submit(&operation{route: route{slot: *request.Slot, hasSlot: true}, run: func(*client) error { return nil }})
		if held.Status != shard.Executed {
			return forwarding.Result{}
		}
	}
	result, _ := c.executeForPeer(op)
	if len(result.Reply) == 0 || request.Slot != nil && !op.shard.OwnsSlot(*request.Slot) {
		return forwarding.Result{}
	}
	// The follower that forwarded a scan may not have applied the handoff of its slot.
	if movedSlot := findMovedScanSlot(op); movedSlot != nil && request.Slot == nil {
		request.Slot = movedSlot
		return c.server.forwardKeylessRequest(op.shard, request, func() bool { return ctx.Err() != nil }).EncodeResult()
	}
	return result
}

func (c *client) buildForwardedOperation(request forwarding.Request) (op operation, _ error) {
	t := &c.transaction
	t.isOpen, t.queue, t.memory.Budget = true, commandqueue.Acquire(), &c.server.bufferBudget
	for _, args := range request.Commands {
		err := c.queueForwardedCommand(args, request)
		if err != nil {
			return op, err
		}
	}
	if !t.HasSlot && !request.IsKeyless {
		return op, errors.New("ERR the forwarded request has no key")
	}
	op = t.buildOperation()
	if request.HasConflict {
		op.run = runConflictedTransaction
	} else if request.IsPlainCommand {
		op.command, op.args, op.run = t.queue.Commands[0], request.Commands[0], (*client).runCommand
		op.flags = op.command.Flags
	}
	if run := op.run; !request.IsKeyless {
		op.run = func(c *client) error {
			err := run(c)
			if output := &c.batch.output; err == nil && (output.HasStreams() || output.Len() > forwarding.MaxBytes) {
				return errReplyNotForwardable
			}
			return err
		}
	}
	return op, nil
}

// queueForwardedCommand admits only the commands that can run without a connection, on the one slot of request or on none.
func (c *client) queueForwardedCommand(args [][]byte, request forwarding.Request) error {
	if len(args) == 0 {
		return errors.New("ERR the forwarded command is empty")
	}
	cmd, err := command.Lookup(args)
	if err != nil {
		return err
	}
	t := &c.transaction
	id, hasKeys, err := cmd.FindSlot(args)
	needsConnection := !request.HasConflict && !c.server.isForwardable(cmd)
	if request.IsKeyless {
		needsConnection = cmd.Scope == command.ScopeConnection || cmd.Handler == nil
	}
	switch {
	case needsConnection:
		return command.Errorf("ERR command '%s' needs a client connection and cannot be forwarded", cmd.FullName)
	case request.IsKeyless && (hasKeys || err != nil):
		return command.Errorf("ERR command '%s' has keys and cannot be forwarded", cmd.FullName)
	case err != nil, hasKeys && t.HasSlot && t.Slot != id:
		return command.ErrCrossSlot
	case hasKeys:
		t.BindSlot(id)
	}
	command.Precompile(cmd, args)
	c.pushCommand(cmd, args, hasKeys)
	return nil
}
