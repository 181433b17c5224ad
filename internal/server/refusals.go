package server

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/leaderping"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shard"
)

var (
	errUnknownOutcome = outcome.NewUnknown(outcome.LeadershipLost)
	errReordered      = outcome.NewRefusal(outcome.LeadershipLost).WithDetailf(
		"the command was not executed, but a later one on its slot may have been")
	errKeyRedirected = outcome.NewRefusal(outcome.EarlierRefusal).WithDetailf(
		"the command could overtake a redirected one on its key; it was not executed")
)

// describeRefusal returns why the shard has not executed a request, or the zero value if it has.
func describeRefusal(result shard.Result) outcome.Error {
	switch result.Status {
	case shard.Executed:
		return outcome.Error{}
	case shard.NotOwner:
		return outcome.NewRefusal(outcome.Moved)
	case shard.Unavailable:
		return outcome.NewRefusal(outcome.NoQuorum)
	case shard.Overloaded:
		return outcome.NewRefusal(outcome.Overloaded)
	case shard.Throttled:
		return outcome.NewRefusal(outcome.Throttled)
	case shard.Refused:
		return outcome.Classify(result.Err)
	default:
		return outcome.NewRefusal(outcome.NotLeader)
	}
}

// checkBarrier returns the result of a request that would pass a refused one. Its Status is Executed if the request may run.
// Only a redirect stops a subscription, which node-redis would not repeat after an error.
func (w *replyWriter) checkBarrier(target *route, isWrite bool) shard.Result {
	if w.barriers.IsEmpty() || !target.hasSlot {
		return shard.Result{}
	}
	switch cause, isRefused := w.barriers.Check(target.slot, isWrite, time.Now()); {
	case refusal.IsRedirectable(cause):
		return shard.Result{Status: shard.NotOwner}
	case isRefused && target.kind != refusal.Subscription:
		return shard.Result{Status: shard.Refused, Err: cause}
	default:
		return shard.Result{}
	}
}

func (w *replyWriter) hasBarrier(target route) bool {
	return w.checkBarrier(&target, false).Status != shard.Executed
}

func (w *replyWriter) isRedirected(target route) bool {
	return w.checkBarrier(&target, false).Status == shard.NotOwner
}

// advanceBarriers precedes the sending of replies. Whatever has arrived by now was sent before the client saw them.
func (w *replyWriter) advanceBarriers() {
	if !w.barriers.CoversInput() {
		return
	}
	hadUnreadInput := w.socket.Stream.HasUnreadInput()
	mayBeSending := w.socket.DrainKernel()
	position := w.measureInput()
	position.HasBacklog = (position.HasBacklog || hadUnreadInput) && mayBeSending
	w.barriers.Advance(position, time.Now())
}

// writeRefusal answers a request that was not executed because of cause. It returns the redirect, if that is the reply.
func (w *replyWriter) writeRefusal(output *resp.Writer, target route, cause outcome.Error) (redirect string) {
	if cause.Cause == outcome.Overloaded {
		w.server.counters.OverloadCount.Add(1)
	}
	switch form, err := refusal.ChooseReply(w.describeSituation(target, cause)); form {
	case refusal.NullReply:
		output.WriteNullArray()
	case refusal.OKReply:
		output.WriteOK()
	case refusal.ErrorReply:
		if err == refusal.ErrJustStarted {
			target.watches.markRedirected()
		}
		if err == refusal.ErrWatchActive {
			target.watches.markStale()
		}
		w.writeError(output, target, err)
	case refusal.RedirectReply:
		redirect = w.writeRedirect(output, target)
	}
	// phpredis reports a refusal like a missing key, on which no transaction may build. A redirected command still runs.
	if redirect == "" {
		target.watches.abortAfterRefusal(target.kind)
	}
	return redirect
}

// describeSituation gathers the input of refusal.ChooseReply. It may wait for an election.
func (w *replyWriter) describeSituation(target route, cause outcome.Error) refusal.Situation {
	situation := refusal.Situation{Request: target.kind, Refusal: cause}
	if !refusal.IsRedirectable(cause) || target.kind == refusal.WatchedExec {
		return situation
	}
	// An earlier command may have been refused since this one was submitted.
	switch barred := w.checkBarrier(&target, false); {
	case barred.Status == shard.Refused:
		situation.Refusal = describeRefusal(barred)
	case cause.Cause == outcome.NotLeader && !w.waitForLeader():
		situation.Refusal = outcome.NewRefusal(outcome.NoQuorum)
	case target.kind == refusal.FirstWatch:
		situation.IsRedirectIgnored = target.watches.client.mayBeLastAttemptAtWatch()
	case target.kind == refusal.Plain, target.kind == refusal.Subscription:
		situation.RedirectDropsWatch = target.watches.suppressesRedirects()
	}
	return situation
}

// writeError answers the request on target with err. Every refusal passes through it or writeRedirect, and so raises a barrier.
func (w *replyWriter) writeError(output *resp.Writer, target route, err outcome.Error) {
	if err.IsRefusal() && target.hasSlot && target.kind != refusal.Subscription {
		w.barriers.Raise(target.slot, err.Cause, time.Now())
	}
	w.server.countError(err)
	switch {
	case target.execLength > 0:
		mustClose := target.library.WriteExecError(output, err, target.execLength)
		w.isClosing = w.isClosing || mustClose
	case target.kind == refusal.Subscription:
		output.WriteError(target.library.FormatSubscriptionError(err))
	default:
		output.WriteError(target.library.FormatError(err))
	}
}

func (s *Server) countError(err outcome.Error) {
	switch {
	case err.Kind == outcome.Unknown:
		s.counters.UnknownOutcomeCount.Add(1)
	case err.Kind == outcome.NotExecuted && err.GetCode() == outcome.CodeUnavailable:
		s.counters.UnavailableCount.Add(1)
	}
}

// writeRedirect returns the redirect, or "" if it has written an error because it knows no node to name.
func (w *replyWriter) writeRedirect(output *resp.Writer, target route) (redirect string) {
	id, address := w.locateLeader(target)
	if address == "" {
		w.writeError(output, target, outcome.NewRefusal(outcome.NoOwner))
		return ""
	}
	w.server.counters.RedirectCount.Add(1)
	w.lastRedirectUnix.Store(time.Now().Unix())
	if target.kind == refusal.FirstWatch {
		target.watches.markRedirected()
	}
	w.closeAfterExecError(target)
	redirect = w.recordRedirect(target, id, address)
	if target.queuedCount == 0 {
		output.WriteError(redirect)
		return redirect
	}
	output.DropSuffix(target.queuedCount * len(queuedReply))
	for range target.queuedCount {
		output.WriteError(redirect)
	}
	output.WriteError(transaction.ErrAborted.Error())
	return redirect
}

// locateLeader returns the slot and the client address for the redirect of target. The address is empty if it is unknown.
func (w *replyWriter) locateLeader(target route) (id slot.ID, address string) {
	local, view := w.server.config.Shard(), w.server.config.View
	if target.hasSlot {
		w.waitForLiveLeader(target.slot)
	}
	w.waitForView(view.HasSlots)
	id, hasSlot := target.slot, target.hasSlot
	if !hasSlot {
		id, hasSlot = w.server.findLocalSlot()
	}
	if !hasSlot {
		return 0, ""
	}
	address = view.LocateSlot(id)
	if local == nil && address == view.GetSelf().ClientAddress {
		// A former leader is still opening its replica. The hold covers the election of its successor.
		w.waitForView(func() bool { return view.LocateSlot(id) != address })
		address = view.LocateOtherReplica(id)
	}
	return id, address
}

// recordRedirect raises the barrier of a redirect, and returns its text.
func (w *replyWriter) recordRedirect(target route, id slot.ID, address string) string {
	if target.hasSlot {
		barrier := w.barriers.Raise(id, outcome.Moved, time.Now())
		barrier.Address = cmp.Or(barrier.Address, address)
		address = barrier.Address
		if target.isWriteOnReplica {
			barrier.TrackKeys(time.Now())
		}
		w.barriers.MarkRedirected(id)
	}
	return resp.FormatMoved(int(id), address)
}

// waitForLeader holds a request until a redirect can name a leader. It returns false if this node is a leader
// without a quorum, whose redirect would name itself.
func (w *replyWriter) waitForLeader() (mayRedirect bool) {
	local := w.server.config.Shard()
	w.batch.turn.Suspend()
	if local == nil || local.AwaitLeader(w.batch.arrival.Add(shard.MaxHold)) {
		return true
	}
	view := w.server.config.View
	listed, _ := view.GetShard(local.ID())
	if listed.Primary.ID != view.GetSelf().ID {
		return true
	}
	// A slow handover leaves the node a leader, and then raises the term.
	status := local.GetReplica().GetStatus()
	return status.Role == core.RoleLeader && !status.IsSuspended || status.Term > listed.Term
}

// waitForView holds a request until the map satisfies isMet, and reports whether it does.
func (w *replyWriter) waitForView(isMet func() bool) bool {
	for {
		changed := w.server.config.View.GetChangeSignal()
		if isMet() {
			return true
		}
		w.batch.turn.Suspend()
		select {
		case <-changed:
		case <-time.After(time.Until(w.batch.arrival.Add(shard.MaxHold))):
			return false
		}
	}
}

// findLocalSlot returns a slot whose redirect leads to the leader of this node's shard.
func (s *Server) findLocalSlot() (id slot.ID, isFound bool) {
	if shardID := s.config.View.GetSelf().Shard; shardID != nil {
		if ranges := s.config.View.ListOwnership(*shardID); len(ranges) > 0 {
			return ranges[0].First, true
		}
	}
	return 0, false
}

// executeInOrder is executeCommand for a client that may resend the redirected reads and writes of a pipeline to different
// nodes. Once one of the two has been redirected, the other gets an error if it has the same key.
func (c *client) executeInOrder(cmd *command.Command, args [][]byte) {
	if keys, id := c.replies.findRedirectedKeys(cmd, args); keys != nil && keys.ConflictsWith(cmd, args) {
		c.replies.writeRefusal(&c.batch.output, route{slot: id, hasSlot: true, watches: c.watches}, errKeyRedirected)
		return
	}
	c.executeCommand(cmd, args)
	if keys, _ := c.replies.findRedirectedKeys(cmd, args); keys != nil {
		keys.AddKeys(cmd, args)
	}
}

// findRedirectedKeys returns nil unless the slot of cmd has a barrier that tracks keys.
func (w *replyWriter) findRedirectedKeys(cmd *command.Command, args [][]byte) (*refusal.AccessedKeys, slot.ID) {
	if w.barriers.IsEmpty() {
		return nil, 0
	}
	id, hasKeys, _ := cmd.FindSlot(args)
	if barrier := w.barriers.Find(id); hasKeys && barrier != nil {
		return barrier.RedirectedKeys, id
	}
	return nil, 0
}

// waitForLiveLeader holds a redirect of ioredis while it would name a dead leader of slot id. ioredis would retry each
// command of a pipeline on another random node, so an older write could overwrite a newer one.
// Only the first redirect of a batch needs a ping.
// A shard that stays down gets no hold, because that also delays the connection's commands for this node.
func (w *replyWriter) waitForLiveLeader(id slot.ID) {
	config := &w.server.config
	if config.Endpoint == nil || w.pingedArrival.Equal(w.batch.arrival) || w.barriers.Find(id) != nil || !w.library.Has(compat.RetriesOnRandomNodes) ||
		time.Since(w.batch.arrival) > shard.MaxHold-leaderping.Timeout {
		return
	}
	address := config.View.LocatePeer(id)
	w.pingedArrival = w.batch.arrival
	w.batch.turn.Suspend()
	if address != "" && w.server.pinger.HasLeaderJustEnded(address) {
		w.waitForView(func() bool { return config.View.LocatePeer(id) != address })
	}
}
