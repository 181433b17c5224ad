package server

import (
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
)

// Stock clients resend a command after a redirect and after none of these errors.
// TRYAGAIN and CLUSTERDOWN are never sent to a pipeline: some clients answer them by replaying
// a whole pipeline, including the writes that succeeded.
const (
	clusterDownPrefix  = "CLUSTERDOWN "
	unknownOutcomeText = "UNKNOWNOUTCOME the leader lost its quorum; the command may or may not have been executed"
	noQuorumText       = "UNAVAILABLE the shard has no quorum or cannot accept writes; the command was not executed"
	noOwnerText        = "UNAVAILABLE no node is known to serve the request; the command was not executed"
	overloadedText     = "UNAVAILABLE the shard is overloaded; the command was not executed"
	throttledText      = "UNAVAILABLE the shard is overloaded by writes to a moving slot; the command was not executed"
	watchingText       = "UNAVAILABLE the slot is not served here, and a redirect would drop the connection's WATCH; the command was not executed"
	overtakingText     = "UNAVAILABLE the command could overtake a redirected one on its key; it was not executed"
	staleWatchText     = "UNAVAILABLE the slot is not served here; restart the transaction from its first WATCH"
	restartedText      = "UNAVAILABLE the node has just started or resumed, and does not lead the slot; the command was not executed"
	overtakenText      = "UNAVAILABLE the command was not executed, but a later one on its slot may have been"
)

// formatRefusal returns the error for a command that the state of the node keeps from running.
// It leaves a script's own error with the code UNAVAILABLE unchanged, because that script may have written.
func (r route) formatRefusal(text string) string {
	if r.needsClusterDown {
		return clusterDownPrefix + text
	}
	if r.mayBePHPRedis && (resp.ParseErrorCode(text) == "OOM" || strings.Contains(text, "the command was not executed")) {
		return resp.PHPRedisRefusalPrefix + text
	}
	return text
}

// resolvePendingReplies waits for the commit futures of all pending replies and replaces those
// that are not confirmed. It invalidates marks of the output.
func (w *replyWriter) resolvePendingReplies() {
	b := w.batch
	if len(b.pending) == 0 {
		return
	}
	if b.turn.Suspend(); !b.waitForConfirmation() {
		w.replaceFailedReplies()
	}
	b.finishPendingReplies()
}

// waitForConfirmation reports whether all pending replies are confirmed.
func (b *batch) waitForConfirmation() bool {
	// Futures resolve in order, so waiting for the last one first parks only once.
	var confirmed shard.CommitFuture
	for index := len(b.pending) - 1; index >= 0; index-- {
		future := b.pending[index].future
		if future != confirmed && future.Wait() != shard.Confirmed {
			return false
		}
		confirmed = future
	}
	return true
}

func (w *replyWriter) replaceFailedReplies() {
	b := w.batch
	// A redirect makes the client resend. That keeps the order of a slot's
	// commands only if none of the later ones can have taken effect.
	lastExecutedIndexes := map[slot.ID]int{}
	for index, reply := range b.pending {
		if reply.future.Wait() != shard.NotExecuted && reply.route.hasSlot {
			lastExecutedIndexes[reply.route.slot] = index
		}
	}
	replaced := resp.Writer{Protocol: b.output.Protocol, Meter: b.output.Meter}
	var copiedEnd resp.Mark
	for index, reply := range b.pending {
		outcome := reply.future.Wait()
		if outcome == shard.Confirmed {
			continue
		}
		replaced.MoveFrom(&b.output, copiedEnd, reply.start)
		copiedEnd = reply.end
		switch {
		case outcome == shard.Unknown:
			w.server.writeCountedError(&replaced, unknownOutcomeText)
		case reply.route.hasSlot && index < lastExecutedIndexes[reply.route.slot]:
			w.markRedirected(reply.route)
			reply.route.watches.markConflict()
			w.writeUnavailable(&replaced, overtakenText)
		default:
			w.forwardOrRefuse(&replaced, reply, shard.NotLeader, nil)
		}
	}
	replaced.MoveFrom(&b.output, copiedEnd, b.output.GetMark())
	b.output.Reset()
	b.output, b.queuedEnd = replaced, resp.Mark{}
}

// writeRefusal answers a command that has certainly not been executed. It returns the redirect, if that is the reply.
func (w *replyWriter) writeRefusal(output *resp.Writer, target route, status shard.Status) (redirect string) {
	// phpredis reports a refusal like a missing key, on which no transaction may build. A redirected command still runs.
	defer func() {
		if redirect == "" {
			target.watches.abortAfterRefusal(target.kind)
		}
	}()
	if status == shard.Overloaded {
		w.server.counters.overloadCount.Add(1)
	}
	switch {
	// A watched EXEC gets null, because a client that repeats it after an error would run it unwatched.
	case target.kind == routeWatchedExec:
		output.WriteNullArray()
	case status == shard.Unavailable:
		w.writeUnavailable(output, target.formatRefusal(noQuorumText))
	case status == shard.Overloaded:
		w.writeUnavailable(output, target.formatRefusal(overloadedText))
	case status == shard.Throttled:
		w.writeUnavailable(output, target.formatRefusal(throttledText))
	case status == shard.NotLeader && !w.waitForLeader():
		w.writeUnavailable(output, target.formatRefusal(noQuorumText))
	case target.kind == routeFirstWatch && target.watches.client.mayBeLastAttemptOfGoRedis():
		target.watches.markRedirected()
		w.writeUnavailable(output, restartedText)
	case target.kind == routeLaterWatch:
		output.WriteOK()
	case target.kind == routeCrossSlotExec:
		w.writeUnavailable(output, watchingText)
	case target.kind != routeFirstWatch && target.watches.suppressRedirect(target.slot, w.server.config.Shard()):
		w.writeUnavailable(output, target.formatRefusal(watchingText))
	default:
		return w.writeRedirect(output, target)
	}
	return ""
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

func (w *replyWriter) writeRedirect(output *resp.Writer, target route) (redirect string) {
	local, view := w.server.config.Shard(), w.server.config.View
	if target.hasSlot {
		w.waitForLiveLeader(target.slot)
		w.markRedirected(target)
	}
	w.waitForView(view.HasSlots)
	id, hasSlot := target.slot, target.hasSlot
	if !hasSlot {
		id, hasSlot = w.server.findLocalSlot()
	}
	address := view.LocateSlot(id)
	if local == nil && address == view.GetSelf().ClientAddress {
		// A former leader is still opening its replica. The hold covers the election of its successor.
		w.waitForView(func() bool { return view.LocateSlot(id) != address })
		address = view.LocateOtherReplica(id)
	}
	if !hasSlot || address == "" {
		w.writeUnavailable(output, target.formatRefusal(noOwnerText))
		return ""
	}
	if w.server.counters.redirectCount.Add(1); target.kind == routeFirstWatch {
		target.watches.markRedirected()
	}
	redirect = w.formatRedirect(target, id, address)
	if target.queuedCount == 0 {
		output.WriteError(redirect)
		return redirect
	}
	output.DropSuffix(target.queuedCount * len(queuedReply))
	for range target.queuedCount {
		output.WriteError(redirect)
	}
	output.WriteError(errExecAbort.Error())
	return redirect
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

func (w *replyWriter) writeUnavailable(output *resp.Writer, text string) {
	w.server.writeCountedError(output, text)
}

// writeCountedError appends any error, and counts those with the code UNAVAILABLE or UNKNOWNOUTCOME, also after formatRefusal.
func (s *Server) writeCountedError(output *resp.Writer, text string) {
	switch resp.ParseErrorCode(strings.TrimPrefix(text, clusterDownPrefix)) {
	case "UNAVAILABLE":
		s.counters.unavailableCount.Add(1)
	case "UNKNOWNOUTCOME":
		s.counters.unknownOutcomeCount.Add(1)
	}
	output.WriteError(text)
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
